package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestExecutionTimeCountsEachTickOnce(t *testing.T) {
	pace := paceState{blocks: []executedBlock{
		{startedAt: time.UnixMilli(10), finishedAt: time.UnixMilli(15)},
		{startedAt: time.UnixMilli(20), finishedAt: time.UnixMilli(27)},
		{startedAt: time.UnixMilli(20), finishedAt: time.UnixMilli(27)},
		{startedAt: time.UnixMilli(30)},
	}}
	for sinceMillis, expectedMillis := range map[int64]int64{10: 14, 20: 9, 28: 2, 31: 0} {
		duration := pace.sumExecutionTime(time.UnixMilli(sinceMillis), time.UnixMilli(32))
		assert.Equal(t, expectedMillis, duration.Milliseconds(), "since %d ms", sinceMillis)
	}
}
