package statesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/retry"
)

// slowLink carries the messages to one node. It is one queue, or with isFair one per connection, which share its rate.
type slowLink struct {
	*cluster
	receiver       *testNode
	bytesPerSecond int
	isFair         bool
	queued         []*queuedMessage
	sentBytes      int
}

type queuedMessage struct {
	peertest.Message
	remainingBytes int
}

// advanceStep returns after one step of the cluster.
func (l *slowLink) advanceStep() {
	l.filterMessage = func(message *peertest.Message, _ Envelope) bool {
		if message.To == l.receiver.id {
			l.queued, l.sentBytes = append(l.queued, &queuedMessage{*message, len(message.Payload)}), l.sentBytes+len(message.Payload)
		}
		return message.To != l.receiver.id
	}
	l.cluster.advanceStep()
	for budget := l.bytesPerSecond / int(time.Second/stepDuration); budget > 0 && len(l.queued) > 0; {
		var heads []*queuedMessage
		for _, message := range l.queued {
			isSameQueue := func(head *queuedMessage) bool {
				return !l.isFair || (head.From == message.From && head.Topic == message.Topic)
			}
			if !slices.ContainsFunc(heads, isSameQueue) {
				heads = append(heads, message)
			}
		}
		share := budget/len(heads) + 1
		for _, head := range heads {
			budget -= min(share, head.remainingBytes)
			if head.remainingBytes -= share; head.remainingBytes <= 0 {
				require.NoError(l.t, l.receiver.Handle(l.now, head.From, head.Topic, head.Payload))
				l.receiver.tickAt = l.now
			}
		}
		l.queued = slices.DeleteFunc(l.queued, func(message *queuedMessage) bool { return message.remainingBytes <= 0 })
	}
}

// requireSync bounds the time for payloadBytes. The first requests can go to every source, before the link has been measured.
func requireSync(t *testing.T, c *cluster, config Config, payloadBytes int) {
	const responseBytes = 3 << 19
	for _, megabits := range []int{30, 10} {
		for _, isFair := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d Mbit/s, fair %t", megabits, isFair), func(t *testing.T) {
				l := &slowLink{cluster: c, receiver: c.addNode(config), bytesPerSecond: megabits * 1e6 / 8, isFair: isFair}
				maxBytes, startedAt := 3*payloadBytes/2+3*len(c.sources)*responseBytes, c.now
				deadline := c.now.Add(time.Duration(maxBytes) * time.Second / time.Duration(l.bytesPerSecond))
				for l.receiver.GetHeight() < c.getTipHeight() && c.now.Before(deadline) {
					l.advanceStep()
				}
				l.receiver.isDown = true
				t.Logf("%d bytes sent for %d, in %s", l.sentBytes, payloadBytes, c.now.Sub(startedAt))
				require.Equal(t, c.getTipHeight(), l.receiver.GetHeight())
			})
		}
	}
}

func newSlowLinkCluster(t *testing.T, accountCount, sourceCount int) *cluster {
	c := newClusterWithAccounts(t, 0, 1, accountCount)
	c.limits.SnapshotResponseBytes = 0 // The default.
	for range sourceCount {
		c.sources = append(c.sources, c.addNode(Config{}))
	}
	return c
}

func TestSnapshotUsesMostOfASlowLink(t *testing.T) {
	c := newSlowLinkCluster(t, 100_000, 3)
	c.appendBlocks(3500) // They cost more than a snapshot.
	requireSync(t, c, Config{MaxCatchUpBytes: 1}, int(c.sources[0].EstimateSnapshotBytes()))
}

func TestBlockSyncUsesMostOfASlowLink(t *testing.T) {
	c := newSlowLinkCluster(t, 0, 3)
	for range 80 {
		chaintest.AppendTransfers(c.reference, 1, 1024)
	}
	c.appendBlocks(0)
	requireSync(t, c, Config{}, int(c.sources[0].EstimateBytesFrom(1)))
}

func TestLostLargeResponseIsSentAgain(t *testing.T) {
	c := newCluster(t, 1, 1)
	chaintest.AppendTransfers(c.reference, 1, 2048)
	c.appendBlocks(0)
	joiner, dataCount := c.addNode(Config{}), 0
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool {
		if header.Kind == KindData {
			dataCount++
		}
		return header.Kind != KindData || dataCount > 1
	}
	c.waitForTip(joiner, time.Second)
	require.Equal(t, 1, c.sentCounts[joiner.id][KindLost])
}

func TestLinkTimeoutRisesOnlyIfOtherSourcesWereSilentTwice(t *testing.T) {
	var measured link
	now, r := time.Unix(1e9, 0), requester{requestID: 1}
	deliverAfter := func(responseTime, silence time.Duration) time.Duration {
		now = now.Add(responseTime)
		r.outstanding = map[peer.ID]sentRequest{{1}: {1, now.Add(-responseTime)}, {2}: {1, now.Add(-silence)}, {3}: {}}
		received := &response{Envelope: Envelope{RequestID: 1}, source: peer.ID{1}, receivedAt: now}
		require.True(t, r.acceptResponse(received))
		measured.recordResponse(now, received.responseTime, received.silence)
		return measured.getTimeout(now)
	}
	require.Equal(t, retry.MaxTimeout, deliverAfter(time.Minute, time.Minute), "a partition")
	require.Zero(t, deliverAfter(time.Minute, 0), "a slow source")
	require.Equal(t, retry.MaxTimeout, deliverAfter(time.Second, time.Second))
	require.Equal(t, linkTimeoutFactor*time.Second, deliverAfter(2*time.Second, 2*time.Second))
	require.Equal(t, linkTimeoutFactor*time.Second, deliverAfter(3*time.Second, 0))
	require.Equal(t, linkTimeoutFactor*time.Millisecond, deliverAfter(time.Millisecond, 0))
	require.Zero(t, measured.getTimeout(now.Add(2*statusInterval)))
}
