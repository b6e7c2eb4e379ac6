package main

import (
	"math/big"
)

const (
	sha512RoundCount = 80
	sha512BlockWords = 16
)

// listRoundConstants returns the first 64 fractional bits of the cube roots of the first 80 primes (FIPS 180-4).
func listRoundConstants() (constants []uint64) {
	for prime := int64(2); len(constants) < sha512RoundCount; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(prime), 3*64), new(big.Int)
		for bit := 64 + 3; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		constants = append(constants, extractLimb(root, 64, 0))
	}
	return constants
}

// mixRotations returns the XOR of two rotations of a, and a third rotation or shift.
func (k *kernel) mixRotations(a *value, first, second int, thirdOpcode string, third int) *value {
	return k.apply("VPTERNLOGQ", logicXOR, unbounded,
		k.apply("VPRORQ", first, unbounded, a), k.apply("VPRORQ", second, unbounded, a), k.apply(thirdOpcode, third, unbounded, a))
}

// buildHashBlocks applies the SHA-512 compression function to one block in each active lane.
func buildHashBlocks(k *kernel) {
	statePointer := k.declarePointer("state")
	words := k.gatherWords(k.declareLanePointers("blocks"), sha512BlockWords, unbounded)
	for index, word := range words {
		words[index] = k.swapBytes(word)
	}
	initial, add := k.loadVectors(statePointer, 8, unbounded), k.addWrapping
	a, b, c, d, e, f, g, h := initial[0], initial[1], initial[2], initial[3], initial[4], initial[5], initial[6], initial[7]
	for round, constant := range listRoundConstants() {
		if round >= sha512BlockWords {
			mixed := add(k.mixRotations(words[round-15], 1, 8, "VPSRLQ", 7), k.mixRotations(words[round-2], 19, 61, "VPSRLQ", 6))
			words = append(words, add(add(words[round-16], words[round-7]), mixed))
		}
		first := add(add(add(h, add(words[round], k.loadConstant(constant))), k.selectBits(e, f, g)), k.mixRotations(e, 14, 18, "VPRORQ", 41))
		second := add(k.apply("VPTERNLOGQ", logicMajority, unbounded, c, a, b), k.mixRotations(a, 28, 34, "VPRORQ", 39))
		a, b, c, d, e, f, g, h = add(first, second), a, b, c, add(d, first), e, f, g
	}
	activeMask := k.declareLaneMask("activeLanes")
	for index, word := range []*value{a, b, c, d, e, f, g, h} {
		k.storeVectors(statePointer.advance(index), k.selectBits(activeMask, add(initial[index], word), initial[index]))
	}
}
