package upgrade

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	oldVersion = protocol.FirstRollingVersion
	newVersion = oldVersion + 1
)

// testNode is a tracker that keeps the last payload that it has sent on a link of oldVersion.
type testNode struct {
	*Tracker
	followers   []peer.ID
	sentPayload []byte
}

func newTestNode(keyIndex byte, version uint64, isGateway bool) *testNode {
	node := &testNode{}
	node.Tracker = NewTracker(Config{
		Key: protocol.NewPrivateKey([32]byte{keyIndex}), Name: string('a' + rune(keyIndex)), Release: "v1", Version: version, Network: node,
		Logger: slog.New(slog.DiscardHandler), ListFollowers: func() []peer.ID { return node.followers },
	})
	if isGateway {
		node.SendStatements(func() []peer.ID { return []peer.ID{{}} })
	}
	return node
}

func (n *testNode) SendVariants(_ peer.ID, _ peer.Topic, variants []peer.Variant) {
	if payload := peer.SelectPayload(variants, oldVersion); payload != nil {
		n.sentPayload = payload
	}
}

func (n *testNode) sendTo(t *testing.T, now time.Time, recipient *testNode) {
	n.Tick(now)
	require.True(t, IsMessage(n.sentPayload))
	require.NoError(t, recipient.Handle(now, n.self, peer.TopicHealth, n.sentPayload))
}

// fixture is a member of newVersion, whose followers have the key indexes 1 to 3. The union has resolved newVersion.
type fixture struct {
	*testNode
	t        *testing.T
	now      time.Time
	document protocol.StakeDocument
	registry protocol.Registry
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{testNode: newTestNode(0, newVersion, false), t: t, now: time.Unix(1_800_000_000, 0)}
	for keyIndex := range byte(3) {
		f.followers = append(f.followers, newTestNode(keyIndex+1, oldVersion, true).self)
	}
	f.document.Members = []protocol.Member{{Stake: 1}}
	f.registry.TargetVersion, f.registry.Validators = newVersion, []protocol.Validator{{NodeKey: f.self, Stake: 1}}
	f.Tick(f.now)
	return f
}

func (f *fixture) startGateway(keyIndex byte, version uint64) {
	newTestNode(keyIndex, version, true).sendTo(f.t, f.now, f.testNode)
}

// requireNotice expects the version 0 if no notice is due.
func (f *fixture) requireNotice(expectedVersion uint64) {
	f.t.Helper()
	version, isDue := f.SelectReadyVersion(f.now, &f.document, &f.registry)
	if !isDue {
		version = 0
	}
	require.Equal(f.t, expectedVersion, version)
}

func TestMemberAnnouncesAVersionThatTwoThirdsOfItsGatewaysSupport(t *testing.T) {
	f := newFixture(t)
	f.requireNotice(0)
	f.startGateway(1, newVersion)
	f.startGateway(2, oldVersion)
	f.startGateway(9, newVersion) // It is no follower.
	f.requireNotice(0)
	f.now = f.now.Add(startupTimeout)
	f.requireNotice(oldVersion)
	conditions := f.ListConditions(f.now, &f.document, &f.registry)
	require.Equal(t, health.CodeGatewaysOutdated, conditions[0].Code)
	require.Regexp(t, `: c supports version 5, [0-9a-f]{64} is silent$`, conditions[0].Message)

	f.startGateway(3, newVersion+1)
	f.requireNotice(newVersion)
	require.Empty(t, f.ListConditions(f.now, &f.document, &f.registry))
	f.now = f.now.Add(statementLifetime + 1)
	f.requireNotice(oldVersion)
	f.document.ProtocolVersion = newVersion
	f.requireNotice(newVersion)
	f.document.ProtocolVersion++
	f.requireNotice(0)
}

func TestOnlyARollbackWithdrawsAnAnnouncement(t *testing.T) {
	f := newFixture(t)
	f.registry.Validators[0].ReadyVersion, f.now = newVersion, f.now.Add(time.Hour)
	f.requireNotice(0)
	f.startGateway(1, oldVersion)
	f.requireNotice(0)
	f.startGateway(2, oldVersion)
	f.requireNotice(oldVersion)
	require.False(t, f.IsLeftBehind(&f.document, &f.registry))

	f.testNode = newTestNode(0, oldVersion, false)
	f.requireNotice(oldVersion)
	require.True(t, f.IsLeftBehind(&f.document, &f.registry))
	f.registry.Validators[0].ReadyVersion = oldVersion
	f.requireNotice(0)
	require.False(t, f.IsLeftBehind(&f.document, &f.registry))
}

func TestMemberWaitsForAnOffsiteGateway(t *testing.T) {
	f := newFixture(t)
	f.config.OffsiteGateways = f.followers[2:]
	f.startGateway(1, newVersion)
	f.startGateway(2, newVersion)
	f.startGateway(3, oldVersion)
	f.requireNotice(oldVersion)
	require.Equal(t, health.CodeGatewaysOutdated, f.ListConditions(f.now, &f.document, &f.registry)[0].Code)
	f.startGateway(2, oldVersion)
	f.startGateway(3, newVersion)
	f.requireNotice(newVersion)
}

func TestCandidateAnnouncesItsOwnVersion(t *testing.T) {
	f := newFixture(t)
	f.registry.Validators[0] = protocol.Validator{NodeKey: f.self, Bond: 1, IsAdmitted: true}
	f.requireNotice(newVersion)
	require.Empty(t, f.ListConditions(f.now, &f.document, &f.registry))
}

func TestUpstreamForwardsStatementsButCannotForgeOrReplayThem(t *testing.T) {
	f := newFixture(t)
	upstream, secondTier := newTestNode(1, newVersion, true), newTestNode(2, newVersion, true)
	upstream.followers = []peer.ID{secondTier.self}
	secondTier.sendTo(t, f.now, upstream)
	upstream.sendTo(t, f.now, f.testNode)
	f.requireNotice(newVersion)
	replayed := upstream.sentPayload

	f.now = f.now.Add(startupTimeout)
	newTestNode(2, oldVersion, true).sendTo(t, f.now, upstream)
	upstream.sendTo(t, f.now, f.testNode)
	var forged message
	require.NoError(t, codec.Decode(upstream.sentPayload, &forged))
	forged.Statements[1].Version, forged.Statements[1].CreatedAt = newVersion, forged.Statements[1].CreatedAt+1
	require.ErrorIs(t, f.Handle(f.now, upstream.self, peer.TopicHealth, codec.Encode(&forged)), protocol.ErrInvalidSignature)
	for _, delay := range []time.Duration{0, 2 * maxForwardedAge} {
		f.now = f.now.Add(delay)
		require.NoError(t, f.Handle(f.now, upstream.self, peer.TopicHealth, replayed))
		f.requireNotice(oldVersion)
	}
}

func TestFollowerCannotGrowTheRecordsOrDisplaceAnotherFollower(t *testing.T) {
	now, gateway, flooder, honest := time.Unix(1_800_000_000, 0), newTestNode(0, newVersion, true), newTestNode(1, newVersion, true),
		newTestNode(2, newVersion, true)
	gateway.followers = []peer.ID{flooder.self, honest.self}
	for keyIndex := range byte(2 * maxStatements) {
		invented := newTestNode(keyIndex+10, newVersion, true)
		invented.config.Name = "invented"
		invented.Tick(now)
		require.NoError(t, gateway.Handle(now, flooder.self, peer.TopicHealth, invented.sentPayload))
	}
	honest.sendTo(t, now, gateway)
	require.Len(t, gateway.records, maxStatements+1)
	validator := newFixture(t)
	validator.followers = []peer.ID{gateway.self, honest.self}
	gateway.sendTo(t, now, validator.testNode)
	validator.requireNotice(newVersion)
}
