package mempool

import (
	"bytes"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagInventory = codec.Tag{Domain: "BI", Version: 1}

// BatchInventory is the other payload of peer.TopicBatch. From a gateway it lists the unconsumed batches, and in
// a validator's reply those of them that the validator lacks. An empty one from the leader says that it has resigned.
// It shares the batches' topic, so it never arrives before a batch that it lists.
type BatchInventory struct {
	IDs []protocol.Hash
}

// Code implements codec.Value.
func (i *BatchInventory) Code(c *codec.Codec) {
	c.Tag(tagInventory)
	codec.List(c, &i.IDs, MaxGatewayBatches, (*protocol.Hash).Code)
}

// IsInventory reports whether a payload of peer.TopicBatch is an Inventory instead of a Batch.
func IsInventory(payload []byte) bool { return hasTag(payload, tagInventory) }

func hasTag(payload []byte, tag codec.Tag) bool {
	var c codec.Codec
	c.Tag(tag)
	return bytes.HasPrefix(payload, c.Buffer())
}

// CompareInventory restarts the lifetime of the batches in a gateway's encoded Inventory. It returns an encoded
// Inventory of those that are neither in that gateway's queue nor consumed, or nil if there are none. It omits those for which
// the queue has no room, because the gateway would repeat its whole window for a validator that trails.
func (p *Pool) CompareInventory(now time.Time, gateway peer.ID, payload []byte) ([]byte, error) {
	var offered, missing BatchInventory
	if err := codec.Decode(payload, &offered); err != nil {
		return nil, err
	}
	queue := p.ensureSource(gateway, true)
	p.finishDecoding(now, queue)
	freeCount := MaxGatewayTransactions - queue.transactionCount
	for _, id := range offered.IDs {
		if present := p.entries[id]; present != nil && slices.Contains(present.sources, queue) {
			present.renewedAt = now
		} else if !p.isConsumed(id) {
			if freeCount -= GetBatchCost(id); freeCount >= 0 || p.isLagging {
				missing.IDs = append(missing.IDs, id)
			}
		}
	}
	if len(missing.IDs) == 0 {
		return nil, nil
	}
	return codec.Encode(&missing), nil
}
