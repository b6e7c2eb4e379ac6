package devnet

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/testnet/historygen"
	"github.com/nalora/nalora/protocol"
)

// computeGenesisTime returns the time at which the history starts, so that it ends at GenesisTime.
func (s *Spec) computeGenesisTime() protocol.Timestamp {
	return protocol.NewTimestamp(s.GenesisTime) - protocol.Timestamp(int64(s.History.Epochs)*s.EpochDuration.Microseconds())
}

// deriveHistoryKeys returns the keys of a generation up to 0. All of a slot's have the same owner.
func (s *Spec) deriveHistoryKeys(shard protocol.ShardID, slot, generation int) historygen.Keys {
	keys := DeriveValidatorKeys(s.Seed, shard, slot, generation)
	return historygen.Keys{Owner: DeriveValidatorKeys(s.Seed, shard, slot, 0).Owner, Node: keys.Node, Consensus: keys.Consensus}
}

// PlanHistory returns the plan of the epochs before Spec.GenesisTime. Its ListEpochs gives their stake
// documents and private keys without generating a block.
func (n *Network) PlanHistory() *historygen.Plan {
	return &historygen.Plan{
		Schedule: n.Spec.History, Genesis: n.Genesis,
		UnionKeys: DeriveUnionKeys(n.Spec.Seed)[:UnionThreshold], DeriveKeys: n.Spec.deriveHistoryKeys,
	}
}

// installHistory fills the data directories of the nodes that have never run. Candidates start empty.
// A validator derives its current consensus key from its first one.
func (n *Network) installHistory(nodes []*Node) error {
	if n.Spec.History.Epochs == 0 {
		return nil
	}
	targets := map[protocol.ShardID]historygen.Targets{}
	for _, node := range nodes {
		if _, err := os.Stat(node.ConfigPath()); node.Role == RoleCandidate || !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.RemoveAll(node.Config.DataDirectory); err != nil {
			return err
		}
		directories := targets[node.Shard]
		if node.Role == RoleGateway {
			directories.Gateways = append(directories.Gateways, node.Config.DataDirectory)
		} else {
			directories.Validators = append(directories.Validators, node.Config.DataDirectory)
		}
		targets[node.Shard] = directories
	}
	if len(targets) == 0 {
		return nil
	}
	if n.HistorySlicesPath == "" {
		return n.PlanHistory().Generate(n.getAllocations, vfs.Default, targets)
	}
	file, err := os.Open(n.HistorySlicesPath)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It is only read.
	if err := n.PlanHistory().GenerateFromSlices(file, n.getAllocations, vfs.Default, targets); err != nil {
		return fmt.Errorf("%s: %w", n.HistorySlicesPath, err)
	}
	return nil
}

// recordHistoryVote adds the validator's vote for the last generated block to its vote log. A log without that vote is an old copy.
func (n *Node) recordHistoryVote(historyEpochs int) error {
	voteLog, _, err := store.OpenLog(vfs.Default, filepath.Join(n.Config.SignerDirectory, consensus.LogFileName))
	if err != nil {
		return err
	}
	return errors.Join(voteLog.Append(consensus.EncodeFinalizeRecord(uint64(historyEpochs), historygen.BlockView)), voteLog.Close())
}

// WriteHistorySlices generates the history of every shard, and writes the content of HistorySlicesPath.
func (n *Network) WriteHistorySlices(output io.Writer) error {
	return n.PlanHistory().WriteSlices(n.getAllocations, output)
}

func (n *Network) getAllocations(shard protocol.ShardID) protocol.Allocations {
	if allocations, isDerived := n.allocations[shard]; isDerived {
		return allocations
	}
	return n.Spec.BuildAllocations(shard)
}
