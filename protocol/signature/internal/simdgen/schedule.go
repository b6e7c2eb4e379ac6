package main

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// issueWidth is the number of vector instructions that start in one cycle.
const issueWidth = 4

var scheduleWindow, _ = strconv.Atoi(os.Getenv("WINDOW"))

// getLatency returns that of opcode in cycles.
func getLatency(opcode string) int {
	switch {
	case strings.HasPrefix(opcode, "VFM"):
		return 4
	case strings.HasSuffix(opcode, "PD"):
		return 3
	}
	return 1
}

// scheduleInstructions moves instructions ahead of earlier ones whose inputs are not ready, by less than scheduleWindow positions.
// The processor's own reordering reaches less far, because waiting instructions fill its queues. Stores keep their positions.
func scheduleInstructions(remaining []*instruction) (scheduled []*instruction) {
	const notScheduled = 1 << 30
	remaining, readyAt := slices.Clone(remaining), map[*value]int{}
	positions := map[*instruction]int{}
	for position, next := range remaining {
		readyAt[next.output], positions[next] = notScheduled, position
	}
	slot := 0
	for len(remaining) > 0 {
		best, bestSlot := 0, notScheduled
		for index, next := range remaining {
			if positions[next] > positions[remaining[0]]+scheduleWindow {
				break
			} else if index > 0 && next.output == nil {
				continue
			}
			startSlot := slot
			for _, input := range next.listInputs() {
				startSlot = max(startSlot, readyAt[input])
			}
			if startSlot < bestSlot {
				best, bestSlot = index, startSlot
			}
		}
		next := remaining[best]
		readyAt[next.output], slot = bestSlot+issueWidth*getLatency(next.opcode), bestSlot+1
		scheduled, remaining = append(scheduled, next), slices.Delete(remaining, best, best+1)
	}
	return scheduled
}
