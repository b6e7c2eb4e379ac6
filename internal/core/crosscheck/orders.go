package crosscheck

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// OrdersFileName is the store.Log in the signer directory that holds the restart orders that this node has been shown.
	OrdersFileName = "restarts.log"
	// maxOrdersPerShard bounds the recorded orders. The oldest is dropped.
	maxOrdersPerShard = 16
)

// orderRecord is a restart order of any shard that the union has approved. The nodes of a shard pass their records on to each other.
type orderRecord struct {
	*ceremony.Order
	hash    protocol.Hash // Of the content.
	view    uint64
	isSaved bool
	// isRevocationSaved means that OrdersFileName states the revocation.
	isRevocationSaved bool
	// liveInbox is the committed inbox from the order's shard, if this validator had recovered when it recorded the order. That shard
	// compares it with its outbox before it uses the order.
	liveInbox *protocol.Tree
	// revocations has an entry for each of listAffectedShards.
	revocations map[protocol.ShardID]*revocation
	lostNodeChecks
	bypassCheck
	branchCheck
}

func newOrderRecord(order *ceremony.Order) *orderRecord {
	record := &orderRecord{
		Order: order, hash: protocol.HashValue(&order.Content), view: order.Counter.GetView(),
		revocations:    map[protocol.ShardID]*revocation{},
		lostNodeChecks: lostNodeChecks{requestedAt: map[peer.ID]time.Time{}, isForeign: map[peer.ID]bool{}},
		branchCheck:    branchCheck{claimedRegistries: map[peer.ID]registryHashes{}},
	}
	for _, shard := range record.listAffectedShards() {
		record.revocations[shard] = new(revocation)
	}
	return record
}

// listAffectedShards returns the shards whose final blocks the order may abandon.
func (r *orderRecord) listAffectedShards() []protocol.ShardID {
	return append([]protocol.ShardID{r.Shard}, r.StalledShards...)
}

func (c *Checker) findOrder(hash protocol.Hash) *orderRecord {
	if index := slices.IndexFunc(c.orders, func(record *orderRecord) bool { return record.hash == hash }); index >= 0 {
		return c.orders[index]
	}
	return nil
}

// findNewestOwnOrder returns the newest order of this shard that is not revoked and satisfies predicate, or nil.
func (c *Checker) findNewestOwnOrder(predicate func(*orderRecord) bool) *orderRecord {
	for _, record := range slices.Backward(c.orders) {
		if record.Shard == c.shard && !record.isRevoked() && predicate(record) {
			return record
		}
	}
	return nil
}

func (c *Checker) isOwnNetwork(order *ceremony.Order) bool {
	return order.Network == c.network && int(order.Shard) < len(c.credited) && order.Counter.Validate() == nil &&
		!slices.ContainsFunc(order.StalledShards, func(shard protocol.ShardID) bool { return int(shard) >= len(c.credited) })
}

// recordOrder returns the record of order. It returns nil if order is nil, too old to keep, or not approved by this shard's union.
func (c *Checker) recordOrder(now time.Time, order *ceremony.Order) *orderRecord {
	if order == nil || !c.isOwnNetwork(order) {
		return nil
	}
	record := newOrderRecord(order)
	if known := c.findOrder(record.hash); known != nil {
		return known
	}
	// The first new block could otherwise take the restart marker of a forgotten order with the same counter.
	if slices.ContainsFunc(c.orders, func(known *orderRecord) bool {
		return known.Shard == order.Shard && known.view == record.view && !c.hasExecuted(known) && known.wasPassed
	}) {
		return nil
	}
	ofShard := slices.DeleteFunc(slices.Clone(c.orders), func(known *orderRecord) bool { return known.Shard != order.Shard })
	isFull := len(ofShard) >= maxOrdersPerShard
	if (isFull && record.view <= ofShard[0].view) || order.VerifyApprovals(&c.config.Chain.GetCommitted().Registry.Union) != nil {
		return nil
	}
	c.orders = slices.DeleteFunc(c.orders, func(known *orderRecord) bool { return isFull && known == ofShard[0] })
	c.orders = append(c.orders, record)
	slices.SortStableFunc(c.orders, func(first, second *orderRecord) int { return cmp.Compare(first.view, second.view) })
	c.config.Logger.Info("recording a restart order", "shard", order.Shard, "epoch", order.Epoch, "view", record.view)
	if c.isRecovered() {
		record.liveInbox = new(c.config.Chain.GetCommitted().Channels[order.Shard].Inbox)
	}
	c.revokeBypassedOrders()
	c.requestRestartProof()
	for _, shard := range record.listAffectedShards() {
		c.discardSlices(now, shard, order)
	}
	c.saveOrders()
	return record
}

// drawOrder returns a random order to pass on, or nil. The newest is drawn in half of the calls.
func (c *Checker) drawOrder() *ceremony.Order {
	current := slices.DeleteFunc(slices.Clone(c.orders), (*orderRecord).isRevoked)
	if len(current) == 0 {
		return nil
	}
	return current[min(c.config.Random.IntN(2*len(current)), len(current)-1)].Order
}

// maintainOrders runs once per retry.MaxTimeout.
func (c *Checker) maintainOrders(now time.Time) {
	if c.ownOrder != nil && c.ownOrder.Epoch < c.getDocument().Epoch {
		c.ownOrder = nil
	} else if c.ownOrder != nil {
		c.recordOrder(now, c.ownOrder.Order)
	}
	c.revokeBypassedOrders()
	c.saveOrders()
	c.requestRevocations()
	c.requestRestartProof()
}

// CheckOwnOrder returns why the order of RequireCursors is not durable, or cannot be used after head, the state of its block. It
// requires that the epoch of that order has not ended.
func (c *Checker) CheckOwnOrder(head *ledger.Version) error {
	switch own := c.findOrder(c.ownOrder.hash); {
	case c.isSuperseded(c.ownOrder, head):
		return fmt.Errorf("its counter %d does not exceed that of another order, so a new order is needed", c.ownOrder.Counter)
	case c.ownOrder.isExecutedBy(head) || (own != nil && own.isRevoked()):
		return errors.New("the shard has continued since it was written, so a new order is needed")
	case own == nil || !own.isSaved:
		return fmt.Errorf("it is not yet stored in %s", c.getOrdersPath())
	}
	return nil
}

func (c *Checker) getOrdersPath() string {
	return c.config.FS.PathJoin(c.config.SignerDirectory, OrdersFileName)
}

// loadOrders treats a damaged file like a lost one, whose orders the peers supply.
func (c *Checker) loadOrders() error {
	log, records, asidePath, err := store.OpenLogOrSetAside(c.config.FS, c.getOrdersPath())
	if asidePath != "" {
		c.config.Logger.Error("the record of restart orders is damaged, and counts as lost", "moved_to", asidePath)
	}
	if err == nil {
		err = log.Abandon()
	}
	for index := 0; err == nil && index < len(records); index++ {
		if hash, isRevocation := bytes.CutPrefix(records[index], encodeTag(tagRevocation)); isRevocation {
			for _, record := range c.orders {
				if bytes.Equal(record.hash[:], hash) {
					record.isRevocationSaved, record.revocations[record.Shard].isProved = true, true
				}
			}
			continue
		}
		order := new(ceremony.Order)
		if err = codec.Decode(records[index], order); err == nil && c.isOwnNetwork(order) {
			record := newOrderRecord(order)
			record.isSaved, c.orders = true, append(c.orders, record)
		}
	}
	if err != nil {
		return fmt.Errorf("read the restart orders in %s: %w", c.getOrdersPath(), err)
	}
	return nil
}

// saveOrders starts a write unless one is running or every record is durable.
func (c *Checker) saveOrders() {
	revoked := slices.DeleteFunc(slices.Clone(c.orders), func(record *orderRecord) bool { return !record.isRevoked() })
	if c.isSavingOrders || (!slices.ContainsFunc(c.orders, func(record *orderRecord) bool { return !record.isSaved }) &&
		!slices.ContainsFunc(revoked, func(record *orderRecord) bool { return !record.isRevocationSaved })) {
		return
	}
	c.isSavingOrders = true
	saved, records := slices.Clone(c.orders), make([][]byte, len(c.orders))
	for index, record := range saved {
		records[index] = codec.Encode(record.Order)
	}
	for _, record := range revoked {
		records = append(records, append(encodeTag(tagRevocation), record.hash[:]...))
	}
	var err error
	c.config.Executor.Go(func() { err = c.rewriteLog(c.getOrdersPath(), records) }, func(time.Time) {
		c.isSavingOrders = false
		if err != nil {
			c.config.Logger.Error("cannot store the restart orders", "error", err)
			return
		}
		for _, record := range saved {
			record.isSaved = true
		}
		for _, record := range revoked {
			record.isRevocationSaved = true
		}
	})
}
