package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/check"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

func TestKeyNumbersMustCountEachKeyOnce(t *testing.T) {
	// Account 0 uses two keys. The number 1 merges them, and 3 means that one of them was paid twice.
	for secondNumber, isValid := range map[int64]bool{1: false, 2: true, 3: false} {
		h := ideal.New(t)
		h.KeyUses = make([]record.KeyUse, len(h.Rows))
		for index, number := range map[int]int64{
			ideal.RowSameShard: 1, ideal.RowCrossShard: secondNumber, ideal.RowRetry: secondNumber, ideal.RowConflict: secondNumber,
		} {
			h.Rows[index].IsKeyed, h.KeyUses[index].Number = true, number
		}
		h.Analyze()
		verdict := check.CheckPromises(h)[check.ExactlyOnce]
		require.Equal(t, isValid, verdict.Held, "number %d: %v", secondNumber, verdict.Examples)
	}
}
