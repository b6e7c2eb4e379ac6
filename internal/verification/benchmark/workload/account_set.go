package workload

import (
	"iter"
	"math/bits"
)

// AccountSet is a set of account indexes, in one bit for each index up to the highest.
type AccountSet struct {
	words []uint64
	count int
}

// Add adds account.
func (s *AccountSet) Add(account uint32) {
	if missingCount := int(account/64) + 1 - len(s.words); missingCount > 0 {
		s.words = append(s.words, make([]uint64, missingCount)...)
	}
	if !s.Contains(account) {
		s.words[account/64] |= 1 << (account % 64)
		s.count++
	}
}

// Contains reports whether account is in the set.
func (s *AccountSet) Contains(account uint32) bool {
	return int(account/64) < len(s.words) && s.words[account/64]&(1<<(account%64)) != 0
}

// Count returns the size of the set.
func (s *AccountSet) Count() int { return s.count }

// ListAccounts yields the accounts in ascending order.
func (s *AccountSet) ListAccounts() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for position, word := range s.words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(position*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// NewRanker returns the function that counts the accounts below one that the set contains. The set must not change afterwards.
func (s *AccountSet) NewRanker() func(account uint32) int {
	countsBefore := make([]uint32, len(s.words)+1)
	for position, word := range s.words {
		countsBefore[position+1] = countsBefore[position] + uint32(bits.OnesCount64(word))
	}
	return func(account uint32) int {
		return int(countsBefore[account/64]) + bits.OnesCount64(s.words[account/64]&(1<<(account%64)-1))
	}
}
