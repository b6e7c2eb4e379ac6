package devnet_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

func newSpec() devnet.Spec {
	return devnet.Spec{
		Seed: 1, GenesisTime: time.Unix(1_800_000_000, 0), ShardCount: 2, Stakes: []uint64{3, 2}, GatewaysPerShard: 1,
		AccountCount: 5, FirmCount: 1, FirmBalance: 100, WalletBalance: 10, EpochDuration: time.Hour,
		Candidates: []devnet.ValidatorID{{Shard: 1, Slot: 1, Generation: 1}}, Twins: []devnet.ValidatorID{{Shard: 1}},
	}
}

func newLocalNetwork(t *testing.T, directory string, spec devnet.Spec) *devnet.Network {
	network, err := devnet.New(directory, spec)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	require.NoError(t, network.PlaceLocally())
	return network
}

func TestHostsDeriveOneNetworkAndWriteOnlyTheirNodes(t *testing.T) {
	spec := newSpec()
	expected, _, err := spec.BuildGenesis()
	require.NoError(t, err)
	spec.AllocationsHashes = spec.ComputeAllocationsHashes()
	for _, id := range []devnet.ValidatorID{{Shard: 0, Slot: 1}, {Shard: 1, Slot: 0}} {
		network, err := devnet.New(t.TempDir(), spec)
		require.NoError(t, err)
		require.NoError(t, network.Place(func(node *devnet.Node) (devnet.Placement, error) {
			return devnet.Placement{Host: node.Name + ".example", FirstPort: 7400}, nil
		}))
		node := network.FindNode(devnet.RoleValidator, id)
		require.NoError(t, network.Write([]*devnet.Node{node}))

		var names []string
		entries, err := os.ReadDir(network.Directory)
		require.NoError(t, err)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		require.Equal(t, []string{fmt.Sprintf("allocations-%d.bin", id.Shard), "genesis.json", "network.toml", node.Name}, names)
		settings, err := config.Load(node.ConfigPath())
		require.NoError(t, err)
		verification, err := provision.VerifyNode(settings)
		require.NoError(t, err)
		require.Equal(t, expected.ComputeNetworkID(), verification.Network)
		require.Equal(t, spec.Stakes[id.Slot], verification.Validator.Stake)
	}
}

func TestAllocationsFollowAccountIndexes(t *testing.T) {
	spec := newSpec()
	for index, expectedBalance := range []uint64{100, 10, 10, 10, 10} {
		_, address := spec.DeriveAccount(index)
		allocation := spec.BuildAllocations(address.Shard)[index/2]
		require.Equal(t, address, allocation.Address)
		require.Equal(t, expectedBalance, allocation.Balance)
	}
	require.Len(t, spec.BuildAllocations(1), 2+3, "two accounts, and the owners of two validators and a candidate")
}

func TestReopeningNeverRecreatesVoteLog(t *testing.T) {
	directory := t.TempDir()
	network := newLocalNetwork(t, directory, newSpec())
	require.NoError(t, network.Write(network.Nodes))
	listVoteLogs := func() []string {
		paths, err := filepath.Glob(filepath.Join(network.Nodes[0].Config.SignerDirectory, consensus.LogFileName+"*"))
		require.NoError(t, err)
		return paths
	}
	require.NotEmpty(t, listVoteLogs())
	for _, path := range listVoteLogs() {
		require.NoError(t, os.RemoveAll(path))
	}
	reopened := newLocalNetwork(t, directory, newSpec())
	require.NoError(t, reopened.Write(reopened.Nodes))
	require.Empty(t, listVoteLogs())

	otherSpec := newSpec()
	otherSpec.Seed++
	other := newLocalNetwork(t, directory, otherSpec)
	require.ErrorContains(t, other.Write(other.Nodes), "holds another network")
}

func TestConcurrentNetworksUseDistinctLoopbackPorts(t *testing.T) {
	usedAddresses := map[string]bool{}
	for range 2 {
		for _, node := range newLocalNetwork(t, t.TempDir(), newSpec()).Nodes {
			for _, address := range []string{node.Config.Listen, node.Config.AdminListen, node.Config.APIListen} {
				if host, _, _ := net.SplitHostPort(address); address != "" {
					require.Equal(t, "127.0.0.1", host)
					require.False(t, usedAddresses[address], address)
					usedAddresses[address] = true
				}
			}
		}
	}
}

func TestInvalidSpecIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(spec *devnet.Spec){
		"shards is 0":    func(spec *devnet.Spec) { spec.ShardCount = 0 },
		"firms is 6":     func(spec *devnet.Spec) { spec.FirmCount = 6 },
		"candidates":     func(spec *devnet.Spec) { spec.Candidates[0].Slot = 2 },
		"stake 0":        func(spec *devnet.Spec) { spec.Stakes[0] = 0 },
		"exceed":         func(spec *devnet.Spec) { spec.WalletBalance = 1 << 62 },
		"epoch duration": func(spec *devnet.Spec) { spec.EpochDuration = 0 },
	} {
		spec := newSpec()
		modify(&spec)
		_, err := devnet.New(t.TempDir(), spec)
		require.ErrorContains(t, err, expected)
	}
}

func TestReopenedNetworkKeepsEveryPortThatIsFree(t *testing.T) {
	directory := t.TempDir()
	network := newLocalNetwork(t, directory, newSpec())
	require.NoError(t, network.Write(network.Nodes))
	occupant, err := net.Listen("tcp", network.Nodes[0].Config.AdminListen)
	require.NoError(t, err)
	defer occupant.Close()
	network.Close()

	reopened := newLocalNetwork(t, directory, newSpec())
	require.Len(t, reopened.PortConflicts, 1)
	for index, node := range reopened.Nodes {
		require.Equal(t, index > 0, node.Config.Listen == network.Nodes[index].Config.Listen, node.Name)
	}
}
