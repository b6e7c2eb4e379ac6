package pool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// batchInterval is the least time between batches that are not full. A message costs every validator
	// as much as hundreds of transactions' bytes.
	batchInterval = 20 * time.Millisecond
	// batchBytesLimit leaves room for the batch's header and for its last transaction.
	batchBytesLimit = mempool.MaxBatchBytes - 2*protocol.MaxPayloadBytes
	// An unconsumed batch is sent again after resendInterval if the shard has finalized a block since it
	// was sent, and otherwise after stalledResendInterval.
	resendInterval        = time.Second
	stalledResendInterval = 4 * time.Second
	resendCheckInterval   = 100 * time.Millisecond
)

type batch struct {
	id              protocol.Hash
	payload         []byte
	entries         []*poolEntry
	unansweredCount int
	sentAt          time.Time
	upstream        int
}

func (p *Pool) isForwarding() bool { return len(p.config.Upstreams) > 0 }

// SetCommittee sets the node keys that receive batches, and sends the outstanding ones to those that are new.
func (p *Pool) SetCommittee(members []peer.ID) {
	for _, member := range members {
		if !p.isForwarding() && !slices.Contains(p.committee, member) {
			for _, outstanding := range p.batches {
				p.config.Network.Send(member, peer.TopicBatch, outstanding.payload)
			}
		}
	}
	p.committee = members
}

// Tick starts signature checks and sends the batches that are due. It returns the time of the next, or the zero time.
func (p *Pool) Tick(now time.Time) (deadline time.Time) {
	p.startVerifiers(now)
	if !now.Before(p.nextResendAt) {
		p.nextResendAt = now.Add(resendCheckInterval)
		p.resendBatches(now)
	}
	if !now.Before(p.nextBatchAt) {
		for !p.queue.isEmpty() && p.window.countFree() > 0 {
			p.sendNewBatch(now)
		}
	}
	if !p.queue.isEmpty() && p.window.countFree() > 0 {
		return p.nextBatchAt
	}
	if len(p.batches) > 0 {
		return p.nextResendAt
	}
	return time.Time{}
}

func (p *Pool) sendNewBatch(now time.Time) {
	created, content := &batch{upstream: p.upstream}, mempool.Batch{Salt: p.nextSalt}
	byteCount, limit := 0, min(p.window.countFree(), mempool.MaxBatchTransactions)
	for len(created.entries) < limit && byteCount < batchBytesLimit && !p.queue.isEmpty() {
		if entry := p.queue.popEntry(); !entry.isRemoved {
			entry.batch = created
			created.entries, content.Transactions = append(created.entries, entry), append(content.Transactions, entry.transaction)
			byteCount += len(entry.transaction.Bytes())
		}
	}
	if created.unansweredCount = len(created.entries); created.unansweredCount == 0 {
		return
	}
	const headerBytes = 16
	created.id, created.payload = content.ComputeID(), codec.Append(make([]byte, 0, headerBytes+byteCount), &content)
	p.batches, p.nextSalt, p.nextBatchAt = append(p.batches, created), p.nextSalt+1, now.Add(batchInterval)
	p.window.adjustUsage(created, 1)
	p.sendBatch(now, created)
}

func (p *Pool) sendBatch(now time.Time, outstanding *batch) {
	recipients := p.committee
	if p.isForwarding() {
		recipients = p.config.Upstreams[outstanding.upstream:][:1]
	}
	for _, recipient := range recipients {
		p.config.Network.Send(recipient, peer.TopicBatch, outstanding.payload)
	}
	outstanding.sentAt = now
}

func (p *Pool) resendBatches(now time.Time) {
	p.releaseBatches(func(outstanding *batch) bool {
		age := now.Sub(outstanding.sentAt)
		if age < resendInterval || age < stalledResendInterval && !p.committedAt.After(outstanding.sentAt) {
			return false
		}
		if !p.isForwarding() {
			p.sendBatch(now, outstanding)
			return false
		}
		// An upstream forms its own batches and reports nothing, so what is unanswered goes to the next one.
		if outstanding.upstream == p.upstream {
			p.upstream = (p.upstream + 1) % len(p.config.Upstreams)
		}
		return true
	})
}

// FinishCommit releases the batches that finalized blocks consumed, after ResolveReceipt has seen their receipts.
func (p *Pool) FinishCommit(now time.Time, consumedIDs []protocol.Hash, blockAge time.Duration) {
	p.committedAt = now
	isConsumed := make(map[protocol.Hash]bool, len(consumedIDs))
	for _, id := range consumedIDs {
		isConsumed[id] = true
	}
	consumedCount := 0
	p.releaseBatches(func(outstanding *batch) bool {
		if !isConsumed[outstanding.id] && (!p.isForwarding() || outstanding.unansweredCount > 0) {
			return false
		}
		consumedCount += len(outstanding.entries)
		for _, entry := range outstanding.entries {
			entry.attemptCount++
		}
		return true
	})
	p.window.recordCommit(now, blockAge, consumedCount)
}

// ReleaseAllBatches forms new batches after a snapshot, because the skipped blocks may have consumed any of the old.
func (p *Pool) ReleaseAllBatches() { p.releaseBatches(func(*batch) bool { return true }) }

// releaseBatches ends the selected batches. Their unanswered entries fail, or wait for another batch.
func (p *Pool) releaseBatches(isSelected func(*batch) bool) {
	p.batches = slices.DeleteFunc(p.batches, func(outstanding *batch) bool {
		if !isSelected(outstanding) {
			return false
		}
		p.window.adjustUsage(outstanding, -1)
		for _, entry := range outstanding.entries {
			if entry.batch = nil; !entry.isRemoved {
				p.requeueEntry(entry)
			}
		}
		return true
	})
}

func (p *Pool) requeueEntry(entry *poolEntry) {
	err := p.config.CheckTransaction(entry.transaction)
	if err == nil && entry.attemptCount >= maxAttempts {
		err = ErrSkipped
	}
	if err != nil {
		p.removeEntry(entry, subscription.Outcome{Err: err})
	} else {
		p.queue.pushEntry(entry)
	}
}
