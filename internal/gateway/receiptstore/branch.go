package receiptstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Config.SyncBlocks keeps receipts from outliving their blocks. A chain can still lose a block through damage, and format version 4
// had no such order. If a restart ceremony then abandons that block, the store holds another branch than the chain.

// foreignMarkerName is the empty file that makes Open discard all receipts and keys.
const foreignMarkerName = "foreign-branch"

// ErrForeignBranch is passed to Config.OnForeignBranch.
var ErrForeignBranch = errors.New("stored receipts belong to an abandoned branch")

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

// compareStoredBlock checks the stored copy of a block that was added again. The caller holds storeMutex.
func (s *Store) compareStoredBlock(block queuedBlock) {
	expected := codec.Encode(newBlockRecord(block.height, uint64(len(block.receipts)), block.readNode))
	isForeign := false
	// The scrub finds the damage behind an error, and compares the blocks that have no entry.
	_ = s.index.Scan(blockListKey, block.height, block.height, func(entry index.Entry) bool {
		var stored blockRecord
		isForeign = s.log.Decode(entry.Value>>chunkLevel, &stored) == nil && stored.height == block.height &&
			!bytes.Equal(codec.Encode(&stored), expected)
		return !isForeign
	})
	if isForeign {
		s.markForeign(block.height)
	}
}

// compareWithHeader returns ErrForeignBranch if the header of a stored block commits to other receipts.
func (s *Store) compareWithHeader(block *blockRecord) error {
	if block == nil || s.config.ReadHeader == nil {
		return nil
	}
	if header, err := s.config.ReadHeader(block.height); err == nil && header.Receipts != block.computeTree() {
		s.storeMutex.Lock()
		defer s.storeMutex.Unlock()
		s.markForeign(block.height)
		return ErrForeignBranch
	}
	return nil // The next scrub repeats a comparison whose header is unavailable.
}

func (b *blockRecord) computeTree() protocol.Tree {
	var frontier protocol.Frontier
	for _, root := range b.chunkRoots {
		frontier.AppendSubtree(chunkLevel, root, nil)
	}
	for _, leaf := range b.tailLeaves {
		frontier.AppendLeaf(leaf)
	}
	return frontier.ComputeTree()
}

// markForeign makes all lookups incomplete until the next Open. The caller holds storeMutex.
func (s *Store) markForeign(height uint64) {
	if s.isForeign.Swap(true) {
		return
	}
	next := *s.coverage.Load()
	next.heights, next.unusable = nil, store.RangeSet{}.AddRange(0, math.MaxUint64)
	s.coverage.Store(&next)
	err := errors.Join(fmt.Errorf("%w at height %d", ErrForeignBranch, height),
		store.ReplaceFile(s.config.FS, s.getPath(foreignMarkerName), nil))
	s.config.Logger.Error("the gateway opens its data again, and recomputes its receipts", "error", err)
	if s.config.OnForeignBranch != nil {
		s.config.OnForeignBranch(err)
	}
}

// discardForeignBranch empties the store if markForeign has asked for that, and returns the recovery point from which to continue.
// It deletes the payment keys too, because the key log does not say which block a key is from.
func (s *Store) discardForeignBranch(stored *recoveryPoint) (*recoveryPoint, error) {
	fileSystem := s.config.FS
	if _, err := fileSystem.Stat(s.getPath(foreignMarkerName)); errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	point := &recoveryPoint{position: s.getFloor(), coverage: coverage{
		firstHeight: stored.firstHeight, needsExpiredKeys: stored.firstHeight > 1 && !s.HasColdStore(),
	}}
	err := s.index.RemoveRuns(codec.Encode(point))
	for _, name := range [...]string{receiptLogDirectory, keyLogDirectory, keyIndexDirectory, foreignMarkerName} {
		if err == nil {
			err = errors.Join(fileSystem.RemoveAll(s.getPath(name)), store.SyncDirectory(fileSystem, s.config.Directory))
		}
	}
	s.repair.repairedCount.Add(1)
	return point, err
}
