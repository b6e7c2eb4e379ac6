package consensus

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func (n *testNode) signVote(view uint64, kind protocol.VoteKind, headerHash protocol.Hash) SignedVote {
	vote := protocol.Vote{Network: testNetworkID, View: view, Kind: kind, HeaderHash: headerHash}
	return SignedVote{Vote: vote, Signature: n.key.Sign(codec.Encode(&vote))}
}

func buildCertificate(signers []*testNode, view uint64, kind protocol.VoteKind, headerHash protocol.Hash) *protocol.Certificate {
	certificate := new(protocol.Certificate)
	for _, signer := range signers {
		signed := signer.signVote(view, kind, headerHash)
		certificate.Vote = signed.Vote
		certificate.AddSignature(signer.index, signed.Signature)
	}
	return certificate
}

func (n *testNode) receiveMessage(from *testNode, message *Message) error {
	return n.engine.Handle(n.cluster.getTime(), from.id, peer.TopicConsensus, codec.Encode(message))
}

// startSingleNode returns a cluster of four in which only node 0, the leader of view 1, runs.
func startSingleNode(t *testing.T) (*testCluster, *testNode) {
	t.Helper()
	c := newTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].start(false)
	return c, c.nodes[0]
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	c, node := startSingleNode(t)
	forged := buildCertificate(c.nodes[1:], 1, protocol.VoteFinalize, protocol.Hash{1})
	forged.Vote.Kind = protocol.VoteNotarize
	otherEpoch := c.nodes[1].signVote(1, protocol.VoteNullify, protocol.Hash{})
	otherEpoch.Vote.Epoch = 1
	for name, test := range map[string]struct {
		message  Message
		expected error
	}{
		"signatures of another kind": {Message{Certificates: []*protocol.Certificate{forged}}, protocol.ErrInvalidSignature},
		"no quorum": {
			Message{Certificates: []*protocol.Certificate{buildCertificate(c.nodes[2:], 1, protocol.VoteNullify, protocol.Hash{})}},
			protocol.ErrNoQuorum,
		},
		"vote of another epoch":    {Message{Votes: []SignedVote{otherEpoch}}, ErrInvalidMessage},
		"proposal of a non-leader": {Message{Sender: SenderStatus{View: 1}, Proposal: &Proposal{}}, ErrInvalidMessage},
		"proposal in view 0":       {Message{Proposal: &Proposal{}}, ErrInvalidMessage},
	} {
		node.start(false) // It ignores the sender of an invalid message.
		require.ErrorIs(t, node.receiveMessage(c.nodes[1], &test.message), test.expected, name)
		assert.EqualValues(t, 1, node.getStatus().View, name)
	}
	require.ErrorIs(t, node.receiveMessage(node, &Message{}), ErrUnknownSender)
	require.ErrorIs(t, node.engine.Handle(c.getTime(), c.nodes[2].id, peer.TopicConsensus, []byte("NCM")), codec.ErrMalformed)
}

func TestSignaturesAreVerifiedOnlyForAPossibleQuorum(t *testing.T) {
	c, node := startSingleNode(t)
	sendVote := func(from *testNode, signed SignedVote) {
		require.NoError(t, node.receiveMessage(from, &Message{Votes: []SignedVote{signed}}))
	}
	for range 3 {
		sendVote(c.nodes[1], c.nodes[1].signVote(1, protocol.VoteNullify, protocol.Hash{}))
		sendVote(c.nodes[2], c.nodes[2].signVote(1, protocol.VoteNullify, protocol.Hash{}))
	}
	assert.Empty(t, c.signatureValidity)
	sendVote(c.nodes[3], c.nodes[2].signVote(1, protocol.VoteNullify, protocol.Hash{}))
	assert.Len(t, c.signatureValidity, 3)
	assert.EqualValues(t, 1, node.getStatus().View, "the third signature is invalid")
}

func TestEvidenceIsReportedOnlyForProvableConflicts(t *testing.T) {
	c, _ := startSingleNode(t)
	signer, first, second := c.nodes[1], protocol.Hash{1}, protocol.Hash{2}
	vote := func(from *testNode, kind protocol.VoteKind, hash protocol.Hash) Message {
		return Message{Votes: []SignedVote{from.signVote(1, kind, hash)}}
	}
	certificate := func(kind protocol.VoteKind, hash protocol.Hash) Message {
		return Message{Certificates: []*protocol.Certificate{buildCertificate(c.nodes[1:], 1, kind, hash)}}
	}
	const notarize, nullify, finalize = protocol.VoteNotarize, protocol.VoteNullify, protocol.VoteFinalize
	for name, test := range map[string]struct {
		messages      []Message
		expectedCount int
	}{
		"two votes": {
			[]Message{vote(signer, notarize, first), vote(signer, notarize, second), vote(signer, notarize, second)}, 1,
		},
		"vote, then certificate":     {[]Message{vote(signer, notarize, first), certificate(notarize, second)}, 1},
		"certificate, then vote":     {[]Message{certificate(notarize, second), vote(signer, notarize, first)}, 1},
		"two notarizations":          {[]Message{certificate(notarize, first), certificate(notarize, second)}, 1},
		"finalized and nullified":    {[]Message{certificate(nullify, protocol.Hash{}), certificate(finalize, first)}, 1},
		"forged second vote":         {[]Message{vote(signer, notarize, first), vote(c.nodes[2], notarize, second)}, 0},
		"finalize and nullify votes": {[]Message{vote(signer, finalize, first), vote(signer, nullify, protocol.Hash{})}, 0},
	} {
		c, node := startSingleNode(t)
		for index := range test.messages {
			require.NoError(t, node.receiveMessage(signer, &test.messages[index]))
		}
		assert.Len(t, c.evidence, test.expectedCount, name)
	}
}

func TestTwinLeaderIsExposedByItsHeartbeats(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	twin := &testNode{cluster: c, id: c.nodes[0].id, key: c.nodes[0].key, schedulingDelay: time.Microsecond}
	twin.fixedInstanceID = c.nodes[0].instanceID // A Byzantine validator hides its second process.
	twin.wipeDisk()
	c.nodes = append(c.nodes, twin)
	twin.start(false)
	c.requireRecovery(time.Second, twin)
	c.startTerm(c.nodes[0])
	require.True(t, c.RunUntil(5*time.Second, func() bool { return len(c.evidence) > 0 }))
	assert.True(t, c.evidence[0].First.HasSigner(0) && c.evidence[0].Second.HasSigner(0))
}

func TestCommittedVoteLogSampleLoads(t *testing.T) {
	text, err := os.ReadFile("testdata/vote_log_v1.hex")
	require.NoError(t, err)
	c := newTestCluster(t, []uint64{1, 1, 1, 1})
	node := c.nodes[0]
	node.records = nil
	for line := range strings.FieldsSeq(string(text)) {
		encoded, err := hex.DecodeString(line)
		require.NoError(t, err)
		node.records = append(node.records, encoded)
	}
	node.start(false)
	assert.Equal(t, EncodeGenesisRecord(), node.records[0])
	assert.Equal(t, signerState{IsComplete: true, View: 2, KindMask: 1 << protocol.VoteNullify}, node.engine.log.signer)
	assert.EqualValues(t, 2, node.getStatus().View)
}

func buildSampleCertificate() *protocol.Certificate {
	certificate := &protocol.Certificate{Vote: protocol.Vote{View: 3, Kind: protocol.VoteNotarize}}
	certificate.AddSignature(1, protocol.Signature{2})
	return certificate
}

func buildSampleMessage() *Message {
	certificate := buildSampleCertificate()
	return &Message{
		Sender: SenderStatus{View: 4}, Certificates: []*protocol.Certificate{certificate}, Votes: []SignedVote{{Vote: certificate.Vote}},
		Proposal: &Proposal{ParentView: 3, Payload: []byte{1}}, ProbeReply: &ProbeReply{ProberVote: &SignedVote{Vote: certificate.Vote}},
		PingTime: 1, Pong: &Pong{PingTime: 1 << 63, WriteMicroseconds: 1 << 63},
	}
}

func FuzzMessage(f *testing.F) { codectest.Fuzz(f, buildSampleMessage()) }

func FuzzRecord(f *testing.F) {
	codectest.Fuzz(f, &record{Signer: signerState{View: 3}, Certificates: []*protocol.Certificate{buildSampleCertificate()}})
}

// FuzzHandle checks that one member's message neither panics nor stops the others.
func FuzzHandle(f *testing.F) {
	f.Add(codec.Encode(buildSampleMessage()))
	f.Add(codec.Encode(&Message{Sender: SenderStatus{View: 1 << 63, FinalizedView: 1 << 63}, RequestView: 1 << 63, ProbeNonce: 1}))
	f.Add(codec.Encode(&Message{Sender: SenderStatus{View: 4}, Proposal: &Proposal{ParentView: 3}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := startTestCluster(t, []uint64{1, 1, 1, 1})
		_ = c.nodes[0].engine.Handle(c.getTime(), c.nodes[1].id, peer.TopicConsensus, payload)
		c.requireBlocks(3, 3*time.Second)
	})
}
