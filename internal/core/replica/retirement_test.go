package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/statesync"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// newReplicaAtTip returns a replica with the keys of index, at the tip of reference.
func newReplicaAtTip(t *testing.T, reference *ledgertest.Chain, index int, fileSystem vfs.FS) *Replica {
	node, network := chaintest.NewNode(t, reference, chain.Config{}), reference.Network
	node.AdvanceToTip()
	nodeKey, logger := network.GetNodeKey(0, index), slog.New(slog.DiscardHandler)
	require.NoError(t, keys.CreateSigner(fileSystem, "signer", nodeKey, network.GetConsensusKey(0, index)))
	signer, err := keys.LoadSigner(fileSystem, "signer")
	require.NoError(t, err)
	r := &Replica{chain: node.Chain, self: nodeKey.PublicKey(), config: Config{Signer: signer, Logger: logger}}
	r.directory, err = discovery.Open(discovery.Config{
		Genesis: network.Genesis, Key: nodeKey, Address: "node.invalid:7400", FS: fileSystem, Path: "directory",
		Archive: node.Chain, Logger: logger,
	})
	require.NoError(t, err)
	r.applyMembership(node.GetCommitted())
	return r
}

// startAtTip reports whether a new replica considers itself ejected, and whether its consensus key stays on the disk.
func startAtTip(t *testing.T, reference *ledgertest.Chain, index int) (isEjected, hasKey bool) {
	fileSystem := vfs.NewMem()
	r := newReplicaAtTip(t, reference, index, fileSystem)
	r.eraseRetiredKeys(r.chain.GetCommitted().Header.Time.Time())
	_, err := fileSystem.Stat(fileSystem.PathJoin("signer", keys.ConsensusKeyFile))
	return r.ejection.isEjected, err == nil
}

func TestEjectedValidatorErasesItsKeyOnceTheNextCommitteeHasFinalizedABlock(t *testing.T) {
	const ejectedIndex, memberIndex, outsiderIndex = 1, 2, 9
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1, Stakes: []uint64{10, 10, 10, 10, 10}}).NewChain(t, 0)
	requireState := func(index int, isEjected, hasKey bool) {
		t.Helper()
		actualIsEjected, actualHasKey := startAtTip(t, reference, index)
		require.Equal(t, [2]bool{isEjected, hasKey}, [2]bool{actualIsEjected, actualHasKey})
	}
	signVote := func(block byte) protocol.Certificate {
		vote := protocol.Vote{Network: reference.Network.ID, View: 7, Kind: protocol.VoteNotarize, HeaderHash: protocol.Hash{block}}
		return reference.Network.SignVote(vote, &reference.State.Head().Committee.Document, ejectedIndex)
	}
	evidence := &protocol.Evidence{First: signVote(1), Second: signVote(2)}
	reference.AppendBlock(protocol.Body{Notices: []protocol.Notice{{Evidence: evidence}}})
	requireState(ejectedIndex, true, true)
	reference.CloseEpoch()
	requireState(ejectedIndex, true, true)
	reference.AppendBlock(protocol.Body{})
	requireState(ejectedIndex, true, false)

	t.Run("failed erasure stays pending", func(t *testing.T) {
		failures := &errorfs.Toggle{Injector: errorfs.ErrInjected}
		r := newReplicaAtTip(t, reference, ejectedIndex, errorfs.Wrap(vfs.NewMem(), failures))
		now := r.chain.GetCommitted().Header.Time.Time()
		failures.On()
		r.eraseRetiredKeys(now)
		require.ErrorIs(t, r.erasureErr, errorfs.ErrInjected)
		require.True(t, r.isErasurePending())
		failures.Off()
		r.eraseRetiredKeys(now)
		require.NoError(t, r.erasureErr)
		require.False(t, r.isErasurePending())
	})

	reference.CloseEpoch()
	reference.AppendBlock(protocol.Body{})
	requireState(ejectedIndex, true, false)
	requireState(memberIndex, false, true)
	requireState(outsiderIndex, false, true)
}

func TestReadmittedValidatorErasesItsKey(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1, Stakes: []uint64{10, 10, 10, 10, 10}}).NewChain(t, 0)
	record := reference.State.Head().Registry.Validators[1]
	resolution := reference.ApproveResolution(protocol.ResolutionContent{
		Removals: []protocol.PublicKey{record.NodeKey}, Admissions: []protocol.Admission{{Owner: record.Owner, NodeKey: record.NodeKey}},
	})
	reference.AppendTransactions(reference.SignOperation(reference.GetAccount(0), protocol.NewResolutionOperation(resolution)))
	reference.CloseEpoch(reference.SignAllReady()...)
	reference.AppendBlock(protocol.Body{})
	require.True(t, reference.State.Head().Registry.FindValidator(record.NodeKey).IsAdmitted)
	_, hasKey := startAtTip(t, reference, 1)
	require.False(t, hasKey)
}

func TestValidatorStaysRetiredWhileItsTipAgesInTheCurrentEpoch(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1, Stakes: []uint64{10, 10, 10, 10, 10}}).NewChain(t, 0)
	reference.ReplaceMembers(1)
	reference.CloseEpoch(reference.SignAllReady()...)
	reference.AppendBlock(protocol.Body{})
	r := newReplicaAtTip(t, reference, 1, vfs.NewMem())
	require.True(t, r.isRetired(r.chain.GetCommitted().Header.Time.Time().Add(2*maxTipAge)))
}

func TestRetiredValidatorWithANewerKeyThanItsStateHasAnErasurePending(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}).NewChain(t, 0)
	r := newReplicaAtTip(t, reference, 1, vfs.NewMem())
	replacement, err := r.config.Signer.CreateReplacementKey()
	require.NoError(t, err)
	require.NoError(t, r.config.Signer.EraseKeysBefore(replacement.PublicKey(), 0))
	require.True(t, r.isErasurePending())
	r.eraseRetiredKeys(r.chain.GetCommitted().Header.Time.Time())
	require.Equal(t, replacement.PublicKey(), r.config.Signer.StoredConsensusKey().PublicKey(), "no peer has refused the validator")
}

func TestRetiredValidatorErasesANewerKeyThanItsStateOnceItsSuccessorsRefuseIt(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1, Stakes: []uint64{10, 10, 10, 10, 10}}).NewChain(t, 0)
	reference.ReplaceMembers(1)
	reference.CloseEpoch(reference.SignAllReady()...)
	reference.AppendBlock(protocol.Body{})
	for _, isServed := range []bool{true, false} {
		fileSystem, mailbox := vfs.NewMem(), new(peertest.Mailbox)
		r := newReplicaAtTip(t, reference, 1, fileSystem)
		r.syncer = statesync.New(statesync.Config{
			Chain: r.chain, Network: mailbox.NewNetwork(r.self), Executor: new(peertest.Executor), Random: rand.New(rand.NewPCG(1, 1)),
			ListSources: func() []peer.ID { return nil }, MayServe: func(peer.ID) bool { return false },
		})
		replacement, err := r.config.Signer.CreateReplacementKey()
		require.NoError(t, err)
		require.NoError(t, r.config.Signer.EraseKeysBefore(replacement.PublicKey(), 0))
		now := r.chain.GetCommitted().Header.Time.Time().Add(2 * maxTipAge)
		r.applyRetirement(now)
		r.syncer.Tick(now)
		requests := mailbox.TakeAll()
		require.NotEmpty(t, requests)
		for _, request := range requests {
			envelope, _, err := statesync.DecodeMessage(request.Topic, request.Payload)
			require.NoError(t, err)
			envelope.Kind = statesync.KindInventory
			report := &statesync.InventoryReport{Inventory: *r.chain.GetInventory(), IsReceiverServed: isServed}
			require.NoError(t, r.syncer.Handle(now, request.To, peer.TopicFeed, envelope.EncodeMessage(report)))
		}
		r.applyRetirement(now)
		_, err = fileSystem.Stat(fileSystem.PathJoin("signer", keys.ConsensusKeyFile))
		require.Equal(t, isServed, err == nil)
		require.Equal(t, isServed, r.isErasurePending())
	}
}

func TestMovingValidatorLacksNoKeyOnItsOldNode(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}).NewChain(t, 0)
	network, owner := reference.Network, reference.GetAccount(0)
	for _, nodeIndex := range []int{7, 1} {
		proof := protocol.NewKeyProof(network.ID, owner.Address, network.GetNodeKey(0, nodeIndex), network.GetConsensusKey(0, 7))
		change := protocol.NewChangeValidatorKeysOperation(network.GetNodeKey(0, 1).PublicKey(), proof)
		require.Zero(t, reference.AppendTransactions(reference.SignOperation(owner, change)).Receipts[0].Reason)
		require.Equal(t, nodeIndex == 1, newReplicaAtTip(t, reference, 1, vfs.NewMem()).lacksNextKey())
	}
}
