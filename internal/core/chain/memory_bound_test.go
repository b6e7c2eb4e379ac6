package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

func TestBlocksWaitForACheckpointThatIsBehind(t *testing.T) {
	limits := pagingLimits
	limits.PinnedRecords = 16
	node := chaintest.NewNode(t, buildPagedReference(t, 20), chain.Config{Limits: limits})
	node.AdvanceTo(2)
	getNextBlock := func() *protocol.Block { return node.Reference.Results[node.GetHeight()+1].Block }
	for node.Import(getNextBlock()) == nil { // No job runs.
		node.FinalizeThrough(node.GetHeight() + 1)
		require.LessOrEqual(t, node.State().CountPinnedRecords(), limits.PinnedRecords+5)
	}
	refused := getNextBlock()
	require.ErrorIs(t, node.Import(refused), chain.ErrCheckpointBehind)
	_, err := node.Execute(refused.Header.ParentHash, refused.Header.Time, &refused.Body)
	require.ErrorIs(t, err, chain.ErrCheckpointBehind)

	node.RunJobs()
	node.AdvanceToTip()
	requireAccounts(t, node)
}

func TestUnfinalizedBlocksNeverWaitForACheckpoint(t *testing.T) {
	limits := pagingLimits
	limits.PinnedRecords = 1
	node := chaintest.NewNode(t, buildPagedReference(t, 10), chain.Config{Limits: limits})
	node.AdvanceTo(2)
	for _, result := range node.Reference.Results[3:] {
		_, err := node.Execute(result.Block.Header.ParentHash, result.Block.Header.Time, &result.Block.Body)
		require.NoError(t, err)
		node.RunJobs()
	}
	require.Greater(t, node.State().CountPinnedRecords(), limits.PinnedRecords)
}

type fullBudget struct{ store.UnlimitedBudget }

func (fullBudget) HasRoom(uint64) bool { return false }

// Each block modifies 10 more accounts in each of the first two chunks. The disk has no room for a spill.
func TestServedSnapshotFreesWhatItHasServedAndEndsAtItsLimit(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 8300, Balance: 1 << 40}).NewChain(t, 0)
	source := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{PinnedRecords: 100}, Budget: fullBudget{}})
	paidCount := 0
	appendBlocks := func(blockCount int) {
		for range blockCount {
			var transactions []*protocol.Transaction
			for range 10 {
				paidCount++
				sender, recipient := reference.GetAccount(paidCount), reference.GetAccount(5000+paidCount)
				transactions = append(transactions, reference.SignTransfer(sender, recipient.Address, 1))
			}
			reference.AppendTransactions(transactions...)
		}
		source.AdvanceToTip()
	}
	isServed := func(requester byte, kind chain.PartKind, index uint64) (isServed bool) {
		request := chain.PartRequest{PartID: chain.PartID{Kind: kind, Height: 1, Index: index}, MinBytes: 1}
		source.ServeParts(source.Now, protocol.PublicKey{requester}, request, func(_ time.Time, _ chain.PartList, err error) {
			require.True(t, err == nil || errors.Is(err, chain.ErrUnavailable), err)
			isServed = err == nil
		})
		source.RunJobs()
		return isServed
	}
	appendBlocks(1)
	require.True(t, isServed(1, chain.PartHeader, 0))
	require.True(t, isServed(1, chain.PartChunk, 1))
	appendBlocks(8)
	require.False(t, isServed(2, chain.PartChunk, 0), "the first chunk must have been released")
	require.True(t, isServed(1, chain.PartChunk, 1), "80 records are saved, and 160 without the release")
	appendBlocks(3)
	require.False(t, isServed(1, chain.PartChunk, 1))
}

func TestMemoryLimitLowersTheResidentAccounts(t *testing.T) {
	const mebibyte = 1 << 20
	for limitBytes, expected := range map[uint64]int{0: 1 << 17, 1024 * mebibyte: 1_677_712, 16384 * mebibyte: 41_943_031} {
		node := chaintest.NewNode(t, buildPagedReference(t, 0), chain.Config{GetMemoryLimit: func() uint64 { return limitBytes }})
		require.Equal(t, expected, node.GetResidentLimit())
	}
}
