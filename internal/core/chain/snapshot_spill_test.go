package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

func TestSnapshotSizeEstimateIsClose(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 5000}).NewChain(t, 0)
	reference.AppendTransactions()
	source, snapshotBytes := chaintest.NewNode(t, reference, chain.Config{}), 0
	source.AdvanceToTip()
	require.NoError(t, restoreResponses(chaintest.NewNode(t, reference, chain.Config{}), func(request chain.PartRequest) chain.PartList {
		parts := readParts(t, source, request)
		snapshotBytes += len(codec.Encode(&parts))
		return parts
	}))
	require.InEpsilon(t, snapshotBytes, source.EstimateSnapshotBytes(), 0.25)
}

// Between two parts the source modifies three times as many records as it may pin.
func TestSnapshotDownloadOutlastsAnyLoad(t *testing.T) {
	const pinnedRecords = 40
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 9000}).NewChain(t, 0)
	source := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{PinnedRecords: pinnedRecords}})
	joiner := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{SnapshotResponseBytes: 1}})
	countDirectories := func() int {
		names, err := store.ListDirectory(source.Disk, dataDirectory+"/checkpoints")
		require.NoError(t, err)
		return len(names)
	}
	reference.AppendTransactions()
	source.AdvanceToTip()
	paidCount := 0
	require.NoError(t, restoreResponses(joiner, func(request chain.PartRequest) chain.PartList {
		parts := readParts(t, source, request)
		for range 3 * pinnedRecords / 2 {
			paidCount++
			sender, recipient := reference.GetAccount(4000+paidCount), reference.GetAccount(9000-paidCount)
			reference.AppendTransactions(reference.SignTransfer(sender, recipient.Address, 1))
			source.AdvanceToTip()
		}
		return parts
	}))
	require.EqualValues(t, 1, joiner.GetCommitted().Header.Height)

	directoryCount := countDirectories()
	source.Maintain(source.Now.Add(time.Minute))
	source.RunJobs()
	require.Equal(t, directoryCount-1, countDirectories(), "the spill of an idle snapshot is deleted")
}
