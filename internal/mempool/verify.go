package mempool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	// A signature check has a fixed cost of about 25 signatures, so fewer than minVerifierJobTransactions
	// wait until a proposal needs them, or for maxVerificationDelay, so that a leader that must propose at once has them.
	minVerifierJobTransactions = 128
	maxVerificationDelay       = 250 * time.Millisecond
	// verifierJobTransactions is the size at which a signature check takes no further batch. Larger checks
	// cost less per signature, but delay their first batch.
	verifierJobTransactions = 2048
)

func (p *Pool) isVerifierJobDue(now time.Time) bool {
	transactionCount := 0
	for _, queued := range p.unverified {
		transactionCount += queued.transactionCount
		if transactionCount >= minVerifierJobTransactions || !now.Before(queued.verificationDueAt) {
			return true
		}
	}
	return false
}

func (p *Pool) dropRemovedFromQueue() {
	p.unverified = slices.DeleteFunc(p.unverified, func(queued *entry) bool { return queued.isRemoved })
}

// StartVerifiers starts the signature checks of all waiting batches, as far as Config.VerifierCount permits.
func (p *Pool) StartVerifiers() {
	p.dropRemovedFromQueue()
	for p.activeVerifierJobs < p.config.VerifierCount && len(p.unverified) > 0 {
		var job []*entry
		var transactions []*protocol.Transaction
		for len(job) < len(p.unverified) && len(transactions) < verifierJobTransactions {
			job = append(job, p.unverified[len(job)])
			transactions = append(transactions, job[len(job)-1].transactions...)
		}
		p.unverified = slices.Delete(p.unverified, 0, len(job))
		p.activeVerifierJobs++
		var invalidIndexes []int
		p.config.Executor.Go(func() { invalidIndexes = protocol.FindInvalidSignatures(transactions) }, func(time.Time) {
			p.activeVerifierJobs--
			markVerified(job, invalidIndexes)
		})
	}
}

// markVerified drops the transactions at invalidIndexes, which count through all of job. Every validator
// drops the same ones, so a batch with a bad signature still executes identically everywhere.
func markVerified(job []*entry, invalidIndexes []int) {
	firstIndex := 0
	for _, verified := range job {
		for len(invalidIndexes) > 0 && invalidIndexes[0] < firstIndex+verified.transactionCount {
			verified.transactions[invalidIndexes[0]-firstIndex] = nil
			invalidIndexes = invalidIndexes[1:]
		}
		verified.transactions = slices.DeleteFunc(verified.transactions, func(transaction *protocol.Transaction) bool {
			return transaction == nil
		})
		verified.isVerified = true
		firstIndex += verified.transactionCount
	}
}

// ListUnverified returns the transactions of body that are in none of the verified batches that it names.
func (p *Pool) ListUnverified(body *protocol.Body) []*protocol.Transaction {
	// A body keeps the order of its batches, so one pass matches it against them.
	remaining := body.Transactions
	for _, id := range body.BatchIDs {
		named := p.entries[id]
		if named == nil || !named.isVerified {
			break
		}
		for _, transaction := range named.transactions {
			if len(remaining) > 0 && remaining[0].ID == transaction.ID {
				remaining = remaining[1:]
			}
		}
	}
	return remaining
}
