package crosscheck

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var gatewayID = peer.ID{1}

// fixture is a validator at height 3 of shard 0, with one gateway. branch has other blocks from height 1 on.
type fixture struct {
	*chaintest.Node
	checker         *Checker
	branch          *ledgertest.Chain
	secondTier      []peer.ID // Further followers, which are no seeds.
	observedHeights []uint64
	sentMessages    map[peer.ID]*message // The last one to each peer.
}

func (f *fixture) GetCommittee(protocol.ShardID) *protocol.Committee {
	return f.GetCommitted().Committee
}
func (*fixture) GetEpochChange(protocol.ShardID, uint64) *protocol.EpochChange { return nil }
func (f *fixture) ListFollowers() []peer.ID                                    { return append([]peer.ID{gatewayID}, f.secondTier...) }
func (*fixture) IsSeed(id peer.ID) bool                                        { return id == gatewayID }
func (*fixture) IsCandidate(peer.ID) bool                                      { return false }
func (*fixture) RefuseAbandoned(func(*protocol.CertifiedHeader) bool)          {}

func (f *fixture) Send(to peer.ID, _ peer.Topic, payload []byte) {
	f.sentMessages[to] = new(message)
	_ = codec.Decode(payload, f.sentMessages[to])
}

// FindShard places the keys of GetCommittee in shard 1.
func (f *fixture) FindShard(id peer.ID) (protocol.ShardID, bool) {
	return 1, slices.Contains(f.GetCommittee(1).Directory.NodeKeys, id)
}

func newFixture(t *testing.T, shardCount int) *fixture {
	t.Helper()
	return newFixtureWithChain(t, shardCount, chain.Config{})
}

func newFixtureWithChain(t *testing.T, shardCount int, chainConfig chain.Config) *fixture {
	t.Helper()
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: shardCount})
	f := &fixture{Node: chaintest.NewNode(t, network.NewChain(t, 0), chainConfig), branch: network.NewChain(t, 0)}
	for range 6 {
		chaintest.AppendTransfers(f.Reference, 0, 1)
		chaintest.AppendTransfers(f.branch, 0, 2)
	}
	f.AdvanceTo(3)
	f.openChecker(t)
	return f
}

func (f *fixture) openChecker(t *testing.T) {
	t.Helper()
	f.sentMessages = map[peer.ID]*message{}
	var err error
	f.checker, err = Open(Config{
		Chain: f.Chain, Directory: f, Network: f, Executor: f.Executor, Random: rand.New(rand.NewPCG(1, 1)),
		Logger: slog.New(slog.DiscardHandler), FS: f.Disk, SignerDirectory: "/", ListSources: func() []peer.ID { return nil },
		CreditedPath: "/credited.log", ObserveLaterCertificate: func(*protocol.Certificate) {},
		ObserveHeader: func(_ time.Time, certified *protocol.CertifiedHeader, _ peer.ID) {
			f.observedHeights = append(f.observedHeights, certified.Header.Height)
		},
	})
	require.NoError(t, err)
}

func (f *fixture) receiveMessage(from peer.ID, received *message) error {
	f.Now = f.Now.Add(time.Hour) // Any penalty has ended.
	err := f.checker.Handle(f.Now, from, codec.Encode(received))
	f.Executor.RunAll(f.Now)
	return err
}

func corruptSignature(certified *protocol.CertifiedHeader) *protocol.CertifiedHeader {
	var corrupt protocol.CertifiedHeader
	_ = codec.Decode(codec.Encode(certified), &corrupt)
	corrupt.Certificate.Signatures[0][0]++
	return &corrupt
}

func TestOnlyAValidHigherHeaderOfAKnownPeerIsObserved(t *testing.T) {
	f := newFixture(t, 1)
	require.False(t, f.checker.QueryWitnesses())
	require.NoError(t, f.receiveMessage(peer.ID{2}, &message{header: f.Reference.CertifyHeight(6)}))
	err := f.receiveMessage(gatewayID, &message{header: corruptSignature(f.Reference.CertifyHeight(6))})
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
	require.NotEmpty(t, f.checker.listAwaitedPeers())
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: f.Reference.CertifyHeight(5)}))
	assert.Empty(t, f.checker.listAwaitedPeers())
	assert.Equal(t, []uint64{5}, f.observedHeights)
}

func TestOnlyValidEvidenceHalts(t *testing.T) {
	f := newFixture(t, 1)
	buildEvidence := func(first, second *protocol.CertifiedHeader) *message {
		evidence := &Evidence{First: protocol.HeaderProof{Certified: *first}, Second: protocol.HeaderProof{Certified: *second}}
		return &message{evidence: evidence}
	}
	own, other := f.Reference.CertifyHeight(2), f.branch.CertifyHeight(2)
	require.NoError(t, f.receiveMessage(gatewayID, &message{isRequest: true, header: own}))
	require.NoError(t, f.receiveMessage(gatewayID, &message{isRequest: true, header: corruptSignature(other)}))
	require.ErrorIs(t, f.receiveMessage(gatewayID, buildEvidence(own, own)), errNoFork)
	require.ErrorIs(t, f.receiveMessage(gatewayID, buildEvidence(own, f.Reference.CertifyHeight(3))), errNoFork)
	require.ErrorIs(t, f.receiveMessage(gatewayID, buildEvidence(own, corruptSignature(other))), protocol.ErrInvalidSignature)
	falseAncestor := buildEvidence(f.Reference.CertifyHeight(3), own)
	falseAncestor.evidence.First.Ancestor = &other.Header
	require.ErrorIs(t, f.receiveMessage(gatewayID, falseAncestor), protocol.ErrInvalidProof)
	require.False(t, f.checker.IsHalted())
	require.NoError(t, f.receiveMessage(gatewayID, buildEvidence(own, other)))
	assert.True(t, f.checker.IsHalted())
}

func TestHigherHeaderOfAnotherBranchHaltsOnceTheTipReachesIt(t *testing.T) {
	f := newFixture(t, 1)
	f.checker.QueryWitnesses()
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: f.branch.CertifyHeight(5)}))
	require.False(t, f.checker.IsHalted())
	f.AdvanceToTip()
	f.checker.Tick(f.Now)
	f.Executor.RunAll(f.Now)
	assert.True(t, f.checker.IsHalted())
}

func TestConflictInAPastEpochDoesNotHalt(t *testing.T) {
	f := newFixture(t, 1)
	f.Reference.CloseEpoch()
	chaintest.AppendTransfers(f.Reference, 0, 1)
	f.AdvanceToTip()
	own := protocol.HeaderProof{Certified: *f.Reference.CertifyHeight(2)}
	other := protocol.HeaderProof{Certified: *f.branch.CertifyHeight(2)}
	require.NoError(t, f.receiveMessage(gatewayID, &message{evidence: &Evidence{First: own, Second: other}}))
	require.NoError(t, f.receiveMessage(gatewayID, &message{isRequest: true, epoch: 1, header: &other.Certified}))
	assert.False(t, f.checker.IsHalted())
}

func TestUnrequestedResponsesOfAnotherShardDoNotEndTheQuery(t *testing.T) {
	f := newFixture(t, 2)
	_, err := f.surveyWith(gatewayID, &message{surveyEntries: new(surveyEntries)})
	require.NoError(t, err)
	members := f.GetCommittee(1).Directory.NodeKeys
	for _, id := range members[responsesPerShard:] {
		require.NoError(t, f.receiveMessage(id, &message{}))
	}
	require.False(t, f.checker.QueryWitnesses())
	for _, id := range members[:responsesPerShard] {
		require.NoError(t, f.receiveMessage(id, &message{}))
	}
	assert.True(t, f.checker.QueryWitnesses())
}
