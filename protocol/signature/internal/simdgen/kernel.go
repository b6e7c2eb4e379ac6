package main

import (
	"fmt"
	"math"
	"slices"
)

const (
	laneCount   = 8
	wordBytes   = 8
	vectorBytes = laneCount * wordBytes // In memory.
	unbounded   = math.MaxUint64
	noImmediate = -1
)

// General-purpose registers by use.
var (
	argumentRegisters = []string{"AX", "BX", "CX", "R14", "R15"}
	laneRegisters     = [laneCount]string{"SI", "DI", "R8", "R9", "R10", "R11", "R12", "R13"}
)

const (
	spillRegister   = "DX"
	counterRegister = "R13" // A target that repeats kernels leaves this lane register free.
)

// value is one vector in static single assignment form.
type value struct {
	bound       uint64 // No lane exceeds it.
	isConstant  bool   // Every lane equals bound.
	home        string // A memory operand that holds the value, or empty.
	isBroadcast bool   // home is one lane.
}

// operation is a vector instruction without its output.
type operation struct {
	opcode    string
	immediate int
	operands  [3]*value // In Intel order, followed by nil. With three, the output overwrites the first.
}

func (o *operation) listInputs() []*value {
	return slices.DeleteFunc(slices.Clone(o.operands[:]), func(input *value) bool { return input == nil })
}

// instruction is one operation, or a store if address is set.
type instruction struct {
	operation
	output  *value
	address string
}

// kernel collects the instructions of one assembly function for one target.
type kernel struct {
	instructionSet
	*target
	functionName         string
	constants            *[]uint64 // Shared by all kernels of the target.
	loads                map[string]*value
	outputs              map[operation]*value
	prologue             []string
	interleaved          []string // Scalar instructions that run among the last vector instructions.
	interleavedRegisters []string // The interleaved instructions overwrite them, or the memory that they point to.
	advancement          []string // Moves the arguments to the next part of the lanes.
	argumentCount        int
	pointerCount         int
	instructions         []*instruction
}

func newKernel(functionName string, target *target, constants *[]uint64) *kernel {
	k := &kernel{
		target:       target,
		functionName: functionName,
		constants:    constants,
		loads:        map[string]*value{},
		outputs:      map[operation]*value{},
	}
	k.instructionSet = target.newInstructionSet(k)
	return k
}

// pointer is an address relative to a general-purpose register.
type pointer struct {
	register string
	offset   int
}

func (p pointer) advanceBytes(byteCount int) pointer {
	return pointer{p.register, p.offset + byteCount}
}

func (p pointer) advance(vectorCount int) pointer { return p.advanceBytes(vectorBytes * vectorCount) }

func (p pointer) String() string { return fmt.Sprintf("%d(%s)", p.offset, p.register) }

func (k *kernel) declareArgument(name string) (operand string) {
	k.argumentCount++
	return fmt.Sprintf("%s+%d(FP)", name, wordBytes*(k.argumentCount-1))
}

func (k *kernel) loadPointer(operand string) pointer {
	register := argumentRegisters[k.pointerCount]
	k.pointerCount++
	k.prologue = append(k.prologue, fmt.Sprintf("MOVQ %s, %s", operand, register))
	return pointer{register: register}
}

// declarePointer declares an argument that points to vectors.
func (k *kernel) declarePointer(name string) pointer { return k.declareArrayPointer(name, wordBytes) }

// declareArrayPointer declares an argument that points to arrays of laneBytes per lane.
func (k *kernel) declareArrayPointer(name string, laneBytes int) pointer {
	operand := k.declareArgument(name)
	k.advancement = append(k.advancement, fmt.Sprintf("ADDQ $%d, %s", laneBytes*k.registerLanes, operand))
	return k.loadPointer(operand)
}

// declareLanePointers declares an argument that points to one pointer per lane.
func (k *kernel) declareLanePointers(name string) (lanes []pointer) {
	array := k.declarePointer(name)
	for lane, register := range laneRegisters[:k.registerLanes] {
		k.prologue = append(k.prologue, fmt.Sprintf("MOVQ %s, %s", array.advanceBytes(wordBytes*lane), register))
		lanes = append(lanes, pointer{register: register})
	}
	return lanes
}

// declareLaneMask declares an integer argument, and returns a vector with all bits set in the lanes whose bit is set.
func (k *kernel) declareLaneMask(name string) *value {
	operand := k.declareArgument(name)
	k.advancement = append(k.advancement, fmt.Sprintf("SHRQ $%d, %s", k.registerLanes, operand))
	laneBits := k.loadOperand(operand, unbounded, true)
	shifts := k.loadConstantVector(63, 62, 61, 60, 59, 58, 57, 56)
	return k.spreadSignBit(k.apply("VPSLLVQ", noImmediate, unbounded, laneBits, shifts))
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

// storeConstants returns the memory operand of words, which it adds to the constants if they lack them.
func (k *kernel) storeConstants(words ...uint64) (operand string) {
	index := 0
	for index+len(words) <= len(*k.constants) && !slices.Equal((*k.constants)[index:][:len(words)], words) {
		index += len(words)
	}
	if index+len(words) > len(*k.constants) {
		index = len(*k.constants)
		*k.constants = append(*k.constants, words...)
	}
	return fmt.Sprintf("%sConstants<>+%d(SB)", k.name, wordBytes*index)
}

func (k *kernel) loadConstant(constant uint64) *value {
	words := []uint64{constant}
	if k.usesMemoryOperands {
		words = slices.Repeat(words, k.registerLanes)
	}
	loaded := k.loadOperand(k.storeConstants(words...), constant, len(words) == 1)
	loaded.isConstant = true
	return loaded
}

// loadConstantVector uses as many of lanes as a register holds.
func (k *kernel) loadConstantVector(lanes ...uint64) *value {
	return &value{bound: unbounded, home: k.storeConstants(lanes[:k.registerLanes]...)}
}

func (k *kernel) storeVectors(destination pointer, stored ...*value) {
	for index, input := range stored {
		store := operation{opcode: "VMOVDQU64", operands: [3]*value{input}}
		k.instructions = append(k.instructions, &instruction{operation: store, address: destination.advance(index).String()})
	}
}

// apply returns the output of an operation. It reuses the output of an equal one, unless there are no inputs.
func (k *kernel) apply(opcode string, immediate int, bound uint64, inputs ...*value) *value {
	added := operation{opcode: opcode, immediate: immediate}
	copy(added.operands[:], inputs)
	if k.outputs[added] == nil || len(inputs) == 0 {
		k.outputs[added] = &value{bound: bound}
		k.instructions = append(k.instructions, &instruction{operation: added, output: k.outputs[added]})
	}
	return k.outputs[added]
}
