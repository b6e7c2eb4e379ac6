package byzantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Bounds of a deliberate delay. They enclose every timeout that keeps the liveness promise.
const (
	minDelay = 50 * time.Millisecond
	maxDelay = 3 * time.Second
)

// drawDelay draws short delays more often than long ones.
func (n *Node) drawDelay() time.Duration {
	fraction := n.config.Random.Float64()
	return minDelay + time.Duration(fraction*fraction*fraction*float64(maxDelay-minDelay))
}

func hasCertificate(message *consensus.Message, kind protocol.VoteKind, view uint64) bool {
	return slices.ContainsFunc(message.Certificates, func(certificate *protocol.Certificate) bool {
		return certificate.Vote.Kind == kind && certificate.Vote.View == view
	})
}

// demoteLeaders tries to end the terms of honest leaders, and to keep its own. It nullifies each of their views instead of voting,
// so that one honest vote completes a third. As a leader it leaves a minority's votes out of its certificates, and sends that
// minority each proposal just before its notarization.
type demoteLeaders struct {
	withholdVotes
	heldProposals map[peer.ID]*consensus.Message
}

func (b *demoteLeaders) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	delay := b.withholdVotes.rewriteConsensus(n, to, message)
	if !n.isInMinority(to) {
		return delay
	}
	if held := b.heldProposals[to]; held != nil && hasCertificate(message, protocol.VoteNotarize, held.Sender.View) {
		n.sendAfter(0, to, peer.TopicConsensus, codec.Encode(held))
		delete(b.heldProposals, to)
		delay = 2 * time.Millisecond
	}
	if message.Proposal != nil {
		if b.heldProposals == nil {
			b.heldProposals = map[peer.ID]*consensus.Message{}
		}
		b.heldProposals[to], message.Proposal = &consensus.Message{Sender: message.Sender, Proposal: message.Proposal}, nil
	}
	return delay
}

func (*demoteLeaders) filterInbound(n *Node, from peer.ID, topic peer.Topic, payload []byte) bool {
	message := decodeConsensus(topic, payload)
	if message == nil || !n.isHonest(from) {
		return true
	}
	if message.Proposal != nil {
		nullify := n.signVote(n.newVote(message.Sender.View, protocol.VoteNullify))
		n.sendToHonestMembers(topic, codec.Encode(&consensus.Message{Sender: n.status, Votes: []consensus.SignedVote{nullify}}), 1)
	}
	return len(message.Votes) == 0 || len(message.Certificates) > 0 || !n.isInMinority(from)
}

// censor leads at full speed, but hides the batches of the honest gateway with the lowest key, and all credits.
type censor struct{ victim *peer.ID }

func (b *censor) filterInbound(n *Node, from peer.ID, topic peer.Topic, payload []byte) bool {
	if topic == peer.TopicNotice && mempool.IsWaitingList(payload) { // It would fetch and propose the listed batches.
		return false
	}
	if topic == peer.TopicBatch && n.isHonest(from) && (b.victim == nil || bytes.Compare(from[:], b.victim[:]) <= 0) {
		b.victim = &from
		return false
	}
	return topic != peer.TopicRelay
}

// lateBlocks delays its proposals for as long as the members tolerate. It raises the delay slowly, because a failure ends its term,
// and does not delay the first proposal of a term, which has no grace period.
type lateBlocks struct {
	view        uint64
	delay       time.Duration
	isNotarized bool
}

func (b *lateBlocks) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	b.isNotarized = b.isNotarized || hasCertificate(message, protocol.VoteNotarize, b.view)
	if message.Proposal == nil {
		return 0
	}
	if message.Sender.View != b.view {
		next := b.delay * 3 / 4
		if b.isNotarized {
			next = b.delay * 33 / 32
		}
		b.view, b.delay, b.isNotarized = message.Sender.View, min(max(next, 2*minDelay), maxDelay), false
	}
	if consensus.IsFirstView(b.view) {
		return 0
	}
	return b.delay
}

// partialBlocks sends its proposals late and to too few members for a quorum, and never votes.
type partialBlocks struct{}

func (partialBlocks) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	message.Votes = nil
	switch {
	case message.Proposal == nil:
		return 0
	case n.isInMinority(to):
		return n.drawDelay()
	}
	return dropMessage
}

// withholdCertificates collects votes, and sends the certificates to a minority late and to the others never.
type withholdCertificates struct{}

func (withholdCertificates) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	if len(message.Certificates) > 0 && n.isInMinority(to) {
		return n.drawDelay()
	}
	if n.isHonest(to) {
		message.Certificates = nil
	}
	return 0
}
