package pool

import (
	"time"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// verifierJobEntries is the size of one signature check, and of one request's turn. Small requests share
// a check, and do not wait for all of a large one.
const verifierJobEntries = 256

func (p *Pool) startVerifiers(now time.Time) {
	for p.activeVerifiers < p.config.VerifierCount && len(p.unverified) > 0 {
		job := p.takeVerifierJob()
		p.activeVerifiers++
		p.verifyDelay = now.Sub(p.origin) - job[0].admittedAt
		var invalidIndexes []int
		p.config.Executor.Go(func() {
			transactions := make([]*protocol.Transaction, len(job))
			for index, entry := range job {
				transactions[index] = entry.transaction
			}
			invalidIndexes = protocol.FindInvalidSignatures(transactions)
		}, func(time.Time) {
			p.activeVerifiers--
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
		count := min(len(request), verifierJobEntries)
		p.unverified[0] = nil
		job = append(job, request[:count]...)
		p.unverified = p.unverified[1:]
		if count < len(request) {
			p.unverified = append(p.unverified, request[count:])
		}
	}
	return job
}

func (p *Pool) queueVerified(job []*poolEntry, invalidIndexes []int) {
	for _, index := range invalidIndexes {
		p.removeEntry(job[index], subscription.Outcome{Err: protocol.ErrInvalidSignature})
	}
	for _, entry := range job {
		if entry.isConsumed {
			p.removeEntry(entry, subscription.Outcome{Err: ErrConsumed})
		}
		if !entry.isRemoved {
			entry.isVerified = true
			if entry.isActive = !p.hasActiveVariant(entry); entry.isActive {
				p.queue.pushEntry(entry)
			}
			p.releaseWaitersIfUndelivered(entry)
		}
	}
}
