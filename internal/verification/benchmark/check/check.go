// Package check compares the history of a run with each promise. It shares no verification code with
// the nodes or the client: it uses only times, amounts, stakes and hashes that were observed.
package check

import (
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// Promise tags.
const (
	Finality    = "FINALITY"
	ExactlyOnce = "EXACTLY-ONCE"
	Liveness    = "LIVENESS"
	Threshold   = "THRESHOLD"
	LightClient = "LIGHT-CLIENT"
	Isolation   = "ISOLATION"
)

// Tags lists the promises in the order in which they are reported.
var Tags = []string{Finality, ExactlyOnce, Liveness, Threshold, LightClient, Isolation}

const (
	maxCertificationGap = 3 * time.Second
	// clockTolerance covers the difference between two hosts' clocks.
	clockTolerance = 250 * time.Millisecond
	maxExamples    = 10
)

// Verdict is the result of checking one promise.
type Verdict struct {
	Held       bool     `json:"held"`
	Facts      int64    `json:"facts"` // The number of comparisons made.
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples,omitempty"` // The first violations.
	// Undecided counts the facts that miss the promise for a cause that it may not cover, or whose outcome is unknown.
	Undecided      int64  `json:"undecided"`
	FirstUndecided string `json:"first_undecided,omitempty"`
}

// fails counts one fact, and reports whether it is a violation, which the caller then describes.
func (v *Verdict) fails(isTrue bool) bool {
	v.Facts++
	return !isTrue
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.Held = false
	v.Violations++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (v *Verdict) addUndecided(format string, arguments ...any) {
	if v.Undecided++; v.Undecided == 1 {
		v.FirstUndecided = fmt.Sprintf(format, arguments...)
	}
}

// checkWait counts one wait. It is undecided if it exceeds bound by at most allowance, and a violation beyond that.
func (v *Verdict) checkWait(waitMicros int64, bound, allowance time.Duration, describeWait func() string) {
	switch {
	case !v.fails(waitMicros <= bound.Microseconds()):
	case waitMicros <= (bound + allowance).Microseconds():
		v.addUndecided("%s; the bound is %s, and a backlog, a faulty gateway or losses can explain %s more",
			describeWait(), bound, allowance)
	default:
		v.addViolation("%s; the bound is %s, with an allowance of %s", describeWait(), bound, allowance)
	}
}

// CheckPromises returns the verdict on each tag.
func CheckPromises(h *history.History) map[string]*Verdict {
	verdicts := map[string]*Verdict{}
	for _, tag := range Tags {
		verdicts[tag] = &Verdict{Held: true}
	}
	ledger, queues := newLedger(h), buildQueues(h)
	checkFinality(h, verdicts[Finality])
	checkExactlyOnce(h, ledger, verdicts[ExactlyOnce])
	checkLiveness(h, queues, verdicts[Liveness])
	checkThreshold(h, verdicts[Threshold])
	checkLightClient(h, ledger, verdicts[LightClient])
	checkIsolation(h, queues, verdicts[Isolation])
	return verdicts
}

func formatMicros(micros int64) string {
	return (time.Duration(micros) * time.Microsecond).Round(time.Millisecond).String()
}

// route is a source shard and a destination shard.
type route struct{ source, destination int }
