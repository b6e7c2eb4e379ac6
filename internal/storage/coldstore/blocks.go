package coldstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The frames of an object of blocks. All bodies share one, so that each address is stored about once.
const (
	headersFrame = iota
	bodiesFrame
	blockFrameCount
)

type headerList []protocol.Header

// Code implements codec.Value.
func (l *headerList) Code(c *codec.Codec) {
	codec.List(c, (*[]protocol.Header)(l), maxSegmentBlocks, (*protocol.Header).Code)
}

type bodyList []protocol.Body

// Code implements codec.Value.
func (l *bodyList) Code(c *codec.Codec) {
	codec.List(c, (*[]protocol.Body)(l), maxSegmentBlocks, (*protocol.Body).Code)
}

func buildBlockFrames(source *chain.Chain, heights segment) ([][]byte, error) {
	var headers headerList
	var bodies bodyList
	for height := heights.Begin; height < heights.End; height++ {
		block, err := source.ReadBlock(height)
		if err != nil {
			return nil, err
		}
		headers, bodies = append(headers, block.Header), append(bodies, block.Body)
	}
	return [][]byte{headersFrame: codec.Encode(&headers), bodiesFrame: codec.Encode(&bodies)}, nil
}

// decodeHeaders returns the headers of heights, verified against the header hashes of trusted.
func decodeHeaders(trusted *chain.Chain, heights segment, source *object) (headers headerList, err error) {
	if err := source.decodeFrame(headersFrame, &headers); err != nil {
		return nil, err
	}
	if uint64(len(headers)) != heights.End-heights.Begin || headers[len(headers)-1].Height != heights.End-1 {
		return nil, fmt.Errorf("%w: its headers are not those of the heights %d to %d", errInvalid, heights.Begin, heights.End-1)
	}
	for index := 1; index < len(headers); index++ {
		if headers[index].ParentHash != protocol.HashValue(&headers[index-1]) {
			return nil, fmt.Errorf("%w: header %d is not the parent of the next", errInvalid, index-1)
		}
	}
	return headers, trusted.CheckHeaderHash(&headers[len(headers)-1])
}

// decodeBlocks verifies the whole object.
func decodeBlocks(trusted *chain.Chain, heights segment, source *object) ([]*protocol.Block, error) {
	headers, err := decodeHeaders(trusted, heights, source)
	if err != nil {
		return nil, err
	}
	var bodies bodyList
	if err := source.decodeFrame(bodiesFrame, &bodies); err != nil {
		return nil, err
	}
	if len(bodies) != len(headers) || source.countFrames() != blockFrameCount {
		return nil, fmt.Errorf("%w: it has %d headers, %d bodies and %d frames",
			errInvalid, len(headers), len(bodies), source.countFrames())
	}
	blocks := make([]*protocol.Block, len(headers))
	for index, header := range headers {
		if bodies[index].ComputeHash() != header.BodyHash {
			return nil, fmt.Errorf("%w: the body at height %d does not match its header", errInvalid, header.Height)
		}
		blocks[index] = &protocol.Block{Header: header, Body: bodies[index]}
	}
	return blocks, nil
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

// ReadBlock implements chain.Archive. It keeps the last segment in memory, because callers read in order.
func (a *Archive) ReadBlock(trusted *chain.Chain, height uint64) (*protocol.Block, error) {
	if cached := a.lastBlocks.Load(); cached != nil {
		if offset := height - (*cached)[0].Header.Height; offset < uint64(len(*cached)) {
			return (*cached)[offset], nil
		}
	}
	heights, err := a.findBlockSegment(height)
	if err != nil {
		return nil, err
	}
	var blocks []*protocol.Block
	if err := a.readSegment(a.ctx, a.blocks, heights, func(source *object) (err error) {
		blocks, err = decodeBlocks(trusted, heights, source)
		return err
	}); err != nil {
		return nil, err
	}
	a.lastBlocks.Store(&blocks)
	return blocks[height-heights.Begin], nil
}

// readHeader returns a verified header, from the chain if that has it. Its error wraps chain.ErrUnavailable, so that it is not
// held against an object of receipts.
func (a *Archive) readHeader(ctx context.Context, trusted *chain.Chain, height uint64) (*protocol.Header, error) {
	if header, err := trusted.ReadHeader(height); err == nil {
		return header, nil
	}
	var headers *headerList
	heights, err := a.findBlockSegment(height)
	if err == nil {
		err = a.readSegment(ctx, a.blocks, heights, func(source *object) error {
			if headers = source.headers.Load(); headers != nil {
				return nil
			}
			decoded, err := decodeHeaders(trusted, heights, source)
			if headers = &decoded; err == nil {
				source.headers.Store(headers)
			}
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("the header at height %d is %w: %w", height, chain.ErrUnavailable, err)
	}
	return &(*headers)[height-heights.Begin], nil
}
