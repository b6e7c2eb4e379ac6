//go:build !js || !nobatches

package client

import (
	"time"

	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/protocol"
)

// canBatch makes the second concurrent transfer start the batches.
const canBatch = true

// shardLanes are the two queues of batches to one shard.
type shardLanes struct {
	submissions, credits *batchLane
}

// batchLane sends the attempts of a lane over resultStreams.
type batchLane struct {
	lane
	links map[*connection]*link
}

// link is the traffic of a batchLane to one gateway.
type link struct {
	exchange *resultStream // Nil while there is none. One that has never opened stays until retryAt.
	sentAt   time.Time
	retryAt  time.Time
}

func (c *Client) openBatchLane(shard protocol.ShardID, profile *dispatch.Profile) *batchLane {
	l := &batchLane{lane: lane{finishTransfer: c.finishTransfer}, links: map[*connection]*link{}}
	c.openLane(&l.lane, shard, profile, l)
	return l
}

// openLanes starts the lanes of shard at its first use. senderShard is that of the transfer that needs it.
func (c *Client) openLanes(shard, senderShard protocol.ShardID) (*shardLanes, error) {
	if lanes := c.findLanes(shard); lanes != nil {
		return lanes, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if _, err := c.verifier.GetCheckpoint(shard); err != nil || c.findLanes(shard) != nil {
		return c.findLanes(shard), err
	}
	lanes := &shardLanes{submissions: c.openBatchLane(shard, &dispatch.Submissions), credits: c.openBatchLane(shard, &dispatch.Credits)}
	if single := c.single; single != nil && single.Transaction.Sender.Shard == shard { // Its nonce must stay in the window too.
		release := lanes.submissions.machine.ReserveNonce(single.Transaction)
		single.releaseNonce = func() { lanes.submissions.update(func(time.Time) { release() }) }
	}
	c.shards[shard].Store(lanes)
	// This worker only saves latency, so its failures need no handling.
	c.workers.Go(func() {
		_ = c.verifier.AdoptPeerCommittee(c.ctx, senderShard, shard)
		_ = c.verifier.FollowShard(c.ctx, shard)
	})
	return lanes, nil
}

// admitToLane queues pending for a batch.
func (c *Client) admitToLane(pending *transfer) error {
	transaction := pending.Transaction
	source, err := c.openLanes(transaction.Sender.Shard, transaction.Sender.Shard)
	if err == nil && isCrossShard(transaction) {
		_, err = c.openLanes(transaction.Recipient.Shard, transaction.Sender.Shard)
	}
	if err == nil && !source.submissions.addTransfers(pending) {
		err = ErrClosed
	}
	return err
}

// StartAttempt implements dispatch.Driver. The attempt gets a stream of its own until the gateway has confirmed an exchange, which
// a half-duplex proxy never does. The successor of a confirmed one needs no such wait, which is longest at an overloaded gateway.
func (l *batchLane) StartAttempt(attempt *dispatch.Attempt) {
	now, gateway := time.Now(), getConnection(attempt.Gateway)
	if l.links[gateway] == nil {
		l.links[gateway] = &link{}
	}
	link := l.links[gateway]
	switch previous := link.exchange; {
	case !canExchange, previous != nil && !previous.isRetired, now.Sub(link.sentAt) >= maxExchangeSilence:
	case previous != nil && previous.isConfirmed:
		link.exchange, link.retryAt = l.openExchange(gateway), time.Time{}
		link.exchange.isUsable = true
	case now.After(link.retryAt):
		link.exchange, link.retryAt = l.openExchange(gateway), now.Add(exchangeRetryDelay)
	}
	if link.sentAt = now; link.exchange != nil && link.exchange.isUsable && !link.exchange.isRetired && !attempt.ReadsArchive {
		link.exchange.addAttempt(now, attempt)
	} else {
		l.openRequest(gateway, attempt).addAttempt(now, attempt)
	}
}

// CloseAttempt implements dispatch.Driver.
func (l *batchLane) CloseAttempt(attempt *dispatch.Attempt) {
	stream, _ := attempt.Handle.(*resultStream)
	stream.removeAttempt(attempt)
}

// StartWatch implements dispatch.Driver. A batch gets no stall proof.
func (*batchLane) StartWatch(dispatch.Gateway) {}

// reportReceipts finishes each transfer with its receipt, or moves it to its destination's credit lane.
func (c *Client) reportReceipts(results []provenResult) {
	var debited map[protocol.ShardID][]*transfer
	for _, proven := range results {
		pending, receipt := getTransfer(proven.state), proven.receipt
		if pending.state.Debit != nil {
			c.finishTransfer(pending, pending.newSettledResult(receipt))
			continue
		}
		result := pending.classifyReceipt(receipt)
		if result.Status != StatusDebited {
			c.finishTransfer(pending, result)
			continue
		}
		if pending.reportDebit(result); debited == nil {
			debited = map[protocol.ShardID][]*transfer{}
		}
		debited[receipt.Counterparty.Shard] = append(debited[receipt.Counterparty.Shard], newTransfer(pending.Submission, receipt))
	}
	for destination, group := range debited {
		lanes, err := c.openLanes(destination, group[0].Transaction.Sender.Shard)
		if err == nil && lanes.credits.addTransfers(group...) {
			continue
		} else if err == nil {
			err = ErrClosed
		}
		for _, pending := range group {
			c.finishTransfer(pending, pending.newAbandonedResult(err))
		}
	}
}
