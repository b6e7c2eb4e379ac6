package pool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// A signature check takes requests in turns of verifierTurnEntries, until it has verifierJobEntries. So small requests share
// a check, and do not wait for all of a large one. A signature costs a quarter less in a check of 1,024 than in one of 256.
const (
	verifierTurnEntries = 256
	verifierJobEntries  = 1024
)

// Entries wait for their check until the next batch is due, or until they amount to 1/checksPerBatch of the previous batch, and to at
// least minPromptEntries. A signature costs several times as much alone as in a group.
const (
	minPromptEntries = 64
	checksPerBatch   = 2
)

// isVerifierJobDue also holds without unverified entries.
func (p *Pool) isVerifierJobDue() bool {
	entryCount := 0
	for _, request := range p.unverified {
		if entryCount += len(request); entryCount >= max(minPromptEntries, p.newestBatchSize/checksPerBatch) {
			return true
		}
	}
	return entryCount == 0
}

func (p *Pool) startVerifiers(now time.Time) {
	for p.activeVerifiers < p.config.VerifierCount && len(p.unverified) > 0 {
		job := p.takeVerifierJob()
		p.activeVerifiers++
		p.verifyDelay = now.Sub(p.origin) - job[0].admittedAt
		var invalidIndexes []int
		p.config.Executor.Go(func() {
			items := make([]signature.Item, len(job))
			for index, entry := range job {
				items[index] = entry.transaction.NewBatchItem()
				items[index].Hint = &entry.hint
			}
			signature.FillHints(items)
			invalidIndexes = signature.FindInvalid(items)
		}, func(now time.Time) {
			p.activeVerifiers, p.verifiedAt = p.activeVerifiers-1, now
			p.queueVerified(job, invalidIndexes)
		})
	}
	if p.activeVerifiers == 0 {
		p.verifyDelay = 0
	}
}

func (p *Pool) takeVerifierJob() (job []*poolEntry) {
	for len(job) < verifierJobEntries && len(p.unverified) > 0 {
		request := p.unverified[0]
		count := min(len(request), verifierTurnEntries)
		p.unverified[0] = nil
		job = append(job, request[:count]...)
		p.unverified = p.unverified[1:]
		if count < len(request) {
			p.unverified = append(p.unverified, request[count:])
		}
	}
	return job
}

// deferEntry returns an entry that holds only space. It is reserved for its sender once its signature is checked.
func (p *Pool) deferEntry(transaction *protocol.Transaction, waiter subscription.Waiter) *poolEntry {
	entry := newEntry(transaction, waiter)
	p.slotCount += entry.slotCount
	return entry
}

// reserveDeferred returns the entry that replaces deferred, or nil if its waiter has an outcome or another entry.
func (p *Pool) reserveDeferred(deferred *poolEntry, isValid bool) (entry *poolEntry) {
	p.slotCount -= deferred.slotCount
	waiter, err := deferred.firstWaiter[0], protocol.ErrInvalidSignature
	if isValid {
		entry, _, err = p.reserveEntry(deferred.transaction, waiter, true)
	}
	if err != nil {
		p.config.Publisher.Stage(waiter, subscription.Outcome{Err: err})
	} else if entry != nil {
		entry.admittedAt, entry.hint = deferred.admittedAt, deferred.hint
	}
	return entry
}

// queueVerified applies the ascending invalidIndexes of job.
func (p *Pool) queueVerified(job []*poolEntry, invalidIndexes []int) {
	for index, entry := range job {
		if index%PrefetchCount == 0 {
			prefetchShares(job[index:min(index+PrefetchCount, len(job))])
		}
		_, isInvalid := slices.BinarySearch(invalidIndexes, index)
		switch {
		case entry.sender == nil:
			entry = p.reserveDeferred(entry, !isInvalid)
		case isInvalid:
			p.removeEntry(entry, subscription.Outcome{Err: protocol.ErrInvalidSignature})
		case entry.isConsumed:
			p.removeEntry(entry, subscription.Outcome{Err: ErrConsumed})
		}
		if entry != nil && !entry.isRemoved {
			entry.isVerified = true
			entry.sender.verifiedSlotCount += entry.slotCount
			if entry.isActive = !p.hasActiveVariant(entry); entry.isActive {
				p.queue.pushEntry(entry)
			}
			p.releaseWaitersIfUndelivered(entry)
		}
	}
}
