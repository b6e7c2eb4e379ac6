package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// startAtTip applies the tip of reference to a new replica with the keys of index. It reports whether that replica
// considers itself ejected, and whether its consensus key is still on the disk.
func startAtTip(t *testing.T, reference *ledgertest.Chain, index int) (isEjected, hasKey bool) {
	node, fileSystem, network := chaintest.NewNode(t, reference, chain.Config{}), vfs.NewMem(), reference.Network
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
	r.eraseRetiredKeys(node.GetCommitted().Header.Time.Time())
	_, err = fileSystem.Stat(fileSystem.PathJoin("signer", keys.ConsensusKeyFile))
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

	reference.CloseEpoch()
	reference.AppendBlock(protocol.Body{})
	requireState(ejectedIndex, true, false)
	requireState(memberIndex, false, true)
	requireState(outsiderIndex, false, true)
}
