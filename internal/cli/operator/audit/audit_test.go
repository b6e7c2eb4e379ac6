package audit_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

const supplyPerShard = 8*1_000_000 + 40

func sendTransfer(source *ledgertest.Chain, destination protocol.ShardID, amount uint64) {
	source.AppendTransactions(source.SignTransfer(source.GetAccount(1), source.Network.GetAccount(destination, 2).Address, amount))
}

// buildShards returns two shards. Shard 0 sends amount at height 1, 20 at height 4 and 300 at height 5,
// and changes its committee in between. Shard 1 has credited the first two.
func buildShards(t *testing.T, amount uint64) (source, destination *ledgertest.Chain) {
	network := ledgertest.NewNetwork(ledgertest.Options{Fee: 1})
	source, destination = network.NewChain(t, 0), network.NewChain(t, 1)
	sendTransfer(source, 1, amount)
	source.ReplaceMembers(0, 1)
	sendTransfer(source, 1, 20)
	destination.ReceiveFrom(source)
	destination.ReceiveFrom(source)
	sendTransfer(source, 1, 300)
	return source, destination
}

// storeChain returns a running node with the first height blocks of reference, whose disk refuses writes.
func storeChain(t *testing.T, reference *ledgertest.Chain, height uint64, retention time.Duration) *chaintest.Node {
	node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4}, Retention: retention})
	node.AdvanceTo(height)
	require.NoError(t, node.Sync())
	node.Disk.FailAfter(0)
	t.Cleanup(func() { require.False(t, node.Disk.HasFailed(), "the audit tried to write") })
	return node
}

func auditNodes(t *testing.T, nodes ...*chaintest.Node) (*audit.Report, error) {
	var configs []chain.Config
	for _, node := range nodes {
		configs = append(configs, node.Config)
	}
	var verified, total atomic.Uint64
	report, err := audit.VerifyChains(t.Context(), configs, func(blockCount, totalBlockCount uint64) {
		verified.Add(blockCount)
		total.Store(totalBlockCount)
	})
	require.True(t, err != nil || verified.Load() == total.Load(), "progress is %d of %d", verified.Load(), total.Load())
	return report, err
}

func TestShardsAddUpAtAnyPairOfHeights(t *testing.T) {
	source, destination := buildShards(t, 1)
	for _, test := range []struct{ sourceHeight, destinationHeight, inFlight, creditedLater uint64 }{
		{5, 2, 300, 0}, {5, 1, 320, 0}, {4, 2, 0, 0}, {1, 2, 0, 20},
	} {
		report, err := auditNodes(t, storeChain(t, destination, test.destinationHeight, 0), storeChain(t, source, test.sourceHeight, 0))
		require.NoError(t, err)
		require.Equal(t, &audit.Report{
			Network:       source.Network.ID,
			NetworkName:   source.Network.Genesis.Name,
			Unchecked:     []string{},
			Shards:        report.Shards,
			IsComplete:    true,
			Supply:        2 * supplyPerShard,
			GenesisSupply: 2 * supplyPerShard,
			Held:          2*supplyPerShard - test.inFlight + test.creditedLater,
			InFlight:      test.inFlight,
			CreditedLater: test.creditedLater,
		}, report)
		require.Equal(t, test.sourceHeight, report.Shards[0].BlockCount)
		require.Zero(t, report.Shards[0].ExecutedFrom)
		require.Equal(t, test.creditedLater > 0, report.CheckForkedShard(0) != nil, "a forked source must have every credited block")
	}
}

func TestSupplyFollowsIssuesAndRedemptionsAcrossShards(t *testing.T) {
	const issued, redeemed = 50_000_000, 40_000_000
	network := ledgertest.NewNetwork(ledgertest.Options{Fee: 1})
	source, destination := network.NewChain(t, 0), network.NewChain(t, 1)
	issuer, holder := source.GetAccount(1), destination.GetAccount(2)
	source.AppendTransactions(source.SignOperation(issuer, source.ApproveAction(protocol.ActionIssue, issuer.Address, issued)))
	sendTransfer(source, 1, issued)
	destination.ReceiveFrom(source)
	destination.AppendTransactions(destination.SignOperation(holder,
		destination.ApproveAction(protocol.ActionRedeem, holder.Address, redeemed)))
	destination.CloseEpoch()

	report, err := auditNodes(t, storeChain(t, source, 2, 0), storeChain(t, destination, 3, 0))
	require.NoError(t, err)
	require.Equal(t, []uint64{2 * supplyPerShard, issued, redeemed}, []uint64{report.GenesisSupply, report.Issued, report.Redeemed})
	require.EqualValues(t, 2*supplyPerShard+issued-redeemed, report.Supply)
	require.EqualValues(t, report.Supply, report.Held)

	report, err = auditNodes(t, storeChain(t, destination, 3, 0))
	require.NoError(t, err)
	require.EqualValues(t, supplyPerShard-redeemed, report.Supply)
}

func TestSingleShardIsNotComplete(t *testing.T) {
	_, destination := buildShards(t, 1)
	report, err := auditNodes(t, storeChain(t, destination, 2, 0))
	require.NoError(t, err)
	require.False(t, report.IsComplete)
	require.Equal(t, []string{"shard 0: everything, because none of its nodes was given"}, report.Unchecked)
	require.EqualValues(t, -21, report.NetExported)
	require.EqualValues(t, supplyPerShard+21, report.Held)
}

func TestPrunedShardIsExecutedFromCheckpoint(t *testing.T) {
	source, destination := buildShards(t, 1)
	pruned := storeChain(t, source, 5, time.Hour)
	report, err := auditNodes(t, pruned, storeChain(t, destination, 2, 0))
	require.NoError(t, err)
	require.EqualValues(t, 4, report.Shards[0].ExecutedFrom)
	require.EqualValues(t, 4, report.Shards[0].BlockCount)
	require.EqualValues(t, 300, report.InFlight)
	require.Equal(t, []string{
		"shard 0: blocks 1 to 1, which retention has deleted",
		"shard 0: the execution of blocks 1 to 4; a certificate proves the state after them",
	}, report.Unchecked)

	_, err = auditNodes(t, pruned, storeChain(t, destination, 1, 0))
	require.ErrorContains(t, err, "cannot compare the channel from shard 0 to shard 1")
}

func TestCreditFromForkOfSourceIsCaught(t *testing.T) {
	source, _ := buildShards(t, 1)
	_, deceived := buildShards(t, 1000)
	_, err := auditNodes(t, storeChain(t, source, 5, 0), storeChain(t, deceived, 2, 0))
	require.ErrorIs(t, err, audit.ErrViolation)
	require.ErrorContains(t, err, "(amount 1020) are not the ones that were debited (amount 21)")
}

func TestInvalidSignatureAndCertificateAreCaught(t *testing.T) {
	source, _ := buildShards(t, 1)
	chaintest.AppendTransfers(source, 0, 1)
	_, err := auditNodes(t, storeChain(t, source, 6, 0))
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)

	node := chaintest.NewNode(t, source, chain.Config{})
	first := source.Results[1]
	require.NoError(t, node.Import(first.Block))
	require.NoError(t,
		node.Finalize(node.Now, &source.Network.CertifyHeader(&first.Version.Header, &first.Version.Committee.Document, 0, 1).Certificate))
	node.AdvanceTo(1)
	require.NoError(t, node.Sync())
	_, err = auditNodes(t, node)
	require.ErrorIs(t, err, protocol.ErrNoQuorum)
}

func TestDamageAndBadArgumentsAreReported(t *testing.T) {
	source, _ := buildShards(t, 1)
	node := storeChain(t, source, 5, 0)
	_, err := auditNodes(t, node, node)
	require.ErrorContains(t, err, "give one node per shard")
	_, err = auditNodes(t, storeChain(t, source, 0, 0))
	require.ErrorContains(t, err, "holds no finalized block")
	_, err = auditNodes(t, node, storeChain(t, ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 1), 0, 0))
	require.ErrorIs(t, err, protocol.ErrWrongNetwork)

	node.Disk.RemoveLimit()
	storetest.FlipBit(t, node.Disk, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/blocks")[0], 500)
	node.Disk.FailAfter(0)
	_, err = auditNodes(t, node)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.ErrorContains(t, err, "the block at height 1")
}

func TestBranchThatLacksAHeaderWhichAnotherShardAcceptedIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		isDebited    bool
		branchHeight uint64
	}{
		"credit below the tip": {true, 5}, "credit at the tip": {true, 3}, "credit above a later tip": {true, 2},
		"acknowledgement": {false, 5},
	} {
		t.Run(name, func(t *testing.T) {
			network := ledgertest.NewNetwork(ledgertest.Options{})
			accepted, branch, other := network.NewChain(t, 0), network.NewChain(t, 0), network.NewChain(t, 1)
			accepted.AppendTransactions()
			accepted.AppendTransactions()
			sendTransfer(other, 0, 7)
			if test.isDebited {
				sendTransfer(accepted, 1, 1000)
			} else {
				accepted.ReceiveFrom(other)
			}
			other.ReceiveFrom(accepted)
			for index := range test.branchHeight {
				branch.AppendBlockAt(accepted.State.Head().Header.Time+protocol.Timestamp(1+index), protocol.Body{})
			}
			_, err := auditNodes(t, storeChain(t, accepted, 3, 0), storeChain(t, other, 2, 0))
			require.NoError(t, err)
			_, err = auditNodes(t, storeChain(t, branch, test.branchHeight, 0), storeChain(t, other, 2, 0))
			require.ErrorIs(t, err, audit.ErrViolation)
			expected := map[bool]string{true: "credits or an epoch change", false: "only acknowledgements"}[test.isDebited]
			require.ErrorContains(t, err, expected+" from another branch of shard 0")
		})
	}
}
