package client

import (
	"github.com/nalora/nalora/protocol"
)

// shardLanes are the two queues of requests to one shard.
type shardLanes struct {
	submissions, credits *lane
}

// openLanes starts the workers of shard at its first use. senderShard is that of the transfer that needs it.
func (c *Client) openLanes(shard, senderShard protocol.ShardID) (*shardLanes, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if int(shard) < len(c.shards) && c.shards[shard] != nil {
		return c.shards[shard], nil
	}
	if _, err := c.verifier.GetCheckpoint(shard); err != nil {
		return nil, err
	}
	lanes := &shardLanes{submissions: newLane(c, shard, submitOperation), credits: newLane(c, shard, creditOperation)}
	c.shards[shard] = lanes
	for _, pending := range c.singles { // Their nonces must not leave the ledger's window either.
		if pending.Transaction.Sender.Shard == shard {
			lanes.submissions.submissions.openWindow(pending.Transaction.Sender).reserveTransaction(pending.Transaction)
		}
	}
	c.workers.Go(lanes.submissions.runDispatcher)
	c.workers.Go(lanes.credits.runDispatcher)
	// This worker only saves latency, so its failures need no handling.
	c.workers.Go(func() {
		_ = c.verifier.AdoptPeerCommittee(c.ctx, senderShard, shard)
		_ = c.verifier.FollowShard(c.ctx, shard)
	})
	return lanes, nil
}

func (c *Client) hasLanes(shard protocol.ShardID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.shards[shard] != nil
}

// admitToLane queues pending for a batch.
func (c *Client) admitToLane(pending *transfer) error {
	if !canBatch {
		return ErrClosed // Nothing else makes startSingle fail.
	}
	transaction := pending.Transaction
	source, err := c.openLanes(transaction.Sender.Shard, transaction.Sender.Shard)
	if err == nil && isCrossShard(transaction) {
		_, err = c.openLanes(transaction.Recipient.Shard, transaction.Sender.Shard)
	}
	if err == nil && !source.submissions.admitTransfer(pending) {
		err = ErrClosed
	}
	return err
}
