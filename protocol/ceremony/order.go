// Package ceremony defines the order by which the union lets a shard restart after its vote logs are lost.
//
// An order only names a block. It takes effect when validators with more than 2/3 of the stake notarize that block in the
// order's view, which is above all views that the lost logs could have covered. See docs/internals/recovery.md.
package ceremony

import (
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// minRestartView is below the view of every order. Ordinary progress would need a billion terms in one epoch to reach it.
	minRestartView = 1 << 50
	// minViewJump tells a further restart in the same epoch from ordinary progress. It is 65,536 terms.
	minViewJump = 1 << 36
	// minSkippedViews is 1,024 terms, which every order skips.
	minSkippedViews = 1 << 30
	maxApprovals    = 64
)

// IsRestartBetween reports whether a restart ceremony lies between two views of one epoch.
func IsRestartBetween(earlierView, laterView uint64) bool {
	return laterView >= minRestartView && laterView-minViewJump >= earlierView
}

// AbandonsView reports whether a notarization of vote is that of a restart order, and skips view.
func AbandonsView(vote *protocol.Vote, view uint64) bool {
	return vote.View >= minRestartView && vote.View-minSkippedViews >= vote.ParentView && vote.ParentView < view && view < vote.View
}

// MaxLostNodes bounds Content.LostNodes.
const MaxLostNodes = 512

var tagOrder = codec.Tag{Domain: "RO", Version: 1}

// Content is what the union's keys sign.
type Content struct {
	Network protocol.NetworkID `json:"network"`
	Shard   protocol.ShardID   `json:"shard"`
	Epoch   uint64             `json:"epoch"`
	// Counter determines the view of the restart, and must exceed that of every earlier order of the shard.
	Counter Counter `json:"counter"`
	// BlockView is that of the highest notarized block, or 0 for the block before the epoch. See chain.FindRestartBlock for BlockHash.
	BlockView uint64        `json:"block_view"`
	BlockHash protocol.Hash `json:"block_hash"`
	// StalledShards need a restart too, so they cannot execute the order. Their newest cursor counts instead.
	StalledShards []protocol.ShardID `json:"stalled_shards,omitempty"`
	// LostNodes need not respond to the ceremony. A final block that only they hold is reverted.
	LostNodes []protocol.PublicKey `json:"lost_nodes,omitempty"`
	// IsArchiveLost says the same of the shard's archive.
	IsArchiveLost bool `json:"is_archive_lost,omitempty"`
	// Nonce is random, so that the order's hash differs from that of a forgotten one with equal fields. It is zero before version 5.
	Nonce protocol.Hash `json:"nonce,omitzero"`
}

func (o *Content) hasLosses() bool { return len(o.LostNodes) > 0 || o.IsArchiveLost }

// Code implements codec.Value.
func (o *Content) Code(c *codec.Codec) {
	extensionCount := c.VersionedTag(tagOrder, o.hasLosses(), o.Nonce != protocol.Hash{})
	o.Network.Code(c)
	o.Shard.Code(c)
	c.Varint(&o.Epoch)
	c.Int64((*int64)(&o.Counter))
	c.Varint(&o.BlockView)
	o.BlockHash.Code(c)
	codec.List(c, &o.StalledShards, protocol.MaxShards, (*protocol.ShardID).Code)
	if extensionCount >= 1 {
		codec.List(c, &o.LostNodes, MaxLostNodes, (*protocol.PublicKey).Code)
		if c.Bool(&o.IsArchiveLost); !o.hasLosses() && extensionCount == 1 {
			c.Failf("restart order of version 2 names nothing as lost")
		}
	}
	if extensionCount >= 2 {
		if o.Nonce.Code(c); o.Nonce == (protocol.Hash{}) {
			c.Failf("restart order of version 3 has no nonce")
		}
	}
}

// Order is a Content with the union's approvals. Its JSON form is the file that signers and operators pass on.
type Order struct {
	Content
	Approvals []protocol.Approval `json:"approvals"`
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Codec) {
	o.Content.Code(c)
	codec.List(c, &o.Approvals, maxApprovals, (*protocol.Approval).Code)
}

// Approve adds the signature of key, and replaces an earlier one by the same key.
func (o *Order) Approve(key *protocol.PrivateKey) {
	o.Approvals = protocol.AddApproval(o.Approvals, key, &o.Content)
}

// ListApprovalsOf omits the approvals by other keys than those of union, which a shard with another union may need.
func (o *Order) ListApprovalsOf(union *protocol.Union) []protocol.Approval {
	return slices.DeleteFunc(slices.Clone(o.Approvals), func(approval protocol.Approval) bool {
		return !slices.Contains(union.Keys, approval.Key)
	})
}

// VerifyApprovals checks that union has approved the order.
func (o *Order) VerifyApprovals(union *protocol.Union) error {
	return union.VerifyApprovals(o.ListApprovalsOf(union), &o.Content)
}
