//go:build external

package chain_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestKnownIssueDamagedCheckpointStopsNode(t *testing.T) {
	original := chaintest.NewNode(t, buildPagedReference(t, 8), chain.Config{Limits: pagingLimits})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	disk := original.Disk.Crash(100, 0)
	storetest.FlipBit(t, disk, dataDirectory+"/checkpoints/6/0000000000000000.v1", 6000)
	node := original.OpenDisk(disk)
	assert.NotPanics(knownissue.ExpectFailure(t), func() { requireAccounts(t, node) })
}

func TestKnownIssueNonceGapsExceedMemoryLimit(t *testing.T) {
	const accountCount, gapCount, nonceStep = 2000, 16, 16_384
	const budgetedAccountBytes = 512 // bytesPerResidentAccount
	network := ledgertest.NewNetwork(ledgertest.Options{AccountCount: accountCount})
	measureStateBytes := func(step uint64) int64 {
		reference := network.NewChain(t, 0)
		validUntil := reference.State.Head().Header.Time.Add(time.Hour)
		for round := range uint64(gapCount) {
			transfers := make([]*protocol.Transaction, accountCount)
			for index := range transfers {
				sender, recipient := reference.GetAccount(index), reference.GetAccount(0).Address
				transfers[index] = network.SignTransfer(sender, recipient, 1, 1+round*step, validUntil)
			}
			require.Empty(t, reference.AppendTransactions(transfers...).Skipped)
		}
		defer runtime.KeepAlive(reference.State)
		return measureHeapBytes()
	}
	consecutiveBytes := measureStateBytes(1)
	assert.Less(knownissue.ExpectFailure(t), (measureStateBytes(nonceStep)-consecutiveBytes)/accountCount, int64(budgetedAccountBytes))
}

func TestKnownIssueSnapshotSizeIsOverestimated(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 5000}).NewChain(t, 0)
	reference.AppendTransactions()
	source, snapshotBytes := chaintest.NewNode(t, reference, chain.Config{}), 0
	source.AdvanceToTip()
	require.NoError(t, restoreResponses(chaintest.NewNode(t, reference, chain.Config{}), func(request chain.PartRequest) chain.PartList {
		parts := readParts(t, source, request)
		snapshotBytes += len(codec.Encode(&parts))
		return parts
	}))
	assert.Less(knownissue.ExpectFailure(t), source.EstimateSnapshotBytes(), uint64(snapshotBytes*3/2))
}

func TestKnownIssueSnapshotDownloadEndsUnderLoad(t *testing.T) {
	const pinnedRecords = 100
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 1000}).NewChain(t, 0)
	source := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{PinnedRecords: pinnedRecords}})
	for index := range pinnedRecords {
		reference.AppendTransactions(reference.SignTransfer(reference.GetAccount(index), reference.GetAccount(500+index).Address, 1))
	}
	requestPart := func(kind chain.PartKind) (err error) {
		request := chain.PartRequest{PartID: chain.PartID{Kind: kind, Height: 1}, MinBytes: 1}
		source.ServeParts(source.Now, protocol.PublicKey{1}, request, func(_ time.Time, _ chain.PartList, partErr error) { err = partErr })
		source.RunJobs()
		return err
	}
	source.AdvanceTo(1)
	require.NoError(t, requestPart(chain.PartHeader))
	source.AdvanceToTip()
	assert.NoError(knownissue.ExpectFailure(t), requestPart(chain.PartChunk))
}

func TestKnownIssueScrubberSkipsReplayBases(t *testing.T) {
	reference := newReference(t)
	for range 70 {
		reference.AppendTransactions()
	}
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 1}, OnBackfill: func(*ledger.Result) error { return nil },
	})
	node.AdvanceToTip()
	storetest.FlipBit(t, node.Disk, dataDirectory+"/checkpoints/64/0000000000000000.v1", 100)
	damaged, err := node.Scrub(t.Context())
	require.NoError(t, err)
	assert.NotEmpty(knownissue.ExpectFailure(t), damaged)
}
