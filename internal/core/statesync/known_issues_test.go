//go:build external

package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueBackfillPastLostBlock(t *testing.T) {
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
	_, err := c.sources[0].ReadBlock(lostHeight + 2)
	require.NoError(t, err)
	_, err = joiner.ReadBlock(lostHeight + 2)
	assert.NoError(knownissue.ExpectFailure(t), err)
}
