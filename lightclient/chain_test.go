package lightclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func (f *fixture) buildChain(t testing.TB, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) *protocol.Chain {
	chain, err := protocol.BuildChain(f.shards[0], f.shards[0].GetDocument(firstEpoch), lastEpoch, mode)
	require.NoError(t, err)
	return chain
}

// handmadeHistory is a protocol.ChainSource for documents that the staking rules need not allow.
type handmadeHistory struct {
	changes []*protocol.EpochChange
	hashes  []protocol.Hash
}

func (h *handmadeHistory) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	return h.changes[epoch], nil
}

func (h *handmadeHistory) ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error) {
	return protocol.ProveLeaves(treeSize, epochs, protocol.NewLeafReader(h.hashes)), nil
}

func (h *handmadeHistory) closeEpoch(
	network *ledgertest.Network, document *protocol.StakeDocument, members []protocol.Member,
) *protocol.StakeDocument {
	next := protocol.StakeDocument{
		Epoch:        document.Epoch + 1,
		PreviousHash: protocol.HashValue(document),
		EndsAt:       document.EndsAt + 10,
		Members:      members,
	}
	h.hashes = append(h.hashes[:document.Epoch], next.PreviousHash, protocol.HashValue(&next))
	header := &protocol.Header{
		Network: network.ID, Epoch: document.Epoch, Height: next.Epoch, Time: document.EndsAt,
		Documents: protocol.NewTree(h.hashes), NextDocumentHash: protocol.HashValue(&next),
	}
	h.changes = append(h.changes, &protocol.EpochChange{
		Closing: *network.CertifyHeader(header, document),
		Next:    protocol.Committee{Document: next},
	})
	return &next
}

func TestHopNeedsBothQuorums(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{})
	newMembers := func(stakes ...uint64) (members []protocol.Member) {
		for index, stake := range stakes {
			members = append(members, protocol.Member{ConsensusKey: network.DeriveKey(index).PublicKey(), Stake: stake})
		}
		return members
	}
	history := &handmadeHistory{}
	trusted := &protocol.StakeDocument{Members: newMembers(200, 1, 99)}
	signing := history.closeEpoch(network, trusted, newMembers(199, 1, 1, 99))
	history.closeEpoch(network, signing, newMembers(1))
	verifySigners := func(mode protocol.ChainMode, memberIndexes ...int) error {
		chain, err := protocol.BuildChain(history, trusted, 2, protocol.ChainHops)
		require.NoError(t, err)
		require.Len(t, chain.Steps, 1)
		chain.Steps[0].Closing = *network.CertifyHeader(&chain.Steps[0].Closing.Header, signing, memberIndexes...)
		_, _, err = chain.Verify(network.ID, trusted, 2, mode)
		return err
	}
	require.NoError(t, verifySigners(protocol.ChainHops, 0, 1, 2), "201 of 300 in the signing epoch")
	require.NoError(t, verifySigners(protocol.ChainHops, 0, 1, 3), "201 of 300 in the trusted epoch")
	require.ErrorIs(t, verifySigners(protocol.ChainHops, 0, 1), protocol.ErrNoQuorum, "exactly 2/3 of the signing epoch")
	require.ErrorIs(t, verifySigners(protocol.ChainHops, 0, 3), protocol.ErrNoQuorum, "exactly 2/3 of the trusted epoch")
	require.ErrorIs(t, verifySigners(protocol.ChainStrict, 0, 1, 2), protocol.ErrInvalidProof)
}

func TestHopsShrinkToLinksUnderFullTurnover(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	f.shards[0].CloseEpochs(5, clienttest.Turnover{Interval: 1, MemberCount: 4})
	require.Equal(t, f.buildChain(t, protocol.ChainStrict, 0, 5), f.buildChain(t, protocol.ChainHops, 0, 5))
}

func TestChainUnderAnUnchangedCommitteeIsBoundToItsDocuments(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	f.shards[0].CloseEpochs(4, clienttest.Turnover{})
	for _, mode := range chainModes {
		for name, chain := range map[string]*protocol.Chain{
			"starts later": f.buildChain(t, mode, 2, 3), "starts earlier": f.buildChain(t, mode, 0, 3),
			"ends earlier": f.buildChain(t, mode, 1, 2), "ends later": f.buildChain(t, mode, 1, 4), "empty": {},
		} {
			_, _, err := chain.Verify(f.network.ID, f.shards[0].GetDocument(1), 3, mode)
			require.Error(t, err, "%s: %s", mode, name)
		}
	}
	swapped := f.buildChain(t, protocol.ChainStrict, 0, 3)
	swapped.Steps[0].Next, swapped.Steps[1].Next = swapped.Steps[1].Next, swapped.Steps[0].Next
	_, _, err := swapped.Verify(f.network.ID, f.shards[0].GetDocument(0), 3, protocol.ChainStrict)
	require.ErrorIs(t, err, protocol.ErrInvalidDocument)
}

func TestChainMutationFailsOrKeepsTheResult(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	f.shards[0].CloseEpochs(4, clienttest.Turnover{Interval: 2, MemberCount: 1, KeyStepEpochs: 2})
	chain := f.buildChain(t, protocol.ChainHops, 0, 4)
	require.NotNil(t, chain.Steps[0].Hop)
	require.Nil(t, chain.Steps[1].Hop)
	for description, mutation := range codectest.ListMutations(codec.Encode(chain)) {
		if mutated := new(protocol.Chain); codectest.CheckCanonical(t, mutation, mutated) {
			if document, _, err := mutated.Verify(f.network.ID, f.shards[0].GetDocument(0), 4, protocol.ChainHops); err == nil {
				require.Equal(t, f.shards[0].GetDocument(4), document, description)
			}
		}
	}
}

func TestBuildChainRefusesAnInvalidSpan(t *testing.T) {
	shard := newFixture(t, ledgertest.Options{}).shards[0]
	for _, lastEpoch := range []uint64{0, protocol.ChainStrict.PageEpochs() + 1} {
		_, err := protocol.BuildChain(shard, shard.GetDocument(0), lastEpoch, protocol.ChainStrict)
		require.ErrorContains(t, err, "expected a span of 1 to 256 epochs")
	}
}

func FuzzChain(f *testing.F) {
	network := newFixture(f, ledgertest.Options{})
	network.shards[0].CloseEpochs(3, clienttest.Turnover{Interval: 2, MemberCount: 1})
	for _, mode := range chainModes {
		f.Add(codec.Encode(network.buildChain(f, mode, 0, 3)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if chain := new(protocol.Chain); codectest.CheckCanonical(t, data, chain) {
			if document, _, err := chain.Verify(network.network.ID, network.shards[0].GetDocument(0), 3, protocol.ChainHops); err == nil {
				require.Equal(t, network.shards[0].GetDocument(3), document)
			}
		}
	})
}
