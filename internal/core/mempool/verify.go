package mempool

import (
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/protocol/signature"
)

type verifierState struct {
	activeJobCount int
	required       []*entry // The newest proposal names them.
	// servedCost is the source.verifiedCost at which the last source had its turn.
	servedCost int
	// timePerTransaction is that of the last job of at least verifierJobTransactions, or 0.
	timePerTransaction time.Duration
	overrunAt          time.Time // When the newest job takes too long. It is zero once a job has ended before that.
	lastJobTime        time.Duration
}

func isUnverified(queued *entry) bool { return queued.state == stateUnverified }

// isAwaitingVerification is isUnverified for an entry that may have left the pool, and whose memory may have been reused.
func isAwaitingVerification(required *entry) bool {
	return isUnverified(required) && len(required.sources) > 0
}

// HasVerificationBacklog reports whether most gateways with batches have unverified ones, which together fill a signature check.
func (p *Pool) HasVerificationBacklog() bool {
	gatewayCount, waitingCount, transactionCount := 0, 0, 0
	for _, queue := range p.sources {
		if !queue.isGateway || len(queue.entries) == 0 {
			continue
		}
		previousCount := transactionCount
		for _, queued := range queue.entries {
			if queued.state == stateUnverified || queued.state == stateVerifying {
				transactionCount += len(queued.transactions)
			}
		}
		if gatewayCount++; transactionCount > previousCount {
			waitingCount++
		}
	}
	return 2*waitingCount > gatewayCount && transactionCount >= verifierJobTransactions
}

// takeUnverified returns the next batch to verify, or nil: one that a proposal needs, or else the oldest of the one among
// sources that has had the least cost verified.
func (p *Pool) takeUnverified(sources []*source) (taken *entry) {
	verifier := &p.verifier
	if index := slices.IndexFunc(verifier.required, isAwaitingVerification); index >= 0 {
		taken, verifier.required = verifier.required[index], verifier.required[index+1:]
		return taken
	}
	var next *source
	for _, queue := range sources {
		if next == nil || queue.verifiedCost < next.verifiedCost {
			if oldest := queue.findFirst(isUnverified); oldest != nil {
				next, taken = queue, oldest
			}
		}
	}
	if next != nil {
		verifier.servedCost = max(verifier.servedCost, next.verifiedCost)
		next.verifiedCost = verifier.servedCost + taken.getCost()
	}
	return taken
}

// StartVerifiers starts the signature checks of all waiting batches, as far as Config.VerifierCount permits.
// After SetStoring, it starts only those that are required.
func (p *Pool) StartVerifiers(now time.Time) {
	if p.isStoring && !p.isLeading {
		p.startJobs(now, nil)
	} else {
		p.startJobs(now, p.sources)
	}
}

// startJobs is StartVerifiers for the batches of sources and of the newest proposal.
func (p *Pool) startJobs(startedAt time.Time, sources []*source) {
	for p.verifier.activeJobCount < p.config.VerifierCount {
		var job []*entry
		transactionCount := 0
		for limit := p.computeJobLimit(sources); transactionCount < limit; {
			next := p.takeUnverified(sources)
			if next == nil {
				break
			}
			next.state = stateVerifying
			job, transactionCount = append(job, next), transactionCount+len(next.transactions)
		}
		if len(job) == 0 {
			return
		}
		p.verifier.activeJobCount++
		p.verifier.overrunAt = startedAt.Add(overrunTime * time.Duration(1+transactionCount/(2*verifierJobTransactions)))
		var invalidIndexes []int
		p.config.Executor.Go(func() { invalidIndexes = p.findInvalidSignatures(job, transactionCount) }, func(now time.Time) {
			p.verifier.activeJobCount--
			if p.verifier.lastJobTime = now.Sub(startedAt); now.Before(p.verifier.overrunAt) {
				p.verifier.overrunAt = time.Time{}
			}
			timePerTransaction := now.Sub(startedAt) / time.Duration(transactionCount)
			for _, verified := range job {
				verified.verificationTime = timePerTransaction * time.Duration(len(verified.transactions))
			}
			if transactionCount >= verifierJobTransactions {
				p.verifier.timePerTransaction = timePerTransaction
			}
			p.finishVerification(now, job, invalidIndexes)
		})
	}
}

func (e *entry) newBatchItem(index int) signature.Item {
	item := e.transactions[index].NewBatchItem()
	item.Hint = &e.hints[index]
	return item
}

var itemBuffers = sync.Pool{New: func() any { return new([]signature.Item) }}

// findInvalidSignatures reads only the immutable fields of job, so it can run off the event loop.
func (p *Pool) findInvalidSignatures(job []*entry, transactionCount int) (invalidIndexes []int) {
	items := itemBuffers.Get().(*[]signature.Item)
	*items = slices.Grow(*items, transactionCount)
	for _, checked := range job {
		for index := range checked.transactions {
			*items = append(*items, checked.newBatchItem(index))
		}
	}
	invalidIndexes = p.config.FindInvalidSignatures(*items)
	*items = slices.Delete(*items, 0, len(*items))
	itemBuffers.Put(items)
	return invalidIndexes
}

// finishVerification applies invalidIndexes, which count through all transactions of job.
func (p *Pool) finishVerification(now time.Time, job []*entry, invalidIndexes []int) {
	endIndex := 0
	for _, verified := range job {
		endIndex += len(verified.transactions)
		verified.state = stateValid
		for len(invalidIndexes) > 0 && invalidIndexes[0] < endIndex {
			verified.state, invalidIndexes = stateInvalid, invalidIndexes[1:]
		}
		if verified.state == stateInvalid {
			p.penalizeSources(now, verified) // Every honest node verifies a batch before it sends it.
		}
	}
}

// penalizeSources ignores the senders of a batch for a growing time, and drops the unverified batches of such a gateway.
// A leader's stay, so that Resolve rejects its proposal.
func (p *Pool) penalizeSources(now time.Time, offending *entry) {
	for _, queue := range slices.Clone(offending.sources) {
		p.offenders.AddPenalty(now, queue.id)
		for _, queued := range slices.Clone(queue.entries) {
			// Another leader's proposal may name a valid batch, and this validator may have to serve it.
			if queue.isGateway && queued.state != stateValid && !queued.isEndorsed {
				p.releaseEntry(queue, queued)
			}
		}
	}
}
