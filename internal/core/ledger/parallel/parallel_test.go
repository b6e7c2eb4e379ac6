package parallel_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
)

func TestRunIndexesRunsEachTaskOnce(t *testing.T) {
	for coreCount := range 6 {
		for _, taskCount := range []int{0, 1, 2, 100} {
			callCounts := make([]int, taskCount)
			parallel.RunIndexes(coreCount, taskCount, func(index int) { callCounts[index]++ })
			require.Equal(t, slices.Repeat([]int{1}, taskCount), callCounts)
		}
	}
}

func TestRunUsesAllCores(*testing.T) {
	var unstarted sync.WaitGroup
	unstarted.Add(3)
	waitForOthers := func() {
		unstarted.Done()
		unstarted.Wait()
	}
	parallel.Run(3, waitForOthers, waitForOthers, waitForOthers) // With fewer goroutines, this deadlocks.
}
