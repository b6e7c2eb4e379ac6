package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func TestSourceWithSeveralCoresSendsLargerPartsOfASnapshotWhoseAccountsStayInMemory(t *testing.T) {
	const accountCount = 150_000
	c := newClusterWithAccounts(t, 0, 1, accountCount)
	c.limits, c.coreCount = chain.Limits{IncrementBytes: 4096}, 4
	source := c.addNode(Config{})
	c.sources = append(c.sources, source)
	for range 2 * accountCount / 64 {
		c.reference.AppendTransactions()
	}
	c.appendBlocks(0)
	validator := c.addNode(Config{HasUnverified: func(*protocol.Body) bool { return false }})
	var residentCount, responseCount int
	validator.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		if len(results) == 0 {
			residentCount, responseCount = validator.State().CountResidentAccounts(), c.sentCounts[source.id][KindData]
		}
	})
	c.waitForTip(validator, 2*time.Second)
	require.Greater(t, residentCount, accountCount-4096)
	require.Empty(t, source.server.nextParts)
	require.Less(t, responseCount, int(source.EstimateSnapshotBytes()/targetRunBytes)*2/3)
}
