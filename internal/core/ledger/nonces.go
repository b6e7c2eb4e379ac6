package ledger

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
	groups []protocol.NonceRanges
	// hashes holds the concatenated hashes of groups.
	hashes []byte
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

// nonceSet is protocol.Nonces.Unused in copy-on-write pages and groups, so that what a transaction copies does not grow
// with the number of its sender's ranges.
type nonceSet struct {
	pages []noncePage
	hash  protocol.Hash // Zero if the set is empty, or modified since the last hashNonceSets.
}

// newNonceSet takes ownership of ranges.
func newNonceSet(ranges protocol.NonceRanges) nonceSet {
	if len(ranges) == 0 {
		return nonceSet{}
	}
	set := new(nonceSet)
	for group := range ranges.ListGroups() {
		*set.modifyGroup(group[0].GetGroupNumber()) = group
	}
	hashNonceSets([]*nonceSet{set})
	return *set
}

func (s *nonceSet) clone() nonceSet { return nonceSet{pages: slices.Clone(s.pages), hash: s.hash} }

// listRanges returns a copy of all ranges, or nil.
func (s *nonceSet) listRanges() protocol.NonceRanges {
	ranges := slices.Grow(protocol.NonceRanges(nil), s.countRanges())
	for index := range s.pages {
		for _, group := range s.pages[index].groups {
			ranges = append(ranges, group...)
		}
	}
	return ranges
}

func (s *nonceSet) countRanges() (count int) {
	for index := range s.pages {
		for _, group := range s.pages[index].groups {
			count += len(group)
		}
	}
	return count
}

// findPage returns the index that the page of the group with number has or would have, and whether that page exists.
func (s *nonceSet) findPage(number uint64) (index int, isFound bool) {
	index = sort.Search(len(s.pages), func(index int) bool { return s.pages[index].number >= number/groupsPerPage })
	return index, index < len(s.pages) && s.pages[index].number == number/groupsPerPage
}

// findGroupFrom returns the first group with at least minNumber, or nil.
func (s *nonceSet) findGroupFrom(minNumber uint64) protocol.NonceRanges {
	pageIndex, isFound := s.findPage(minNumber)
	if isFound {
		if _, index := s.pages[pageIndex].locateGroup(minNumber); index < len(s.pages[pageIndex].groups) {
			return s.pages[pageIndex].groups[index]
		}
		pageIndex++
	}
	if pageIndex == len(s.pages) {
		return nil
	}
	return s.pages[pageIndex].groups[0]
}

// findGroup returns the first group that does not end before nonce, or nil.
func (s *nonceSet) findGroup(nonce uint64) protocol.NonceRanges {
	number := protocol.NonceRange{Last: nonce}.GetGroupNumber()
	if group := s.findGroupFrom(number); group == nil || group[len(group)-1].Last >= nonce {
		return group
	}
	return s.findGroupFrom(number + 1)
}

func (s *nonceSet) contains(nonce uint64) bool { return s.findGroup(nonce).Contains(nonce) }

// isVoidedBy reports whether the use of nonce moves the window past a nonce of the set.
func (s *nonceSet) isVoidedBy(nonce uint64) bool {
	return len(s.pages) > 0 && nonce > protocol.NonceWindow && s.pages[0].groups[0][0].First <= nonce-protocol.NonceWindow
}

// modifyGroup returns the group with number for writing, and adds it if it is absent.
func (s *nonceSet) modifyGroup(number uint64) *protocol.NonceRanges {
	s.hash = protocol.Hash{}
	pageIndex, isFound := s.findPage(number)
	if !isFound {
		s.pages = slices.Insert(s.pages, pageIndex, noncePage{number: number / groupsPerPage})
	}
	target := &s.pages[pageIndex]
	if target.modifiedMask == 0 {
		// The copies have room for one more group.
		target.groups = append(make([]protocol.NonceRanges, 0, len(target.groups)+1), target.groups...)
		target.hashes = append(make([]byte, 0, len(target.hashes)+hashBytes), target.hashes...)
	}
	bit, index := target.locateGroup(number)
	if target.presentMask&bit == 0 {
		target.groups = slices.Insert(target.groups, index, nil)
		target.hashes = slices.Insert(target.hashes, index*hashBytes, make([]byte, hashBytes)...)
	} else if target.modifiedMask&bit == 0 {
		target.groups[index] = slices.Clone(target.groups[index])
	}
	target.presentMask |= bit
	target.modifiedMask |= bit
	return &target.groups[index]
}

// deleteGroup removes the group with number, which modifyGroup must have returned.
func (s *nonceSet) deleteGroup(number uint64) {
	pageIndex, _ := s.findPage(number)
	target := &s.pages[pageIndex]
	bit, index := target.locateGroup(number)
	target.groups = slices.Delete(target.groups, index, index+1)
	target.hashes = slices.Delete(target.hashes, index*hashBytes, (index+1)*hashBytes)
	if target.presentMask &^= bit; target.presentMask == 0 {
		s.pages = slices.Delete(s.pages, pageIndex, pageIndex+1)
	}
}

// insertRange adds a range that touches no other.
func (s *nonceSet) insertRange(added protocol.NonceRange) {
	group := s.modifyGroup(added.GetGroupNumber())
	rangeIndex, _ := group.FindRange(added.First)
	*group = slices.Insert(*group, rangeIndex, added)
}

// removeNonce removes a nonce that the set contains.
func (s *nonceSet) removeNonce(nonce uint64) {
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
		s.insertRange(protocol.NonceRange{First: split.First, Last: nonce - 1})
	}
}

// removeVoided removes and returns the nonces that leave the window when nonce is used.
func (s *nonceSet) removeVoided(nonce uint64) (voided protocol.NonceRanges) {
	for s.isVoidedBy(nonce) {
		oldest, lastVoided := s.pages[0].groups[0], nonce-protocol.NonceWindow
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
func (s *nonceSet) deleteFirstGroup() {
	s.hash = protocol.Hash{}
	first := &s.pages[0]
	first.groups, first.hashes = first.groups[1:], first.hashes[hashBytes:]
	if first.presentMask &= first.presentMask - 1; first.presentMask == 0 {
		s.pages = s.pages[1:]
	}
}
