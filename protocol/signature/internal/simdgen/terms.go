package main

import (
	"fmt"
	"slices"
	"strings"
)

// A term is twice the index of a point, plus a sign bit. A point takes two cache lines in its table, and has one link per lane.
const linkBytes = 2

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

// followTerms prefetches the points of nextTerms, and overwrites terms with their links.
func (k *kernel) followTerms(table, terms, nextTerms, links pointer) {
	address, link := pointer{register: laneRegisters[0]}, laneRegisters[1]
	k.interleavedRegisters = []string{address.register, link, terms.register}
	for lane := range k.registerLanes {
		k.interleaved = slices.Concat(k.interleaved, loadTerm(nextTerms, lane, address.register), []string{
			fmt.Sprintf("MOVWQZX %s(%s*%d), %s", links.advanceBytes(linkBytes*lane), address.register, linkBytes*laneCount/2, link),
			fmt.Sprintf("MOVQ %s, %s", link, terms.advanceBytes(wordBytes*lane)),
		}, locatePoint(table, address.register), []string{"PREFETCHT0 " + address.String(), "PREFETCHT0 " + address.advance(1).String()})
	}
}

// interleaveLines merges k.interleaved into lines, after the last line that addresses memory through one of
// k.interleavedRegisters. There the idle scalar units execute them at no cost.
func (k *kernel) interleaveLines(lines []string) []string {
	const spacing = 4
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
