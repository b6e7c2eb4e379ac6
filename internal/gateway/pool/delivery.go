package pool

import (
	"time"

	"github.com/nalora/nalora/internal/gateway/subscription"
)

const (
	// deliveryTimeout is how long the shard may finalize blocks without consuming any outstanding batch. A leader
	// takes batches from each gateway in turn, so a backlog does not cause that, and unreachable leaders do.
	deliveryTimeout = time.Second
	// minUndeliveredCommits limits the share of one commit in deliveryTimeout, so that a stall or a few slow blocks
	// do not reach it.
	minUndeliveredCommits = 4
)

// recordDelivery runs at the end of each commit. consumedCount is the number of transactions in the batches that it consumed.
func (p *Pool) recordDelivery(consumedCount int) {
	// An upstream splits and queues forwarded batches, so under overload only single receipts show that it delivers.
	isDelivering := consumedCount > 0 || (p.isForwarding() && p.resolvedCount > p.resolvedCountAtCommit)
	p.resolvedCountAtCommit = p.resolvedCount
	if isDelivering || len(p.batches) == 0 {
		p.undeliveredDuration = 0
	} else {
		p.undeliveredDuration += min(p.commitInterval, deliveryTimeout/minUndeliveredCommits)
	}
}

// checkDelivery updates isUndelivered. It is false during a stall, when no other gateway could deliver either.
func (p *Pool) checkDelivery(now time.Time) {
	wasUndelivered := p.isUndelivered
	p.isUndelivered = p.undeliveredDuration >= deliveryTimeout && now.Sub(p.committedAt) <= stallTimeout &&
		(wasUndelivered || !p.isLagging())
	if !p.isUndelivered || wasUndelivered {
		return
	}
	for entry := range p.entries.listEntries {
		p.releaseWaitersIfUndelivered(entry)
	}
}

// isLagging reports whether the executed blocks are too old to have consumed an outstanding batch. A gateway that responds to the
// backlog of a stall falls behind its shard, and its released waiters would all connect to another that is as busy.
func (p *Pool) isLagging() bool {
	return p.config.GetBlockTime != nil && len(p.batches) > 0 && p.config.GetBlockTime().Sub(p.batches[0].sentAt) < deliveryTimeout/2
}

// releaseWaitersIfUndelivered lets the clients of entry try another gateway. The entry stays in the pool, because
// they may have no other. An unverified entry keeps its waiters, which must not learn that its nonce is usable.
func (p *Pool) releaseWaitersIfUndelivered(entry *poolEntry) {
	if !p.isUndelivered || !entry.isVerified {
		return
	}
	for _, waiter := range entry.waiters {
		p.config.Publisher.Stage(waiter, subscription.Outcome{Err: ErrUndelivered})
	}
	clear(entry.waiters)
	entry.waiters = entry.waiters[:0]
}
