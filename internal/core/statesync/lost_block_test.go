package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
)

func TestBackfillContinuesPastABlockThatIsLostEverywhere(t *testing.T) {
	const lostHeight = 2
	c, gateway := newRepairCluster(t)
	gateway.isDown = true
	for _, source := range c.sources {
		damageBlock(t, source, lostHeight)
	}
	c.waitForHealth(store.Health{DamagedRecords: 1, MissingRecords: 1}, c.sources...)
	joiner := c.addNode(Config{MaxCatchUpBytes: 1})
	c.waitForTip(joiner, 10*time.Second)
	c.runFor(time.Minute)
	require.Equal(t, []blockstore.Gap{{NextHash: lostHeight + 1, NextBlock: lostHeight, End: lostHeight + 1}}, joiner.ListGaps())
	_, err := joiner.ReadBlock(lostHeight + 1)
	require.NoError(t, err)
	gateway.isDown = false
	c.runFor(time.Minute)
	joiner.RequireHistory()
}
