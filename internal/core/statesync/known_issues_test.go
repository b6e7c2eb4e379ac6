//go:build external

package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer/peertest"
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

func TestKnownIssueSyncOnSlowLink(t *testing.T) {
	const accountCount, linkBytesPerSecond = 50_000, 10_000_000 / 8
	c := newClusterWithAccounts(t, 0, 1, accountCount)
	c.limits.SnapshotResponseBytes = 0 // The default.
	for range 3 {
		c.sources = append(c.sources, c.addNode(Config{}))
	}
	c.appendBlocks(3000) // They cost more than a snapshot.
	joiner, linkFreeAt, receivedBytes := c.addNode(Config{MaxCatchUpBytes: 1}), c.now, 0
	c.getDelay = func(message *peertest.Message, _ Envelope) time.Duration {
		if message.To != joiner.id {
			return 0
		}
		receivedBytes += len(message.Payload)
		delay := max(0, linkFreeAt.Sub(c.now)) + time.Duration(len(message.Payload))*time.Second/linkBytesPerSecond
		linkFreeAt = c.now.Add(delay)
		return delay
	}
	// The link carries the snapshot in 5 s.
	c.runFor(30 * time.Second)
	assert.Equal(knownissue.ExpectFailure(t), c.getTipHeight(), joiner.GetHeight(), "the sources sent %d bytes", receivedBytes)
}
