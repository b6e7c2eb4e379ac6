// Package blockdelta describes what execution has left out of a proposal's candidates. A member that holds the candidates can then
// build the block without executing them, and check it against the header.
package blockdelta

import (
	"bytes"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Delta lists, in ascending order, the indexes of the candidates that the block lacks.
type Delta struct {
	SkippedTransactions, SkippedSlices, SkippedNotices []uint64
	// TrimmedCounts holds, for each slice of the block, how many of its candidate's first entries were already credited.
	TrimmedCounts []uint64
}

// Code implements codec.Value.
func (d *Delta) Code(c *codec.Codec) {
	codeVarint := func(value *uint64, c *codec.Codec) { c.Varint(value) }
	codec.List(c, &d.SkippedTransactions, protocol.MaxBlockTransfers, codeVarint)
	codec.List(c, &d.SkippedSlices, protocol.MaxBlockSlices, codeVarint)
	codec.List(c, &d.SkippedNotices, protocol.MaxBlockNotices, codeVarint)
	codec.List(c, &d.TrimmedCounts, protocol.MaxBlockSlices, codeVarint)
}

// Compute returns the Delta of executed, which must be the body that the execution of candidates has given.
func Compute(candidates, executed *protocol.Body) *Delta {
	d := new(Delta)
	d.SkippedTransactions = listSkipped(candidates.Transactions, executed.Transactions, func(candidate, kept **protocol.Transaction) bool {
		return *candidate == *kept || (*candidate).ID == (*kept).ID
	})
	d.SkippedNotices = listSkipped(candidates.Notices, executed.Notices, isEqual)
	d.SkippedSlices = listSkipped(candidates.Slices, executed.Slices, func(candidate, kept *protocol.Slice) bool {
		trimmedCount := kept.FirstIndex - candidate.FirstIndex
		trimmed, isValid := trimSlice(*candidate, trimmedCount)
		if !isValid || trimmed.Source.Header != kept.Source.Header || !isEqualSlice(trimmed, *kept) {
			return false
		}
		d.TrimmedCounts = append(d.TrimmedCounts, trimmedCount)
		return true
	})
	return d
}

func isEqual[Value any, Pointer interface {
	*Value
	codec.Value
}](first, second Pointer) bool {
	return bytes.Equal(codec.Encode(first), codec.Encode(second))
}

// isEqualSlice encodes no entries that both slices share, as a candidate and its execution do.
func isEqualSlice(first, second protocol.Slice) bool {
	if len(first.Entries) > 0 && len(first.Entries) == len(second.Entries) && &first.Entries[0] == &second.Entries[0] {
		first.Entries, second.Entries = nil, nil
	}
	return isEqual(&first, &second)
}

// listSkipped returns the indexes of the candidates that the subsequence kept lacks.
func listSkipped[Value any](candidates, kept []Value, isMatch func(candidate, kept *Value) bool) (skippedIndexes []uint64) {
	for index := range candidates {
		if len(kept) > 0 && isMatch(&candidates[index], &kept[0]) {
			kept = kept[1:]
		} else {
			skippedIndexes = append(skippedIndexes, uint64(index))
		}
	}
	return skippedIndexes
}

func trimSlice(slice protocol.Slice, trimmedCount uint64) (_ protocol.Slice, isValid bool) {
	if trimmedCount > uint64(len(slice.Entries)) {
		return slice, false
	}
	slice.FirstIndex, slice.Entries = slice.FirstIndex+trimmedCount, slice.Entries[trimmedCount:]
	return slice, true
}

// removeSkipped returns a copy of candidates without the elements at skippedIndexes, unless those do not ascend within it.
func removeSkipped[Value any](candidates []Value, skippedIndexes []uint64) (kept []Value, isValid bool) {
	var begin uint64
	for _, index := range skippedIndexes {
		if index < begin || index >= uint64(len(candidates)) {
			return nil, false
		}
		kept, begin = append(kept, candidates[begin:index]...), index+1
	}
	return append(kept, candidates[begin:]...), true
}

// BuildBlock returns the block with header, which the caller trusts. It fails unless d, which is untrusted, turns candidates into the
// body to which header commits. It does not modify candidates.
func (d *Delta) BuildBlock(header *protocol.Header, candidates *protocol.Body) (*protocol.Block, error) {
	block := &protocol.Block{Header: *header, Body: *candidates}
	body := &block.Body
	var areTransactionsValid, areSlicesValid, areNoticesValid bool
	body.Transactions, areTransactionsValid = removeSkipped(body.Transactions, d.SkippedTransactions)
	body.Slices, areSlicesValid = removeSkipped(body.Slices, d.SkippedSlices)
	body.Notices, areNoticesValid = removeSkipped(body.Notices, d.SkippedNotices)
	isValid := areTransactionsValid && areSlicesValid && areNoticesValid && len(d.TrimmedCounts) == len(body.Slices)
	for index := 0; isValid && index < len(body.Slices); index++ {
		body.Slices[index], isValid = trimSlice(body.Slices[index], d.TrimmedCounts[index])
	}
	if !isValid || body.ComputeHash() != header.BodyHash {
		return nil, fmt.Errorf("%w: the candidates and their delta are not the body at height %d", protocol.ErrInvalidProof, header.Height)
	}
	return block, nil
}
