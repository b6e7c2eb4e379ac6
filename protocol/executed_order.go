package protocol

import (
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// MaxExecutedOrders bounds Registry.ExecutedOrders. Each needs the union's approval.
const MaxExecutedOrders = 1 << 14

// ExecutedOrder identifies a restart order. Only Hash shows whether a state follows that order: one that the network has forgotten
// can have a higher View, or the same.
type ExecutedOrder struct {
	Shard ShardID
	Epoch uint64
	View  uint64
	Hash  Hash // Of the content.
	// IsSettled means that the inbox from Shard has since reached the end of an outbox from View on. It then holds the restart
	// marker, and is a prefix of no other branch's outbox.
	IsSettled bool
}

// Code implements codec.Value.
func (o *ExecutedOrder) Code(c *codec.Codec) {
	o.Shard.Code(c)
	c.Varint(&o.Epoch)
	c.Varint(&o.View)
	o.Hash.Code(c)
	c.Bool(&o.IsSettled)
}

// FindExecutedOrder returns nil if no block has executed the order with hash.
func (r *Registry) FindExecutedOrder(hash Hash) *ExecutedOrder {
	if index := slices.IndexFunc(r.ExecutedOrders, func(order ExecutedOrder) bool { return order.Hash == hash }); index >= 0 {
		return &r.ExecutedOrders[index]
	}
	return nil
}

// GetHighestOrderView returns 0 if no order of shard has been executed.
func (r *Registry) GetHighestOrderView(shard ShardID) (view uint64) {
	for _, order := range r.ExecutedOrders {
		if order.Shard == shard {
			view = max(view, order.View)
		}
	}
	return view
}
