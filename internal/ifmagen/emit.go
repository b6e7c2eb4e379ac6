package main

import (
	"fmt"
	"slices"
	"strings"
)

const registerCount = 32

// allocator assigns registers in one pass. When none is free it evicts the value whose next use is furthest away.
type allocator struct {
	lines      []string
	registers  [registerCount]*value
	uses       map[*value][]int // The positions of the remaining uses, ascending.
	spillSlots []*value
}

// removeDeadCode returns the instructions that some store depends on.
func removeDeadCode(instructions []*instruction) (live []*instruction) {
	isUsed := map[*value]bool{}
	for _, next := range slices.Backward(instructions) {
		if next.output == nil || isUsed[next.output] {
			live = append(live, next)
			for _, input := range next.inputs {
				isUsed[input] = true
			}
		}
	}
	slices.Reverse(live)
	return live
}

func (k *kernel) emitFunction() string {
	instructions := removeDeadCode(k.instructions)
	a := &allocator{uses: map[*value][]int{}}
	for position, next := range instructions {
		for _, input := range next.inputs {
			a.uses[input] = append(a.uses[input], position)
		}
	}
	for _, next := range instructions {
		// A value that is still needed must not be reloaded from memory that a store has replaced.
		if replaced := k.loads[next.target]; len(a.uses[replaced]) > 0 {
			panic(fmt.Sprintf("%s: %s is overwritten before its last use", k.name, next.target))
		}
		a.emitInstruction(next)
	}
	frameBytes, prologue := 0, k.prologue
	if len(a.spillSlots) > 0 {
		frameBytes = vectorBytes * (len(a.spillSlots) + 1)
		prologue = append(prologue, fmt.Sprintf("LEAQ %d(SP), %s", vectorBytes-1, spillRegister), fmt.Sprintf("ANDQ $%d, %s", -vectorBytes, spillRegister))
	}
	body := strings.Join(slices.Concat(prologue, a.lines, []string{"VZEROUPPER", "RET"}), "\n\t")
	return fmt.Sprintf("\nTEXT ·%s(SB), 0, $%d-%d\n\t%s\n", k.name, frameBytes, 8*k.argumentCount, body)
}

func (a *allocator) emitLine(format string, arguments ...any) {
	a.lines = append(a.lines, fmt.Sprintf(format, arguments...))
}

func (a *allocator) emitInstruction(next *instruction) {
	var inputs []int
	for _, input := range next.inputs {
		inputs = append(inputs, a.loadValue(input, inputs))
	}
	for _, input := range next.inputs {
		a.uses[input] = a.uses[input][1:]
	}
	if next.output == nil {
		a.emitLine("%s Z%d, %s", next.opcode, inputs[0], next.target)
		return
	}
	var output int
	switch isFirstDead := len(inputs) > 0 && len(a.uses[next.inputs[0]]) == 0; {
	case isFirstDead:
		output = inputs[0]
	case next.isTied:
		output = a.freeRegister(inputs)
		a.emitLine("VMOVDQA64 Z%d, Z%d", inputs[0], output)
	default:
		output = a.freeRegister(inputs)
	}
	a.registers[output] = next.output
	if next.isTied {
		inputs = inputs[1:]
	} else if next.opcode == "VPXORQ" && len(inputs) == 0 {
		inputs = []int{output, output}
	}
	operands := ""
	if next.immediate != noImmediate {
		operands = fmt.Sprintf("$%d, ", next.immediate)
	}
	for _, input := range slices.Backward(inputs) {
		operands += fmt.Sprintf("Z%d, ", input)
	}
	a.emitLine("%s %sZ%d", next.opcode, operands, output)
}

// loadValue returns the register of input, and loads it if necessary without evicting reserved.
func (a *allocator) loadValue(input *value, reserved []int) int {
	if register := slices.Index(a.registers[:], input); register >= 0 {
		return register
	}
	register, opcode := a.freeRegister(reserved), "VMOVDQU64"
	if input.isBroadcast {
		opcode = "VPBROADCASTQ"
	}
	a.emitLine("%s %s, Z%d", opcode, input.home, register)
	a.registers[register] = input
	return register
}

func (a *allocator) freeRegister(reserved []int) int {
	evicted := -1
	for register, held := range a.registers {
		switch {
		case slices.Contains(reserved, register):
		case len(a.uses[held]) == 0:
			return register
		case evicted < 0 || a.uses[held][0] > a.uses[a.registers[evicted]][0]:
			evicted = register
		}
	}
	if held := a.registers[evicted]; held.home == "" {
		slot := slices.IndexFunc(a.spillSlots, func(spilled *value) bool { return len(a.uses[spilled]) == 0 })
		if slot < 0 {
			slot, a.spillSlots = len(a.spillSlots), append(a.spillSlots, nil)
		}
		a.spillSlots[slot], held.home = held, fmt.Sprintf("%d(%s)", vectorBytes*slot, spillRegister)
		a.emitLine("VMOVDQU64 Z%d, %s", evicted, held.home)
	}
	return evicted
}
