//go:build external

package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueSlowLinkCarriesDuplicates(t *testing.T) {
	c := newSlowLinkCluster(t, 0, 24)
	for range 80 {
		chaintest.AppendTransfers(c.reference, 1, 1024)
	}
	c.appendBlocks(0)
	l, startedAt := &slowLink{cluster: c, receiver: c.addNode(Config{}), bytesPerSecond: 10e6 / 8}, c.now
	for l.receiver.GetHeight() < c.getTipHeight() {
		require.Less(t, c.now.Sub(startedAt), 10*time.Minute)
		l.advanceStep()
	}
	payloadBytes := int(c.sources[0].EstimateBytesFrom(1))
	assert.Less(knownissue.ExpectFailure(t), l.sentBytes, 2*payloadBytes, "%d bytes took %s", payloadBytes, c.now.Sub(startedAt))
}

func TestKnownIssueOneMemberForcesASnapshot(t *testing.T) {
	c := newCluster(t, 7, 1)
	c.appendBlocks(3)
	follower := c.addNode(Config{})
	c.waitForTip(follower, time.Second)
	for range offersBeforeSnapshot {
		follower.recordSnapshotOffer(c.now, c.sources[0].id)
	}
	assert.False(knownissue.ExpectFailure(t), follower.needsSnapshot(), "a node at the tip needs a snapshot after one member's refusals")
}
