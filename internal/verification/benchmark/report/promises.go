package report

import (
	"github.com/nalora/nalora/internal/verification/benchmark/check"
)

var promiseDescriptions = map[string]string{
	check.Finality:    "A certified block is never replaced, and a verified result never changes.",
	check.ExactlyOnce: "No transfer pays twice, each debit has its credit, and the final balances equal the sum of the results.",
	check.Liveness: "While a shard has a quorum, it certifies a block and executes each valid transfer within 3 s. " +
		"A longer wait is undecided if a backlog, losses or a faulty gateway can explain it.",
	check.Threshold:   "Each certificate has more than 2/3 of the stake, so a shard without that quorum certifies nothing.",
	check.LightClient: "Each balance that a wallet accepts is the true one at a block that is at most 10 s old.",
	check.Isolation:   "Transfers between undisturbed shards keep settling, whatever happens to other shards.",
}

// promise is a verdict as the summary and report.html present it.
type promise struct {
	*check.Verdict
	Tag, Description string
	Status           string // "held", "violated", "undecided", or "untested" if the run yielded no fact to check.
}

func (r *Report) listPromises() (promises []promise) {
	for _, tag := range check.Tags {
		current := promise{Verdict: r.Promises[tag], Tag: tag, Description: promiseDescriptions[tag], Status: "held"}
		switch {
		case !current.Held:
			current.Status = "violated"
		case current.Undecided > 0:
			current.Status = "undecided"
		case current.Facts == 0:
			current.Status = "untested"
		}
		promises = append(promises, current)
	}
	return promises
}
