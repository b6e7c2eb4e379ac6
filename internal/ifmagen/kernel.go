package main

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
)

const (
	laneCount   = 8
	vectorBytes = 64
	unbounded   = math.MaxUint64
	noImmediate = -1
	ifmaBits    = 52
)

// General-purpose registers by use.
var (
	argumentRegisters = []string{"AX", "BX", "CX"}
	laneRegisters     = [laneCount]string{"SI", "DI", "R8", "R9", "R10", "R11", "R12", "R13"}
)

const spillRegister = "DX"

// value is one vector in static single assignment form.
type value struct {
	bound       uint64 // No lane exceeds it.
	home        string // A memory operand that holds the value, or empty.
	isBroadcast bool   // home is one lane.
}

// instruction is one vector operation, or a store if target is set.
type instruction struct {
	opcode    string
	immediate int
	inputs    []*value // In Intel order.
	isTied    bool     // The output overwrites inputs[0].
	output    *value
	target    string
}

// kernel collects the instructions of one assembly function.
type kernel struct {
	name          string
	constants     *[]uint64 // Shared by all kernels.
	loads         map[string]*value
	prologue      []string
	argumentCount int
	pointerCount  int
	instructions  []*instruction
}

// pointer is an address in a general-purpose register or a symbol.
type pointer struct {
	format string // With a verb for the offset.
	offset int
}

func (p pointer) advance(vectorCount int) pointer {
	return pointer{p.format, p.offset + vectorBytes*vectorCount}
}

func (p pointer) String() string { return fmt.Sprintf(p.format, p.offset) }

func (k *kernel) declareArgument(name string) (operand string) {
	k.argumentCount++
	return fmt.Sprintf("%s+%d(FP)", name, 8*(k.argumentCount-1))
}

func (k *kernel) declarePointer(name string) pointer {
	register := argumentRegisters[k.pointerCount]
	k.pointerCount++
	k.prologue = append(k.prologue, fmt.Sprintf("MOVQ %s, %s", k.declareArgument(name), register))
	return pointer{format: "%d(" + register + ")"}
}

// declareLanePointers declares an argument that points to one pointer per lane.
func (k *kernel) declareLanePointers(name string) (lanes [laneCount]pointer) {
	array := k.declarePointer(name)
	for lane, register := range laneRegisters {
		k.prologue = append(k.prologue, fmt.Sprintf("MOVQ %s, %s", pointer{array.format, 8 * lane}, register))
		lanes[lane] = pointer{format: "%d(" + register + ")"}
	}
	return lanes
}

// declareLaneMask declares an integer argument, and returns a vector with all bits set in the lanes whose bit is set.
func (k *kernel) declareLaneMask(name string) *value {
	k.prologue = append(k.prologue, fmt.Sprintf("MOVQ %s, R14", k.declareArgument(name)))
	laneBits := k.apply("VPBROADCASTQ R14,", noImmediate, unbounded)
	return k.spreadSignBit(k.apply("VPSLLVQ", noImmediate, unbounded, laneBits, k.loadConstantVector(63, 62, 61, 60, 59, 58, 57, 56)))
}

// loadOperand emits nothing: the register allocator loads the value when it is used.
func (k *kernel) loadOperand(operand string, bound uint64, isBroadcast bool) *value {
	if k.loads[operand] == nil {
		k.loads[operand] = &value{bound: bound, home: operand, isBroadcast: isBroadcast}
	}
	return k.loads[operand]
}

func (k *kernel) loadVectors(source pointer, count int, bound uint64) (loaded []*value) {
	for index := range count {
		loaded = append(loaded, k.loadOperand(source.advance(index).String(), bound, false))
	}
	return loaded
}

func (k *kernel) loadConstant(constant uint64) *value {
	index := slices.Index(*k.constants, constant)
	if index < 0 {
		index, *k.constants = len(*k.constants), append(*k.constants, constant)
	}
	return k.loadOperand(fmt.Sprintf("constants<>+%d(SB)", 8*index), constant, true)
}

func (k *kernel) loadConstantVector(lanes ...uint64) *value {
	index := 0
	for index+laneCount <= len(*k.constants) && !slices.Equal((*k.constants)[index:index+laneCount], lanes) {
		index++
	}
	if index+laneCount > len(*k.constants) {
		index, *k.constants = len(*k.constants), append(*k.constants, lanes...)
	}
	return &value{bound: unbounded, home: fmt.Sprintf("constants<>+%d(SB)", 8*index)}
}

func (k *kernel) storeVectors(target pointer, stored ...*value) {
	for index, input := range stored {
		k.instructions = append(k.instructions, &instruction{opcode: "VMOVDQU64", inputs: []*value{input}, target: target.advance(index).String()})
	}
}

func (k *kernel) apply(opcode string, immediate int, bound uint64, inputs ...*value) *value {
	added := &instruction{opcode: opcode, immediate: immediate, inputs: inputs, isTied: len(inputs) == 3}
	added.output = &value{bound: bound}
	k.instructions = append(k.instructions, added)
	return added.output
}

func (k *kernel) requireBound(input *value, limit uint64) {
	if input.bound > limit {
		panic(fmt.Sprintf("%s: a value can reach %#x, expected at most %#x", k.name, input.bound, limit))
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

func (k *kernel) multiplyByConstant(a *value, factor uint64) *value {
	k.requireBound(a, unbounded/factor)
	return k.apply("VPMULLQ", noImmediate, a.bound*factor, a, k.loadConstant(factor))
}

// multiplyAdd returns sum, which may be nil, plus the low or high 52 bits of the product of a and b.
func (k *kernel) multiplyAdd(sum, a, b *value, isHigh bool) *value {
	const limit = 1<<ifmaBits - 1
	k.requireBound(a, limit)
	k.requireBound(b, limit)
	if sum == nil {
		sum = k.apply("VPXORQ", noImmediate, 0)
	}
	high, low := bits.Mul64(a.bound, b.bound)
	opcode, bound := "VPMADD52HUQ", high<<(64-ifmaBits)|low>>ifmaBits
	if !isHigh {
		if opcode = "VPMADD52LUQ"; bound > 0 {
			low = limit
		}
		bound = low
	}
	k.requireBound(sum, unbounded-bound)
	return k.apply(opcode, noImmediate, sum.bound+bound, sum, a, b)
}

func (k *kernel) shiftRight(a *value, count int) *value {
	return k.apply("VPSRLQ", count, a.bound>>count, a)
}

func (k *kernel) shiftLeft(a *value, count int) *value { return k.apply("VPSLLQ", count, unbounded, a) }

func (k *kernel) spreadSignBit(a *value) *value { return k.apply("VPSRAQ", 63, unbounded, a) }

func (k *kernel) keepLowBits(a *value, count int) *value {
	return k.apply("VPANDQ", noImmediate, min(a.bound, 1<<count-1), a, k.loadConstant(1<<count-1))
}

func (k *kernel) or(a, b *value) *value { return k.apply("VPORQ", noImmediate, unbounded, a, b) }

// Truth tables of VPTERNLOGQ.
const (
	logicXOR      = 0x96
	logicMajority = 0xe8
	logicSelect   = 0xd8 // The second input where the third is set, and otherwise the first.
)

func (k *kernel) selectBits(mask, ifSet, ifClear *value) *value {
	return k.apply("VPTERNLOGQ", logicSelect, max(ifSet.bound, ifClear.bound), ifClear, ifSet, mask)
}

func (k *kernel) swapBytes(a *value) *value {
	const low, high = 0x0001020304050607, 0x08090a0b0c0d0e0f
	return k.apply("VPSHUFB", noImmediate, unbounded, a, k.loadConstantVector(low, high, low, high, low, high, low, high))
}

// transpose transposes a matrix of eight rows and lanes.
func (k *kernel) transpose(rows []*value) (columns []*value) {
	var bound uint64
	for _, row := range rows {
		bound = max(bound, row.bound)
	}
	shuffleBlocks := func(selector int, a, b *value) *value { return k.apply("VSHUFI64X2", selector, bound, a, b) }
	for _, half := range []int{0x44, 0xee} {
		var pairs [4]*value
		for index, row := range []int{0, 4, 1, 5} {
			pairs[index] = shuffleBlocks(half, rows[row], rows[row+2])
		}
		for _, quarter := range []int{0x88, 0xdd} {
			even, odd := shuffleBlocks(quarter, pairs[0], pairs[1]), shuffleBlocks(quarter, pairs[2], pairs[3])
			columns = append(columns, k.apply("VPUNPCKLQDQ", noImmediate, bound, even, odd), k.apply("VPUNPCKHQDQ", noImmediate, bound, even, odd))
		}
	}
	return columns
}

// gatherWords returns count vectors, of which lane j holds the consecutive words at lanes[j].
func (k *kernel) gatherWords(lanes [laneCount]pointer, count int, bound uint64) (words []*value) {
	for block := 0; len(words) < count; block++ {
		var rows []*value
		for _, lane := range lanes {
			rows = append(rows, k.loadVectors(lane.advance(block), 1, bound)...)
		}
		words = append(words, k.transpose(rows)...)
	}
	return words[:count]
}

// scatterWords is the inverse of gatherWords. It pads each lane to whole vectors with arbitrary words.
func (k *kernel) scatterWords(lanes [laneCount]pointer, words []*value) {
	for block := 0; laneCount*block < len(words); block++ {
		rows := slices.Repeat(words[laneCount*block:], laneCount)[:laneCount]
		for lane, column := range k.transpose(rows) {
			k.storeVectors(lanes[lane].advance(block), column)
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
		normalized, carry = append(normalized, k.keepLowBits(limb, limbBits)), k.shiftRight(limb, limbBits)
	}
	return normalized
}
