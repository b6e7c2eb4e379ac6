// Package ceremony defines the order by which the union lets a shard restart after its vote logs are lost.
//
// An order only names a block. It takes effect when validators with more than 2/3 of the stake notarize that block in the
// order's view, which is above all views that the lost logs could have covered. See docs/internals/recovery.md.
package ceremony

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// MinViewJump distinguishes a restart from ordinary progress. A restart's view exceeds all earlier views of the epoch by more,
// unless the previous order was issued within 67 s. At 50 views a second, ordinary progress needs 15 days for as many.
const MinViewJump = 1 << 26

var tagOrder = codec.Tag{Domain: "RO", Version: 1}

// Content is what the union's keys sign.
type Content struct {
	Network protocol.NetworkID `json:"network"`
	Shard   protocol.ShardID   `json:"shard"`
	Epoch   uint64             `json:"epoch"`
	// IssuedAt is also the view of the restart. No shard passes one view per microsecond, so a later order has a higher view
	// than all that followed an earlier one.
	IssuedAt protocol.Timestamp `json:"issued_at_us"`
	// BlockView is that of the highest notarized block, or 0 for the block before the epoch. See chain.FindRestartBlock for BlockHash.
	BlockView uint64        `json:"block_view"`
	BlockHash protocol.Hash `json:"block_hash"`
	// StalledShards need a restart too, so they can prove no cursor that is newer than the order. Their newest one counts instead.
	StalledShards []protocol.ShardID `json:"stalled_shards,omitempty"`
}

// Code implements codec.Value.
func (o *Content) Code(c *codec.Codec) {
	c.Tag(tagOrder)
	o.Network.Code(c)
	o.Shard.Code(c)
	c.Varint(&o.Epoch)
	o.IssuedAt.Code(c)
	c.Varint(&o.BlockView)
	o.BlockHash.Code(c)
	codec.List(c, &o.StalledShards, protocol.MaxShards, (*protocol.ShardID).Code)
}

// Order is a Content with the union's approvals. Its JSON form is the file that signers and operators pass on.
type Order struct {
	Content
	Approvals []protocol.Approval `json:"approvals"`
}

// Approve adds the signature of key, and replaces an earlier one by the same key.
func (o *Order) Approve(key *protocol.PrivateKey) {
	o.Approvals = protocol.AddApproval(o.Approvals, key, &o.Content)
}

// VerifyApprovals checks that union has approved the order.
func (o *Order) VerifyApprovals(union *protocol.Union) error {
	return union.VerifyApprovals(o.Approvals, &o.Content)
}
