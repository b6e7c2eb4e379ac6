package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

// generator writes one network into directory.
type generator struct {
	inventory *Inventory
	directory string
	names     []string
	endpoints []Endpoint // In the order of names.
	gateways  []client.Gateway
}

// Result is a generated network.
type Result struct {
	*protocol.Genesis
	Warnings []string // What the allocations file has besides accounts, and how it tolerates fewer faults than a production network should.
}

// Generate creates outputDirectory, completely or not at all, with the genesis, the client
// configuration, and one directory per node that holds what its host needs. It creates keys only for
// nodes without an identity, so if every node has one, the output is the same on any machine.
func Generate(inventory *Inventory, outputDirectory string) (*Result, error) {
	if _, err := os.Lstat(outputDirectory); err == nil {
		return nil, fmt.Errorf("output directory %s already exists", outputDirectory)
	}
	directory, err := os.MkdirTemp(filepath.Dir(filepath.Clean(outputDirectory)), ".genesis-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	g := &generator{inventory: inventory, directory: directory}
	spoolDirectory, err := os.MkdirTemp(filepath.Dir(directory), ".genesis-spool-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(spoolDirectory)
	allocations, warnings, err := inventory.readAllocations(spoolDirectory)
	if err != nil {
		return nil, err
	}
	result, err := g.buildGenesis(allocations)
	if err != nil {
		return nil, err
	}
	if err := g.addGateways(); err != nil {
		return nil, err
	}
	if err := g.writeFiles(result, allocations); err != nil {
		return nil, err
	}
	return &Result{Genesis: result, Warnings: append(warnings, listWarnings(result, g.gateways)...)}, os.Rename(directory, outputDirectory)
}

// addNode loads or generates the identity of node, and returns it with the node's configuration.
func (g *generator) addNode(node *InventoryNode, owner *protocol.Address, isGateway bool) (*Identity, *config.Node, error) {
	identity, err := g.getIdentity(node, owner)
	if err != nil {
		return nil, nil, err
	}
	if isGateway != (identity.Validator == nil) {
		return nil, nil, fmt.Errorf("%s is the identity of the other kind of node", node.Identity)
	}
	if shardCount := len(g.inventory.Union.Accounts); int(identity.Shard) >= shardCount {
		return nil, nil, fmt.Errorf("%w %d: union.accounts has %d shards", protocol.ErrUnknownShard, identity.Shard, shardCount)
	}
	for index, other := range g.endpoints {
		if other.NodeKey == identity.NodeKey || other.Config.Advertise == identity.Address {
			return nil, nil, fmt.Errorf("it has the node key or address of %s", g.names[index])
		}
	}
	settings, err := NewNodeConfig(identity.Shard, identity.Address)
	if err != nil {
		return nil, nil, err
	}
	settings.Name, settings.Site, settings.AdminListen = node.Name, node.Site, cmp.Or(node.AdminListen, settings.AdminListen)
	g.names = append(g.names, node.Name)
	g.endpoints = append(g.endpoints, Endpoint{NodeKey: identity.NodeKey, Config: settings, IsGateway: isGateway, IsSeed: !isGateway})
	return identity, settings, nil
}

func (g *generator) getIdentity(node *InventoryNode, owner *protocol.Address) (*Identity, error) {
	if node.Identity != "" {
		return LoadIdentity(node.Identity)
	}
	settings, err := NewNodeConfig(*node.Shard, node.Address)
	if err != nil {
		return nil, err
	}
	return InitializeNode(filepath.Join(g.directory, node.Name), settings, owner)
}

func (g *generator) buildGenesis(allocations []*allocationSpool) (*protocol.Genesis, error) {
	inventory := g.inventory
	epochDuration, err := time.ParseDuration(inventory.EpochDuration)
	if err != nil {
		return nil, fmt.Errorf(`key "epoch_duration": %w`, err)
	}
	validators := make([][]protocol.GenesisValidator, len(allocations))
	for _, validator := range inventory.Validators {
		identity, _, err := g.addNode(&validator.InventoryNode, validator.Owner, false)
		if err != nil {
			return nil, fmt.Errorf("validator %s: %w", validator.Name, err)
		}
		validators[identity.Shard] = append(validators[identity.Shard], protocol.GenesisValidator{
			Owner:        identity.Validator.Owner,
			ConsensusKey: identity.Validator.ConsensusKey,
			NodeKey:      identity.NodeKey,
			Stake:        validator.Stake,
		})
	}
	for _, key := range inventory.Union.Keys {
		if err := key.CheckOrder(); err != nil {
			return nil, fmt.Errorf("union.keys: %w", err)
		}
	}
	result := &protocol.Genesis{
		Name: inventory.Name, Time: protocol.NewTimestamp(inventory.Time),
		Parameters: protocol.Parameters{Fee: inventory.Fee, EpochDurationMicros: epochDuration.Microseconds()},
		Union:      protocol.Union{Threshold: inventory.Union.Threshold, Keys: inventory.Union.Keys},
		Currency:   inventory.Currency, CanFreeze: inventory.Union.CanFreeze,
	}
	for index, account := range inventory.Union.Accounts {
		shard, err := genesis.BuildShard(account, validators[index], allocations[index])
		if err != nil {
			return nil, err
		}
		result.Shards = append(result.Shards, shard)
	}
	return result, result.Validate()
}

// addGateways also writes the client configuration and the sites.
func (g *generator) addGateways() error {
	hasGateway := map[protocol.ShardID]bool{}
	for _, gateway := range g.inventory.Gateways {
		identity, settings, err := g.addNode(&gateway.InventoryNode, nil, true)
		if err != nil {
			return fmt.Errorf("gateway %s: %w", gateway.Name, err)
		}
		settings.APIListen, settings.Gateway.Network = gateway.APIListen, ClientConfigFileName
		hasGateway[identity.Shard] = true
		g.gateways = append(g.gateways, client.Gateway{Shard: identity.Shard, URL: gateway.URL, Operator: gateway.Operator})
	}
	for shard := range protocol.ShardID(len(g.inventory.Union.Accounts)) {
		if !hasGateway[shard] {
			return fmt.Errorf("shard %d has no gateway", shard)
		}
	}
	if err := gatewaylist.CheckRedundancy(g.gateways, countWitnesses(g.gateways)); err != nil {
		return err
	}
	sites, err := g.assignSites()
	if err != nil {
		return err
	}
	return errors.Join(configfile.EncodeFile(filepath.Join(g.directory, SitesFileName), sites),
		configfile.EncodeFile(filepath.Join(g.directory, ClientConfigFileName), NewClientConfig(g.gateways)))
}

func (g *generator) writeFiles(result *protocol.Genesis, allocations []*allocationSpool) error {
	if err := genesis.Write(filepath.Join(g.directory, genesis.FileName), result); err != nil {
		return err
	}
	for shard, accounts := range allocations {
		path := filepath.Join(g.directory, genesis.GetAllocationsFileName(protocol.ShardID(shard)))
		if err := errors.Join(genesis.WriteAllocations(path, accounts), os.Remove(accounts.Path)); err != nil {
			return err
		}
	}
	LinkEndpoints(g.endpoints)
	for index, name := range g.names {
		if err := g.writeNode(filepath.Join(g.directory, name), g.endpoints[index].Config); err != nil {
			return err
		}
	}
	return nil
}

// writeNode also validates the configuration as its node will.
func (g *generator) writeNode(directory string, settings *config.Node) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	for _, name := range []string{settings.Genesis, settings.Allocations, ClientConfigFileName} {
		if err := os.Link(filepath.Join(g.directory, name), filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	configPath := filepath.Join(directory, ConfigFileName)
	if err := configfile.EncodeFile(configPath, settings); err != nil {
		return err
	}
	_, err := config.Load(configPath)
	return err
}
