package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A validator cannot tell whether its OrdersFileName is current. So after each start it votes for no slice until it has the orders
// of a quorum, and of a third with intact signer directories. Each intersects the quorum that has confirmed any order.

// maxKnownOrders leaves room for as many orders that the requester cannot verify as it can store. It exceeds
// protocol.MaxExecutedOrders.
const maxKnownOrders = 2 * maxOrdersPerShard * protocol.MaxShards

type orderHashes []protocol.Hash

func (h *orderHashes) code(c *codec.Codec) {
	codec.List(c, (*[]protocol.Hash)(h), maxKnownOrders, (*protocol.Hash).Code)
}

// orderSync is the progress under one committee and one union.
type orderSync struct {
	isComplete    bool // It lasts until the process ends.
	hasQuorum     bool
	isLogComplete bool // From the last call of SyncOrders.
	epoch         uint64
	unionKeys     []protocol.PublicKey
	sendAt        time.Time
	// responders have no further order. The value is whether they have lost none.
	responders map[peer.ID]bool
	// rejectedOrders holds, by member, what it has sent and recordOrder has not kept.
	rejectedOrders map[peer.ID]orderHashes
}

// HasOrdersOfQuorum reports whether SyncOrders has fetched the orders of enough members.
func (c *Checker) HasOrdersOfQuorum() bool { return c.orderSync.hasQuorum }

// SyncOrders sends the requests that are due, and returns the time of the next. It starts anew with each committee and union, until
// the engine has recovered.
func (c *Checker) SyncOrders(now time.Time, engine *consensus.Status) time.Time {
	s, committed := &c.orderSync, c.config.Chain.GetCommitted()
	if s.isComplete {
		return time.Time{}
	}
	epoch, unionKeys := committed.Committee.Document.Epoch, committed.Registry.Union.Keys
	if s.responders == nil || s.epoch != epoch || !slices.Equal(s.unionKeys, unionKeys) {
		*s = orderSync{epoch: epoch, unionKeys: unionKeys, responders: map[peer.ID]bool{}, rejectedOrders: map[peer.ID]orderHashes{}}
	}
	s.isLogComplete = engine.IsLogComplete && !engine.IsCopyUnconfirmed
	c.addOrderResponder(c.config.Self, s.isLogComplete)
	if s.hasQuorum {
		s.isComplete = engine.Phase == consensus.PhaseRecovered
		return time.Time{}
	}
	if !now.Before(s.sendAt) {
		s.sendAt = now.Add(2 * retry.MinTimeout)
		for _, id := range committed.Committee.Directory.NodeKeys {
			c.requestOrder(id)
		}
	}
	return s.sendAt
}

func (c *Checker) addOrderResponder(id peer.ID, hasAllOrders bool) {
	s, committee := &c.orderSync, c.config.Chain.GetCommitted().Committee
	s.responders[id] = hasAllOrders
	hasResponded := func(member peer.ID) bool {
		_, isListed := s.responders[member]
		return isListed
	}
	s.hasQuorum = s.hasQuorum || len(c.credited) == 1 || (protocol.IsQuorum(sumMemberStake(committee, hasResponded)) &&
		protocol.IntersectsQuorums(sumMemberStake(committee, func(member peer.ID) bool { return s.responders[member] })))
}

func (c *Checker) awaitsOrders(id peer.ID) bool {
	s := &c.orderSync
	return s.responders != nil && !s.hasQuorum && !s.responders[id] && id != c.config.Self && c.isOwnMember(id) &&
		len(s.rejectedOrders[id]) < maxOrdersPerShard*len(c.credited)
}

func (c *Checker) requestOrder(id peer.ID) {
	if !c.awaitsOrders(id) {
		return
	}
	known := slices.Clone(c.orderSync.rejectedOrders[id])
	for _, record := range c.orders {
		known = append(known, record.hash)
	}
	c.sendMessage(id, &message{isRequest: true, knownOrders: &known})
}

// serveOrder draws the order at random, so that the members' responses differ.
func (c *Checker) serveOrder(requester peer.ID, known orderHashes) {
	response := &message{isOrderResponse: true, hasAllOrders: c.orderSync.hasQuorum || c.orderSync.isLogComplete}
	if missing := slices.DeleteFunc(slices.Clone(c.orders), func(record *orderRecord) bool {
		return record.isRevoked() || slices.Contains(known, record.hash)
	}); len(missing) > 0 {
		response.order = missing[c.config.Random.IntN(len(missing))].Order
	}
	c.sendMessage(requester, response)
}

// handleOrderResponse runs after recordOrder, whose result is record.
func (c *Checker) handleOrderResponse(from peer.ID, response *message, record *orderRecord) {
	switch rejected := c.orderSync.rejectedOrders; {
	case !c.awaitsOrders(from):
	case response.order == nil:
		c.addOrderResponder(from, response.hasAllOrders)
	case record != nil:
		c.requestOrder(from)
	default:
		if hash := protocol.HashValue(&response.order.Content); !slices.Contains(rejected[from], hash) {
			rejected[from] = append(rejected[from], hash)
			c.requestOrder(from)
		}
	}
}
