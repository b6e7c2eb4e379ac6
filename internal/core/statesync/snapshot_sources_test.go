package statesync

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol/codec"
)

// snapshotRun is the download of a snapshot of several parts from a stalled shard.
type snapshotRun struct {
	*cluster
	joiner *testNode
	// partCounts counts the responses to requests for parts, by source.
	partCounts map[peer.ID]int
}

// startSnapshotRun returns when the joiner has verified the manifest.
func startSnapshotRun(t *testing.T) *snapshotRun {
	r := &snapshotRun{cluster: newCluster(t, 4, 1), partCounts: map[peer.ID]int{}}
	for range 28 { // The outbox has seven parts.
		chaintest.AppendTransfers(r.reference, 1, 2048)
	}
	r.appendBlocks(0)
	r.joiner = r.addNode(Config{MaxCatchUpBytes: 1})
	t.Cleanup(func() {
	})
	r.runUntil(time.Second, func() bool {
		return r.joiner.snapshot.restore != nil && r.joiner.snapshot.restore.GetNextRequest().Kind == chain.PartChunk
	})
	return r
}

func (r *snapshotRun) isPartResponse(message *peertest.Message, header Envelope) bool {
	return header.Kind == KindData && message.To == r.joiner.id && header.RequestID == r.joiner.snapshot.requestID
}

func (r *snapshotRun) delaySource(source peer.ID, delay time.Duration) {
	r.getDelay = func(message *peertest.Message, header Envelope) time.Duration {
		if header.Kind == KindData && message.From == source {
			return delay
		}
		return 0
	}
}

func (r *snapshotRun) countAttempts() int {
	return strings.Count(r.joiner.log.String(), "downloading a snapshot")
}

func TestSlowOrDeadSnapshotSourceIsReplacedWithoutARestart(t *testing.T) {
	for _, delay := range []time.Duration{90 * time.Millisecond, 180 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			r := startSnapshotRun(t)
			r.delaySource(r.joiner.snapshot.source, delay)
			r.waitForTip(r.joiner, 400*time.Millisecond)
			require.Equal(t, 1, r.countAttempts())
		})
	}
}

func TestSourceThatIsSlowFromTheStartIsComparedWithAnother(t *testing.T) {
	r := startSnapshotRun(t)
	slowSource := r.joiner.snapshot.source
	r.delaySource(slowSource, 180*time.Millisecond)
	joiner := r.addNode(Config{MaxCatchUpBytes: 1})
	joiner.recordSnapshotOffer(r.now, slowSource)
	r.waitForTip(joiner, 500*time.Millisecond)
}

func TestSlowSourceOfASnapshotThatNoOtherHoldsIsReplaced(t *testing.T) {
	r := startSnapshotRun(t)
	slowSource := r.joiner.snapshot.source
	r.delaySource(slowSource, 180*time.Millisecond)
	r.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if r.countAttempts() == 1 && r.isPartResponse(message, header) && message.From != slowSource {
			header.Kind = KindRefusal
			message.Payload = header.EncodeMessage(nil)
		}
		return true
	}
	r.waitForTip(r.joiner, 1300*time.Millisecond)
}

func TestOnlyALongDownloadOutlastsAPauseOfItsSources(t *testing.T) {
	for elapsed, isKept := range map[time.Duration]bool{0: false, time.Minute: true} {
		r := startSnapshotRun(t)
		download := &r.joiner.snapshot
		download.startedAt, download.deadline = download.startedAt.Add(-elapsed), download.deadline.Add(time.Minute)
		requestID := download.requestID
		r.runUntil(time.Second, func() bool { return download.requestID > requestID+1 })
		r.filterMessage = func(message *peertest.Message, header Envelope) bool { return !r.isPartResponse(message, header) }
		r.runFor(3 * time.Second)
		require.Equal(t, isKept, r.countAttempts() == 1, "after a download of %s", elapsed)
	}
}

func TestFaultyAlternateDoesNotEndASnapshot(t *testing.T) {
	for name, alterParts := range map[string]func(chain.PartList) chain.PartList{
		"empty": func(chain.PartList) chain.PartList { return nil },
		"altered": func(parts chain.PartList) chain.PartList {
			parts[0][len(parts[0])/2] ^= 1
			return parts
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startSnapshotRun(t)
			honestSource := r.joiner.snapshot.source
			r.delaySource(honestSource, 2*stepDuration)
			r.filterMessage = func(message *peertest.Message, header Envelope) bool {
				var parts chain.PartList
				if r.isPartResponse(message, header) && message.From != honestSource {
					require.NoError(t, codec.Decode(message.Payload[envelopeBytes:], &parts))
					message.Payload = header.EncodeMessage(new(alterParts(parts)))
					r.partCounts[message.From]++
				}
				return true
			}
			r.waitForTip(r.joiner, time.Second)
			require.Equal(t, 1, r.countAttempts())
			require.Len(t, r.partCounts, 3, "each alternate is asked")
			for _, count := range r.partCounts {
				require.Equal(t, 1, count, "and only until its first invalid response")
			}
		})
	}
}

// A source chooses the chunks of its manifest, so it can make every honest response invalid. It then refuses to continue.
func TestManifestThatFitsNoOtherSourcePenalizesOnlyItsSender(t *testing.T) {
	r := startSnapshotRun(t)
	download := &r.joiner.snapshot
	faulty, firstRestore := download.source, download.restore
	r.filterMessage = func(message *peertest.Message, header Envelope) bool {
		switch {
		case download.restore != firstRestore || !r.isPartResponse(message, header):
		case message.From == faulty:
			header.Kind = KindRefusal
			message.Payload = header.EncodeMessage(nil)
		default:
			message.Payload = header.EncodeMessage(&chain.PartList{{0}})
		}
		return true
	}
	r.runUntil(time.Second, func() bool { return download.restore != firstRestore })
	for _, source := range listIDs(r.sources...) {
		require.Equal(t, source == faulty, download.IsIgnored(r.now, source))
	}
	r.waitForTip(r.joiner, time.Second)
}
