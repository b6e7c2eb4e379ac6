//go:build external

package diskbudget

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueLargeCheckpointExceedsTheBudget(t *testing.T) {
	usage := Usage{BudgetBytes: 1200, CheckpointBytes: 400}
	for !usage.IsExhausted() {
		usage.UsedBytes++
	}
	assert.LessOrEqual(knownissue.ExpectFailure(t), usage.UsedBytes+usage.CheckpointBytes, usage.BudgetBytes)
}
