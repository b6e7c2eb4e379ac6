//go:build !purego

package digest

import (
	"math"
	"math/bits"
)

// constantTable is the read-only input of the assembly, which takes the field offsets from go_asm.h.
type constantTable struct {
	// transposeIndexes holds two VPERMT2D index vectors for each of the four stages of a transposition.
	transposeIndexes [4][2][laneCount]uint32
	byteSwapIndexes  [64]byte
	roundConstants   [64]uint32
	// paddingRounds is roundConstants plus the message schedule of the block that pads a 64-byte message.
	paddingRounds [64]uint32
	initialState  [8]uint32
}

var constants = buildConstants()

func buildConstants() (table constantTable) {
	// FIPS 180-4, sections 4.2.2 and 5.3.3: the fractional bits of the roots of the first primes.
	schedule := computePaddingSchedule()
	for index, prime := range listPrimes(len(table.roundConstants)) {
		table.roundConstants[index] = uint32(uint64(math.Cbrt(float64(prime)) * (1 << 32)))
		table.paddingRounds[index] = table.roundConstants[index] + schedule[index]
		if index < len(table.initialState) {
			table.initialState[index] = uint32(uint64(math.Sqrt(float64(prime)) * (1 << 32)))
		}
	}
	for index := range table.byteSwapIndexes {
		table.byteSwapIndexes[index] = byte(index%16 ^ 3)
	}
	// A stage exchanges one bit of the element's index with the same bit of the register's index.
	for stage := range table.transposeIndexes {
		for element := range uint32(laneCount) {
			own, other := element, laneCount+element^1<<stage
			if element>>stage&1 == 1 {
				own, other = other, own
			}
			table.transposeIndexes[stage][0][element], table.transposeIndexes[stage][1][element] = own, other
		}
	}
	return table
}

func listPrimes(count int) (primes []int) {
	for candidate := 2; len(primes) < count; candidate++ {
		isPrime := true
		for _, prime := range primes {
			isPrime = isPrime && candidate%prime != 0
		}
		if isPrime {
			primes = append(primes, candidate)
		}
	}
	return primes
}

func computePaddingSchedule() [64]uint32 {
	words := [64]uint32{0: 1 << 31, 15: 512}
	for index := 16; index < len(words); index++ {
		older, newer := words[index-15], words[index-2]
		sigma0 := bits.RotateLeft32(older, -7) ^ bits.RotateLeft32(older, -18) ^ older>>3
		sigma1 := bits.RotateLeft32(newer, -17) ^ bits.RotateLeft32(newer, -19) ^ newer>>10
		words[index] = words[index-16] + sigma0 + words[index-7] + sigma1
	}
	return words
}
