//go:build !purego

package simd

import (
	"encoding/binary"
	"slices"
)

const (
	blockBytes  = 128
	lengthBytes = 16 // The length field that ends the padding.
)

var (
	initialHashState = func() (state [8]vector) {
		for index, word := range [...]uint64{
			0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
			0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
		} {
			state[index] = fillVector(word)
		}
		return state
	}()
	zeroBlock [blockBytes]byte
)

func fillVector(word uint64) vector { return vector{word, word, word, word, word, word, word, word} }

// hashedItemCount is the number of items that are hashed before any is weighed. The two kernels together exceed the instruction cache.
const hashedItemCount = 128

// hashGroups sets v.digests for at most hashedItemCount items.
func (v *verifier) hashGroups(items []Item) {
	for first := 0; first < len(items); first += laneCount {
		v.hashChallenges(&v.digests[first/laneCount], items[first:min(len(items), first+laneCount)])
	}
}

// hashChallenges sets lane i of state to the SHA-512 state of R, the key and the message of items[i].
func (v *verifier) hashChallenges(state *[8]vector, items []Item) {
	for lane := range items {
		item := &items[lane]
		length := 64 + len(item.Message)
		paddedLength := (length + 1 + lengthBytes + blockBytes - 1) &^ (blockBytes - 1)
		input := slices.Grow(v.hashInputs[lane][:0], paddedLength)[:paddedLength]
		if paddedLength-length > blockBytes {
			clear(input[length:])
		}
		*(*[blockBytes]byte)(input[paddedLength-blockBytes:]) = [blockBytes]byte{}
		*(*[16]byte)(input), *(*[16]byte)(input[16:]) = [16]byte(item.Signature[:]), [16]byte(item.Signature[16:])
		*(*[16]byte)(input[32:]), *(*[16]byte)(input[48:]) = [16]byte(item.PublicKey[:]), [16]byte(item.PublicKey[16:])
		copy(input[64:], item.Message)
		input[length] = 0x80
		binary.BigEndian.PutUint64(input[paddedLength-8:], 8*uint64(length))
		v.hashInputs[lane] = input
	}
	*state = initialHashState
	for offset := 0; ; offset += blockBytes {
		var blocks [laneCount]*[blockBytes]byte
		var activeLanes uint64
		for lane := range blocks {
			blocks[lane] = &zeroBlock
			if lane < len(items) && offset < len(v.hashInputs[lane]) {
				blocks[lane] = (*[blockBytes]byte)(v.hashInputs[lane][offset:])
				activeLanes |= 1 << lane
			}
		}
		if activeLanes == 0 {
			return
		}
		hashBlocks(state, &blocks, activeLanes)
	}
}
