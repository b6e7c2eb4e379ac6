package crosscheck

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagMessage    = codec.Tag{Domain: "WM", Version: 3}
	tagEvidence   = codec.Tag{Domain: "WF", Version: 1}
	tagRevocation = codec.Tag{Domain: "WR", Version: 1}
	messagePrefix = encodeTag(tagMessage)
)

func encodeTag(tag codec.Tag) []byte {
	var c codec.Codec
	c.Tag(tag)
	return c.Buffer()
}

// IsMessage reports whether a payload of peer.TopicDirectory belongs to this package.
func IsMessage(payload []byte) bool { return bytes.HasPrefix(payload, messagePrefix) }

// message is a request, a response or a report of a fork. Its headers are of the requester's shard.
type message struct {
	isRequest bool
	epoch     uint64 // The epoch whose committee the requester can verify.
	// header is the requester's tip, or the responder's newest header up to the end of epoch.
	header *protocol.CertifiedHeader
	cursor *Cursor // Only in a response from another shard.
	// hasPendingSlices means that an unfinalized block of the responder may advance cursor.
	hasPendingSlices bool
	evidence         *Evidence
	// survey is only in a request, and surveyEntries in its response. header is then the highest that the responder has verified.
	survey        *surveyRequest
	surveyEntries *surveyEntries
	// order is passed on within a shard, and with evidence it resolves that fork. Another shard records it, unless isRevocationRequest.
	order               *ceremony.Order
	isRevocationRequest bool
	// requesterOrder is, in a response from another shard, the newest order of the requester's shard, whose next one must exceed it.
	requesterOrder *ceremony.Order
	// affectedShard is the subject of a revocation, within one shard.
	affectedShard protocol.ShardID
	// recordedOrderHash confirms that the order of the request is durable, and revokedOrderHash that it abandons none of the
	// sender's blocks.
	recordedOrderHash, revokedOrderHash *protocol.Hash
	// stalledPositions accompanies recordedOrderHash. For each of the order's StalledShards it has the newest block from which the
	// sender has credited a slice, or has one in an unfinalized block.
	stalledPositions []viewPosition
	// haltedHeight asks for closedBranch, which proves the header at that height under the closing header of epoch.
	haltedHeight *uint64
	closedBranch *closedBranch
	// knownOrders asks a member for any other order. The response has isOrderResponse, and no order if there is none.
	knownOrders     *orderHashes
	isOrderResponse bool
	hasAllOrders    bool // The responder is not known to have lost any.
	// outboxRequest and outboxProof pass between shards, and are about the outbox of the responder.
	outboxRequest *outboxRequest
	outboxProof   *OutboxProof
	// ancestor proves, under a closing header, the responder's block at the height of the requester's tip.
	ancestor *hashProof
	// branchOrders names the orders for which a request asks whether header, of their shard, is on that shard's branch. The response
	// lists registries that are.
	branchOrders *orderHashes
	registries   registryHashes
	lineage      lineage // Of the sender.
}

func (m *message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	c.Bool(&m.isRequest)
	c.Varint(&m.epoch)
	codec.Optional(c, &m.header, (*protocol.CertifiedHeader).Code)
	codec.Optional(c, &m.cursor, (*Cursor).code)
	c.Bool(&m.hasPendingSlices)
	codec.Optional(c, &m.evidence, (*Evidence).Code)
	codec.Optional(c, &m.survey, (*surveyRequest).code)
	codec.Optional(c, &m.surveyEntries, (*surveyEntries).code)
	codec.Optional(c, &m.order, (*ceremony.Order).Code)
	c.Bool(&m.isRevocationRequest)
	codec.Optional(c, &m.requesterOrder, (*ceremony.Order).Code)
	m.affectedShard.Code(c)
	codec.Optional(c, &m.recordedOrderHash, (*protocol.Hash).Code)
	codec.List(c, &m.stalledPositions, protocol.MaxShards, (*viewPosition).code)
	codec.Optional(c, &m.revokedOrderHash, (*protocol.Hash).Code)
	codec.Optional(c, &m.haltedHeight, func(height *uint64, c *codec.Codec) { c.Varint(height) })
	codec.Optional(c, &m.closedBranch, (*closedBranch).code)
	codec.Optional(c, &m.knownOrders, (*orderHashes).code)
	c.Bool(&m.isOrderResponse)
	c.Bool(&m.hasAllOrders)
	codec.Optional(c, &m.outboxRequest, (*outboxRequest).code)
	codec.Optional(c, &m.outboxProof, (*OutboxProof).code)
	codec.Optional(c, &m.ancestor, (*hashProof).code)
	codec.Optional(c, &m.branchOrders, (*orderHashes).code)
	m.registries.code(c)
	m.lineage.code(c)
}

// Cursor is another shard's certified record of its channel with this shard.
type Cursor struct {
	Tip     protocol.CertifiedHeader
	Channel protocol.ChannelProof
}

func (u *Cursor) code(c *codec.Codec) {
	u.Tip.Code(c)
	u.Channel.Code(c)
}

// Evidence proves two final headers that cannot belong to one history.
type Evidence struct {
	First, Second protocol.HeaderProof
	// deletedAncestor replaces First.Ancestor where its holder has deleted the block at the height of Second.
	deletedAncestor *hashProof
}

// hashProof proves the hash of a header in the History of a later one.
type hashProof struct {
	hash  protocol.Hash
	proof protocol.Proof
}

func (p *hashProof) code(c *codec.Codec) {
	p.hash.Code(c)
	p.proof.Code(c)
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagEvidence, e.deletedAncestor != nil)
	e.First.Code(c)
	e.Second.Code(c)
	if isExtended {
		if e.deletedAncestor == nil {
			e.deletedAncestor = new(hashProof)
		}
		e.deletedAncestor.code(c)
	}
}

// getFirstBlock returns the block of the first history that the evidence is about.
func (e *Evidence) getFirstBlock() (height uint64, hash protocol.Hash) {
	if e.deletedAncestor != nil {
		return getProvedHeader(&e.Second).Height, e.deletedAncestor.hash
	}
	first := getProvedHeader(&e.First)
	return first.Height, protocol.HashValue(first)
}

// getViews returns those of the two certificates in ascending order.
func (e *Evidence) getViews() (lower, higher uint64) {
	first, second := e.First.Certified.Certificate.Vote.View, e.Second.Certified.Certificate.Vote.View
	return min(first, second), max(first, second)
}

var errNoFork = errors.New("the headers of the evidence do not conflict")

// hasConflict reports whether the headers differ at one height, or whether the higher certificate is not the later one.
func (e *Evidence) hasConflict() bool {
	firstHeight, firstHash := e.getFirstBlock()
	second, lower, higher := getProvedHeader(&e.Second), &e.First.Certified, &e.Second.Certified
	return (firstHeight == second.Height && firstHash != protocol.HashValue(second)) ||
		(lower.Header.Height < higher.Header.Height && lower.Certificate.Vote.View >= higher.Certificate.Vote.View)
}

// verifyFork checks that the committee of document has certified both histories.
func (e *Evidence) verifyFork(network protocol.NetworkID, document *protocol.StakeDocument) error {
	if !e.hasConflict() {
		return errNoFork
	}
	if e.deletedAncestor != nil {
		height, hash := e.getFirstBlock()
		if err := e.First.Certified.Header.History.VerifyLeaf(height, hash, e.deletedAncestor.proof); err != nil {
			return err
		}
	}
	for _, proof := range [...]*protocol.HeaderProof{&e.First, &e.Second} {
		if _, err := proof.VerifyInclusion(); err != nil {
			return err
		}
		if err := proof.Certified.Verify(network, document); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evidence) String() string {
	firstHeight, firstHash := e.getFirstBlock()
	second := getProvedHeader(&e.Second)
	return fmt.Sprintf("in epoch %d, block %s at height %d conflicts with block %s at height %d",
		e.First.Certified.Header.Epoch, firstHash, firstHeight, protocol.HashValue(second), second.Height)
}

func getProvedHeader(proof *protocol.HeaderProof) *protocol.Header {
	if proof.Ancestor != nil {
		return proof.Ancestor
	}
	return &proof.Certified.Header
}
