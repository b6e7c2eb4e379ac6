package ledger

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
)

// keyHasher hashes the 20-byte keys of the ledger's hash tables with two multiplications. Its seeds are random because
// anyone can choose an address or a payment key. They affect no result.
type keyHasher [4]uint64

func newKeyHasher() (h keyHasher) {
	for index := range h {
		h[index] = maphash.Comparable(maphash.MakeSeed(), index)
	}
	return h
}

func (h *keyHasher) hashKey(prefix *[16]byte, suffix uint32) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(prefix[:])^h[0], binary.LittleEndian.Uint64(prefix[8:])^h[1])
	high, low = bits.Mul64(high^low^h[2], uint64(suffix)^h[3])
	return high ^ low
}
