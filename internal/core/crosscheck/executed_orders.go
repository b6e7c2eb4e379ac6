package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// Every shard executes every restart order in a block, and its registry keeps the order's hash. So a state shows whether
// it follows an order, also after a snapshot, and no block that an order has abandoned does:
//   - A shard that has executed its own order below the order's view has bypassed it.
//   - Another shard confirms an order once it has executed it, which shows that its cursor is current.
//   - A shard that an order names as stalled confirms it earlier. The block that executes it then needs a proof of the inbox.

func (r *orderRecord) isExecutedBy(version *ledger.Version) bool {
	return r.isListedBy(version) || (r.Shard == version.Header.Shard && version.Registry.RestartView >= r.view)
}

func (r *orderRecord) isListedBy(version *ledger.Version) bool {
	return version.Registry.FindExecutedOrder(r.hash) != nil
}

func (c *Checker) isApproved(record *orderRecord) bool {
	union := &c.config.Chain.GetCommitted().Registry.Union
	return uint64(len(record.ListApprovalsOf(union))) >= union.Threshold
}

// isOutdated reports whether no block can execute record, because the union has since replaced its keys. Only the state of a recovered
// validator shows that: any other can precede those keys.
func (c *Checker) isOutdated(record *orderRecord) bool {
	return c.isRecovered() && !c.isApproved(record)
}

func (c *Checker) isRecovered() bool { return c.config.IsRecovered != nil && c.config.IsRecovered() }

func (c *Checker) hasExecuted(record *orderRecord) bool {
	return record.isExecutedBy(c.config.Chain.GetCommitted()) || c.isOutdated(record)
}

// FindUnexecutedOrder returns the notice of the newest order that the committed state has yet to execute.
func (c *Checker) FindUnexecutedOrder() (_ protocol.Notice, isFound bool) {
	for _, record := range slices.Backward(c.orders) {
		if !record.isListedBy(c.config.Chain.GetCommitted()) && c.isApproved(record) {
			return protocol.Notice{RestartOrder: codec.Encode(record.Order)}, true
		}
	}
	return protocol.Notice{}, false
}

// GetHighestCounter returns that of the recorded and the executed orders of all shards.
func (c *Checker) GetHighestCounter() ceremony.Counter {
	registry := c.config.Chain.GetCommitted().Registry
	view := registry.RestartView
	for _, executed := range registry.ExecutedOrders {
		view = max(view, executed.View)
	}
	for _, record := range c.orders {
		view = max(view, record.view)
	}
	return ceremony.GetCounter(view)
}

// isSuperseded reports whether another order of the same shard, recorded or executed by version, has at least the counter of record.
func (c *Checker) isSuperseded(record *orderRecord, version *ledger.Version) bool {
	return slices.ContainsFunc(version.Registry.ExecutedOrders, func(other protocol.ExecutedOrder) bool {
		return other.Shard == record.Shard && other.View >= record.view && other.Hash != record.hash
	}) || slices.ContainsFunc(c.orders, func(other *orderRecord) bool {
		return other.Shard == record.Shard && other.view >= record.view && other.hash != record.hash
	})
}

// mayConfirm takes another shard's order. Third shards tell the abandoned blocks of a stalled shard by their views, so those must be
// below the order's.
func (c *Checker) mayConfirm(record *orderRecord) bool {
	committed := c.config.Chain.GetCommitted()
	ownView := max(committed.Registry.RestartView, committed.Registry.GetHighestOrderView(c.shard))
	isStalled := slices.Contains(record.StalledShards, c.shard) && ownView < record.view
	return record.isSaved && !record.isRevoked() && !c.isSuperseded(record, committed) &&
		(isStalled || record.isListedBy(committed)) &&
		(c.config.MayConfirmOrder == nil || c.config.MayConfirmOrder(c.tickedAt, record.Order))
}

// revokeBypassedOrders finds the orders of this shard that it has resumed without.
func (c *Checker) revokeBypassedOrders() {
	tip := c.config.Chain.Tip()
	for _, record := range c.orders {
		if record.Shard == c.shard && tip != nil && tip.Certificate.Vote.View < record.view && c.hasExecuted(record) {
			record.revocations[c.shard].isProved = true
		}
	}
}

// IsNamedAsStalled reports whether ListRestartedShards can return a shard for any descendant of the committed block.
func (c *Checker) IsNamedAsStalled() bool {
	committed := c.config.Chain.GetCommitted()
	return slices.ContainsFunc(c.orders, func(record *orderRecord) bool { return c.awaitsInboxProof(record, committed) })
}

// ListRestartedShards returns the shards with an order that may have reverted transfers that parent has credited.
func (c *Checker) ListRestartedShards(parent *ledger.Version) (shards []protocol.ShardID) {
	for _, record := range c.orders {
		if c.awaitsInboxProof(record, parent) && (record.liveInbox == nil || *record.liveInbox != parent.Channels[record.Shard].Inbox) {
			shards = append(shards, record.Shard)
		}
	}
	return shards
}

func (c *Checker) awaitsInboxProof(record *orderRecord, version *ledger.Version) bool {
	return record.Shard != c.shard && slices.Contains(record.StalledShards, c.shard) && !record.isRevoked() &&
		!record.isExecutedBy(version) && !c.isOutdated(record)
}
