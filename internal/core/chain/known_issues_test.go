//go:build external

package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// The blocks are a day apart only by the quorum's clocks, and the node's clock is ahead of those from its start.
func TestKnownIssueRetentionUnderTwoFastClocks(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 2, 200), chain.Config{Limits: smallLimits, Retention: time.Hour})
	node.AdvanceToTip()
	assert.EqualValues(knownissue.ExpectFailure(t), 1, node.GetFirstHeight(), "no time has passed on the node's clock")
}
