//go:build external

package audit_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueAuditOfRunningNodeReportsDamage(t *testing.T) {
	node := buildPrunedNode(t, 1)
	deleteOldBlocks := sync.OnceFunc(func() {
		for range 12 {
			node.Reference.CloseEpoch()
			node.AdvanceToTip()
			assert.NoError(t, node.Sync())
		}
	})
	_, err := audit.VerifyChains(t.Context(), []chain.Config{node.Config}, func(uint64, uint64) { deleteOldBlocks() })
	assert.NoError(knownissue.ExpectFailure(t), err)
	_, err = auditNodes(t, node)
	require.NoError(t, err)
}
