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
			root.SetBit(root, bit, 1)
			if new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		constants = append(constants, extractLimb(root, 64, 0))
	}
	return constants
}

// mixState is the function that FIPS 180-4 writes as an upper-case sigma.
func (k *kernel) mixState(a *value, first, second, third int) *value {
	return k.xorThree(k.rotateRight(a, first), k.rotateRight(a, second), k.rotateRight(a, third))
}

// mixWord is the function that FIPS 180-4 writes as a lower-case sigma.
func (k *kernel) mixWord(a *value, first, second, shift int) *value {
	return k.xorThree(k.rotateRight(a, first), k.rotateRight(a, second), k.shiftRight(a, shift))
}

// buildHashBlocks applies the SHA-512 compression function to one block in each active lane.
func buildHashBlocks(k *kernel) {
	statePointer := k.declarePointer("state")
	words := k.gatherWords(k.declareLanePointers("blocks"), sha512BlockWords, unbounded)
	for index, word := range words {
		words[index] = k.swapBytes(word)
	}
	initial, add := k.loadVectors(statePointer, 8, unbounded), k.addWrapping
	a := initial[0]
	b := initial[1]
	c := initial[2]
	d := initial[3]
	e := initial[4]
	f := initial[5]
	g := initial[6]
	h := initial[7]
	for round, constant := range listRoundConstants() {
		if round >= sha512BlockWords {
			mixed := add(k.mixWord(words[round-15], 1, 8, 7), k.mixWord(words[round-2], 19, 61, 6))
			words = append(words, add(add(words[round-16], words[round-7]), mixed))
		}
		first := add(add(add(h, add(words[round], k.loadConstant(constant))), k.selectBits(e, f, g)), k.mixState(e, 14, 18, 41))
		second := add(k.selectMajority(a, b, c), k.mixState(a, 28, 34, 39))
		a, b, c, d, e, f, g, h = add(first, second), a, b, c, add(d, first), e, f, g
	}
	activeMask := k.declareLaneMask("activeLanes")
	for index, word := range []*value{a, b, c, d, e, f, g, h} {
		k.storeVectors(statePointer.advance(index), k.selectBits(activeMask, add(initial[index], word), initial[index]))
	}
}
