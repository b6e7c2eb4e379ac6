package main

import (
	"slices"
	"strings"
)

// The model of the processor is AMD Zen 5. Other processors lose some speed, but no correctness.
const (
	issueWidth      = 4
	multiplierCount = 2
)

// lookahead is how far the scheduler may advance an instruction. More hides more latency but needs more registers.
const lookahead = 64

func (i *instruction) isMultiplication() bool { return strings.HasPrefix(i.opcode, "VPM") }

func (i *instruction) getLatency() int {
	switch {
	case len(i.inputs) == 0:
		return 0
	case i.isMultiplication() || i.opcode == "VSHUFI64X2":
		return 4
	default:
		return 2
	}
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

// scheduleInstructions simulates cycles, and issues in each the earliest instructions whose inputs are ready.
func scheduleInstructions(instructions []*instruction) (scheduled []*instruction) {
	readyCycles := map[*instruction]int{}
	for cycle, first := 0, 0; first < len(instructions); cycle++ {
		isWaiting := func(input *value) bool {
			readyCycle, isIssued := readyCycles[input.producer]
			return input.producer != nil && (!isIssued || readyCycle > cycle)
		}
		issueCount, multiplicationCount := 0, 0
		for _, next := range instructions[first:min(len(instructions), first+lookahead)] {
			_, isIssued := readyCycles[next]
			if isIssued || issueCount == issueWidth || slices.ContainsFunc(next.inputs, isWaiting) || next.isMultiplication() && multiplicationCount == multiplierCount {
				continue
			}
			if next.isMultiplication() {
				multiplicationCount++
			}
			if next.getLatency() > 0 {
				issueCount++
			}
			scheduled, readyCycles[next] = append(scheduled, next), cycle+next.getLatency()
		}
		for first < len(instructions) {
			if _, isIssued := readyCycles[instructions[first]]; !isIssued {
				break
			}
			first++
		}
	}
	return scheduled
}
