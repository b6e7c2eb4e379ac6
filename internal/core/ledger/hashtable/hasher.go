package hashtable

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
)

// Hasher hashes the 20-byte keys of the ledger's hash tables with two multiplications. Its seeds are random because
// anyone can choose an address or a payment key. They affect no result.
type Hasher [4]uint64

// NewHasher returns a hasher with random seeds.
func NewHasher() (h Hasher) {
	for index := range h {
		h[index] = maphash.Comparable(maphash.MakeSeed(), index)
	}
	return h
}

// HashKey returns the hash of the key that consists of prefix and suffix.
func (h *Hasher) HashKey(prefix *[16]byte, suffix uint32) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(prefix[:])^h[0], binary.LittleEndian.Uint64(prefix[8:])^h[1])
	high, low = bits.Mul64(high^low^h[2], uint64(suffix)^h[3])
	return high ^ low
}
