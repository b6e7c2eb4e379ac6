//go:build !purego

package simd

import (
	"encoding/binary"
	"math/bits"
)

// scalar is a little-endian 256-bit integer, or the words of an encoded point. The compiler keeps a struct in
// registers, but not an array.
type scalar struct{ w0, w1, w2, w3 uint64 }

// recodedScalar is a scalar plus the top bit of each of its windows. A window of n bits then holds a signed digit
// plus 2^(n-1), so no digit depends on a carry from another.
type recodedScalar [laneCount]uint32

var groupOrder = scalar{w0: 0x5812631a5cf5d3ed, w1: 0x14def9dea2f79cd6, w2: 0, w3: 1 << 60}

func parseScalar(encoded []byte) scalar {
	order, words := binary.LittleEndian, (*[32]byte)(encoded)
	return scalar{w0: order.Uint64(words[:]), w1: order.Uint64(words[8:]), w2: order.Uint64(words[16:]), w3: order.Uint64(words[24:])}
}

func (s scalar) putBytes(encoded []byte) {
	order, words := binary.LittleEndian, (*[32]byte)(encoded)
	order.PutUint64(words[:], s.w0)
	order.PutUint64(words[8:], s.w1)
	order.PutUint64(words[16:], s.w2)
	order.PutUint64(words[24:], s.w3)
}

func (v *wordVectors) getLane(lane int) scalar {
	return scalar{w0: v[0][lane], w1: v[1][lane], w2: v[2][lane], w3: v[3][lane]}
}

func (v *wordVectors) setLane(lane int, s scalar) {
	v[0][lane], v[1][lane], v[2][lane], v[3][lane] = s.w0, s.w1, s.w2, s.w3
}

// add returns the sum modulo 2^256.
func (s scalar) add(other scalar) scalar {
	w0, carry := bits.Add64(s.w0, other.w0, 0)
	w1, carry := bits.Add64(s.w1, other.w1, carry)
	w2, carry := bits.Add64(s.w2, other.w2, carry)
	w3, _ := bits.Add64(s.w3, other.w3, carry)
	return scalar{w0: w0, w1: w1, w2: w2, w3: w3}
}

// subtract returns the difference modulo 2^256, and 1 if other is greater than s.
func (s scalar) subtract(other scalar) (_ scalar, borrow uint64) {
	w0, borrow := bits.Sub64(s.w0, other.w0, 0)
	w1, borrow := bits.Sub64(s.w1, other.w1, borrow)
	w2, borrow := bits.Sub64(s.w2, other.w2, borrow)
	w3, borrow := bits.Sub64(s.w3, other.w3, borrow)
	return scalar{w0: w0, w1: w1, w2: w2, w3: w3}, borrow
}

func (s scalar) isCanonical() bool {
	_, borrow := s.subtract(groupOrder)
	return borrow == 1
}

// reducingMultiples[q] is max(0, q-1) times the group order: subtracting it from a value whose top four bits are
// q leaves a non-negative value below 2^253.
var reducingMultiples = func() (multiples [8]scalar) {
	for index := 2; index < len(multiples); index++ {
		multiples[index] = multiples[index-1].add(groupOrder)
	}
	return multiples
}()

// addModular takes two values below 2^254 and returns one that is congruent to their sum.
func (s scalar) addModular(other scalar) scalar {
	s = s.add(other)
	s, _ = s.subtract(reducingMultiples[s.w3>>60])
	return s
}

// buildCoefficient returns a value below 2^254 that is congruent to positive minus negative, which differ by less than 2^252.
func buildCoefficient(positive, negative scalar) scalar {
	coefficient, _ := groupOrder.add(positive).subtract(negative)
	return coefficient
}

// repeatWord returns the scalar whose eight 32-bit words are word.
func repeatWord(word uint32) scalar {
	pair := uint64(word)<<32 | uint64(word)
	return scalar{w0: pair, w1: pair, w2: pair, w3: pair}
}

// setSum stores s plus bias, which holds the top bit of each window.
func (r *recodedScalar) setSum(s, bias scalar) {
	s = s.add(bias)
	r[0], r[1], r[2], r[3] = uint32(s.w0), uint32(s.w0>>32), uint32(s.w1), uint32(s.w1>>32)
	r[4], r[5], r[6], r[7] = uint32(s.w2), uint32(s.w2>>32), uint32(s.w3), uint32(s.w3>>32)
}

// digit is the signed value of a window.
type digit struct {
	magnitude uint16
	signBit   uint16 // 1 if it is negative.
}

const (
	maxWindowBits = 11
	maxMagnitude  = 1 << (maxWindowBits - 1)
)

// digitTable maps a window of a recodedScalar to its digit.
type digitTable struct {
	digits     [1 << maxWindowBits]digit
	windowMask uint32
}

// getDigit returns the digit of the window at shift, modulo 32, in word.
func (t *digitTable) getDigit(word uint32, shift uint) digit {
	return t.digits[word>>(shift%wordBits)&t.windowMask%uint32(len(t.digits))]
}

var digitTablesByWidth = func() (tables [maxWindowBits + 1]digitTable) {
	for width := 1; width < len(tables); width++ {
		tables[width].windowMask = 1<<width - 1
		for window := range 1 << width {
			if signed := window - 1<<(width-1); signed < 0 {
				tables[width].digits[window] = digit{uint16(-signed), 1}
			} else {
				tables[width].digits[window] = digit{uint16(signed), 0}
			}
		}
	}
	return tables
}()
