package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// maxConcurrentWrites overlaps the fsyncs of several nodes' key files.
const maxConcurrentWrites = 16

// Write writes the genesis, the client configuration, and the directories of nodes with their shards'
// allocations. In a directory that holds the same network it keeps keys, vote logs and data.
func (n *Network) Write(nodes []*Node) error {
	if err := os.MkdirAll(n.Directory, 0o750); err != nil {
		return err
	}
	existing, err := genesis.Load(n.GenesisPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if existing != nil && existing.ComputeNetworkID() != n.Genesis.ComputeNetworkID() {
		return fmt.Errorf("directory %s holds another network", n.Directory)
	}
	if err := errors.Join(genesis.Write(n.GenesisPath(), n.Genesis), n.writeClientConfig()); err != nil {
		return err
	}
	if err := n.installHistory(nodes); err != nil {
		return err
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentWrites)
	writtenShards := map[protocol.ShardID]bool{}
	for _, node := range nodes {
		if !writtenShards[node.Shard] {
			writtenShards[node.Shard] = true
			tasks.Go(func() error { return n.installAllocations(node.Shard, node.Config.Allocations) })
		}
		tasks.Go(func() error { return node.writeDirectory(n.Spec.History.Epochs) })
	}
	err = tasks.Wait()
	n.allocations = nil
	return err
}

// installAllocations writes path, or with a CacheDirectory makes it a link to a file there. A node checks that file's hash.
func (n *Network) installAllocations(shard protocol.ShardID, path string) error {
	if n.CacheDirectory == "" {
		return n.writeAllocations(shard, path)
	}
	cachePath, err := filepath.Abs(filepath.Join(n.CacheDirectory, n.Genesis.Shards[shard].AllocationsHash.String()+filepath.Ext(path)))
	err = errors.Join(err, os.MkdirAll(n.CacheDirectory, 0o750), os.MkdirAll(filepath.Dir(path), 0o750), os.RemoveAll(path))
	if err != nil {
		return err
	}
	if _, err := os.Stat(cachePath); err != nil {
		if err := n.writeAllocations(shard, cachePath); err != nil {
			return err
		}
	}
	return os.Symlink(cachePath, path)
}

func (n *Network) writeAllocations(shard protocol.ShardID, path string) error {
	allocations, isDerived := n.allocations[shard]
	if !isDerived {
		allocations = n.Spec.BuildAllocations(shard)
		if protocol.HashValue(&allocations) != n.Genesis.Shards[shard].AllocationsHash {
			return fmt.Errorf("allocations_hashes[%d] was computed for other accounts", shard)
		}
	}
	return genesis.WriteAllocations(path, allocations)
}

func (n *Network) writeClientConfig() error {
	var gateways []client.Gateway
	for _, node := range n.ListNodes(RoleGateway) {
		gateways = append(gateways, client.Gateway{Shard: node.Shard, URL: node.APIURL(), Operator: node.Name})
	}
	file := provision.NewClientConfig(gateways)
	file.Faucet = n.FaucetURL
	return configfile.EncodeFile(n.ClientConfigPath(), file)
}

func (n *Node) writeDirectory(historyEpochs int) error {
	if _, err := os.Stat(n.ConfigPath()); errors.Is(err, fs.ErrNotExist) {
		// The configuration is written last, so without it the node has never run.
		if err := n.createSigner(historyEpochs); err != nil {
			return fmt.Errorf("create %s: %w", n.Name, err)
		}
	}
	for _, entry := range n.Config.Archive.Copies {
		if entry.Directory == "" {
			continue
		}
		if err := os.MkdirAll(entry.Directory, 0o750); err != nil {
			return err
		}
	}
	return n.WriteConfig()
}

func (n *Node) createSigner(historyEpochs int) error {
	if err := os.RemoveAll(n.Config.SignerDirectory); err != nil {
		return err
	}
	if n.Role == RoleGateway || n.Role == RoleCandidate { // A candidate starts with empty disks.
		return keys.CreateSigner(vfs.Default, n.Config.SignerDirectory, n.Keys.Node, n.Keys.Consensus)
	}
	err := provision.CreateValidatorSigner(vfs.Default, n.Config.SignerDirectory, n.Keys.Node, n.Keys.Consensus)
	if err != nil || historyEpochs == 0 {
		return err
	}
	return n.recordHistoryVote(historyEpochs)
}

// WriteConfig writes Config. Paths in the file are relative, so a network's directory can be moved.
func (n *Node) WriteConfig() error {
	portable := *n.Config
	portable.Archive.Copies = slices.Clone(portable.Archive.Copies)
	for _, path := range append(portable.Archive.ListPaths(),
		&portable.Genesis, &portable.Allocations, &portable.DataDirectory, &portable.SignerDirectory, &portable.Gateway.Network,
	) {
		if relativePath, err := filepath.Rel(n.Directory, *path); err == nil {
			*path = relativePath
		}
	}
	return configfile.EncodeFile(n.ConfigPath(), &portable)
}
