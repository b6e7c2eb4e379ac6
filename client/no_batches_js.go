//go:build nobatches

package client

import (
	"cmp"
	"context"

	"github.com/nalora/nalora/protocol"
)

// canBatch gives each transfer its own request, because a page has few, and its download must be small.
const canBatch = false

type shardLanes struct{}

func (c *Client) openLanes(shard, _ protocol.ShardID) (*shardLanes, error) {
	_, err := c.GetCheckpoint(shard)
	return nil, cmp.Or(context.Cause(c.ctx), err)
}

// admitToLane is called only if the client is closed.
func (*Client) admitToLane(*transfer) error { return ErrClosed }
