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

// branchCheck is the progress of the question which registries are on the branch that an order's shard runs.
type branchCheck struct {
	unconfirmedHeader   *protocol.CertifiedHeader // The subject of the next request, or nil. It is not verified.
	branchRequestAt     time.Time
	claimedRegistries   map[peer.ID]registryHashes // The last response of each member.
	confirmedRegistries registryHashes
}

// IsBranchUnconfirmed reports whether source, of another shard, may follow a forgotten order. The next Tick then asks that shard.
func (c *Checker) IsBranchUnconfirmed(source *protocol.CertifiedHeader) (isUnconfirmed bool) {
	for _, record := range c.orders {
		if record.Shard != source.Header.Shard || record.Shard == c.shard || source.Certificate.Vote.View < record.view ||
			record.isRevoked() || slices.Contains(record.confirmedRegistries, source.Header.RegistryHash) {
			continue
		}
		executed := c.config.Chain.GetCommitted().Registry.FindExecutedOrder(record.hash)
		if (executed == nil && !c.isOutdated(record)) || (executed != nil && !executed.IsSettled) {
			record.unconfirmedHeader, isUnconfirmed = new(*source), true
		}
	}
	return isUnconfirmed
}

func (c *Checker) tickBranchCheck(now time.Time) (next time.Time) {
	for _, record := range c.orders {
		if record.unconfirmedHeader == nil {
			continue
		}
		if now.Before(record.branchRequestAt) {
			next = peer.PickEarliest(next, record.branchRequestAt)
			continue
		}
		request := &message{isRequest: true, branchOrderHash: &record.hash, header: record.unconfirmedHeader}
		record.unconfirmedHeader, record.branchRequestAt = nil, now.Add(retry.MinTimeout)
		for _, id := range c.listRespondents(record.Shard) {
			c.sendMessage(id, request)
		}
	}
	return next
}

// serveBranch takes a request from a member of shard. Within one shard it passes on the confirmed registries.
func (c *Checker) serveBranch(requester peer.ID, shard protocol.ShardID, request *message) {
	response := &message{branchOrderHash: request.branchOrderHash}
	if shard == c.shard {
		if record := c.findOrder(*request.branchOrderHash); record != nil && len(record.confirmedRegistries) > 0 {
			response.registries = record.confirmedRegistries
			c.sendMessage(requester, response)
		}
		return
	}
	response.registries = registryHashes{c.config.Chain.GetCommitted().Header.RegistryHash}
	c.runForPeer(requester, func() {
		if shown := request.header; shown != nil && c.config.Chain.CheckHeaderHash(&shown.Header) == nil {
			response.registries = append(response.registries, shown.Header.RegistryHash)
		}
		c.sendMessage(requester, response)
	}, func() {})
}

// recordBranch takes a response from a member of shard.
func (c *Checker) recordBranch(now time.Time, from peer.ID, shard protocol.ShardID, response *message) {
	record := c.findOrder(*response.branchOrderHash)
	if record == nil || record.Shard == c.shard || (shard != record.Shard && !c.isOwnMember(from)) {
		return
	}
	record.claimedRegistries[from] = response.registries
	for _, hash := range response.registries {
		isClaimant := func(id peer.ID) bool { return slices.Contains(record.claimedRegistries[id], hash) }
		if confirmed := record.confirmedRegistries; !slices.Contains(confirmed, hash) && c.isAttested(record.Shard, isClaimant) {
			record.confirmedRegistries = slices.Concat(confirmed[max(0, len(confirmed)+1-maxConfirmedRegistries):], registryHashes{hash})
			c.discardSlices(now, record.Shard, record.Order) // The new subscription repeats the slices that were dropped.
		}
	}
}
