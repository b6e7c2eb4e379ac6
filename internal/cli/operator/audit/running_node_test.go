package audit_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/core/chain"
)

func TestBlocksThatARunningNodeDeletesDuringTheAuditAreNoDamage(t *testing.T) {
	for _, epochCount := range []int{2, 3, 12} { // The last also deletes blocks that the audit must execute.
		node := buildPrunedNode(t, 1)
		deleteOldBlocks := sync.OnceFunc(func() {
			for range epochCount {
				for range 3 {
					node.Reference.AppendTransactions()
				}
				node.Reference.CloseEpoch()
				node.AdvanceToTip()
				assert.NoError(t, node.Sync())
			}
		})
		report, err := audit.VerifyChains(t.Context(), []chain.Config{node.Config}, func(uint64, uint64) { deleteOldBlocks() })
		require.NoError(t, err)
		assert.Greater(t, node.GetFirstHeight(), uint64(2))
		assert.Contains(t, report.Unchecked[len(report.Unchecked)-2], "which retention has deleted")
	}
}
