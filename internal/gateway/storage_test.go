package gateway

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

func openTestStorage(t *testing.T, network *ledgertest.Network, fileSystem vfs.FS, executor *peertest.Executor) *storage {
	return openBudgetedStorage(t, network, fileSystem, executor, nil)
}

func openBudgetedStorage(
	t *testing.T, network *ledgertest.Network, fileSystem vfs.FS, executor *peertest.Executor, budget store.Budget,
) *storage {
	opened, err := openStorage(chain.Config{
		FS: fileSystem, Directory: "data", Genesis: network.Genesis, Executor: executor, Logger: slog.New(slog.DiscardHandler),
		LoadAllocations: func() (protocol.AllocationReader, error) { return network.Allocations[0], nil },
		Limits:          chain.Limits{CheckpointBlocks: 4},
	}, receiptstore.Config{Budget: budget}, nil)
	require.NoError(t, err)
	opened.chain.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		follower.StoreReceipts(opened.receipts, results[0])
	})
	return opened
}

// commitBlocksAndDeleteReceipts commits 14 blocks, deletes the first segment of their receipts, and scrubs the receipt store.
func commitBlocksAndDeleteReceipts(
	t *testing.T, running *storage, source *ledgertest.Chain, fileSystem vfs.FS, executor *peertest.Executor,
) {
	now := source.Network.Genesis.Time.Time()
	for amount := range uint64(14) {
		added := source.AppendTransactions(source.SignTransfer(source.GetAccount(1), source.GetAccount(2).Address, amount+1))
		require.NoError(t, running.chain.Import(added.Block))
		require.NoError(t, running.chain.Finalize(now, &source.CertifyTip().Certificate))
		executor.RunAll(now)
	}
	require.NoError(t, fileSystem.RemoveAll("data/archive/receipts/0000000000000000.v1"))
	require.NoError(t, running.receipts.Scrub(func(int) error { return nil }))
}

func TestDeletedReceiptsAreRecomputedFromTheBlocks(t *testing.T) {
	network, fileSystem, executor := ledgertest.NewNetwork(ledgertest.Options{}), vfs.NewMem(), &peertest.Executor{}
	source, now := network.NewChain(t, 0), network.Genesis.Time.Time()
	running := openTestStorage(t, network, fileSystem, executor)
	commitBlocksAndDeleteReceipts(t, running, source, fileSystem, executor)
	require.Positive(t, running.getHealth().DamagedRecords)
	running.tick(now)
	executor.RunAll(now)
	require.Zero(t, running.getHealth().DamagedRecords)
	for _, result := range source.Results[1:] {
		match, err := running.receipts.NewReader(14).FindByID(result.Receipts[0].TransactionID)
		require.NoError(t, err)
		require.Equal(t, result.Receipts[0], *match.Receipt)
	}
}

func TestRecomputedReceiptsWaitForRoomInTheDiskBudget(t *testing.T) {
	network, fileSystem, executor := ledgertest.NewNetwork(ledgertest.Options{}), vfs.NewMem(), &peertest.Executor{}
	source, now, budget := network.NewChain(t, 0), network.Genesis.Time.Time(), new(storetest.Budget)
	running := openBudgetedStorage(t, network, fileSystem, executor, budget)
	commitBlocksAndDeleteReceipts(t, running, source, fileSystem, executor)
	countMissingAfterTick := func(maxBytes uint64) int {
		budget.MaxBytes.Store(maxBytes)
		now = now.Add(checkInterval)
		running.tick(now)
		executor.RunAll(now)
		return int(running.receipts.ListMissingHeights(1, 14).CountMembers())
	}
	lostCount := countMissingAfterTick(0)
	require.Greater(t, lostCount, 8)
	require.InDelta(t, lostCount-4, countMissingAfterTick(4000), 3)
	require.Zero(t, running.getHealth().FailedWrites)
	require.Zero(t, countMissingAfterTick(1<<20))
}

// Only checkpoints sync the receipt store here, so every receipt after the last one must come from the chain's replay.
func TestPowerLossLeavesNoBlockWithoutItsReceipts(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{})
	source := network.NewChain(t, 0)
	fileSystem := vfs.NewCrashableMem()
	executor := &peertest.Executor{}
	running, now := openTestStorage(t, network, fileSystem, executor), network.Genesis.Time.Time()
	for height := uint64(1); height <= 14; height++ {
		now = now.Add(time.Minute)
		added := source.AppendTransactions(source.SignTransfer(source.GetAccount(1), source.GetAccount(2).Address, height))
		require.NoError(t, running.chain.Import(added.Block))
		require.NoError(t, running.chain.Finalize(now, &source.CertifyTip().Certificate))
		running.chain.Maintain(now)
		executor.RunAll(now)
		require.NoError(t, running.chain.Sync())

		restarted := openTestStorage(t, network, fileSystem.CrashClone(vfs.CrashCloneCfg{}), executor)
		require.Equal(t, height, restarted.chain.GetCommitted().Header.Height)
		for _, result := range source.Results[1:] {
			match, err := restarted.receipts.NewReader(height).FindByID(result.Receipts[0].TransactionID)
			require.NoError(t, err, "power loss at height %d", height)
			require.Equal(t, result.Receipts[0], *match.Receipt)
		}
		require.NoError(t, restarted.close())
	}
}

func TestReceiptsOfARemovedArchiveHaveNotExpired(t *testing.T) {
	const longRetention = 100 * 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		archiveStart   uint64
		age, retention time.Duration
		isExpired      bool
		hasMarker      bool // Format version 4 has run with the former retention.
	}{
		"an old archive of version 3":      {age: 2 * minRetention},
		"the same, and now a retention":    {age: 2 * minRetention, retention: longRetention},
		"an archive":                       {archiveStart: 1, age: 2 * minRetention},
		"an archive of version 3":          {age: time.Hour},
		"version 3, and now a retention":   {age: time.Hour, retention: minRetention},
		"a retention that was raised":      {age: 2 * minRetention, retention: longRetention, hasMarker: true, isExpired: true},
		"an archive, and now a retention":  {archiveStart: 1, age: time.Hour, retention: longRetention},
		"an archive, and then a retention": {archiveStart: 1, age: 2 * minRetention, retention: minRetention, isExpired: true},
		"a retention that was removed":     {age: 2 * minRetention, hasMarker: true, isExpired: true},
	} {
		network := ledgertest.NewNetwork(ledgertest.Options{})
		source := network.NewChain(t, 0)
		for range 8 {
			source.AppendTransactions()
		}
		node := chaintest.NewNode(t, source, chain.Config{Retention: time.Microsecond, Limits: chain.Limits{CheckpointBlocks: 2}})
		node.AdvanceToTip()
		require.NoError(t, errors.Join(node.SaveArchiveStart(blockstore.ArchivedReceipts, test.archiveStart), node.Close()))
		if test.hasMarker {
			former, err := openStorage(node.Config, receiptstore.Config{}, nil)
			require.NoError(t, err)
			former.expiryLimit.loadMarker(network.Genesis.Time.Time().Add(test.age), former.chain, &node.Config)
			require.NoError(t, former.close())
		}
		node.Config.Retention = test.retention
		reopened, err := openStorage(node.Config, receiptstore.Config{}, nil)
		require.NoError(t, err)
		for _, result := range source.Results[reopened.chain.GetFirstHeight():] {
			follower.StoreReceipts(reopened.receipts, result)
		}
		now := network.Genesis.Time.Time().Add(test.age)
		reopened.expiryLimit.height = reopened.expiryLimit.computeHeight(now, reopened.chain, test.retention)
		reopened.expiryLimit.firstHeight, reopened.expiryLimit.validUntil = reopened.chain.GetFirstHeight(), time.Now().Add(time.Hour)
		_, err = reopened.receipts.NewReader(8).FindByID(protocol.Hash{1})
		require.ErrorIs(t, err, receiptstore.ErrIncomplete, name)
		require.Equal(t, test.isExpired, errors.Is(err, receiptstore.ErrExpired), name)
	}
}

// commitPayment finalizes one transfer of amount on source and on running, and returns its ID.
func commitPayment(t *testing.T, running *storage, source *ledgertest.Chain, amount uint64) protocol.Hash {
	added := source.AppendTransactions(source.SignTransfer(source.GetAccount(1), source.GetAccount(2).Address, amount))
	require.NoError(t, running.chain.Import(added.Block))
	require.NoError(t, running.chain.Finalize(source.Network.Genesis.Time.Time(), &source.CertifyTip().Certificate))
	return added.Receipts[0].TransactionID
}

func TestReceiptsAreNotDurableBeforeTheirBlock(t *testing.T) {
	network, disk := ledgertest.NewNetwork(ledgertest.Options{}), storetest.NewDisk()
	running := openTestStorage(t, network, disk, &peertest.Executor{})
	commitPayment(t, running, network.NewChain(t, 0), 1)
	require.NoError(t, running.receipts.Sync())
	restarted := openTestStorage(t, network, disk.Crash(0, 0), &peertest.Executor{})
	require.EqualValues(t, 1, restarted.chain.GetCommitted().Header.Height)
}

func TestReceiptsOfAnAbandonedBlockAreReplaced(t *testing.T) {
	for _, isFoundByScrub := range []bool{false, true} {
		network, disk, executor := ledgertest.NewNetwork(ledgertest.Options{}), storetest.NewDisk(), &peertest.Executor{}
		running := openTestStorage(t, network, disk, executor)
		abandonedID := commitPayment(t, running, network.NewChain(t, 0), 1)
		require.NoError(t, running.close())
		abandoned := disk.Crash(100, 0)
		require.NoError(t, disk.RemoveAll("data/current"))

		running = openTestStorage(t, network, disk, executor)
		finalID := commitPayment(t, running, network.NewChain(t, 0), 2)
		if isFoundByScrub { // Format version 4 kept the old receipts, and a checkpoint has passed them.
			source := network.NewChain(t, 0)
			require.NoError(t, errors.Join(running.close(), disk.RemoveAll("data")))
			running = openTestStorage(t, network, disk, executor)
			for amount := range uint64(6) {
				commitPayment(t, running, source, 2+amount)
				executor.RunAll(network.Genesis.Time.Time())
			}
			require.NoError(t, errors.Join(running.close(), disk.RemoveAll("data/archive")))
			storetest.CopyFiles(t, abandoned, "data/archive", disk, "data/archive")
			running = openTestStorage(t, network, disk, executor)
			require.ErrorIs(t, running.receipts.Scrub(func(int) error { return nil }), receiptstore.ErrForeignBranch)
		}
		for _, id := range []protocol.Hash{abandonedID, finalID} {
			_, err := running.receipts.NewReader(1).FindByID(id)
			require.ErrorIs(t, err, receiptstore.ErrIncomplete)
		}
		require.NoError(t, running.close())

		running = openTestStorage(t, network, disk, executor)
		running.tick(network.Genesis.Time.Time())
		executor.RunAll(network.Genesis.Time.Time())
		_, err := running.receipts.NewReader(1).FindByID(finalID)
		require.NoError(t, err)
		_, err = running.receipts.NewReader(1).FindByID(abandonedID)
		require.ErrorIs(t, err, receiptstore.ErrNotFound)
	}
}
