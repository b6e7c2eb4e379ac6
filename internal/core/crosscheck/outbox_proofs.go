package crosscheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Sizes do not show whether an inbox is a prefix of the other shard's outbox, which grows again after a ceremony has reverted
// some of its entries. So a validator asks that shard for a proof.

// outboxRequest holds the arguments of chain.Chain.ProveOutboxPrefix.
type outboxRequest struct{ epoch, index uint64 }

func (r *outboxRequest) code(c *codec.Codec) {
	c.Varint(&r.epoch)
	c.Varint(&r.index)
}

// OutboxProof is a result of chain.Chain.ProveOutboxPrefix of another shard.
type OutboxProof struct {
	protocol.Slice
	prefix protocol.Frontier
	// AvailableCount is the number of this shard's entries that the sender has credited, or stores in an abandoned branch.
	// Nothing proves it.
	AvailableCount uint64
}

func (p *OutboxProof) code(c *codec.Codec) {
	p.Code(c)
	p.prefix.Code(c)
	if c.Varint(&p.AvailableCount); len(p.Entries) > 0 {
		c.Failf("outbox proof has %d entries, expected none", len(p.Entries))
	}
}

// verifyRemainder checks that Remainder belongs to the outbox of Channel.
func (p *OutboxProof) verifyRemainder() error {
	outbox := p.Channel.Channel.Outbox
	switch {
	case p.FirstIndex == outbox.Size && len(p.Remainder) == 0:
		return nil
	case p.FirstIndex != p.prefix.Size:
		return fmt.Errorf("%w: outbox proof from index %d has a prefix of size %d",
			protocol.ErrInvalidProof, p.FirstIndex, p.prefix.Size)
	}
	return p.prefix.VerifyPrefix(outbox, p.Remainder)
}

// outboxQuery is the state of the requests to one shard.
type outboxQuery struct {
	document     *protocol.StakeDocument // Of the requested epoch. It is nil until the first request.
	requestCount int
	repeatAt     time.Time
	proof        *OutboxProof
}

// GetOutboxProof returns the newest verified response of source to RequestOutboxProof, or nil. It omits one that a recorded
// restart order reverts, whose branch is unconfirmed, or that is older than the cursor of source.
func (c *Checker) GetOutboxProof(source protocol.ShardID) *OutboxProof {
	proof, cursor := c.outboxQueries[source].proof, c.getProvedCursor(source)
	if proof == nil || c.isReverted(&proof.Source) || c.IsBranchUnconfirmed(&proof.Source) ||
		(cursor != nil && !proof.Source.Header.IsClosing() && isEarlier(&proof.Source, &cursor.Tip)) {
		return nil
	}
	return proof
}

// RequestOutboxProof asks the next member of source for the part of its outbox that follows the inbox of version, unless the last
// request is recent. It returns the time of the next request.
func (c *Checker) RequestOutboxProof(now time.Time, version *ledger.Version, source protocol.ShardID) time.Time {
	q := &c.outboxQueries[source]
	if !now.Before(q.repeatAt) {
		members, channel := c.config.Directory.GetCommittee(source).Directory.NodeKeys, &version.Channels[source]
		selfIndex := max(0, slices.Index(version.Committee.Directory.NodeKeys, c.config.Self))
		c.sendMessage(members[(selfIndex+q.requestCount)%len(members)], &message{
			isRequest: true, outboxRequest: &outboxRequest{epoch: channel.PeerEpoch, index: channel.Inbox.Size},
		})
		q.document, q.requestCount, q.repeatAt = version.PeerDocuments[source], q.requestCount+1, now.Add(retry.MinTimeout)
	}
	return q.repeatAt
}

func (c *Checker) serveOutboxProof(requester peer.ID, shard protocol.ShardID, request *outboxRequest) {
	tip, proof := c.config.Chain.Tip(), &OutboxProof{AvailableCount: c.config.Chain.GetCommitted().Channels[shard].Inbox.Size}
	if tip == nil {
		return
	}
	if abandoned := c.config.AbandonedBranch; abandoned != nil {
		proof.AvailableCount = max(proof.AvailableCount, abandoned.GetCommitted().Channels[shard].Inbox.Size)
	}
	c.runForPeer(requester, func() {
		slice, prefix, err := c.config.Chain.ProveOutboxPrefix(shard, min(request.epoch, tip.Header.Epoch), request.index)
		if err == nil {
			proof.Slice, proof.prefix = *slice, prefix
			c.sendMessage(requester, &message{outboxProof: proof})
		}
	}, func() {})
}

// recordOutboxProof ignores a proof that is older than the known one, or whose committee is unknown.
func (c *Checker) recordOutboxProof(shard protocol.ShardID, proof *OutboxProof) (err error) {
	q, known := &c.outboxQueries[shard], c.GetOutboxProof(shard)
	if q.document == nil {
		return nil
	}
	// A faulty member could otherwise keep its own proof in place with another certificate of the same header.
	if known != nil && known.Source.Header != proof.Source.Header && known.Source.Header.Epoch <= q.document.Epoch &&
		isEarlier(&proof.Source, &known.Source) {
		return nil
	}
	isVerified, err := c.verifyCursor(shard, &Cursor{Tip: proof.Source, Channel: proof.Channel}, q.document)
	if !isVerified {
		return err
	}
	if err = proof.verifyRemainder(); err == nil {
		q.proof = proof
	}
	return err
}
