package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestDeletedBlocksAreCoveredOnlyOnceTheyHaveExpiredHere(t *testing.T) {
	const retention = 48 * time.Hour
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	for height := range 5 {
		reference.AppendBlockAt(reference.Network.Genesis.Time.Add(time.Duration(height+1)*time.Minute), protocol.Body{})
	}
	node := chaintest.NewNode(t, reference, chain.Config{Retention: retention})
	node.AdvanceToTip()
	for firstHeight, newestDeleted := range map[uint64]int{4: 3, 100: 5} {
		expiresAt := reference.Results[newestDeleted].Block.Header.Time.Time().Add(retention)
		require.False(t, node.IsCoveredBy(&blockstore.Inventory{FirstHeight: firstHeight}))
		require.False(t, node.HaveBlocksExpired(expiresAt, firstHeight))
		require.True(t, node.HaveBlocksExpired(expiresAt.Add(time.Second), firstHeight))
	}
}
