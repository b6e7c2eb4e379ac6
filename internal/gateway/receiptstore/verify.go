package receiptstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxVerifyPasses bounds the passes of VerifyFiles over a log whose owner keeps moving blocks.
const maxVerifyPasses = 3

// VerifyFiles passes the tree of each block's receipts in directory, which need not exist, to checkBlock. It fails if a block that
// the index covers has no intact copy, or if a synced record after those is damaged. It writes nothing, so the owner may be running.
func VerifyFiles(ctx context.Context, fileSystem vfs.FS, directory string, checkBlock func(height uint64, _ protocol.Tree) error) error {
	point, floor, err := readRecoveryPoint(fileSystem, directory)
	missing := point.heights
	for passCount := 1; err == nil; passCount++ {
		previousFloor := floor
		var holes store.RangeSet
		holes, err = scanLog(fileSystem, directory, floor, func(block *storedBlock) error {
			missing = missing.RemoveRange(block.height, block.height+1)
			tree, err := block.computeTree()
			if err == nil {
				err = checkBlock(block.height, tree)
			}
			return errors.Join(ctx.Err(), err)
		})
		if err != nil {
			break
		}
		point, floor, err = readRecoveryPoint(fileSystem, directory)
		if holes = holes.RemoveRange(0, max(floor, point.position)); err == nil && len(holes) > 0 {
			err = fmt.Errorf("%w: the receipts at position %d. A running gateway recomputes them", store.ErrDamaged, holes[0].Begin)
		}
		if missing = missing.RemoveRange(0, point.firstHeight); err != nil || len(missing) == 0 {
			break
		}
		if floor == previousFloor || passCount == maxVerifyPasses {
			err = fmt.Errorf("%w: the receipts of %d blocks, from height %d on. A running gateway recomputes them",
				store.ErrDamaged, missing.CountMembers(), missing[0].Begin)
		}
	}
	if err != nil {
		return fmt.Errorf("verify the receipts in %s: %w", directory, err)
	}
	return nil
}

func readRecoveryPoint(fileSystem vfs.FS, directory string) (point recoveryPoint, floor store.Position, _ error) {
	encoded, minValue, err := index.ReadRecoveryPoint(fileSystem, fileSystem.PathJoin(directory, receiptIndexDirectory))
	if err == nil && encoded != nil {
		err = codec.Decode(encoded, &point)
	}
	if point.hasRawKeys { // Its heights can include deleted ones.
		point.heights = nil
	}
	return point, minValue >> chunkLevel, err
}

// scanLog visits the complete blocks from floor on, without the anchors. It returns the positions without a valid record.
func scanLog(fileSystem vfs.FS, directory string, floor store.Position, visitBlock func(*storedBlock) error) (store.RangeSet, error) {
	log, err := store.ListSegments(fileSystem, fileSystem.PathJoin(directory, receiptLogDirectory), DefaultSegmentBytes)
	if err != nil {
		return nil, err
	}
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		if block.record == nil {
			return nil
		}
		return visitBlock(block)
	}}
	err = errors.Join(log.Recover(floor, scanner.newVisitor()), log.Close())
	return scanner.holes, err
}

// computeTree hashes the receipts, and checks the nodes of the block's record against them.
func (b *storedBlock) computeTree() (protocol.Tree, error) {
	var leaves []protocol.Hash
	_, err := b.decodeEntries(func(receipts []protocol.Receipt) { leaves = append(leaves, protocol.HashEach(receipts)...) })
	if err != nil {
		return protocol.Tree{}, err
	}
	if !bytes.Equal(codec.Encode(b.record), codec.Encode(newBlockRecord(b.height, uint64(len(leaves)), protocol.NewLeafReader(leaves)))) {
		return protocol.Tree{}, fmt.Errorf("%w: the receipts of height %d differ from their stored hashes", store.ErrDamaged, b.height)
	}
	return protocol.NewTree(leaves), nil
}
