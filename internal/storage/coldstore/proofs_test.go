package coldstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// A faulty uploader must not make the other nodes delete blocks that the archive cannot restore.
func TestObjectWithoutValidProofsIsDamaged(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	blocks := []*protocol.Block{reference.AppendTransactions().Block, reference.CloseEpoch().Block}
	for range 3 {
		blocks = append(blocks, reference.AppendTransactions().Block)
	}
	node := chaintest.NewNode(t, reference, chain.Config{})
	node.AdvanceTo(3)
	node.FinalizeThrough(5)
	blocks = blocks[:4]
	archive := New(t.Context(), Config{})
	archiver := archive.NewArchiver(ArchiverConfig{Chain: node.Chain})
	verify := func(proofs ...protocol.HeaderProof) error {
		data, err := archive.encodeObject(buildBlockFrames(blocks, proofs...))
		require.NoError(t, err)
		source, err := archive.openObject(memoryReader(data), int64(len(data)))
		require.NoError(t, err)
		return archiver.verifyBlocks(segment{Begin: 1, End: 5}, source)
	}
	proofs, err := node.ProveRange(&blocks[0].Header, &blocks[3].Header)
	require.NoError(t, err)
	require.Len(t, proofs, 3, "the closing header, the last certificate and the last header")
	require.NoError(t, verify(proofs...))
	require.Error(t, verify())
	require.Error(t, verify(proofs[1:]...))
	require.Error(t, verify(proofs[:2]...))
	require.Error(t, verify(proofs[0], proofs[2], proofs[1]))
	for index := range proofs {
		forged := slices.Clone(proofs)
		certificate := &forged[index].Certified.Certificate
		certificate.Signatures = slices.Clone(certificate.Signatures)
		certificate.Signatures[0][5]++
		require.Error(t, verify(forged...))
	}
}
