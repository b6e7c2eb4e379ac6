package history

import (
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/protocol"
)

// Targets lists the data directories that receive the history of one shard. They must not exist yet.
type Targets struct {
	// Validators also receive a checkpoint of the final state, so that they start without replay.
	Validators []string
	// Gateways receive only the blocks, because they build their receipt archive by replaying them.
	Gateways []string
}

// Generate builds the history of every shard, since each shard's blocks hold slices of all others, and
// writes it to the targets in fileSystem. It calls loadAllocations concurrently, once per shard.
func (p *Plan) Generate(loadAllocations func(protocol.ShardID) protocol.Allocations, fileSystem vfs.FS, targets map[protocol.ShardID]Targets) error {
	if err := p.Schedule.Validate(); err != nil {
		return err
	}
	builders := make([]*shardBuilder, len(p.Genesis.Shards))
	err := p.runOnShards(func(shard protocol.ShardID) (err error) {
		builders[shard], err = openBuilder(p, shard, func() (protocol.Allocations, error) { return loadAllocations(shard), nil })
		return err
	})
	if err != nil {
		return err
	}
	for epoch := range p.Schedule.Epochs + 1 {
		if err := p.runOnShards(func(shard protocol.ShardID) error { return builders[shard].appendBlock(epoch, builders) }); err != nil {
			return fmt.Errorf("history epoch %d: %w", epoch, err)
		}
	}
	return p.runOnShards(func(shard protocol.ShardID) error { return builders[shard].installChain(fileSystem, targets[shard]) })
}

func (p *Plan) runOnShards(run func(protocol.ShardID) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range protocol.ShardID(len(p.Genesis.Shards)) {
		tasks.Go(func() error {
			if err := run(shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (b *shardBuilder) installChain(fileSystem vfs.FS, targets Targets) error {
	if err := b.chain.Sync(); err != nil {
		return err
	}
	if err := chain.CopyDirectory(b.fileSystem, chainDirectory, fileSystem, targets.Gateways); err != nil || len(targets.Validators) == 0 {
		return err
	}
	b.executor.RunAll(b.getTime()) // Writes the checkpoint.
	if err := b.chain.Close(); err != nil {
		return err
	}
	return chain.CopyDirectory(b.fileSystem, chainDirectory, fileSystem, targets.Validators)
}
