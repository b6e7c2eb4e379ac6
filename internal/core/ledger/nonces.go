package ledger

import (
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol"
)

// nonceGroup is one result of protocol.NonceRanges.ListGroups. It is never empty.
type nonceGroup struct {
	ranges protocol.NonceRanges
	// hash is zero while the executing block owns the group. Once it is set the group is immutable.
	hash protocol.Hash
}

func (g *nonceGroup) getLastRange() protocol.NonceRange { return g.ranges[len(g.ranges)-1] }

// nonceSet is protocol.Nonces.Unused in copy-on-write groups, so that the cost of a transaction does not
// grow with the number of its sender's ranges.
type nonceSet struct {
	groups []*nonceGroup
	hash   protocol.Hash // Zero if the set is empty, or modified since the last updateHash.
}

// newNonceSet takes ownership of ranges.
func newNonceSet(ranges protocol.NonceRanges) (set nonceSet) {
	for group := range ranges.ListGroups() {
		set.groups = append(set.groups, &nonceGroup{ranges: group})
	}
	set.updateHash()
	return set
}

func (s *nonceSet) clone() nonceSet { return nonceSet{groups: slices.Clone(s.groups), hash: s.hash} }

// listRanges returns a copy of all ranges, or nil.
func (s *nonceSet) listRanges() protocol.NonceRanges {
	ranges := slices.Grow(protocol.NonceRanges(nil), s.countRanges())
	for _, group := range s.groups {
		ranges = append(ranges, group.ranges...)
	}
	return ranges
}

func (s *nonceSet) countRanges() (count int) {
	for _, group := range s.groups {
		count += len(group.ranges)
	}
	return count
}

// findGroup returns the index of the first group that does not end before nonce.
func (s *nonceSet) findGroup(nonce uint64) int {
	return sort.Search(len(s.groups), func(index int) bool { return s.groups[index].getLastRange().Last >= nonce })
}

func (s *nonceSet) contains(nonce uint64) bool {
	groupIndex := s.findGroup(nonce)
	return groupIndex < len(s.groups) && s.groups[groupIndex].ranges.Contains(nonce)
}

// isVoidedBy reports whether the use of nonce moves the window past a nonce of the set.
func (s *nonceSet) isVoidedBy(nonce uint64) bool {
	return len(s.groups) > 0 && nonce > protocol.NonceWindow && s.groups[0].ranges[0].First <= nonce-protocol.NonceWindow
}

// modifyGroup returns the group at groupIndex for writing.
func (s *nonceSet) modifyGroup(groupIndex int) *nonceGroup {
	if group := s.groups[groupIndex]; group.hash != (protocol.Hash{}) {
		s.groups[groupIndex] = &nonceGroup{ranges: slices.Clone(group.ranges)}
	}
	s.hash = protocol.Hash{}
	return s.groups[groupIndex]
}

// insertRange adds a range that touches no other.
func (s *nonceSet) insertRange(added protocol.NonceRange) {
	number := added.GetGroupNumber()
	groupIndex := sort.Search(len(s.groups), func(index int) bool { return s.groups[index].ranges[0].GetGroupNumber() >= number })
	if groupIndex == len(s.groups) || s.groups[groupIndex].ranges[0].GetGroupNumber() != number {
		s.groups = slices.Insert(s.groups, groupIndex, new(nonceGroup))
	}
	group := s.modifyGroup(groupIndex)
	rangeIndex, _ := group.ranges.FindRange(added.First)
	group.ranges = slices.Insert(group.ranges, rangeIndex, added)
}

// removeNonce removes a nonce that the set contains.
func (s *nonceSet) removeNonce(nonce uint64) {
	groupIndex := s.findGroup(nonce)
	group := s.modifyGroup(groupIndex)
	rangeIndex, _ := group.ranges.FindRange(nonce)
	split := group.ranges[rangeIndex]
	switch {
	case nonce < split.Last:
		group.ranges[rangeIndex].First = nonce + 1
	case len(group.ranges) > 1:
		group.ranges = slices.Delete(group.ranges, rangeIndex, rangeIndex+1)
	default:
		s.groups = slices.Delete(s.groups, groupIndex, groupIndex+1)
	}
	if split.First < nonce {
		s.insertRange(protocol.NonceRange{First: split.First, Last: nonce - 1})
	}
}

// removeVoided removes and returns the nonces that leave the window when nonce is used.
func (s *nonceSet) removeVoided(nonce uint64) (voided protocol.NonceRanges) {
	for s.isVoidedBy(nonce) {
		group, lastVoided := s.modifyGroup(0), nonce-protocol.NonceWindow
		keptIndex, isSplit := group.ranges.FindRange(lastVoided + 1)
		voided = append(voided, group.ranges[:keptIndex]...)
		group.ranges = group.ranges[keptIndex:]
		if len(group.ranges) == 0 {
			s.groups = slices.Delete(s.groups, 0, 1)
		} else if oldest := &group.ranges[0]; isSplit && oldest.First <= lastVoided {
			voided = append(voided, protocol.NonceRange{First: oldest.First, Last: lastVoided})
			oldest.First = lastVoided + 1
		}
	}
	return voided
}

// updateHash hashes the modified groups, which makes them immutable, and then the set.
func (s *nonceSet) updateHash() {
	if s.hash != (protocol.Hash{}) {
		return
	}
	groupHashes := make([]protocol.Hash, len(s.groups))
	for index, group := range s.groups {
		if group.hash == (protocol.Hash{}) {
			group.hash = protocol.HashNonceGroup(group.ranges)
		}
		groupHashes[index] = group.hash
	}
	s.hash = protocol.HashNonceGroups(groupHashes)
}
