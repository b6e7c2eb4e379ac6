// Package config holds and validates the configuration of validators and gateways.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

// Version is the format version of the configuration file.
const Version = 1

// Default listening addresses. Only peer links accept remote connections by default.
const (
	DefaultListen      = ":7400"
	DefaultAdminListen = "127.0.0.1:7401"
	DefaultAPIListen   = "127.0.0.1:7402"
)

// MinRetentionDays and maxRetentionDays bound Node.RetentionDays.
const MinRetentionDays, maxRetentionDays = 2, 36500

// NamePattern matches the names of nodes. They are safe as directory names.
var NamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_-]{0,62}$`)

// Peer is a node with a known address.
type Peer struct {
	NodeKey protocol.PublicKey `toml:"node_key" json:"node_key"`
	Address string             `toml:"address"  json:"address"`
}

// Node is the configuration of one validator or gateway. Load makes its paths usable from any
// working directory.
type Node struct {
	Path    string           `toml:"-"` // Of the file that Load read, which a running node watches.
	Version int              `toml:"version"`
	Name    string           `toml:"name,omitempty"` // Identifies a validator in the status of other nodes. The default is Advertise.
	Site    string           `toml:"site,omitempty"` // The region or data centre that one disaster can destroy.
	Shard   protocol.ShardID `toml:"shard"`
	Genesis string           `toml:"genesis"` // Path of the genesis file.
	// Path of the shard's allocations; read while the data directory is empty.
	Allocations     string     `toml:"allocations,omitempty"`
	DataDirectory   string     `toml:"data_directory"`       // Blocks and state, which peers can replace.
	SignerDirectory string     `toml:"signer_directory"`     // Keys and the vote log.
	Listen          string     `toml:"listen"`               // Accepts peer links.
	Advertise       string     `toml:"advertise,omitempty"`  // The address that peers dial. The default is Listen.
	AdminListen     string     `toml:"admin_listen"`         // Metrics, health, status and profiles.
	APIListen       string     `toml:"api_listen,omitempty"` // The public API of a gateway.
	LogLevel        slog.Level `toml:"log_level"`
	// RetentionDays is how long blocks are kept; 0 keeps all. At least 2, because a transfer stays valid for a day.
	RetentionDays int `toml:"retention_days,omitempty"`
	// DiskBudgetMiB bounds the data directory. With 0, only the free space of its file system does.
	DiskBudgetMiB int `toml:"disk_budget_mib,omitempty"`
	// Followers are the node keys that may read this node's feed and send it batches.
	Followers []protocol.PublicKey `toml:"followers,omitempty,multiline"`
	// OffsiteGateways are the Followers of a validator that stand outside the shard's site.
	OffsiteGateways []protocol.PublicKey `toml:"offsite_gateways,omitempty,multiline"`
	// OffsiteWaitMillis bounds the wait of a block's slices until such a gateway has synced it. The default is offsite.DefaultMaxWait.
	OffsiteWaitMillis *uint32 `toml:"offsite_wait_ms,omitempty"`
	// Seeds are the nodes from which this node first learns committees and addresses.
	Seeds []Peer `toml:"seeds,omitempty"`
	// Upstreams are the gateways that this gateway follows. Without any it follows validators.
	Upstreams []Peer  `toml:"upstreams,omitempty"`
	Gateway   Gateway `toml:"gateway,omitempty"`
	Archive   Archive `toml:"archive,omitempty"`
	Testing   Testing `toml:"testing,omitempty"`
}

// Testing holds the settings of test networks. A production network leaves them unset.
type Testing struct {
	Region        string `toml:"region,omitempty"`      // The name of this node's row in the table of round-trip times.
	InjectLatency bool   `toml:"inject_latency"`        // Delays each link by the distance between its regions.
	AllowFaults   bool   `toml:"allow_faults"`          // Lets the admin endpoint inject faults.
	LinkFaults    string `toml:"link_faults,omitempty"` // Path of link fault rules that apply from the start.
	CommitLog     string `toml:"commit_log,omitempty"`  // Path of a file that records every commit, for the history check.
	// ArchiveSegmentMillis shortens the segments of the archive, which allows any disk budget.
	ArchiveSegmentMillis uint32 `toml:"archive_segment_ms,omitempty"`
}

// NewNode returns the default configuration for shard.
func NewNode(shard protocol.ShardID) *Node {
	return &Node{
		Version: Version, Shard: shard, Genesis: "genesis.json", DataDirectory: "data", SignerDirectory: "signer",
		Listen: DefaultListen, AdminListen: DefaultAdminListen,
	}
}

// Load reads the file at path, applies the defaults and validates the result.
func Load(path string) (*Node, error) {
	node := NewNode(protocol.MaxShards)
	node.Path, node.APIListen = path, DefaultAPIListen
	if err := configfile.DecodeVersionedFile(path, Version, node); err != nil {
		return nil, err
	}
	if node.Advertise == "" {
		node.Advertise = node.Listen
	}
	configfile.ResolvePaths(path, &node.Genesis, &node.Allocations, &node.DataDirectory,
		&node.SignerDirectory, &node.Testing.LinkFaults, &node.Testing.CommitLog)
	node.Gateway.resolvePaths(path)
	node.Archive.resolvePaths(path)
	if err := node.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// Validate checks each value without opening any file. Its error names every invalid key.
func (n *Node) Validate() error {
	var failures []error
	checkKey := func(isValid bool, key, format string, arguments ...any) {
		if !isValid {
			failures = append(failures, fmt.Errorf("key %q: %s", key, fmt.Sprintf(format, arguments...)))
		}
	}
	checkKeyError := func(key string, err error) { checkKey(err == nil, key, "%v", err) }
	checkPeers := func(key string, peers []Peer) {
		for index, peer := range peers {
			checkKey(peer.NodeKey != protocol.PublicKey{}, fmt.Sprintf("%s[%d].node_key", key, index), "is required")
			checkKeyError(fmt.Sprintf("%s[%d].address", key, index), CheckDialAddress(peer.Address))
		}
	}
	checkKey(n.Shard < protocol.MaxShards, "shard", "is required and must be less than %d", protocol.MaxShards)
	checkKey(n.Name == "" || NamePattern.MatchString(n.Name), "name", "%q does not match %s", n.Name, NamePattern)
	checkKey(n.Genesis != "", "genesis", "must not be empty")
	checkKey(n.DataDirectory != "", "data_directory", "must not be empty")
	checkKey(n.SignerDirectory != "", "signer_directory", "must not be empty")
	checkKey(!containsPath(n.DataDirectory, n.SignerDirectory), "signer_directory",
		"%q must be outside data_directory, so that replacing the data never rolls back the vote log", n.SignerDirectory)
	checkKeyError("listen", checkListenAddress(n.Listen))
	checkKeyError("advertise", CheckDialAddress(n.Advertise))
	checkKeyError("admin_listen", checkListenAddress(n.AdminListen))
	checkKeyError("api_listen", checkListenAddress(n.APIListen))
	checkKey(n.RetentionDays == 0 || (n.RetentionDays >= MinRetentionDays && n.RetentionDays <= maxRetentionDays), "retention_days",
		"is %d, expected 0 or %d to %d", n.RetentionDays, MinRetentionDays, maxRetentionDays)
	checkKey(n.RetentionDays == 0 || len(n.Archive.Copies) == 0, "retention_days",
		"must be 0 with an archive, because it would delete blocks that the archive lacks")
	isBudgetSufficient := n.DiskBudgetMiB >= MinDiskBudgetMiB || (n.DiskBudgetMiB > 0 && n.Testing.ArchiveSegmentMillis > 0)
	checkKey(n.DiskBudgetMiB == 0 || (isBudgetSufficient && n.DiskBudgetMiB <= MaxDiskBudgetMiB), "disk_budget_mib",
		"is %d, expected 0 or %d to %d", n.DiskBudgetMiB, MinDiskBudgetMiB, MaxDiskBudgetMiB)
	checkKey(n.Site == "" || NamePattern.MatchString(n.Site), "site", "%q does not match %s", n.Site, NamePattern)
	checkPeers("seeds", n.Seeds)
	checkPeers("upstreams", n.Upstreams)
	if n.Testing.InjectLatency || n.Testing.Region != "" {
		_, err := latency.ParseRegion(n.Testing.Region)
		checkKeyError("testing.region", err)
	}
	return errors.Join(append(failures, n.Gateway.validate(), n.Archive.validate())...)
}

func containsPath(directory, path string) bool {
	absoluteDirectory, directoryErr := filepath.Abs(directory)
	absolutePath, pathErr := filepath.Abs(path)
	relativePath, err := filepath.Rel(atomicfile.ResolveLinks(absoluteDirectory), atomicfile.ResolveLinks(absolutePath))
	return errors.Join(directoryErr, pathErr, err) == nil && filepath.IsLocal(relativePath)
}

// ListUpstreamKeys returns the node keys of Upstreams.
func (n *Node) ListUpstreamKeys() (nodeKeys []protocol.PublicKey) {
	for _, upstream := range n.Upstreams {
		nodeKeys = append(nodeKeys, upstream.NodeKey)
	}
	return nodeKeys
}
