package coldstore

import (
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An object of blocks has a headerList, a prefixList for each framePrefixes blocks, and then the packs of its transferOrder.
const (
	headersFrame     = 0
	firstPrefixFrame = 1
	framePrefixes    = 128
)

func getFirstTransferFrame(blockCount int) int {
	return firstPrefixFrame + (blockCount+framePrefixes-1)/framePrefixes
}

// headerList holds the headers of a segment.
type headerList []protocol.Header

// Code implements codec.Value.
func (l *headerList) Code(c *codec.Codec) {
	codec.List(c, (*[]protocol.Header)(l), maxSegmentBlocks, (*protocol.Header).Code)
}

// bodyPrefix is a body without its transfers.
type bodyPrefix struct {
	body protocol.Body
	// counts holds the number of credits of each slice, and then the number of transactions.
	counts []uint64
}

type prefixList []bodyPrefix

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	codec.List(c, (*[]bodyPrefix)(l), framePrefixes, func(prefix *bodyPrefix, c *codec.Codec) {
		if prefix.body.Code(c); c.IsDecoding() {
			prefix.counts = make([]uint64, len(prefix.body.Slices)+1)
		}
		for index := range prefix.counts {
			if c.Varint(&prefix.counts[index]); prefix.counts[index] > indexMask {
				c.Failf("a body has %d transfers, the limit is %d", prefix.counts[index], indexMask)
			}
		}
	})
}

// toggleVoteHashes turns the header hash in each slice's vote into zeros, which compress. It is its own inverse.
func toggleVoteHashes(credited []protocol.Slice) {
	for index := range credited {
		source := &credited[index].Source
		hash, stored := protocol.HashValue(&source.Header), source.Certificate.Vote.HeaderHash[:]
		subtle.XORBytes(stored, stored, hash[:])
	}
}

// buildBlockFrames takes the blocks of a segment.
func buildBlockFrames(blocks []*protocol.Block) [][]byte {
	headers, prefixes := make(headerList, len(blocks)), make(prefixList, len(blocks))
	for offset, block := range blocks {
		if headers[offset] = block.Header; offset > 0 {
			headers[offset].ParentHash = protocol.Hash{} // The reader computes it.
		}
		prefix := &prefixes[offset]
		prefix.body = block.Body
		prefix.body.Slices, prefix.body.Transactions = slices.Clone(block.Body.Slices), nil
		for index := range prefix.body.Slices {
			prefix.counts = append(prefix.counts, uint64(len(prefix.body.Slices[index].Entries)))
			prefix.body.Slices[index].Entries = nil
		}
		prefix.counts = append(prefix.counts, uint64(len(block.Body.Transactions)))
		toggleVoteHashes(prefix.body.Slices)
	}
	frames := [][]byte{headersFrame: codec.Encode(&headers)}
	for list := range slices.Chunk(prefixes, framePrefixes) {
		frames = append(frames, codec.Encode(&list))
	}
	return appendTransferPacks(frames, sortTransfers(blocks))
}

// readHeaders returns the headers of source, verified against the header hashes of trusted.
func readHeaders(trusted *chain.Chain, heights segment, source *object) (headers headerList, _ error) {
	if cached := source.headers.Load(); cached != nil {
		return *cached, nil
	}
	if err := source.decodeFrame(headersFrame, &headers); err != nil {
		return nil, err
	}
	if uint64(len(headers)) != heights.End-heights.Begin || headers[len(headers)-1].Height != heights.End-1 {
		return nil, fmt.Errorf("%w: its headers are not those of the heights %d to %d", errInvalid, heights.Begin, heights.End-1)
	}
	for index := 1; index < len(headers); index++ {
		headers[index].ParentHash = protocol.HashValue(&headers[index-1])
	}
	if err := trusted.CheckHeaderHash(&headers[len(headers)-1]); err != nil {
		return nil, err
	}
	source.headers.Store(&headers)
	return headers, nil
}
