package coldstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

// findBlockSegment lists the copies if the catalog lacks height.
func (a *Archive) findBlockSegment(height uint64) (segment, error) {
	found, isFound := a.blocks.findSegment(height)
	if isFound {
		return found.segment, nil
	}
	err := a.refreshCatalog(a.blocks, height)
	if found, isFound = a.blocks.findSegment(height); !isFound {
		return segment{}, errors.Join(fmt.Errorf("%w of the block at height %d", ErrUnavailable, height), err)
	}
	return found.segment, nil
}

// readBlockObject calls read with a copy of a segment that has the block at height. An object of format version 3 can be of another
// branch, and overlap one of this branch until an Archiver has removed its name.
func (a *Archive) readBlockObject(
	ctx context.Context, trusted blockstore.Reader, height uint64, read func(headerList, *object) error,
) error {
	a.setChain(trusted)
	heights, err := a.findBlockSegment(height)
	if err != nil {
		return err
	}
	for failed := []segment{heights}; ; failed = append(failed, heights) {
		err = a.readSegment(ctx, a.blocks, heights, func(source *object) error {
			headers, err := readHeaders(trusted, heights, source)
			if err != nil {
				return err
			}
			return read(headers, source)
		})
		if !errors.Is(err, blockstore.ErrConflict) && !errors.Is(err, damage.ErrUnavailable) {
			return err
		}
		next, isFound := a.blocks.findSegment(height, failed...)
		if !isFound {
			return err
		}
		heights = next.segment
	}
}

// ReadBlock implements chain.Archive. It keeps the last segment in memory, because callers read in order.
func (a *Archive) ReadBlock(trusted blockstore.Reader, height uint64) (*protocol.Block, error) {
	if cached := a.lastSegment.Load(); cached != nil {
		if offset := height - (*cached)[0].Header.Height; offset < uint64(len(*cached)) {
			return (*cached)[offset], nil
		}
	}
	blocks, err := a.downloadBlocks(a.ctx, trusted, height)
	if err != nil {
		return nil, err
	}
	a.lastSegment.Store(&blocks)
	return blocks[height-blocks[0].Header.Height], nil
}

// downloadBlocks returns the verified blocks of the segment that has height.
func (a *Archive) downloadBlocks(ctx context.Context, trusted blockstore.Reader, height uint64) (blocks []*protocol.Block, _ error) {
	err := a.readBlockObject(ctx, trusted, height, func(headers headerList, source *object) error {
		loaded, err := source.loadFrames()
		if err == nil {
			blocks, err = decodeBlocks(headers, loaded)
		}
		return err
	})
	return blocks, err
}

// readBlocks returns the verified blocks of heights, from the chain as far as that has them.
func (a *Archive) readBlocks(ctx context.Context, trusted blockstore.Reader, heights segment) (blocks []*protocol.Block, _ error) {
	for height := heights.Begin; height < heights.End; height = heights.Begin + uint64(len(blocks)) {
		if block, err := trusted.ReadBlock(height); err == nil {
			blocks = append(blocks, block)
			continue
		}
		archived, err := a.downloadBlocks(ctx, trusted, height)
		if err != nil {
			return nil, wrapUnavailable(height, err)
		}
		blocks = append(blocks, archived[height-archived[0].Header.Height:]...)
	}
	return blocks[:heights.End-heights.Begin], nil
}

// packID names a transferPack of a segment.
type packID struct {
	heights segment
	number  int
}

// readTransfer returns the transfer at ordinal of a segment, with at most one read. It is NOT verified: a proof of its receipt does that.
func (a *Archive) readTransfer(ctx context.Context, heights segment, ordinal uint64) (transfer, error) {
	id := packID{heights, int(min(ordinal/packTransfers, maxFrames))}
	transfers, isCached := a.transferPacks.Get(id)
	if !isCached {
		if _, err := a.findBlockSegment(heights.Begin); a.blocks.findListing(heights).getCopies() == 0 {
			return transfer{}, errors.Join(fmt.Errorf("%w of the blocks %d to %d", ErrUnavailable, heights.Begin, heights.End-1), err)
		}
		if err := a.readSegment(ctx, a.blocks, heights, func(source *object) error {
			frames, err := source.readPack(getFirstTransferFrame(int(heights.End-heights.Begin)), id.number)
			if err == nil {
				transfers, err = decodeTransfers(frames)
			}
			return err
		}); err != nil {
			return transfer{}, err
		}
		a.transferPacks.Add(id, transfers)
	}
	if ordinal%packTransfers >= uint64(len(transfers)) {
		return transfer{}, newOrdinalError(ordinal)
	}
	return transfers[ordinal%packTransfers], nil
}

// readHeader returns a verified header, from the chain if that has it.
func (a *Archive) readHeader(ctx context.Context, trusted blockstore.Reader, height uint64) (*protocol.Header, error) {
	header, err := trusted.ReadHeader(height)
	if err == nil {
		return header, nil
	}
	err = a.readBlockObject(ctx, trusted, height, func(headers headerList, _ *object) error {
		header = &headers[height-headers[0].Height]
		return nil
	})
	return header, wrapUnavailable(height, err)
}

// wrapUnavailable wraps damage.ErrUnavailable, so that the failed read of a block is not held against an object of receipts.
func wrapUnavailable(height uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the block at height %d is %w: %w", height, damage.ErrUnavailable, err)
}
