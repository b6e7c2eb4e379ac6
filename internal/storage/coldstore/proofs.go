package coldstore

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// provedHeaders is the first frame of an object of blocks. Before format version 5 it ended after the headers.
type provedHeaders struct {
	headers headerList
	proofs  []protocol.HeaderProof // The result of blockstore.Reader.ProveRange.
}

// Code implements codec.Value.
func (p *provedHeaders) Code(c *codec.Codec) {
	if p.headers.Code(c); len(p.proofs) > 0 || (c.IsDecoding() && len(c.Buffer()) > 0) {
		codec.List(c, &p.proofs, maxSegmentBlocks, (*protocol.HeaderProof).Code)
	}
}

// checkProofs fails unless the proofs ascend, and prove each closing header and the last one. It verifies no certificate.
func (p *provedHeaders) checkProofs() error {
	remaining := p.proofs
	for index := range p.headers {
		header, isProved := &p.headers[index], false
		if len(remaining) > 0 && *getProvedHeader(&remaining[0]) == *header {
			proof := &remaining[0]
			_, err := proof.VerifyInclusion()
			isLast := len(remaining) == 1 && index == len(p.headers)-1
			isProved = err == nil && proof.Certified.Header.Epoch == header.Epoch && (proof.Ancestor == nil || isLast)
			if !isProved {
				break
			}
			remaining = remaining[1:]
		}
		if !isProved && (header.IsClosing() || index == len(p.headers)-1) {
			return fmt.Errorf("%w: it has no proof of the header at height %d", errInvalid, header.Height)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("%w: its proof for height %d is not of its headers", errInvalid, getProvedHeader(&remaining[0]).Height)
	}
	return nil
}

func getProvedHeader(proof *protocol.HeaderProof) *protocol.Header {
	if proof.Ancestor != nil {
		return proof.Ancestor
	}
	return &proof.Certified.Header
}

func (a *Archiver) buildProvedFrames(blocks []*protocol.Block) ([][]byte, error) {
	proofs, err := a.config.Chain.ProveRange(&blocks[0].Header, &blocks[len(blocks)-1].Header)
	if err != nil {
		return nil, err
	}
	return buildBlockFrames(blocks, proofs...), nil
}

// verifyProofs checks that source, whose blocks are verified, can restore a node. An object without proofs passes if an earlier
// format version can have written it.
func verifyProofs(trusted blockstore.Reader, heights segment, source *object) error {
	proved, err := decodeProvedHeaders(heights, source)
	if err != nil {
		return err
	}
	if len(proved.proofs) == 0 {
		lastFrame := getFirstTransferFrame(len(proved.headers)) - 1
		return source.visitFrames(lastFrame, lastFrame+1, 1, maxPrefixFrameBytes, func(frames [][]byte) error {
			var prefixes prefixList
			if codec.Decode(frames[0], &prefixes) != nil || len(prefixes) == 0 || !predatesProofs(&prefixes[len(prefixes)-1].body) {
				return fmt.Errorf("%w: it has no certificate", errInvalid)
			}
			return nil
		})
	}
	if err := proved.checkProofs(); err != nil {
		return err
	}
	for index := range proved.proofs {
		certified := &proved.proofs[index].Certified
		committee, err := trusted.ReadCommittee(certified.Header.Epoch)
		if err != nil {
			return wrapUnavailable(certified.Header.Height, err)
		}
		if err := certified.Verify(proved.headers[0].Network, &committee.Document); err != nil {
			return err
		}
	}
	return nil
}

func predatesProofs(body *protocol.Body) bool {
	return body.Version != 0 && body.Version < protocol.Version5
}
