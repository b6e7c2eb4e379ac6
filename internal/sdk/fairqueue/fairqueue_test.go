package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEveryItemLeavesInFlowOrderWithinBothBounds(t *testing.T) {
	type item struct{ flowIndex, number, maxPopCount int }
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[item]
		var flows [6]Flow
		var pushedCounts, poppedCounts [len(flows)]int
		var itemCount, popCount int
		popItem := func() {
			peeked, popped := queue.Peek(), queue.Pop()
			require.Equal(t, popped, peeked)
			itemCount, popCount = itemCount-1, popCount+1
			require.Equal(t, itemCount, queue.CountItems())
			require.Equal(t, poppedCounts[popped.flowIndex], popped.number)
			require.LessOrEqual(t, popCount, popped.maxPopCount)
			poppedCounts[popped.flowIndex]++
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				flowIndex := rapid.IntRange(0, len(flows)-1).Draw(t, "flow")
				for range rapid.SampledFrom([]int{1, 2, 100}).Draw(t, "count") {
					itemCount++
					ageBound := itemCount*rotationPeriod/(rotationPeriod-1) + 1
					rotationBound := (pushedCounts[flowIndex] - poppedCounts[flowIndex] + 1) * len(flows) * rotationPeriod
					queue.Push(&flows[flowIndex], item{flowIndex, pushedCounts[flowIndex], popCount + min(ageBound, rotationBound)})
					pushedCounts[flowIndex]++
				}
			},
			"pop": func(t *rapid.T) {
				for range min(itemCount, rapid.IntRange(1, 60).Draw(t, "count")) {
					popItem()
				}
			},
		})
		for !queue.IsEmpty() {
			popItem()
		}
		require.Equal(t, pushedCounts, poppedCounts)
	})
}
