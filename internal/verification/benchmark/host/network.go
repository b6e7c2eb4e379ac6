package host

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/testnet/historygen"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
	"github.com/nalora/nalora/internal/verification/benchmark/load"
	"github.com/nalora/nalora/protocol"
)

// NewSpec returns the network of s with its genesis at setupTime.
func NewSpec(s *benchmark.Scenario, setupTime time.Time) devnet.Spec {
	network := &s.Network
	spec := devnet.Spec{
		Seed: uint64(s.Seed), GenesisTime: setupTime, ShardCount: network.Shards, Stakes: network.Stakes,
		GatewaysPerShard: network.GatewaysPerShard, AccountCount: network.Accounts, FirmCount: network.Firms,
		FirmBalance: network.FirmBalance, WalletBalance: network.WalletBalance, Fee: network.Fee, RecentKeys: network.RecentKeys,
		LightShards: network.LightShards, LightStakes: network.LightStakes, LightAccountCount: network.LightAccounts,
		EpochDuration: network.EpochDuration.Duration, InjectLatency: network.Latency == benchmark.LatencyRegions,
		History: historygen.Schedule{
			Epochs:           network.HistoryEpochs,
			Turnover:         network.HistoryTurnover,
			TurnoverInterval: network.HistoryTurnoverInterval,
		},
		AllowFaults: slices.ContainsFunc(s.Faults, func(fault benchmark.Fault) bool { return slices.Contains(linkFaultTypes, fault.Type) }),
	}
	for _, process := range s.ListNodes() {
		switch process.Role {
		case benchmark.RoleCandidate:
			spec.Candidates = append(spec.Candidates, getValidatorID(process))
		case benchmark.RoleTwin:
			spec.Twins = append(spec.Twins, getValidatorID(process))
		}
	}
	return spec
}

func deriveNetwork(directory string, s *benchmark.Scenario, inventory *benchmark.Inventory, setupTime time.Time) (*devnet.Network, error) {
	spec := NewSpec(s, setupTime)
	spec.AllocationsHashes = inventory.AllocationsHashes
	return devnet.New(directory, spec)
}

// WriteHistory writes the content of Options.HistoryPath for a run that begins at start.
func WriteHistory(output io.Writer, s *benchmark.Scenario, inventory *benchmark.Inventory, start time.Time) error {
	network, err := deriveNetwork("", s, inventory, inventory.GetSetupTime(start))
	if err != nil {
		return err
	}
	return network.WriteHistorySlices(output)
}

func getValidatorID(process benchmark.Process) devnet.ValidatorID {
	return devnet.ValidatorID{Shard: protocol.ShardID(process.Shard), Slot: process.Index, Generation: process.Generation}
}

func getProcess(node *devnet.Node) benchmark.Process {
	return benchmark.Process{Role: benchmark.Role(node.Role), Shard: int(node.Shard), Index: node.Slot, Generation: node.Generation}
}

func (r *runner) findNode(process benchmark.Process) *devnet.Node {
	return r.network.FindNode(devnet.Role(process.Role), getValidatorID(process))
}

// createNetwork derives the whole network, and writes the directories of this host's nodes.
func (r *runner) createNetwork() (err error) {
	defer debug.FreeOSMemory() // Generating a history holds whole shard states, and the nodes need that memory afterwards.
	if r.network, err = deriveNetwork(r.DataDirectory, r.Scenario, r.Inventory, r.setupTime); err != nil {
		return err
	}
	r.network.HistorySlicesPath, r.network.CacheDirectory = r.HistoryPath, r.CacheDirectory
	r.network.HasArchive = r.Scenario.Network.DiskBudgetMiB > 0
	r.endpoints = r.Inventory.ListEndpoints()
	if err := r.network.Place(r.assignEndpoint); err != nil {
		return err
	}
	var ownNodes []*devnet.Node
	for _, node := range r.network.Nodes {
		if node.Role == devnet.RoleGateway && r.Scenario.Network.ClientTLS { // Clients on every host need its URL.
			node.Config.Gateway.TLSCertificate = filepath.Join(node.Directory, "certificate.pem")
			node.Config.Gateway.TLSKey = filepath.Join(node.Directory, "certificate-key.pem")
		}
		if !slices.Contains(r.host.Processes, getProcess(node)) {
			continue
		}
		r.configureNode(node)
		ownNodes = append(ownNodes, node)
		r.nodes = append(r.nodes, &nodeRunner{runner: r, node: node, process: getProcess(node)})
	}
	err = errors.Join(os.MkdirAll(filepath.Join(r.OutputDirectory, logDirectoryName), 0o750), os.MkdirAll(r.JournalDirectory, 0o750))
	if err = errors.Join(err, r.network.Write(ownNodes)); err != nil {
		return fmt.Errorf("write the network: %w", err)
	}
	if err := r.issueCertificates(); err != nil {
		return err
	}
	if !r.isLocal() {
		syscall.Sync() // The host must be able to restart its nodes after a power loss.
	}
	clientNetwork, err := client.LoadNetwork(r.network.ClientConfigPath())
	if err != nil {
		return err
	}
	r.environment = load.NewEnvironment(r.Scenario, clientNetwork, r.authority)
	r.redirectToProxies()
	return nil
}

// issueCertificates writes the TLS files of this host's gateways.
func (r *runner) issueCertificates() (err error) {
	if r.authority, err = authority.New(r.Scenario.Seed); err != nil {
		return err
	}
	for _, n := range r.nodes {
		if settings := &n.node.Config.Gateway; settings.TLSCertificate != "" {
			err = errors.Join(err, r.authority.IssueCertificate(r.endpoints[n.process].Address, settings.TLSCertificate, settings.TLSKey),
				r.authority.WriteRoot(n.getRootCertificatePath()))
		}
	}
	return err
}

// assignEndpoint returns the placement of node: that of the inventory, or on one machine free loopback ports.
func (r *runner) assignEndpoint(node *devnet.Node) (_ devnet.Placement, err error) {
	endpoint := r.endpoints[getProcess(node)]
	if r.isLocal() {
		endpoint.Address = "127.0.0.1"
		endpoint.FirstPort, err = r.network.ReservePorts(benchmark.PortsPerNode)
		r.endpoints[getProcess(node)] = endpoint
	}
	return devnet.Placement{Host: endpoint.Address, FirstPort: endpoint.FirstPort}, err
}

// configureNode adds the benchmark's log paths and settings to a node of this host.
func (r *runner) configureNode(node *devnet.Node) {
	node.LogPath = filepath.Join(r.OutputDirectory, logDirectoryName, node.Name+".log")
	node.Config.DiskBudgetMiB = r.Scenario.Network.DiskBudgetMiB
	if len(r.Archive.Copies) > 0 {
		node.Config.Archive = r.Archive
	}
	node.Config.Testing.CommitLog = filepath.Join(r.JournalDirectory, node.Name+".commits")
	if node.Role == devnet.RoleGateway { // All clients of a host share one address, also on IPv4 loopback.
		node.Config.Gateway.UnlimitedNetworks = []netip.Prefix{netip.MustParsePrefix("::1/128")}
	}
	if r.network.Spec.AllowFaults {
		node.Config.Testing.LinkFaults = filepath.Join(node.Directory, "link_faults.json")
	}
	if r.isLocal() {
		_ = os.Remove(node.LogPath) // An earlier run into the same directory may have left one.
	}
}
