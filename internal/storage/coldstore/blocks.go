package coldstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An object of blocks has a blockDirectory, and then the frames of each group of bodies. A group ends with the block that
// reaches minGroupTransfers transactions and credits: a linked receipt costs the read of one group.
const minGroupTransfers = 1024

// blockDirectory holds the headers of a segment.
type blockDirectory struct {
	headers   []protocol.Header
	groupEnds []uint64 // The offset in headers after each group.
}

// Code implements codec.Value.
func (d *blockDirectory) Code(c *codec.Codec) {
	codec.List(c, &d.headers, maxSegmentBlocks, (*protocol.Header).Code)
	codec.List(c, &d.groupEnds, maxSegmentBlocks, func(end *uint64, c *codec.Codec) { c.Varint(end) })
}

func (d *blockDirectory) getGroupHeaders(group int) []protocol.Header {
	if group == 0 {
		return d.headers[:d.groupEnds[0]]
	}
	return d.headers[d.groupEnds[group-1]:d.groupEnds[group]]
}

func getFirstGroupFrame(group int) int { return directoryFrame + 1 + group*framesPerGroup }

func buildBlockFrames(source *chain.Chain, heights segment) ([][]byte, error) {
	var directory blockDirectory
	var group []*protocol.Body
	frames, transferCount := make([][]byte, getFirstGroupFrame(0)), 0
	for height := heights.Begin; height < heights.End; height++ {
		block, err := source.ReadBlock(height)
		if err != nil {
			return nil, err
		}
		directory.headers, group = append(directory.headers, block.Header), append(group, &block.Body)
		if height > heights.Begin {
			directory.headers[height-heights.Begin].ParentHash = protocol.Hash{} // The reader computes it.
		}
		transferCount += len(block.Body.Transactions) + ledger.CountCredits(&block.Body)
		if transferCount >= minGroupTransfers || height+1 == heights.End {
			frames, directory.groupEnds = append(frames, encodeGroup(group)...), append(directory.groupEnds, uint64(len(directory.headers)))
			group, transferCount = nil, 0
		}
	}
	frames[directoryFrame] = codec.Encode(&directory)
	return frames, nil
}

// readBlockDirectory returns the directory of source, whose headers it has verified against the header hashes of trusted.
func readBlockDirectory(trusted *chain.Chain, heights segment, source *object) (*blockDirectory, error) {
	if cached := source.blockDirectory.Load(); cached != nil {
		return cached, nil
	}
	d := new(blockDirectory)
	if err := source.decodeFrame(directoryFrame, d); err != nil {
		return nil, err
	}
	blockCount, groupCount := heights.End-heights.Begin, len(d.groupEnds)
	if uint64(len(d.headers)) != blockCount || d.headers[blockCount-1].Height != heights.End-1 {
		return nil, fmt.Errorf("%w: its headers are not those of the heights %d to %d", errInvalid, heights.Begin, heights.End-1)
	}
	if groupCount == 0 || !slices.IsSorted(d.groupEnds) || d.groupEnds[groupCount-1] != blockCount ||
		source.countFrames() != getFirstGroupFrame(groupCount) {
		return nil, fmt.Errorf("%w: its %d groups do not match its %d blocks and %d frames",
			errInvalid, groupCount, blockCount, source.countFrames())
	}
	for index := 1; index < len(d.headers); index++ {
		d.headers[index].ParentHash = protocol.HashValue(&d.headers[index-1])
	}
	if err := trusted.CheckHeaderHash(&d.headers[blockCount-1]); err != nil {
		return nil, err
	}
	source.blockDirectory.Store(d)
	return d, nil
}

// verifyBlocks verifies the whole object.
func verifyBlocks(trusted *chain.Chain, heights segment, source *object) error {
	directory, err := readBlockDirectory(trusted, heights, source)
	if err != nil {
		return err
	}
	var verifier groupVerifier
	group := -1
	return source.visitFrames(getFirstGroupFrame(0), framesPerGroup, func(frames [][]byte) error {
		group++
		return verifier.verifyGroup(directory.getGroupHeaders(group), frames)
	})
}

// readGroups returns the verified blocks of the groups from begin to end-1, with one request.
func (d *blockDirectory) readGroups(source *object, begin, end int) (blocks []*protocol.Block, _ error) {
	frames, err := source.readFrames(getFirstGroupFrame(begin), getFirstGroupFrame(end))
	for group := begin; err == nil && group < end; group++ {
		var decoded []*protocol.Block
		decoded, err = decodeBlocks(d.getGroupHeaders(group), frames[(group-begin)*framesPerGroup:])
		blocks = append(blocks, decoded...)
	}
	return blocks, err
}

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

// readBlockObject calls read with a copy of the segment that has the block at height.
func (a *Archive) readBlockObject(
	ctx context.Context, trusted *chain.Chain, height uint64, read func(*blockDirectory, *object) error,
) error {
	heights, err := a.findBlockSegment(height)
	if err != nil {
		return err
	}
	return a.readSegment(ctx, a.blocks, heights, func(source *object) error {
		directory, err := readBlockDirectory(trusted, heights, source)
		if err != nil {
			return err
		}
		return read(directory, source)
	})
}

// blockCache holds the consecutive blocks that were read last.
type blockCache struct {
	blocks atomic.Pointer[[]*protocol.Block]
}

// readBlock returns the block at height from the cache, or from the blocks that read returns.
func (c *blockCache) readBlock(height uint64, read func() ([]*protocol.Block, error)) (*protocol.Block, error) {
	if cached := c.blocks.Load(); cached != nil {
		if offset := height - (*cached)[0].Header.Height; offset < uint64(len(*cached)) {
			return (*cached)[offset], nil
		}
	}
	blocks, err := read()
	if err != nil {
		return nil, err
	}
	c.blocks.Store(&blocks)
	return blocks[height-blocks[0].Header.Height], nil
}

// ReadBlock implements chain.Archive. It keeps the last segment in memory, because callers read in order.
func (a *Archive) ReadBlock(trusted *chain.Chain, height uint64) (*protocol.Block, error) {
	return a.lastSegment.readBlock(height, func() (blocks []*protocol.Block, err error) {
		err = a.readBlockObject(a.ctx, trusted, height, func(directory *blockDirectory, source *object) (err error) {
			blocks, err = directory.readGroups(source, 0, len(directory.groupEnds))
			return err
		})
		return blocks, err
	})
}

// readGroup returns the block at height from the chain, or else the archived group with that block.
func (a *Archive) readGroup(ctx context.Context, trusted *chain.Chain, height uint64) (blocks []*protocol.Block, _ error) {
	if block, err := trusted.ReadBlock(height); err == nil {
		return []*protocol.Block{block}, nil
	}
	err := a.readBlockObject(ctx, trusted, height, func(directory *blockDirectory, source *object) (err error) {
		group, _ := slices.BinarySearch(directory.groupEnds, height-directory.headers[0].Height+1)
		blocks, err = directory.readGroups(source, group, group+1)
		return err
	})
	return blocks, wrapUnavailable(height, err)
}

// readHeader returns a verified header, from the chain if that has it.
func (a *Archive) readHeader(ctx context.Context, trusted *chain.Chain, height uint64) (*protocol.Header, error) {
	header, err := trusted.ReadHeader(height)
	if err == nil {
		return header, nil
	}
	err = a.readBlockObject(ctx, trusted, height, func(directory *blockDirectory, _ *object) error {
		header = &directory.headers[height-directory.headers[0].Height]
		return nil
	})
	return header, wrapUnavailable(height, err)
}

// wrapUnavailable wraps chain.ErrUnavailable, so that the failed read of a block is not held against an object of receipts.
func wrapUnavailable(height uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the block at height %d is %w: %w", height, chain.ErrUnavailable, err)
}
