package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/check"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
)

// Shard 0 receives transfers at a fixed interval from 1 s on, and settles them in order. Only one of them can be late.
func TestLivenessBoundsEachWaitByTheWorkAheadOfIt(t *testing.T) {
	const transferCount, latencyMicros = 150_000, 130_000
	for name, test := range map[string]struct {
		arrivalMicros, serviceMicros int64
		lateIndex                    int
		lateWait                     time.Duration
		violationCount               int64
	}{
		"sustained load above the peak":       {39, 39, 0, 3 * time.Second, 0},
		"late before a load above the peak":   {39, 39, 0, 3100 * time.Millisecond, 1},
		"late after a sustained high load":    {5, 5, transferCount - 1, 4500 * time.Millisecond, 1},
		"last of a backlog":                   {5, 40, transferCount - 1, 8 * time.Second, 0},
		"late although a backlog is ahead":    {5, 40, transferCount - 1, 8500 * time.Millisecond, 1},
		"first of a backlog settled last":     {5, 40, 0, 6 * time.Second, 1},
		"backlog of a slow shard, light load": {50, 65, transferCount - 1, 3100 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := ideal.New(t)
			row, outcome := h.Rows[ideal.RowSameShard], h.Outcomes[ideal.RowSameShard]
			h.Rows, h.Outcomes, h.Rechecks = nil, nil, nil
			for index := range transferCount {
				row.OffsetMicros, row.Nonce = ideal.Second+int64(index)*test.arrivalMicros, row.Nonce+1
				h.Rows, h.Outcomes = append(h.Rows, row), append(h.Outcomes, outcome)
				setDebitTime(h, index, ideal.Second+int64(index)*test.serviceMicros+latencyMicros)
			}
			setDebitTime(h, test.lateIndex, h.Rows[test.lateIndex].OffsetMicros+test.lateWait.Microseconds())
			h.Analyze()
			verdict := check.CheckPromises(h)[check.Liveness]
			require.Equal(t, test.violationCount, verdict.Violations, verdict.Examples)
		})
	}
}
