package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A view above an order's does not show that a header follows that order: the lost blocks can follow a ceremony that every shard has
// forgotten, with any counter. But each branch's registry lists its own orders. So until an order is settled, a header of its shard counts
// only once a quorum of that shard has confirmed the registry's hash. Later headers with the same registry need no further request.

// maxConfirmedRegistries bounds the hashes that are kept for an order, and those of one response.
const maxConfirmedRegistries = 8

type registryHashes []protocol.Hash

func (h *registryHashes) code(c *codec.Codec) {
	codec.List(c, (*[]protocol.Hash)(h), maxConfirmedRegistries, (*protocol.Hash).Code)
}

// computeBranchHash returns the hash by which header is confirmed. An order's closing block is certified again above the order's view
// before a registry lists that order, and the closing blocks of two branches can have equal registries. So it needs its own hash.
func computeBranchHash(header *protocol.Header) protocol.Hash {
	if header.IsClosing() {
		return protocol.HashValue(header)
	}
	return header.RegistryHash
}

// branchCheck is what is known, since an order was recorded, of the registries on the branch that its shard runs.
type branchCheck struct {
	claimedRegistries   map[peer.ID]registryHashes // The last response of each member.
	confirmedRegistries registryHashes
}

// branchQuery is the state of the requests to one shard.
type branchQuery struct {
	header *protocol.CertifiedHeader // The subject of the next request, or nil. It is not verified.
	sendAt time.Time
	held   heldSlice
}

// IsBranchUnconfirmed reports whether source, of another shard, may follow a forgotten order. The next Tick then asks that shard.
func (c *Checker) IsBranchUnconfirmed(source *protocol.CertifiedHeader) bool {
	header := &source.Header
	if !c.lacksConfirmation(source) {
		return false
	}
	// A source sends the slices of many epochs at once, and the inbox needs the earliest.
	q, neededEpoch := &c.branchQueries[header.Shard], c.config.Chain.GetCommitted().Channels[header.Shard].PeerEpoch
	if q.header == nil || q.header.Header.Epoch < neededEpoch || (neededEpoch <= header.Epoch && header.Epoch <= q.header.Header.Epoch) {
		q.header = new(*source)
	}
	return true
}

func (c *Checker) lacksConfirmation(source *protocol.CertifiedHeader) bool {
	return slices.ContainsFunc(c.orders, func(record *orderRecord) bool {
		return record.view <= source.Certificate.Vote.View && c.needsConfirmation(record, source.Header.Shard) &&
			!slices.Contains(record.confirmedRegistries, computeBranchHash(&source.Header))
	})
}

// needsConfirmation reports whether record is of shard, which is another one, and can still be settled.
func (c *Checker) needsConfirmation(record *orderRecord, shard protocol.ShardID) bool {
	if record.Shard != shard || shard == c.shard || record.isRevoked() {
		return false
	}
	executed := c.config.Chain.GetCommitted().Registry.FindExecutedOrder(record.hash)
	return (executed == nil && !c.isOutdated(record)) || (executed != nil && !executed.IsSettled)
}

func (c *Checker) tickBranchQueries(now time.Time) (next time.Time) {
	for index := range c.branchQueries {
		q, shard := &c.branchQueries[index], protocol.ShardID(index)
		if q.header == nil {
			continue
		}
		if now.Before(q.sendAt) {
			next = peer.PickEarliest(next, q.sendAt)
			continue
		}
		request := &message{isRequest: true, branchOrders: new(orderHashes), header: q.header}
		for _, record := range c.orders {
			if c.needsConfirmation(record, shard) {
				*request.branchOrders = append(*request.branchOrders, record.hash)
			}
		}
		q.header, q.sendAt = nil, now.Add(retry.MinTimeout)
		for _, id := range c.listRespondents(shard) {
			c.sendMessage(id, request)
		}
	}
	return next
}

// serveBranch takes a request from a member of shard. Within one shard it passes on the confirmed registries.
func (c *Checker) serveBranch(requester peer.ID, shard protocol.ShardID, request *message) {
	if shard == c.shard {
		for _, record := range c.orders {
			if len(record.confirmedRegistries) > 0 && slices.Contains(*request.branchOrders, record.hash) {
				c.sendMessage(requester, &message{branchOrders: &orderHashes{record.hash}, registries: record.confirmedRegistries})
			}
		}
		return
	}
	tipHash := computeBranchHash(&c.config.Chain.GetCommitted().Header)
	response := &message{branchOrders: request.branchOrders, registries: registryHashes{tipHash}}
	c.runForPeer(requester, func() {
		if shown := request.header; shown != nil && c.config.Chain.CheckHeaderHash(&shown.Header) == nil {
			response.registries = append(response.registries, computeBranchHash(&shown.Header))
		}
		c.sendMessage(requester, response)
	}, func() {})
}

// recordBranch takes a response from a member of shard.
func (c *Checker) recordBranch(now time.Time, from peer.ID, shard protocol.ShardID, response *message) {
	for _, record := range c.orders {
		if !c.needsConfirmation(record, record.Shard) || (shard != record.Shard && !c.isOwnMember(from)) ||
			!slices.Contains(*response.branchOrders, record.hash) {
			continue
		}
		record.claimedRegistries[from] = response.registries
		for _, hash := range response.registries {
			isClaimant := func(id peer.ID) bool { return slices.Contains(record.claimedRegistries[id], hash) }
			if confirmed := record.confirmedRegistries; !slices.Contains(confirmed, hash) && c.isAttested(record.Shard, isClaimant) {
				kept := confirmed[max(0, len(confirmed)+1-maxConfirmedRegistries):]
				record.confirmedRegistries = slices.Concat(kept, registryHashes{hash})
				c.discardSlices(now, record.Shard, record.Order) // The new subscription repeats the slices that were dropped.
				c.bufferHeldSlice(record.Shard)
			}
		}
	}
}
