// Package parallel runs the independent parts of one block's execution on several cores.
package parallel

import (
	"sync"
	"sync/atomic"
)

// Run is RunIndexes for a list of tasks.
func Run(coreCount int, tasks ...func()) {
	RunIndexes(coreCount, len(tasks), func(index int) { tasks[index]() })
}

// RunIndexes calls runTask once for each index below taskCount, on at most coreCount goroutines, and returns when all calls have.
// The caller's goroutine takes tasks too, and never waits for a goroutine that has not begun one, so busy cores cause no delay.
// With a coreCount of 1 or less, it starts no goroutine.
func RunIndexes(coreCount, taskCount int, runTask func(index int)) {
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	runTasks := func() {
		for count := startedCount.Add(1); count <= int64(taskCount); count = startedCount.Add(1) {
			runTask(int(count - 1))
			unfinished.Done()
		}
	}
	for range min(coreCount, taskCount) - 1 {
		go runTasks()
	}
	runTasks()
	unfinished.Wait()
}

// RunRanges is RunIndexes for the consecutive ranges of at most rangeLength that cover the indexes below length.
func RunRanges(coreCount, length, rangeLength int, runTask func(begin, end int)) {
	RunIndexes(coreCount, (length+rangeLength-1)/rangeLength, func(index int) {
		runTask(index*rangeLength, min(length, (index+1)*rangeLength))
	})
}
