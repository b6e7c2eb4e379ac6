package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A lost node can hold a ceremony that its shard has forgotten, with views above those of the shard's own order. Each side then has an
// order that the other lacks, and the union's declaration of the loss decides: the shard ignores that node, which halts alone.

// lineage is a node's claim about the ceremonies of its shard that its tip follows.
type lineage struct {
	restartView uint64      // See protocol.Registry.RestartView.
	orders      orderHashes // The executed ones.
}

func (l *lineage) code(c *codec.Codec) {
	c.Varint(&l.restartView)
	l.orders.code(c)
}

// replacesOrder is false for an order of version 4 or earlier, which no registry listed when it took effect.
func (l *lineage) replacesOrder(record *orderRecord) bool {
	return l.restartView >= record.view && !slices.Contains(l.orders, record.hash) && record.Nonce != protocol.Hash{}
}

func (c *Checker) getLineage() lineage {
	registry := c.config.Chain.GetCommitted().Registry
	own := lineage{restartView: registry.RestartView}
	for _, executed := range registry.ExecutedOrders {
		if executed.Shard == c.shard {
			own.orders = append(own.orders, executed.Hash)
		}
	}
	return own
}

// excludesNode reports whether record names id as lost, and is the last order that has taken effect here or is about to. A gateway
// cannot tell the latter, and has other sources. A validator that has not signed must be free to resume with the blocks of id.
func (c *Checker) excludesNode(record *orderRecord, id peer.ID) bool {
	if record.Shard != c.shard || !slices.Contains(record.LostNodes, id) || record.isRevoked() || record.Nonce == (protocol.Hash{}) {
		return false
	}
	if !c.hasExecuted(record) {
		return !c.isOwnMember(c.config.Self) || c.hasPassedOrder(record)
	}
	registry := c.config.Chain.GetCommitted().Registry
	index := slices.IndexFunc(registry.ExecutedOrders, func(order protocol.ExecutedOrder) bool {
		return order.Shard == c.shard && order.View == registry.RestartView
	})
	return index >= 0 && registry.ExecutedOrders[index].Hash == record.hash
}

// notePassedOrders runs in every Tick, because the engine drops an order's notarization before the first new block is committed.
func (c *Checker) notePassedOrders() {
	for _, record := range c.orders {
		record.wasPassed = record.Shard == c.shard && (record.wasPassed || c.refusesSkippedViews(record))
	}
}

// isForeignNode reports whether id follows another order in place of one that excludes it.
func (c *Checker) isForeignNode(id peer.ID) bool {
	return slices.ContainsFunc(c.orders, func(record *orderRecord) bool { return record.isForeign[id] && c.excludesNode(record, id) })
}

// isDeclaredLost reports whether an order up to view names this node as lost, and the tip follows another in its place.
func (c *Checker) isDeclaredLost(view uint64) bool {
	own := c.getLineage()
	return c.findNewestOwnOrder(func(record *orderRecord) bool {
		return record.view <= view && slices.Contains(record.LostNodes, c.config.Self) && own.replacesOrder(record)
	}) != nil
}
