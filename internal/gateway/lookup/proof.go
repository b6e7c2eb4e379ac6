package lookup

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Reference pairs an element of a request with a receipt.
type Reference struct {
	ElementIndex uint32
	ReceiptIndex uint64
	Receipt      *protocol.Receipt
}

// BlockReferences are references whose receipts are in one block.
type BlockReferences struct {
	Header     protocol.HeaderProof
	TreeSize   uint64
	ReadNode   protocol.NodeReader
	References []Reference
}

// cachedHeaderProof is the proof of the header at height under tip.
type cachedHeaderProof struct {
	height uint64
	tip    *protocol.CertifiedHeader
	proof  protocol.HeaderProof
}

// ProveRecentHeader proves the header at height under the newest one. It keeps the last proof, because after a stall thousands of
// held requests would each read the same header from the disk.
func (f *Finder) ProveRecentHeader(height uint64) (protocol.HeaderProof, error) {
	tip := f.GetTip()
	if cached := f.headerProof.Load(); cached != nil && cached.height == height && cached.tip == tip {
		return cached.proof, nil
	}
	proof, err := f.Chain.ProveHeader(height, tip)
	if err == nil {
		f.headerProof.Store(&cachedHeaderProof{height, tip, proof})
	}
	return proof, err
}

// ProveKnownHeader is chain.Chain.ProveHeader for a finalized header that need not be read.
func (f *Finder) ProveKnownHeader(header *protocol.Header, tip *protocol.CertifiedHeader) (proof protocol.HeaderProof, err error) {
	if proof.Certified = *tip; header.Height != tip.Header.Height {
		proof.Ancestor = header
		proof.Proof, err = f.Chain.ProveHistory(header.Height, tip.Header.Height)
	}
	return proof, err
}

// receiptBuffers holds *[]protocol.Receipt, because a proof needs a copy of its receipts only until it is encoded.
var receiptBuffers = sync.Pool{New: func() any { return new([]protocol.Receipt) }}

// ProveReferences returns one proof for all references of block, which it sorts.
func ProveReferences(block *BlockReferences) *api.ProvenReceipts {
	slices.SortFunc(block.References, func(left, right Reference) int { return cmp.Compare(left.ReceiptIndex, right.ReceiptIndex) })
	count := len(block.References)
	receiptBuffer, _ := receiptBuffers.Get().(*[]protocol.Receipt)
	proof := protocol.ReceiptProof{Header: block.Header, Indexes: make([]uint64, 0, count), Receipts: slices.Grow(*receiptBuffer, count)}
	proven := &api.ProvenReceipts{Indexes: make([]uint32, count), ReceiptPositions: make([]uint32, count)}
	for index, next := range block.References {
		if index == 0 || next.ReceiptIndex != block.References[index-1].ReceiptIndex {
			proof.Indexes = append(proof.Indexes, next.ReceiptIndex)
			proof.Receipts = append(proof.Receipts, *next.Receipt)
		}
		proven.Indexes[index] = next.ElementIndex
		proven.ReceiptPositions[index] = uint32(len(proof.Receipts) - 1)
	}
	proof.Proof = protocol.ProveLeaves(block.TreeSize, proof.Indexes, block.ReadNode)
	const headerBytesEstimate, receiptBytesEstimate = 768, 176
	headerBytes := headerBytesEstimate + len(protocol.Signature{})*len(block.Header.Certified.Certificate.Signatures) +
		len(protocol.Hash{})*len(block.Header.Proof)
	buffer := make([]byte, 0, headerBytes+receiptBytesEstimate*count+len(protocol.Hash{})*len(proof.Proof))
	proven.ReceiptProof = codec.Append(buffer, &proof)
	clear(proof.Receipts) // Their references would keep the block's body in memory.
	*receiptBuffer = proof.Receipts[:0]
	receiptBuffers.Put(receiptBuffer)
	return proven
}

// ProveMatches proves stored receipts of one block, which resolve the elements at elementIndexes. It uses the newest header,
// because a lookup in the cold store can outlast an epoch.
func (f *Finder) ProveMatches(
	reader *receiptstore.Reader, matches []receiptstore.Match, elementIndexes []uint32,
) (_ *api.ProvenReceipts, err error) {
	var block BlockReferences
	if block.TreeSize, block.ReadNode, err = reader.LoadTree(matches); err != nil {
		return nil, err
	}
	if block.Header, err = reader.ProveHeader(f.Chain, matches[0].Height, f.GetTip()); err != nil {
		return nil, err
	}
	for index, match := range matches {
		block.References = append(block.References, Reference{
			ElementIndex: elementIndexes[index],
			ReceiptIndex: match.Index,
			Receipt:      match.Receipt,
		})
	}
	return ProveReferences(&block), nil
}

// ProveMatch returns the encoded protocol.ReceiptProof of one stored receipt.
func (f *Finder) ProveMatch(reader *receiptstore.Reader, match receiptstore.Match) ([]byte, error) {
	proven, err := f.ProveMatches(reader, []receiptstore.Match{match}, []uint32{0})
	return proven.GetReceiptProof(), err
}
