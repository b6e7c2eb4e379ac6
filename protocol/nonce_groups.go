package protocol

import (
	"crypto/sha256"
	"iter"

	"github.com/nalora/nalora/protocol/codec"
)

// nonceGroupSize is the number of consecutive nonces in which the ranges of one group end. An account's
// unused nonces are hashed group by group, so a change rehashes at most 512 ranges and 257 group hashes.
const nonceGroupSize = 1024

// GetGroupNumber returns the number of the group to which r belongs.
func (r NonceRange) GetGroupNumber() uint64 { return r.Last / nonceGroupSize }

// ListGroups yields the maximal runs of ranges with one group number. They alias r.
func (r NonceRanges) ListGroups() iter.Seq[NonceRanges] {
	return func(yield func(NonceRanges) bool) {
		for first, end := 0, 0; first < len(r); first = end {
			for end < len(r) && r[end].GetGroupNumber() == r[first].GetGroupNumber() {
				end++
			}
			if !yield(r[first:end:end]) {
				return
			}
		}
	}
}

// ComputeHash returns the commitment to r in an account's hash, which is zero if r is empty.
func (r NonceRanges) ComputeHash() Hash {
	var groupHashes []Hash
	for group := range r.ListGroups() {
		groupHashes = append(groupHashes, HashNonceGroup(group))
	}
	return HashNonceGroups(groupHashes)
}

// HashNonceGroup returns the hash of one result of NonceRanges.ListGroups.
func HashNonceGroup(group NonceRanges) Hash {
	var c codec.Codec
	c.Reset(make([]byte, 0, 32+2*len(group)))
	c.Tag(tagNonceGroup)
	return sha256.Sum256(group.AppendEncoding(c.Buffer()))
}

// HashNonceGroups returns NonceRanges.ComputeHash, given the hashes of all groups in order.
func HashNonceGroups(groupHashes []Hash) Hash {
	if len(groupHashes) == 0 {
		return Hash{}
	}
	var c codec.Codec
	c.Reset(make([]byte, 0, 8+len(Hash{})*len(groupHashes)))
	c.Tag(tagNonceGroups)
	codec.List(&c, &groupHashes, NonceWindow/nonceGroupSize+1, (*Hash).Code)
	return sha256.Sum256(c.Buffer())
}
