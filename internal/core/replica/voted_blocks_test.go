package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestVotedBlocksAreImportedAsFastAsTheDiskTakesThem(t *testing.T) {
	const blockCount = 200 // Over 6 MiB.
	reference := newReference(t)
	var records [][]byte
	for height := 1; height <= blockCount; height++ {
		body := protocol.Body{BatchIDs: make([]protocol.Hash, protocol.MaxBlockBatches)}
		reference.AppendBlockAt(reference.Network.Genesis.Time+protocol.Timestamp(height), body)
		records = append(records, codec.Encode(reference.Results[height].Block))
	}
	f := newBlockFetchTest(t, reference)
	f.Replica.fetcher, f.config.Chain.FS = f.fetcher, f.node.Disk
	_, err := f.restoreVotedBlocks(records)
	require.NoError(t, err)
	require.Less(t, len(f.chain.ListPendingHashes()), blockCount*3/4)
	require.NoError(t, f.chain.Sync())
	f.importVotedBlocks()
	require.Len(t, f.chain.ListPendingHashes(), blockCount)
}
