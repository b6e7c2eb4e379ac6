package coldstore

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An object of blocks has a provedHeaders, a prefixList for each framePrefixes blocks, and then the packs of its transferOrder.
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

// bodyPrefix is a body without its transfers, and without the signers and signatures of its slices.
type bodyPrefix struct {
	body protocol.Body
	// counts holds the number of credits of each slice, and then the number of transactions.
	counts []uint64
	// signers and signatures hold those of each slice. As bytes, they are decoded without allocations.
	signers, signatures [][]byte
}

func (p *bodyPrefix) moveSliceFields(slice *protocol.Slice) {
	certificate := &slice.Source.Certificate
	signatures := make([]byte, 0, signatureBytes*len(certificate.Signatures))
	for index := range certificate.Signatures {
		signatures = append(signatures, certificate.Signatures[index][:]...)
	}
	p.counts = append(p.counts, uint64(len(slice.Entries)))
	p.signers, p.signatures = append(p.signers, certificate.Signers), append(p.signatures, signatures)
	slice.Entries, certificate.Signers, certificate.Signatures = nil, nil, nil
}

// restoreCertificates appends the signatures to buffer, which the body then aliases.
func (p *bodyPrefix) restoreCertificates(buffer []protocol.Signature) []protocol.Signature {
	for index, signatures := range p.signatures {
		certificate, begin := &p.body.Slices[index].Source.Certificate, len(buffer)
		for signature := range slices.Chunk(signatures, signatureBytes) {
			buffer = append(buffer, protocol.Signature(signature))
		}
		certificate.Signers, certificate.Signatures = bytes.Clone(p.signers[index]), slices.Clip(buffer[begin:])
	}
	return buffer
}

type prefixList []bodyPrefix

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	codec.List(c, (*[]bodyPrefix)(l), framePrefixes, func(prefix *bodyPrefix, c *codec.Codec) {
		if prefix.body.Code(c); c.IsDecoding() {
			hasEntries := func(slice protocol.Slice) bool { return len(slice.Entries) > 0 }
			if len(prefix.body.Transactions) > 0 || slices.ContainsFunc(prefix.body.Slices, hasEntries) {
				c.Failf("a body holds transfers outside their packs")
			}
			prefix.counts = make([]uint64, len(prefix.body.Slices)+1)
			prefix.signers, prefix.signatures = make([][]byte, len(prefix.body.Slices)), make([][]byte, len(prefix.body.Slices))
		}
		for index := range prefix.counts {
			if c.Varint(&prefix.counts[index]); prefix.counts[index] > indexMask {
				c.Failf("a body has %d transfers, the limit is %d", prefix.counts[index], indexMask)
			}
		}
	})
	for _, prefix := range *l { // These come last, because zstd overlooks repetitions after bytes that do not compress.
		for index := range prefix.signers {
			c.Bytes(&prefix.signers[index], protocol.MaxCommitteeSize/8)
			signerCount := 0
			for _, group := range prefix.signers[index] {
				signerCount += bits.OnesCount8(group)
			}
			c.Alias(&prefix.signatures[index], signatureBytes*signerCount)
		}
	}
}

// toggleVoteHashes turns the header hash in each slice's vote into zeros, which compress. It is its own inverse.
func (l *prefixList) toggleVoteHashes() {
	var sources []*protocol.CertifiedHeader
	for _, prefix := range *l {
		for index := range prefix.body.Slices {
			sources = append(sources, &prefix.body.Slices[index].Source)
		}
	}
	hashes := make([]protocol.Hash, len(sources))
	protocol.HashValues(hashes, func(index int, c *codec.Codec) { sources[index].Header.Code(c) })
	for index, source := range sources {
		stored := source.Certificate.Vote.HeaderHash[:]
		subtle.XORBytes(stored, stored, hashes[index][:])
	}
}

// buildBlockFrames takes the blocks of a segment, and their result of blockstore.Reader.ProveRange.
func buildBlockFrames(blocks []*protocol.Block, proofs ...protocol.HeaderProof) [][]byte {
	headers, prefixes := make(headerList, len(blocks)), make(prefixList, len(blocks))
	for offset, block := range blocks {
		if headers[offset] = block.Header; offset > 0 {
			headers[offset].ParentHash = protocol.Hash{} // The reader computes it.
		}
		prefix := &prefixes[offset]
		prefix.body = block.Body
		prefix.body.Slices, prefix.body.Transactions = slices.Clone(block.Body.Slices), nil
		for index := range prefix.body.Slices {
			prefix.moveSliceFields(&prefix.body.Slices[index])
		}
		prefix.counts = append(prefix.counts, uint64(len(block.Body.Transactions)))
	}
	prefixes.toggleVoteHashes()
	frames := [][]byte{headersFrame: codec.Encode(&provedHeaders{headers, proofs})}
	for list := range slices.Chunk(prefixes, framePrefixes) {
		frames = append(frames, codec.Encode(&list))
	}
	return appendTransferPacks(frames, sortTransfers(blocks))
}

// decodeHeaders returns the headers of source, which are linked by their hashes but not verified.
func decodeHeaders(heights segment, source *object) (headerList, error) {
	proved, err := decodeProvedHeaders(heights, source)
	return proved.headers, err
}

func decodeProvedHeaders(heights segment, source *object) (proved provedHeaders, _ error) {
	if err := source.decodeFrame(headersFrame, &proved); err != nil {
		return provedHeaders{}, err
	}
	headers := proved.headers
	isExpected := uint64(len(headers)) == heights.End-heights.Begin
	for index := range headers {
		if isExpected = isExpected && headers[index].Height == heights.Begin+uint64(index); index > 0 {
			headers[index].ParentHash = protocol.HashValue(&headers[index-1])
		}
	}
	if !isExpected {
		return proved, fmt.Errorf("%w: its headers are not those of the heights %d to %d", errInvalid, heights.Begin, heights.End-1)
	}
	return proved, nil
}

// readHeaders returns the headers of source, verified against the header hashes of trusted.
func readHeaders(trusted blockstore.Reader, heights segment, source *object) (headerList, error) {
	if cached := source.headers.Load(); cached != nil {
		return *cached, nil
	}
	headers, err := decodeHeaders(heights, source)
	if err == nil {
		err = trusted.CheckHeaderHash(&headers[len(headers)-1])
	}
	if err != nil {
		return nil, err
	}
	source.headers.Store(&headers)
	return headers, nil
}
