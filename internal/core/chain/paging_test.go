package chain_test

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

const pagedAccountCount = 250

// pagingLimits give a checkpoint an increment for every block, and evict every account that it holds.
var pagingLimits = chain.Limits{CheckpointBlocks: 5, IncrementBytes: 1, ResidentAccounts: 1}

// buildPagedReference returns blockCount blocks that each modify other pages, and create an account.
func buildPagedReference(t *testing.T, blockCount int) *ledgertest.Chain {
	return buildSampleReference(t, blockCount, protocol.Version)
}

// buildSampleReference is buildPagedReference with sampleVersion in the nine blocks of a committed sample.
func buildSampleReference(t *testing.T, blockCount int, sampleVersion protocol.FormatVersion) *ledgertest.Chain {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: pagedAccountCount, Balance: 1 << 40}).NewChain(t, 0)
	for index := range blockCount {
		if reference.Version = 0; index < 9 && !sampleVersion.IsCurrent() {
			reference.Version = sampleVersion
		}
		sender, validUntil := reference.GetAccount(37*index%pagedAccountCount), reference.State.Head().Header.Time.Add(time.Hour)
		reference.AppendTransactions(
			reference.Network.SignTransfer(sender, reference.GetAccount(100+index).Address, 1, 1, validUntil),
			reference.Network.SignTransfer(sender, reference.GetAccount(pagedAccountCount+index).Address, 1, 3, validUntil),
		)
	}
	return reference
}

// requireAccounts compares a proof from every page with that of the reference, whose tip node must have reached.
func requireAccounts(t *testing.T, node *chaintest.Node) {
	for index := 0; index < pagedAccountCount; index += 30 {
		address := node.Reference.Network.Allocations[0][index].Address
		require.Equal(t, node.Reference.State.ProveAccount(address), node.State().ProveAccount(address))
	}
}

func TestIdleAccountsLeaveMemoryAndAreServedFromDisk(t *testing.T) {
	reference := buildPagedReference(t, 12)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: pagingLimits})
	node.AdvanceToTip()
	for _, source := range []*chaintest.Node{node, node.LosePower()} {
		require.Less(t, source.State().CountResidentAccounts(), 64)
		requireAccounts(t, source)
		source.RunJobs()
		require.Less(t, source.State().CountResidentAccounts(), 64)

		empty := chaintest.NewNode(t, reference, chain.Config{Limits: pagingLimits})
		require.NoError(t, restoreFrom(t, empty, source))
		require.Less(t, empty.State().CountResidentAccounts(), 64)
		requireAccounts(t, empty)
		require.NoError(t, empty.Sync())
		requireAccounts(t, empty.LosePower())
	}
}

func TestDamagedAccountStopsTheNodeOnceAndIsReplaced(t *testing.T) {
	original := chaintest.NewNode(t, buildPagedReference(t, 8), chain.Config{Limits: pagingLimits})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	for _, offset := range []int{6000, 20_000} {
		disk := original.Disk.Crash(100, 0)
		storetest.FlipBit(t, disk, dataDirectory+"/checkpoints/6/0000000000000000.v1", offset)
		node := original.OpenDisk(disk)
		require.Panics(t, func() { requireAccounts(t, node) })

		node = node.LosePower()
		requireAccounts(t, node)
		requireRepairWithoutPeers(t, node, 8)
		requireAccounts(t, node.LosePower())
	}
}

// Some segments of the sample are increments.
func TestCommittedIndexedCheckpointOpensAndContinues(t *testing.T) {
	for sampleDirectory, version := range map[string]protocol.FormatVersion{
		"testdata/chain-version3": protocol.Version2, "testdata/chain-version4": protocol.Version4,
		"testdata/chain-version5": protocol.Version5,
	} {
		checkIndexedSample(t, sampleDirectory, version)
	}
}

func checkIndexedSample(t *testing.T, sampleDirectory string, version protocol.FormatVersion) {
	node := chaintest.NewNode(t, buildSampleReference(t, 12, version), chain.Config{Limits: pagingLimits})
	if *shouldUpdateSample && version.IsCurrent() {
		node.AdvanceTo(9)
		require.NoError(t, node.Close())
		require.NoError(t, os.RemoveAll(sampleDirectory))
		storetest.CopyFiles(t, node.Disk, dataDirectory, vfs.Default, sampleDirectory)
	}
	disk := storetest.NewDisk()
	storetest.CopyFiles(t, vfs.Default, sampleDirectory, disk, dataDirectory)
	node = node.OpenDisk(disk)
	require.EqualValues(t, 9, node.GetHeight())
	require.Less(t, node.State().CountResidentAccounts(), 64, "the checkpoint must be opened, not replayed")
	requireIntact(t, node)
	node.AdvanceToTip()
	node.RequireHistory()
	requireAccounts(t, node)
	require.NoError(t, node.Sync())
	requireAccounts(t, node.LosePower())
}

func TestDamagedCheckpointIsNotTrustedAgainBeforeItIsReplaced(t *testing.T) {
	node := chaintest.NewNode(t, buildPagedReference(t, 8), chain.Config{Limits: pagingLimits})
	node.AdvanceToTip()
	require.NoError(t, node.Close())
	storetest.FlipBit(t, node.Disk, dataDirectory+"/checkpoints/6/0000000000000000.v1", 6000)
	node = node.OpenDisk(node.Disk.Crash(100, 0))
	require.Panics(t, func() { requireAccounts(t, node) })
	require.Empty(t, storetest.ReadFile(t, node.Disk, dataDirectory+"/verify-checkpoint"), "a full disk has no block for any content")
	for range 2 { // No job runs, as if each had failed.
		config := node.Config
		config.Executor, config.FS = new(peertest.Executor), node.Disk.Crash(100, 0)
		opened, err := chain.Open(config)
		require.NoError(t, err)
		require.NoError(t, store.SyncDirectory(config.FS, dataDirectory))
		node.Chain, node.Disk = opened, config.FS.(*storetest.Disk)
		requireAccounts(t, node)
	}
}

func TestOpenReplaysPastADamagedAccount(t *testing.T) {
	reference := buildPagedReference(t, 8)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: pagingLimits})
	node.AdvanceToTip()
	var transfers []*protocol.Transaction
	for index := 1; index < pagedAccountCount; index += 30 {
		transfers = append(transfers, reference.SignTransfer(reference.GetAccount(0), reference.GetAccount(index).Address, 1))
	}
	require.NoError(t, node.Import(reference.AppendTransactions(transfers...).Block))
	require.NoError(t, node.Finalize(node.Now, &reference.CertifyTip().Certificate))
	require.NoError(t, node.Sync()) // No job runs, so only the log has the block.
	disk := node.Disk.Crash(100, 0)
	storetest.FlipBit(t, disk, dataDirectory+"/checkpoints/6/0000000000000000.v1", 6000)
	requireAccounts(t, node.OpenDisk(disk))
}
