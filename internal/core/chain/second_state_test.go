package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

const scratchDirectory = dataDirectory + "/scratch"

func TestSecondStateLeavesIdleAccountsOnDisk(t *testing.T) {
	const blockCount = 60
	limits := pagingLimits
	limits.PinnedRecords = 8
	node := chaintest.NewNode(t, buildPagedReference(t, blockCount), chain.Config{Limits: limits})
	state, err := node.LoadGenesisState()
	require.NoError(t, err)
	for _, expected := range node.Reference.Results[1:] {
		result, err := state.Replay(expected.Block)
		require.NoError(t, err)
		require.Equal(t, expected.Receipts, result.Receipts)
		state.Commit()
		require.NoError(t, state.LimitMemory())
		require.Less(t, state.CountResidentAccounts()+state.CountPinnedRecords(), 80)
	}
	require.Equal(t, node.Reference.State.SumHoldings(), state.SumHoldings())
	names, err := node.Disk.List(scratchDirectory)
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.NotEqual(t, "1", names[0], "a new snapshot must have replaced the increments")
	state.Close()
	require.Empty(t, storetest.ListFiles(t, node.Disk, scratchDirectory))
}

func TestReceiptsAreRecomputedFromAnIndexedCheckpointWithoutLoadingIt(t *testing.T) {
	reference, receipts := buildPagedReference(t, 12), map[uint64][]protocol.Receipt{}
	var node *chaintest.Node
	node = chaintest.NewNode(t, reference, chain.Config{Limits: pagingLimits, OnBackfill: func(result *ledger.Result) error {
		require.NotEmpty(t, storetest.ListFiles(t, node.Disk, scratchDirectory))
		receipts[result.Version.Header.Height] = result.Receipts
		return nil
	}})
	node.AdvanceToTip()
	node.RequestReplay(store.Range{Begin: 12, End: 13})
	node.RunJobs()
	require.NotContains(t, receipts, uint64(1))
	require.Equal(t, reference.Results[12].Receipts, receipts[12])
	require.Empty(t, storetest.ListFiles(t, node.Disk, scratchDirectory))
}

func TestGenesisBeyondTheMemoryLimitIsRefusedBeforeItIsRead(t *testing.T) {
	config := chaintest.NewNode(t, newReference(t), chain.Config{}).Config
	config.FS, config.LoadAllocations = storetest.NewDisk(), nil
	config.GetMemoryLimit, config.CountAllocations = func() uint64 { return 1 << 30 }, func() uint64 { return 50_000_000 }
	_, err := chain.Open(config)
	require.ErrorIs(t, err, chain.ErrMemoryLimit)
	require.ErrorContains(t, err, "50000000 accounts")
}

func TestGenesisBeyondTheResidentLimitStaysOnDiskUntilTheFirstCheckpoint(t *testing.T) {
	const genesisDirectory = dataDirectory + "/genesis-accounts"
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 5000}).NewChain(t, 0)
	for index := range 6 {
		reference.AppendTransactions(reference.SignTransfer(reference.GetAccount(700*index), reference.GetAccount(1000*index+1).Address, 1))
	}
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{ResidentAccounts: 100}, CountAllocations: func() uint64 { return 5000 },
	})
	require.Less(t, node.State().CountResidentAccounts(), 100)
	node = node.LosePower()
	require.NotEmpty(t, storetest.ListFiles(t, node.Disk, genesisDirectory))
	node.AdvanceToTip()
	node.RunJobs()
	require.NoError(t, node.Sync())
	require.Empty(t, storetest.ListFiles(t, node.Disk, genesisDirectory))
	node = node.LosePower()
	require.Equal(t, reference.State.SumHoldings(), node.State().SumHoldings())

	second, err := node.LoadGenesisState()
	require.NoError(t, err)
	defer second.Close()
	for _, result := range reference.Results[1:] {
		_, err := second.Replay(result.Block)
		require.NoError(t, err)
		second.Commit()
		require.NoError(t, second.LimitMemory())
		require.Less(t, second.CountResidentAccounts(), 200)
	}
}

func TestAccountsThatFitInMemoryAreReadInTheBackgroundAfterARestart(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 20_000}).NewChain(t, 0)
	reference.AppendTransactions()
	node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{IncrementBytes: 1}})
	node.AdvanceToTip()
	for range 10 {
		node.Now = node.Now.Add(time.Second)
		node.RunJobs()
	}
	node = node.LosePower()
	require.Less(t, node.State().CountResidentAccounts(), 100)
	node.RunJobs()
	require.EqualValues(t, node.GetCommitted().CountAccounts(), node.State().CountResidentAccounts())
}
