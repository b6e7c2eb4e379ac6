package main

import (
	"fmt"
	"slices"
	"strings"
)

// A term is twice the index of a point, plus a sign bit. A point takes two cache lines in its table.
const (
	termBytes     = 2
	termListBytes = termBytes * (1<<15 + 32) // The size of simd.termList.
	// prefetchDistance is a number of additions that take longer than a read from main memory.
	prefetchDistance = 4
)

// loadTerm returns the instructions that set register to one lane of the vector at terms, without its sign bit.
func loadTerm(terms pointer, lane int, register string) []string {
	return []string{fmt.Sprintf("MOVQ %s, %s", terms.advanceBytes(wordBytes*lane), register), "ANDQ $-2, " + register}
}

// locatePoint returns the instructions that replace the result of loadTerm by the address of its point.
func locatePoint(table pointer, register string) []string {
	return []string{"SHLQ $6, " + register, fmt.Sprintf("ADDQ %s, %s", table.register, register)}
}

// locateTerms returns the address of the point of each lane of the vector at terms.
func (k *kernel) locateTerms(table, terms pointer) (lanes []pointer) {
	for lane, register := range laneRegisters[:k.registerLanes] {
		k.prologue = slices.Concat(k.prologue, loadTerm(terms, lane, register), locatePoint(table, register))
		lanes = append(lanes, pointer{register: register})
	}
	return lanes
}

// advanceTerms overwrites terms with those at nextTerm in each lane's list, and prefetches the points of later ones.
func (k *kernel) advanceTerms(table, terms, nextTerm pointer) {
	address := pointer{register: laneRegisters[0]}
	k.interleavedRegisters = []string{address.register, terms.register}
	for lane := range k.registerLanes {
		next := nextTerm.advanceBytes(termListBytes * lane)
		k.interleaved = slices.Concat(k.interleaved, []string{
			fmt.Sprintf("MOVWQZX %s, %s", next, address.register),
			fmt.Sprintf("MOVQ %s, %s", address.register, terms.advanceBytes(wordBytes*lane)),
			fmt.Sprintf("MOVWQZX %s, %s", next.advanceBytes(termBytes*prefetchDistance), address.register),
			"ANDQ $-2, " + address.register,
		}, locatePoint(table, address.register), []string{"PREFETCHT0 " + address.String(), "PREFETCHT0 " + address.advance(1).String()})
	}
}

// interleaveLines merges k.interleaved into lines, after the last line that addresses memory through one of
// k.interleavedRegisters. There the idle scalar units execute them at no cost.
func (k *kernel) interleaveLines(lines []string) []string {
	const spacing = 8
	start := 0
	for index, line := range lines {
		if slices.ContainsFunc(k.interleavedRegisters, func(register string) bool { return strings.Contains(line, "("+register+")") }) {
			start = index + 1
		}
	}
	for index, line := range k.interleaved {
		lines = slices.Insert(lines, start+spacing*index, line)
	}
	return lines
}
