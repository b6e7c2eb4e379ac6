package mempool

import (
	"time"

	"github.com/nalora/nalora/protocol/signature"
)

// A larger signature check costs less per signature, but delays its first batch. A verifier that always started at once would shrink
// its checks until they took all of its time. So batches accumulate while enough verified ones wait for a proposal.

const (
	// A check has a fixed cost of about 25 signatures, so fewer than minVerifierJobTransactions wait until a proposal needs them, or for
	// maxVerificationDelay, so that a leader that must propose at once has them.
	minVerifierJobTransactions = 128
	maxVerificationDelay       = 125 * time.Millisecond
	// maxJobTime is a third of the shortest term timeout, because the vote for a new leader's first block can have to wait for a check.
	maxJobTime = 60 * time.Millisecond
	// verifierJobTransactions and maxVerifierJobTransactions bound the size at which a check takes no further batch.
	verifierJobTransactions    = 2048
	maxVerifierJobTransactions = signature.MaxSumItems - MaxBatchTransactions
)

// backlog counts the transactions that no proposal has named.
type backlog struct {
	unverifiedCount int
	verifiedCount   int // Including those of running checks.
	isOverdue       bool
}

func measureBacklog(now time.Time, sources ...*source) (measured backlog) {
	for _, queue := range sources {
		for _, queued := range queue.entries {
			if isUnverified(queued) {
				measured.unverifiedCount += len(queued.transactions)
				measured.isOverdue = measured.isOverdue || now.Sub(queued.receivedAt) >= maxVerificationDelay
			} else if !queued.isProposed {
				measured.verifiedCount += len(queued.transactions)
			}
		}
	}
	return measured
}

// computeJobLimit divides the unverified transactions of sources between the idle verifiers. A check for a proposal does not grow
// by other batches.
func (p *Pool) computeJobLimit(sources []*source) int {
	verifier := &p.verifier
	if verifier.timePerTransaction == 0 {
		return verifierJobTransactions
	}
	limit := measureBacklog(time.Time{}, sources...).unverifiedCount / (p.config.VerifierCount - verifier.activeJobCount)
	if required := measureBacklog(time.Time{}, &source{entries: verifier.required}); required.unverifiedCount > 0 {
		limit = min(limit, required.unverifiedCount)
	}
	return max(verifierJobTransactions, min(limit, int(maxJobTime/verifier.timePerTransaction), maxVerifierJobTransactions))
}

// startDueJobs starts the checks that would gain nothing by waiting. The leader also verifies the batches of a gateway that has few
// verified ones left, so another gateway's backlog does not delay them.
func (p *Pool) startDueJobs(now time.Time) {
	if p.verifier.activeJobCount >= p.config.VerifierCount {
		return
	}
	total, minCount := measureBacklog(now, p.sources...), minVerifierJobTransactions
	if p.isLeading {
		minCount = 1
	}
	if total.isOverdue || total.unverifiedCount >= min(max(minCount, total.verifiedCount), maxVerifierJobTransactions) {
		p.StartVerifiers(now)
	} else if p.isLeading {
		var drained []*source
		for _, queue := range p.sources {
			if measureBacklog(now, queue).verifiedCount < MaxBatchTransactions {
				drained = append(drained, queue)
			}
		}
		p.startJobs(now, drained)
	}
}
