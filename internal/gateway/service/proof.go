package service

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// receiptReference pairs an element of a request with a receipt.
type receiptReference struct {
	elementIndex uint32
	receiptIndex uint64
	receipt      *protocol.Receipt
}

// blockReferences are references whose receipts are in one block.
type blockReferences struct {
	header     protocol.HeaderProof
	treeSize   uint64
	readNode   protocol.NodeReader
	references []receiptReference
}

// cachedHeaderProof is the proof of the header at height under tip.
type cachedHeaderProof struct {
	height uint64
	tip    *protocol.CertifiedHeader
	proof  protocol.HeaderProof
}

// proveRecentHeader proves the header at height under the newest one. It keeps the last proof, because after a stall thousands of
// held requests would each read the same header from the disk.
func (s *Service) proveRecentHeader(height uint64) (protocol.HeaderProof, error) {
	tip := s.config.Follower.GetView().Tip
	if cached := s.headerProof.Load(); cached != nil && cached.height == height && cached.tip == tip {
		return cached.proof, nil
	}
	proof, err := s.config.Chain.ProveHeader(height, tip)
	if err == nil {
		s.headerProof.Store(&cachedHeaderProof{height, tip, proof})
	}
	return proof, err
}

// receiptBuffers holds *[]protocol.Receipt, because a proof needs a copy of its receipts only until it is encoded.
var receiptBuffers = sync.Pool{New: func() any { return new([]protocol.Receipt) }}

func proveReferences(block *blockReferences) *api.ProvenReceipts {
	slices.SortFunc(block.references, func(left, right receiptReference) int { return cmp.Compare(left.receiptIndex, right.receiptIndex) })
	count := len(block.references)
	receiptBuffer, _ := receiptBuffers.Get().(*[]protocol.Receipt)
	proof := protocol.ReceiptProof{Header: block.header, Indexes: make([]uint64, 0, count), Receipts: slices.Grow(*receiptBuffer, count)}
	proven := &api.ProvenReceipts{Indexes: make([]uint32, count), ReceiptPositions: make([]uint32, count)}
	for index, next := range block.references {
		if index == 0 || next.receiptIndex != block.references[index-1].receiptIndex {
			proof.Indexes = append(proof.Indexes, next.receiptIndex)
			proof.Receipts = append(proof.Receipts, *next.receipt)
		}
		proven.Indexes[index] = next.elementIndex
		proven.ReceiptPositions[index] = uint32(len(proof.Receipts) - 1)
	}
	proof.Proof = protocol.ProveLeaves(block.treeSize, proof.Indexes, block.readNode)
	const headerBytesEstimate, receiptBytesEstimate = 4096, 176
	buffer := make([]byte, 0, headerBytesEstimate+receiptBytesEstimate*count+len(protocol.Hash{})*len(proof.Proof))
	proven.ReceiptProof = codec.Append(buffer, &proof)
	clear(proof.Receipts) // Their references would keep the block's body in memory.
	*receiptBuffer = proof.Receipts[:0]
	receiptBuffers.Put(receiptBuffer)
	return proven
}

// proveMatches proves stored receipts of one block, which resolve the elements at elementIndexes. It uses the newest header,
// because a lookup in the cold store can outlast an epoch.
func (s *Service) proveMatches(
	reader *receiptstore.Reader, matches []receiptstore.Match, elementIndexes []uint32,
) (_ *api.ProvenReceipts, err error) {
	var block blockReferences
	if block.treeSize, block.readNode, err = reader.LoadTree(matches); err != nil {
		return nil, err
	}
	if block.header, err = reader.ProveHeader(s.config.Chain, matches[0].Height, s.config.Follower.GetView().Tip); err != nil {
		return nil, err
	}
	for index, match := range matches {
		block.references = append(block.references, receiptReference{
			elementIndex: elementIndexes[index],
			receiptIndex: match.Index,
			receipt:      match.Receipt,
		})
	}
	return proveReferences(&block), nil
}

// proveMatch returns the encoded protocol.ReceiptProof of one stored receipt.
func (s *Service) proveMatch(reader *receiptstore.Reader, match receiptstore.Match) ([]byte, error) {
	proven, err := s.proveMatches(reader, []receiptstore.Match{match}, []uint32{0})
	return proven.GetReceiptProof(), err
}
