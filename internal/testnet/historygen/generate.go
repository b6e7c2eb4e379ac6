package historygen

import (
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// Targets lists the data directories that receive the history of one shard. They must not exist yet.
type Targets struct {
	// Validators also receive a checkpoint of the final state, so that they start without replay.
	Validators []string
	// Gateways receive only the blocks, because they build their receipt archive by replaying them.
	Gateways []string
}

// AllocationsLoader returns the genesis allocations of a shard. It is called concurrently, once per shard.
type AllocationsLoader func(protocol.ShardID) protocol.Allocations

// Generate builds the history of every shard, since each shard's blocks hold slices of all others, and
// writes it to the targets in fileSystem.
func (p *Plan) Generate(loadAllocations AllocationsLoader, fileSystem vfs.FS, targets map[protocol.ShardID]Targets) error {
	builders, err := p.buildShards(p.listShards(), loadAllocations, shardBuilders.collectSlices)
	if err != nil {
		return err
	}
	return builders.installChains(fileSystem, targets)
}

func (p *Plan) listShards() (shards []protocol.ShardID) {
	for shard := range protocol.ShardID(len(p.Genesis.Shards)) {
		shards = append(shards, shard)
	}
	return shards
}

// shardBuilders are the builders of some or all shards, which advance epoch by epoch together.
type shardBuilders []*shardBuilder

// sliceSource returns the slices of each builder's block in epoch, in the order of builders.
type sliceSource func(builders shardBuilders, epoch int) ([][]protocol.Slice, error)

func (p *Plan) buildShards(shards []protocol.ShardID, loadAllocations AllocationsLoader, getSlices sliceSource) (shardBuilders, error) {
	if err := p.Schedule.Validate(); err != nil {
		return nil, err
	}
	var builders shardBuilders
	for _, shard := range shards {
		builders = append(builders, &shardBuilder{plan: p, network: p.Genesis.ComputeNetworkID(), shard: shard})
	}
	if err := builders.runEach(func(_ int, b *shardBuilder) error { return b.openChain(loadAllocations) }); err != nil {
		return nil, err
	}
	for epoch := range p.Schedule.Epochs + 1 {
		epochSlices, err := getSlices(builders, epoch)
		if err == nil {
			err = builders.runEach(func(index int, b *shardBuilder) error { return b.appendBlock(epoch, epochSlices[index]) })
		}
		if err != nil {
			return nil, fmt.Errorf("history epoch %d: %w", epoch, err)
		}
	}
	return builders, nil
}

// collectSlices is the sliceSource of the builders of all shards.
func (builders shardBuilders) collectSlices(epoch int) ([][]protocol.Slice, error) {
	epochSlices := make([][]protocol.Slice, len(builders))
	return epochSlices, builders.runEach(func(index int, b *shardBuilder) (err error) {
		epochSlices[index], err = b.listSlices(epoch, builders)
		return err
	})
}

func (builders shardBuilders) installChains(fileSystem vfs.FS, targets map[protocol.ShardID]Targets) error {
	return builders.runEach(func(_ int, b *shardBuilder) error { return b.installChain(fileSystem, targets[b.shard]) })
}

// runEach calls run for every builder in parallel, and returns the first error.
func (builders shardBuilders) runEach(run func(index int, b *shardBuilder) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index, b := range builders {
		tasks.Go(func() error {
			if err := run(index, b); err != nil {
				return fmt.Errorf("shard %d: %w", b.shard, err)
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
	for now := b.getTime(); b.chain.IsWritingCheckpoint(); now = now.Add(time.Second) {
		b.chain.Maintain(now)
		b.executor.RunAll(now)
	}
	if err := b.chain.Close(); err != nil {
		return err
	}
	return chain.CopyDirectory(b.fileSystem, chainDirectory, fileSystem, targets.Validators)
}
