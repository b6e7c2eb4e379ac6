package nonceset

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol"
)

const groupsPerPage = 16

// noncePage holds the results of protocol.NonceRanges.ListGroups for groupsPerPage consecutive group numbers. Neither a
// page nor a group is ever empty.
type noncePage struct {
	Groups []protocol.NonceRanges
	// Hashes holds the concatenated hashes of groups.
	Hashes []byte
	number uint64 // A group number divided by groupsPerPage.
	// presentMask has a bit for each group, by its number modulo groupsPerPage. modifiedMask has those that the executing block
	// owns and has not hashed, and can have deleted ones. Unless it is 0, that block also owns groups and hashes.
	presentMask, modifiedMask uint16
}

// locateGroup returns the mask bit of a group of this page, and the index in groups that it has or would have.
func (p *noncePage) locateGroup(number uint64) (bit uint16, index int) {
	bit = 1 << (number % groupsPerPage)
	return bit, bits.OnesCount16(p.presentMask & (bit - 1))
}

// Set is protocol.Nonces.Unused in copy-on-write pages and groups, so that what a transaction copies does not grow
// with the number of its sender's ranges.
type Set struct {
	Pages []noncePage
	Hash  protocol.Hash // Zero if the set is empty, or modified since the last hashNonceSets.
}

// NewSet takes ownership of ranges.
func NewSet(ranges protocol.NonceRanges) Set {
	if len(ranges) == 0 {
		return Set{}
	}
	set := new(Set)
	for group := range ranges.ListGroups() {
		*set.modifyGroup(group[0].GetGroupNumber()) = group
	}
	hashNonceSets([]*Set{set})
	return *set
}

// Clone returns a copy that shares the immutable groups.
func (s *Set) Clone() Set { return Set{Pages: slices.Clone(s.Pages), Hash: s.Hash} }

// ListRanges returns a copy of all ranges, or nil.
func (s *Set) ListRanges() protocol.NonceRanges {
	ranges := slices.Grow(protocol.NonceRanges(nil), s.CountRanges())
	for index := range s.Pages {
		for _, group := range s.Pages[index].Groups {
			ranges = append(ranges, group...)
		}
	}
	return ranges
}

// CountRanges returns the number of ranges.
func (s *Set) CountRanges() (count int) {
	for index := range s.Pages {
		for _, group := range s.Pages[index].Groups {
			count += len(group)
		}
	}
	return count
}

// findPage returns the index that the page of the group with number has or would have, and whether that page exists.
func (s *Set) findPage(number uint64) (index int, isFound bool) {
	index = sort.Search(len(s.Pages), func(index int) bool { return s.Pages[index].number >= number/groupsPerPage })
	return index, index < len(s.Pages) && s.Pages[index].number == number/groupsPerPage
}

// findGroupFrom returns the first group with at least minNumber, or nil.
func (s *Set) findGroupFrom(minNumber uint64) protocol.NonceRanges {
	pageIndex, isFound := s.findPage(minNumber)
	if isFound {
		if _, index := s.Pages[pageIndex].locateGroup(minNumber); index < len(s.Pages[pageIndex].Groups) {
			return s.Pages[pageIndex].Groups[index]
		}
		pageIndex++
	}
	if pageIndex == len(s.Pages) {
		return nil
	}
	return s.Pages[pageIndex].Groups[0]
}

// findGroup returns the first group that does not end before nonce, or nil.
func (s *Set) findGroup(nonce uint64) protocol.NonceRanges {
	number := protocol.NonceRange{Last: nonce}.GetGroupNumber()
	if group := s.findGroupFrom(number); group == nil || group[len(group)-1].Last >= nonce {
		return group
	}
	return s.findGroupFrom(number + 1)
}

// Contains reports whether nonce is unused.
func (s *Set) Contains(nonce uint64) bool { return s.findGroup(nonce).Contains(nonce) }

// IsVoidedBy reports whether the use of nonce moves the window past a nonce of the set.
func (s *Set) IsVoidedBy(nonce uint64) bool {
	return len(s.Pages) > 0 && nonce > protocol.NonceWindow && s.Pages[0].Groups[0][0].First <= nonce-protocol.NonceWindow
}

// modifyGroup returns the group with number for writing, and adds it if it is absent.
func (s *Set) modifyGroup(number uint64) *protocol.NonceRanges {
	s.Hash = protocol.Hash{}
	pageIndex, isFound := s.findPage(number)
	if !isFound {
		s.Pages = slices.Insert(s.Pages, pageIndex, noncePage{number: number / groupsPerPage})
	}
	target := &s.Pages[pageIndex]
	if target.modifiedMask == 0 {
		// The copies have room for one more group.
		target.Groups = append(make([]protocol.NonceRanges, 0, len(target.Groups)+1), target.Groups...)
		target.Hashes = append(make([]byte, 0, len(target.Hashes)+hashBytes), target.Hashes...)
	}
	bit, index := target.locateGroup(number)
	if target.presentMask&bit == 0 {
		target.Groups = slices.Insert(target.Groups, index, nil)
		target.Hashes = slices.Insert(target.Hashes, index*hashBytes, make([]byte, hashBytes)...)
	} else if target.modifiedMask&bit == 0 {
		target.Groups[index] = slices.Clone(target.Groups[index])
	}
	target.presentMask |= bit
	target.modifiedMask |= bit
	return &target.Groups[index]
}

// deleteGroup removes the group with number, which modifyGroup must have returned.
func (s *Set) deleteGroup(number uint64) {
	pageIndex, _ := s.findPage(number)
	target := &s.Pages[pageIndex]
	bit, index := target.locateGroup(number)
	target.Groups = slices.Delete(target.Groups, index, index+1)
	target.Hashes = slices.Delete(target.Hashes, index*hashBytes, (index+1)*hashBytes)
	if target.presentMask &^= bit; target.presentMask == 0 {
		s.Pages = slices.Delete(s.Pages, pageIndex, pageIndex+1)
	}
}

// InsertRange adds a range that touches no other.
func (s *Set) InsertRange(added protocol.NonceRange) {
	group := s.modifyGroup(added.GetGroupNumber())
	rangeIndex, _ := group.FindRange(added.First)
	*group = slices.Insert(*group, rangeIndex, added)
}

// RemoveNonce removes a nonce that the set contains.
func (s *Set) RemoveNonce(nonce uint64) {
	number := s.findGroup(nonce)[0].GetGroupNumber()
	group := s.modifyGroup(number)
	rangeIndex, _ := group.FindRange(nonce)
	split := (*group)[rangeIndex]
	switch {
	case nonce < split.Last:
		(*group)[rangeIndex].First = nonce + 1
	case len(*group) > 1:
		*group = slices.Delete(*group, rangeIndex, rangeIndex+1)
	default:
		s.deleteGroup(number)
	}
	if split.First < nonce {
		s.InsertRange(protocol.NonceRange{First: split.First, Last: nonce - 1})
	}
}

// RemoveVoided removes and returns the nonces that leave the window when nonce is used.
func (s *Set) RemoveVoided(nonce uint64) (voided protocol.NonceRanges) {
	for s.IsVoidedBy(nonce) {
		oldest, lastVoided := s.Pages[0].Groups[0], nonce-protocol.NonceWindow
		keptIndex, isSplit := oldest.FindRange(lastVoided + 1)
		voided = append(voided, oldest[:keptIndex]...)
		if keptIndex == len(oldest) {
			s.deleteFirstGroup()
			continue
		}
		group := s.modifyGroup(oldest[0].GetGroupNumber())
		*group = (*group)[keptIndex:]
		if kept := &(*group)[0]; isSplit && kept.First <= lastVoided {
			voided = append(voided, protocol.NonceRange{First: kept.First, Last: lastVoided})
			kept.First = lastVoided + 1
		}
	}
	return voided
}

// deleteFirstGroup is deleteGroup for the oldest group. It writes to no array of its page, and so needs no copy.
func (s *Set) deleteFirstGroup() {
	s.Hash = protocol.Hash{}
	first := &s.Pages[0]
	first.Groups, first.Hashes = first.Groups[1:], first.Hashes[hashBytes:]
	if first.presentMask &= first.presentMask - 1; first.presentMask == 0 {
		s.Pages = s.Pages[1:]
	}
}
