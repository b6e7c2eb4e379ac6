package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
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
	if len(r) == 0 {
		return Hash{}
	}
	groups := slices.Collect(r.ListGroups())
	message := AppendNonceGroupsPrefix(nil, len(groups))
	for _, group := range groups {
		hash := sha256.Sum256(AppendNonceGroupInput(nil, group))
		message = append(message, hash[:]...)
	}
	return sha256.Sum256(message)
}

// AppendNonceGroupInput appends to output the message whose hash stands for one result of NonceRanges.ListGroups.
func AppendNonceGroupInput(output []byte, group NonceRanges) []byte {
	return group.AppendEncoding(tagNonceGroup.AppendEncoding(output))
}

// AppendNonceGroupsPrefix appends to output the start of the message of NonceRanges.ComputeHash. The hashes of all groupCount
// groups follow it in order.
func AppendNonceGroupsPrefix(output []byte, groupCount int) []byte {
	return binary.AppendUvarint(tagNonceGroups.AppendEncoding(output), uint64(groupCount))
}
