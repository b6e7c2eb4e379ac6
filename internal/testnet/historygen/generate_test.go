package historygen_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/testnet/historygen"
	"github.com/nalora/nalora/protocol"
)

// newPlan returns a plan whose genesis validators are those of a ledgertest network.
func newPlan(schedule historygen.Schedule, stakes ...uint64) (*historygen.Plan, *ledgertest.Network) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 3, Stakes: stakes, Fee: 1})
	type identity struct {
		shard            protocol.ShardID
		slot, generation int
	}
	derived := map[identity]historygen.Keys{}
	for shard := range protocol.ShardID(3) {
		for slot, first := range schedule.ListFirstGenerations(shard, len(stakes)) {
			for generation := first; generation <= 0; generation++ {
				index := slot + (generation-first)*len(stakes)
				derived[identity{shard, slot, generation}] = historygen.Keys{
					Owner:     network.GetAccount(shard, 0).Key,
					Node:      network.GetNodeKey(shard, index),
					Consensus: network.GetConsensusKey(shard, index),
				}
			}
		}
	}
	return &historygen.Plan{
		Schedule: schedule, Genesis: network.Genesis, UnionKeys: network.UnionKeys[:2],
		DeriveKeys: func(shard protocol.ShardID, slot, generation int) historygen.Keys {
			return derived[identity{shard, slot, generation}]
		},
	}, network
}

func generateHistory(plan *historygen.Plan, network *ledgertest.Network, fileSystem vfs.FS, targets historygen.Targets) error {
	getAllocations := func(shard protocol.ShardID) protocol.Allocations { return network.Allocations[shard] }
	return plan.Generate(getAllocations, fileSystem, map[protocol.ShardID]historygen.Targets{1: targets})
}

func openChain(t *testing.T, network *ledgertest.Network, fileSystem vfs.FS, directory string) (opened *chain.Chain, replayCount int) {
	opened, err := chain.Open(chain.Config{
		FS: fileSystem, Directory: directory, Genesis: network.Genesis, Shard: 1, Executor: new(peertest.Executor),
		LoadAllocations: func() (protocol.AllocationReader, error) { return network.Allocations[1], nil },
		OnReplay:        func(*ledger.Result) { replayCount++ },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened, replayCount
}

func TestHistoryVerifiesFromTheGenesisAndContinues(t *testing.T) {
	const epochCount = 70
	plan, network := newPlan(historygen.Schedule{Epochs: epochCount, Turnover: 0.4, TurnoverInterval: 11}, 20, 15, 13, 13, 13)
	fileSystem := vfs.NewMem()
	require.NoError(t, generateHistory(plan, network, fileSystem, historygen.Targets{Validators: []string{"first", "second"}}))
	// Another host generates the history again.
	require.NoError(t, generateHistory(plan, network, fileSystem, historygen.Targets{Gateways: []string{"gateway"}}))
	validator, replayCount := openChain(t, network, fileSystem, "first")
	require.Zero(t, replayCount)
	gateway, replayCount := openChain(t, network, fileSystem, "gateway")
	require.Equal(t, epochCount+1, replayCount)
	require.Equal(t, validator.Tip(), gateway.Tip())

	document, epochs := &network.Genesis.BuildCommittee(1).Document, plan.ListEpochs(1)
	for epoch := range uint64(epochCount) {
		change, err := validator.ReadEpochChange(epoch)
		require.NoError(t, err)
		require.NoError(t, change.Verify(network.ID, document))
		require.Equal(t, epochs[epoch+1].Committee, change.Next)
		keptCount := 0
		for _, member := range change.Next.Document.Members {
			keptCount += min(1, document.FindMember(member.ConsensusKey)+1)
		}
		switch {
		case epoch == 32 || epoch == 64:
			require.Zero(t, keptCount, "key step in epoch %d", epoch)
		case epoch%11 == 10:
			require.Equal(t, 3, keptCount, "turnover in epoch %d", epoch)
		default:
			require.Equal(t, 5, keptCount, "epoch %d", epoch)
		}
		document = &change.Next.Document
	}
	head := validator.GetCommitted()
	require.NoError(t, validator.Tip().Verify(network.ID, document))
	require.Equal(t, network.Genesis.Time.Add(epochCount*24*time.Hour)+1, head.Header.Time)
	require.Equal(t, plan.ListEpochs(2)[epochCount].Committee.Document, *head.PeerDocuments[2])
	require.Equal(t, network.Genesis.Shards[1].Supply, validator.State().SumHoldings())

	for _, member := range epochs[epochCount].Validators {
		first := plan.DeriveKeys(1, member.Slot, 0)
		directory := first.Node.PublicKey().String()
		require.NoError(t, keys.CreateSigner(fileSystem, directory, first.Node, first.Consensus))
		signer, err := keys.LoadSigner(fileSystem, directory)
		require.NoError(t, err)
		require.Equal(t, member.Consensus, signer.GetConsensusKey(document))
	}

	result, err := validator.Execute(head.Hash, head.Header.Time+1, &protocol.Body{})
	require.NoError(t, err)
	require.NoError(t, validator.Sync())
	other, _ := openChain(t, network, fileSystem, "second")
	require.Equal(t, head.Hash, other.GetCommitted().Hash)
	require.False(t, other.HasPendingBlock(result.Version.Hash), "the copies share a file that one of them modified")
}

func TestOneShardIsGeneratedFromSlices(t *testing.T) {
	plan, network := newPlan(historygen.Schedule{Epochs: 5, Turnover: 0.4, TurnoverInterval: 2}, 20, 15, 13, 13, 13)
	var file bytes.Buffer
	require.NoError(t, plan.WriteSlices(func(shard protocol.ShardID) protocol.Allocations { return network.Allocations[shard] }, &file))
	fileSystem := vfs.NewMem()
	generateFromSlices := func(content []byte, directory string) error {
		loadAllocations := func(shard protocol.ShardID) protocol.Allocations {
			assert.Equal(t, protocol.ShardID(1), shard)
			return network.Allocations[shard]
		}
		targets := map[protocol.ShardID]historygen.Targets{1: {Validators: []string{directory}}}
		return plan.GenerateFromSlices(bytes.NewReader(content), loadAllocations, fileSystem, targets)
	}
	require.NoError(t, generateHistory(plan, network, fileSystem, historygen.Targets{Validators: []string{"expected"}}))
	expected, _ := openChain(t, network, fileSystem, "expected")
	sample, err := os.ReadFile("testdata/history-v1.bin")
	require.NoError(t, err)
	for directory, content := range map[string][]byte{"written": file.Bytes(), "sample": sample} {
		require.NoError(t, generateFromSlices(content, directory))
		actual, _ := openChain(t, network, fileSystem, directory)
		require.Equal(t, expected.Tip(), actual.Tip(), directory)
	}

	require.ErrorContains(t, generateFromSlices(file.Bytes()[:file.Len()/2], "truncated"), "decode the")
	require.ErrorContains(t, generateFromSlices([]byte("seed = 1"), "text"), "decode the history header")
	plan.Schedule.Epochs--
	require.ErrorContains(t, generateFromSlices(file.Bytes(), "other"), "another scenario")
}

func TestImpossibleHistoryIsAnError(t *testing.T) {
	plan, network := newPlan(historygen.Schedule{Epochs: 2, Turnover: 0.3, TurnoverInterval: 1}, 1, 1, 1)
	require.ErrorContains(t, generateHistory(plan, network, vfs.NewMem(), historygen.Targets{}), "1/3 of the stake")
	for _, plan.Schedule = range []historygen.Schedule{
		{Epochs: -1}, {Epochs: historygen.MaxEpochs + 1}, {Turnover: 2, TurnoverInterval: 1}, {Turnover: 0.1},
	} {
		require.ErrorContains(t, generateHistory(plan, network, vfs.NewMem(), historygen.Targets{}), "expected")
	}
}
