package main

import (
	"cmp"
	"fmt"
	"slices"
)

// commutativeOpcodes may exchange their last two inputs.
var commutativeOpcodes = []string{"VPADDQ", "VPANDQ", "VPORQ", "VPXORQ", "VPMULUDQ", "VADDPD", "VFMADD231PD", "VFMSUB231PD"}

// blendOpcode is the only one with three inputs whose output does not overwrite the first.
const blendOpcode = "VBLENDVPD"

// allocator assigns registers in one pass. When none is free it evicts the value whose next use is furthest away.
type allocator struct {
	*target
	lines      []string
	registers  []*value
	uses       map[*value][]int // The positions of the remaining uses, ascending.
	spillSlots []*value
	current    *instruction // It may still read a spill slot whose value has no later use.
}

// removeDeadCode returns the instructions that some store depends on.
func removeDeadCode(instructions []*instruction) (live []*instruction) {
	isUsed := map[*value]bool{}
	for _, next := range slices.Backward(instructions) {
		if next.output == nil || isUsed[next.output] {
			live = append(live, next)
			for _, input := range next.listInputs() {
				isUsed[input] = true
			}
		}
	}
	slices.Reverse(live)
	return live
}

// emitBody returns the assembly of k up to its return, and the size of the stack frame that it needs.
func (k *kernel) emitBody() (lines []string, frameBytes int) {
	a := k.allocateRegisters()
	if len(a.spillSlots) > 0 {
		alignment := k.getRegisterBytes()
		frameBytes = alignment * (len(a.spillSlots) + 1)
		lines = append(lines, fmt.Sprintf("LEAQ %d(SP), %s", alignment-1, spillRegister),
			fmt.Sprintf("ANDQ $%d, %s", -alignment, spillRegister))
	}
	body := slices.Concat(k.prologue, k.interleaveLines(a.lines))
	if partCount := laneCount / k.registerLanes; partCount > 1 {
		label := k.name + "Part"
		body = slices.Concat(
			[]string{fmt.Sprintf("MOVQ $%d, %s", partCount, counterRegister), label + ":"},
			body, k.advancement, []string{"DECQ " + counterRegister, "JNE " + label})
	}
	return slices.Concat(lines, body, []string{"VZEROUPPER", "RET"}), frameBytes
}

func (k *kernel) allocateRegisters() *allocator {
	instructions := removeDeadCode(k.instructions)
	if k.usesMemoryOperands && (k.functionName == "addTerms" || k.functionName == "addRunningSums") {
		instructions = scheduleInstructions(instructions)
	}
	a := &allocator{target: k.target, registers: make([]*value, k.registerCount), uses: map[*value][]int{}}
	for position, next := range instructions {
		for _, input := range next.listInputs() {
			a.uses[input] = append(a.uses[input], position)
		}
	}
	for _, next := range instructions {
		// A value that is still needed must not be reloaded from memory that a store has replaced.
		if replaced := k.loads[next.address]; len(a.uses[replaced]) > 0 {
			panic(fmt.Sprintf("%s: %s is overwritten before its last use", k.functionName, next.address))
		}
		a.emitInstruction(next)
	}
	return a
}

// emitLine takes the operands in the order of the Go assembler. An int is a vector register.
func (a *allocator) emitLine(opcode string, operands ...any) {
	line, separator := cmp.Or(a.mnemonics[opcode], opcode), " "
	for _, operand := range operands {
		if register, isRegister := operand.(int); isRegister {
			operand = fmt.Sprint(a.registerPrefix, register)
		}
		line, separator = fmt.Sprint(line, separator, operand), ", "
	}
	a.lines = append(a.lines, line)
}

func (a *allocator) isMemoryOperand(input *value) bool {
	return a.usesMemoryOperands && !input.isBroadcast && !slices.Contains(a.registers, input)
}

// loadInputs returns the registers of the inputs of next, except for a last input that it reads from memoryOperand.
func (a *allocator) loadInputs(next *instruction) (registers []int, memoryOperand string) {
	inputs := next.listInputs()
	if last := len(inputs) - 1; last > 0 && !slices.Contains(inputs[:last], inputs[last]) && next.opcode != blendOpcode {
		if slices.Contains(commutativeOpcodes, next.opcode) && !a.isMemoryOperand(inputs[last]) && a.isMemoryOperand(inputs[last-1]) {
			slices.Reverse(inputs[last-1:])
		}
		if a.isMemoryOperand(inputs[last]) {
			inputs, memoryOperand = inputs[:last], inputs[last].home
		}
	}
	for _, input := range inputs {
		registers = append(registers, a.loadValue(input, registers))
	}
	for _, input := range next.listInputs() {
		a.uses[input] = a.uses[input][1:]
	}
	return registers, memoryOperand
}

func (a *allocator) emitInstruction(next *instruction) {
	a.current = next
	isTied := len(next.listInputs()) == len(next.operands) && next.opcode != blendOpcode
	// A load can be the copy that the output overwrites.
	isReloadable := isTied && a.isMemoryOperand(next.operands[0]) && !slices.Contains(next.operands[1:], next.operands[0])
	inputs, memoryOperand := a.loadInputs(next)
	if next.output == nil {
		a.emitLine(next.opcode, inputs[0], next.address)
		return
	}
	var output int
	if len(inputs) > 0 && (len(a.uses[a.registers[inputs[0]]]) == 0 || isReloadable) {
		output = inputs[0]
	} else if output = a.freeRegister(inputs, !isTied); isTied {
		a.emitLine("VMOVDQA64", inputs[0], output)
	}
	a.registers[output] = next.output
	if isTied {
		inputs = inputs[1:]
	} else if len(inputs) == 0 { // An XOR that zeroes the output.
		inputs = []int{output, output}
	}
	var operands []any
	if next.immediate != noImmediate {
		operands = append(operands, fmt.Sprintf("$%d", next.immediate))
	}
	if memoryOperand != "" {
		operands = append(operands, memoryOperand)
	}
	for _, input := range slices.Backward(inputs) {
		operands = append(operands, input)
	}
	a.emitLine(next.opcode, append(operands, output)...)
}

// loadValue returns the register of input, and loads it if necessary without evicting reserved.
func (a *allocator) loadValue(input *value, reserved []int) int {
	if register := slices.Index(a.registers, input); register >= 0 {
		return register
	}
	register, opcode := a.freeRegister(reserved, false), "VMOVDQU64"
	if input.isBroadcast {
		opcode = "VPBROADCASTQ"
	}
	a.emitLine(opcode, input.home, register)
	a.registers[register] = input
	return register
}

// freeRegister evicts none of reserved. If mayReuseDead is set, it can return one whose value has no further use.
func (a *allocator) freeRegister(reserved []int, mayReuseDead bool) int {
	evicted := -1
	for register, held := range a.registers {
		isReserved := slices.Contains(reserved, register)
		if len(a.uses[held]) == 0 && (mayReuseDead || !isReserved) {
			return register
		}
		if !isReserved && (evicted < 0 || a.uses[held][0] > a.uses[a.registers[evicted]][0]) {
			evicted = register
		}
	}
	if held := a.registers[evicted]; held.home == "" {
		slot := slices.IndexFunc(a.spillSlots, func(spilled *value) bool {
			return len(a.uses[spilled]) == 0 && !slices.Contains(a.current.operands[:], spilled)
		})
		if slot < 0 {
			slot = len(a.spillSlots)
			a.spillSlots = append(a.spillSlots, nil)
		}
		a.spillSlots[slot] = held
		held.home = pointer{spillRegister, a.getRegisterBytes() * slot}.String()
		a.emitLine("VMOVDQU64", evicted, held.home)
	}
	return evicted
}
