package main

import (
	"fmt"
	"math/bits"
	"slices"
)

func (k *kernel) requireBound(input *value, limit uint64) {
	if input.bound > limit {
		panic(fmt.Sprintf("%s: a value can reach %#x, expected at most %#x", k.functionName, input.bound, limit))
	}
}

// add accepts nil for zero.
func (k *kernel) add(a, b *value) *value {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	k.requireBound(a, unbounded-b.bound)
	return k.apply("VPADDQ", noImmediate, a.bound+b.bound, a, b)
}

func (k *kernel) addWrapping(a, b *value) *value {
	return k.apply("VPADDQ", noImmediate, unbounded, a, b)
}

func (k *kernel) shiftRight(a *value, count int) *value {
	return k.apply("VPSRLQ", count, a.bound>>count, a)
}

func (k *kernel) shiftLeft(a *value, count int) *value {
	if bits.LeadingZeros64(a.bound) < count {
		return k.apply("VPSLLQ", count, unbounded, a)
	}
	return k.apply("VPSLLQ", count, a.bound<<count, a)
}

func (k *kernel) keepLowBits(a *value, count int) *value {
	return k.apply("VPANDQ", noImmediate, min(a.bound, 1<<count-1), a, k.loadConstant(1<<count-1))
}

func (k *kernel) or(a, b *value) *value { return k.apply("VPORQ", noImmediate, unbounded, a, b) }

func (k *kernel) xor(a, b *value) *value { return k.apply("VPXORQ", noImmediate, unbounded, a, b) }

func findMaxBound(values ...*value) (bound uint64) {
	for _, next := range values {
		bound = max(bound, next.bound)
	}
	return bound
}

func (k *kernel) swapBytes(a *value) *value {
	const low, high = 0x0001020304050607, 0x08090a0b0c0d0e0f
	return k.apply("VPSHUFB", noImmediate, unbounded, a, k.loadConstantVector(low, high, low, high, low, high, low, high))
}

// gatherWords returns count vectors, of which lane j holds the consecutive words at lanes[j].
func (k *kernel) gatherWords(lanes []pointer, count int, bound uint64) (words []*value) {
	for block := 0; len(words) < count; block++ {
		var rows []*value
		for _, lane := range lanes {
			rows = append(rows, k.loadOperand(lane.advanceBytes(block*k.getRegisterBytes()).String(), bound, false))
		}
		words = append(words, k.transpose(rows)...)
	}
	return words[:count]
}

// scatterWords is the inverse of gatherWords. It pads each lane to whole vectors with arbitrary words.
func (k *kernel) scatterWords(lanes []pointer, words []*value) {
	for block := 0; len(lanes)*block < len(words); block++ {
		rows := slices.Repeat(words[len(lanes)*block:], len(lanes))[:len(lanes)]
		for lane, column := range k.transpose(rows) {
			k.storeVectors(lanes[lane].advanceBytes(block*k.getRegisterBytes()), column)
		}
	}
}

// convertRadix returns the lowest count limbs of toBits bits of the integer with the given limbs of fromBits bits.
func (k *kernel) convertRadix(limbs []*value, fromBits, toBits, count int) (converted []*value) {
	for start := 0; start < toBits*count; start += toBits {
		limb := k.shiftRight(limbs[start/fromBits], start%fromBits)
		for index := start/fromBits + 1; index < len(limbs) && index*fromBits < start+toBits; index++ {
			limb = k.or(limb, k.shiftLeft(limbs[index], index*fromBits-start))
		}
		if toBits < 64 {
			limb = k.keepLowBits(limb, toBits)
		}
		converted = append(converted, limb)
	}
	return converted
}

// normalizeLimbs propagates the carries in sequence, and drops the last one.
func (k *kernel) normalizeLimbs(limbs []*value, limbBits int) (normalized []*value) {
	var carry *value
	for _, limb := range limbs {
		limb = k.add(limb, carry)
		normalized = append(normalized, k.keepLowBits(limb, limbBits))
		carry = k.shiftRight(limb, limbBits)
	}
	return normalized
}
