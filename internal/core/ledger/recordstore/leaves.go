package recordstore

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// ListIndexes returns count consecutive indexes from firstIndex on.
func ListIndexes(firstIndex, count int) []uint32 {
	indexes := make([]uint32, count)
	for position := range indexes {
		indexes[position] = uint32(firstIndex + position)
	}
	return indexes
}

// The merkle.PagedTree of an Table has one leaf per record. In version 2 that leaf is the parent of the two
// leaves that protocol.AccountLink describes, which are computed when a proof needs them.

// HashAccounts sets hashes[position] to the account hash of the record at indexes[position]. The indexes must ascend.
func (s *Store) HashAccounts(hashes []protocol.Hash, indexes []uint32) {
	protocol.HashMessages(hashes, func(output []byte, position int) []byte { return s.AppendHashInput(output, indexes[position]) })
	if s.isListHead(indexes[0]) {
		hashes[0] = protocol.Hash{}
	}
}

// HashLeafPairs sets pairs[2*position] and pairs[2*position+1] to the two leaves of version 2 for the record at
// indexes[position]. It takes at most digest.BatchSize ascending indexes.
func (s *Store) HashLeafPairs(pairs []protocol.Hash, indexes []uint32) {
	var accountHashes, addressHashes [digest.BatchSize]protocol.Hash
	s.HashAccounts(accountHashes[:len(indexes)], indexes)
	s.HashAddresses(addressHashes[:], indexes)
	s.CombineLeafPairs(pairs, indexes, &accountHashes, &addressHashes)
}

// CombineLeafPairs is HashLeafPairs, given the results of HashAccounts and HashAddresses.
func (s *Store) CombineLeafPairs(
	pairs []protocol.Hash, indexes []uint32, accountHashes, addressHashes *[digest.BatchSize]protocol.Hash,
) {
	var blindedLinkHashes [digest.BatchSize]protocol.Hash
	var links [digest.BatchSize]protocol.AccountLink
	for position, index := range indexes {
		s.GetRecord(index).Blind.FillLink(&links[position], &addressHashes[position])
	}
	protocol.HashMessages(blindedLinkHashes[:len(indexes)], func(output []byte, position int) []byte {
		return links[position].AppendEncoding(output)
	})
	var children [4 * digest.BatchSize]protocol.Hash
	for position, index := range indexes {
		children[4*position] = blindedLinkHashes[position]
		children[4*position+1] = accountHashes[position]
		children[4*position+2] = s.GetRecord(index).LinkHash
	}
	digest.SumPairs(pairs[:2*len(indexes)], children[:])
}

// HashLeaves sets leaves[position] to the leaf for the record at indexes[position]. The indexes must ascend. Each record that
// needs a blind first gets one from secret.
func (s *Store) HashLeaves(leaves []protocol.Hash, indexes []uint32, secret *protocol.Hash) {
	var children [2 * digest.BatchSize]protocol.Hash
	s.PrefetchRecords(indexes[:min(digest.BatchSize, len(indexes))])
	for batch := range slices.Chunk(indexes, digest.BatchSize) {
		indexes = indexes[len(batch):]
		s.PrefetchRecords(indexes[:min(digest.BatchSize, len(indexes))])
		if secret != nil {
			s.DeriveBlinds(secret, batch)
		}
		if s.IsBlinded {
			s.HashLeafPairs(children[:], batch)
		} else {
			s.HashAccounts(leaves[:len(batch)], batch)
			for position, index := range batch {
				children[2*position], children[2*position+1] = s.GetRecord(index).LinkHash, leaves[position]
			}
		}
		digest.SumPairs(leaves[:len(batch)], children[:])
		leaves = leaves[len(batch):]
	}
}

// HashRange sets leaves to the state tree's leaves for the records from firstIndex on.
func (s *Store) HashRange(leaves []protocol.Hash, firstIndex int) {
	s.HashLeaves(leaves, ListIndexes(firstIndex, len(leaves)), nil)
}

// ComputePrefixes sets prefixes to the first 64 bits of ListLinkStarts for the records from firstIndex on.
func (s *Store) ComputePrefixes(prefixes []uint64, firstIndex int) {
	var hashes [digest.BatchSize]protocol.Hash
	for batch := range slices.Chunk(ListIndexes(firstIndex, len(prefixes)), digest.BatchSize) {
		s.HashAddresses(hashes[:], batch)
		for position, index := range batch {
			prefixes[int(index)-firstIndex] = binary.BigEndian.Uint64(hashes[position][:])
		}
	}
	if s.isListHead(uint32(firstIndex)) {
		prefixes[ListHeadIndex] = 0
	}
}
