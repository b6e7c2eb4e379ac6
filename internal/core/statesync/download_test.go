package statesync

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// snapshotLag makes a node that is over ten blocks behind download a snapshot.
const snapshotLag = 10 * blockOverheadBytes

func TestCatchUpPullsBlocksAcrossEpochs(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(4)
	member := c.addNode(Config{})
	member.CatchUp(c.now, c.sources[1].id)
	c.waitForTip(member, 100*time.Millisecond)
	require.NotContains(t, member.log.String(), "snapshot")
	member.RequireHistory()
}

func TestCatchUpCrossesManyEpochsInOneRequest(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(30)
	member := c.addNode(Config{})
	requestCount := 0
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool {
		if header.Kind == KindGetBlocks {
			requestCount++
		}
		return true
	}
	member.CatchUp(c.now, c.sources[1].id)
	c.waitForTip(member, time.Second)
	require.Equal(t, 1, requestCount)
}

func TestInvalidRunInTheMiddleOfAResponsePenalizesItsSource(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.appendEpochs(3)
	member, byzantine := c.addNode(Config{}), c.sources[0]
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if header.Kind == KindData && message.From == byzantine.id {
			var runs RunList
			require.NoError(t, codec.Decode(message.Payload[envelopeBytes:], &runs))
			runs[1].Last.Certified.Header.Time++
			message.Payload = header.EncodeMessage(&runs)
		}
		return true
	}
	member.CatchUp(c.now, byzantine.id)
	c.waitForTip(member, time.Second)
	require.True(t, member.download.IsIgnored(c.now, byzantine.id))
}

func TestCatchUpResumesSoonAfterLongPartition(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendBlocks(5)
	member := c.addNode(Config{})
	c.filterMessage = func(*peertest.Message, Envelope) bool { return false }
	for range 1000 {
		member.CatchUp(c.now, c.sources[0].id)
		member.tickAt = c.now
		c.runFor(100 * time.Millisecond)
	}
	c.filterMessage = nil
	c.waitForTip(member, time.Second)
}

func TestEmptySourcesDoNotHideOnesThatTimedOut(t *testing.T) {
	for partitionSteps := 10; partitionSteps < 30; partitionSteps++ {
		c := newCluster(t, 2, 1)
		c.appendBlocks(5)
		empty := c.addNode(Config{ListSources: func() []peer.ID { return nil }})
		member := c.addNode(Config{})
		c.sources = append(c.sources, empty)
		c.filterMessage = func(message *peertest.Message, _ Envelope) bool {
			return message.From == empty.id || message.To == empty.id
		}
		for step := range partitionSteps + 12 {
			if step == partitionSteps {
				c.filterMessage = nil
			}
			member.CatchUp(c.now, empty.id)
			member.tickAt = c.now
			c.runFor(100 * time.Millisecond)
		}
		require.EqualValues(t, 5, member.GetHeight(), "1.2 s after a partition of %d steps", partitionSteps)
	}
}

func TestEmptyMemberSkipsDeadSourcesQuickly(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, 7, seed)
		c.appendBlocks(128)
		c.sources[0].isDown, c.sources[1].isDown = true, true
		member := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
		if seed%2 == 0 {
			member.CatchUp(c.now, c.sources[0].id)
		}
		c.waitForTip(member, 600*time.Millisecond)
	}
}

func TestCatchUpProgressesWhenEveryResponseIsLate(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.appendEpochs(2 * maxMessageRuns)
	follower := c.addFollower(Config{})
	var delayed []peertest.Message
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if header.Kind == KindData {
			delayed = append(delayed, *message)
		}
		return header.Kind != KindData
	}
	for range 3 { // A response spans at most maxMessageRuns epochs.
		c.runFor(3 * retry.MaxTimeout)
		require.NoError(t, follower.Handle(c.now, delayed[0].From, delayed[0].Topic, delayed[0].Payload))
		follower.RunJobs()
		delayed = nil
	}
	require.Equal(t, c.getTipHeight(), follower.GetHeight())
}

func TestCatchUpCrossesLongRunWithoutCertificate(t *testing.T) {
	c := newCluster(t, 1, 1)
	for range blockstore.MaxRunBlocks + 10 {
		c.reference.AppendTransactions()
	}
	follower := c.addFollower(Config{})
	c.runFor(time.Second)
	c.sources[0].FinalizeThrough(c.getTipHeight())
	c.waitForTip(follower, 50*time.Millisecond)
}

func TestValidatorHaltsAfterAFinalizedBlockWithAnInvalidSignature(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.reference.AppendTransactions(c.reference.SignTransfer(c.reference.GetAccount(1), c.reference.GetAccount(2).Address, 1))
	c.appendBlocks(0)
	member := c.addNode(Config{HasUnverified: mempool.New(mempool.Config{}).HasUnverified})
	c.waitForTip(member, time.Second)
	c.appendBlocks(1)
	c.runFor(5 * time.Second)
	require.ErrorIs(t, member.Sync(), chain.ErrForgery)
	require.ErrorContains(t, member.Err(), "at height 2")
	c.appendBlocks(1)
	c.runFor(5 * time.Second)
	require.EqualValues(t, 2, member.GetHeight())
}

// setClaimedHeight alters the height in a copy of the message's envelope.
func setClaimedHeight(message *peertest.Message, height uint64) {
	message.Payload = slices.Clone(message.Payload)
	binary.BigEndian.PutUint64(message.Payload[envelopeBytes-8:], height)
}

func TestJoinerFinishesDespiteFaultySources(t *testing.T) {
	faults := map[string]func(message *peertest.Message, header Envelope, responseCount int) bool{
		"absent": func(*peertest.Message, Envelope, int) bool { return false },
		"stopping midway": func(_ *peertest.Message, header Envelope, responseCount int) bool {
			return header.Kind != KindData || responseCount%3 != 0
		},
		"altering": func(message *peertest.Message, header Envelope, responseCount int) bool {
			if header.Kind == KindData && responseCount%3 == 0 {
				flipLastBit(message)
			}
			return true
		},
		"truncating": func(message *peertest.Message, _ Envelope, _ int) bool {
			message.Payload = message.Payload[:envelopeBytes+(len(message.Payload)-envelopeBytes)/2]
			return true
		},
		"overstating its height": func(message *peertest.Message, _ Envelope, _ int) bool {
			setClaimedHeight(message, 1<<64-1)
			return true
		},
		"understating its height": func(message *peertest.Message, _ Envelope, _ int) bool {
			setClaimedHeight(message, 0)
			return true
		},
	}
	for name, applyFault := range faults {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				c := newCluster(t, 4, seed)
				c.appendEpochs(3)
				joiner, responseCount := c.addFollower(Config{MaxCatchUpBytes: snapshotLag}), 0
				c.filterMessage = func(message *peertest.Message, header Envelope) bool {
					if message.To != joiner.id || message.From[0] > 2 {
						return true
					}
					if header.Kind == KindData {
						responseCount++
					}
					return applyFault(message, header, responseCount)
				}
				c.runUntil(20*time.Second, func() bool { return joiner.IsCaughtUp(c.now) && joiner.IsHistoryComplete() })
				require.Equal(t, c.getTipHeight(), joiner.GetHeight())
				joiner.RequireHistory()
			})
		}
	}
}

func TestSnapshotSurvivesLostMessagesAndLeavesDeadSourceQuickly(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(3)
	joiner := c.addFollower(Config{MaxCatchUpBytes: snapshotLag / 2})
	seenRequests := map[uint64]bool{}
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool {
		isRepeated := seenRequests[header.RequestID]
		seenRequests[header.RequestID] = true
		return header.Kind != KindGetParts || isRepeated
	}
	c.runUntil(3*time.Second, func() bool {
		return joiner.snapshot.restore != nil && joiner.snapshot.restore.GetNextRequest().Kind == chain.PartChunk
	})
	require.NotContains(t, joiner.log.String(), "cannot sync")
	c.findNode(joiner.snapshot.source).isDown, c.filterMessage = true, nil
	c.waitForTip(joiner, 1200*time.Millisecond)
}

func TestSmallSnapshotAndItsBackfillTakeOneRoundTripEach(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(30)
	c.limits = chain.Limits{}
	joiner, requestTimes := c.addNode(Config{MaxCatchUpBytes: snapshotLag}), map[Kind][]time.Time{}
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool {
		requestTimes[header.Kind] = append(requestTimes[header.Kind], c.now)
		return true
	}
	c.waitForTip(joiner, time.Second)
	c.runUntil(time.Second, joiner.IsHistoryComplete)
	joiner.RequireHistory()
	require.Len(t, requestTimes[KindGetParts], 2, "the source and one alternate")
	require.Equal(t, requestTimes[KindGetParts][0], requestTimes[KindGetParts][1])
	require.Len(t, requestTimes[KindGetBackfill], 1)
}

func TestOvertakenSnapshotIsAbandoned(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendEpochs(30)
	member := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.runUntil(time.Second, func() bool {
		return member.snapshot.restore != nil && member.snapshot.restore.GetNextRequest().Index > 1
	})
	member.AdvanceToTip() // As by consensus.
	c.appendBlocks(1)
	c.waitForTip(member, 10*stepDuration)
}

func TestOnlyACertifiedSnapshotFarAheadCountsAsSkippingBlocks(t *testing.T) {
	for _, blockCount := range []int{minSkippedBlocks - 1, minSkippedBlocks} {
		c := newCluster(t, 1, 1)
		c.appendBlocks(blockCount - int(c.getTipHeight()))
		member, wasSkipping := c.addNode(Config{MaxCatchUpBytes: 1}), false
		c.runUntil(time.Second, func() bool {
			wasSkipping = wasSkipping || member.IsSkippingBlocks()
			require.True(t, member.snapshot.hasVerifiedParts || !member.IsSkippingBlocks())
			return member.GetHeight() == c.getTipHeight()
		})
		require.Contains(t, member.log.String(), "downloading a snapshot")
		require.Equal(t, blockCount == minSkippedBlocks, wasSkipping, "%d blocks behind", blockCount)
		require.False(t, member.IsSkippingBlocks())
	}
}

func TestSnapshotWaitsForSlowSource(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendEpochs(3)
	source, joiner := c.sources[0], c.addFollower(Config{MaxCatchUpBytes: snapshotLag})
	c.runUntil(time.Second, func() bool { return joiner.snapshot.restore != nil })
	source.areJobsPaused = true
	c.runFor(3 * time.Second)
	isForBlocks := func(queued *job) bool { return queued.requestID == joiner.download.requestID }
	require.Len(t, slices.DeleteFunc(slices.Clone(source.server.jobs), isForBlocks), 1)
	source.areJobsPaused = false
	c.waitForTip(joiner, time.Second)
	require.NotContains(t, joiner.log.String(), "cannot sync")
}

func TestJoinerLogsWhyNoSourceHelps(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.appendEpochs(2)
	joiner := c.addFollower(Config{MaxCatchUpBytes: snapshotLag})
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		var runs RunList
		if header.Kind == KindData && codec.Decode(message.Payload[envelopeBytes:], &runs) == nil {
			for _, run := range runs {
				lastBlock := run.Blocks[len(run.Blocks)-1]
				lastBlock[len(lastBlock)-1] ^= 1
			}
			message.Payload = header.EncodeMessage(&runs)
		} else if header.Kind == KindData {
			flipLastBit(message)
		}
		return true
	}
	c.runFor(10 * time.Second)
	require.Zero(t, joiner.GetHeight())
	require.False(t, joiner.IsCaughtUp(c.now))
	require.Regexp(t, "cannot sync from a source.*snapshot at height.*channel table does not match", joiner.log.String())
}

func TestJoinerUnderLoadUsesSnapshotAndBackfills(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(3)
	joiner := c.addFollower(Config{MaxCatchUpBytes: 1}) // Every snapshot is too old by the time it arrives.
	c.runLoad(3*time.Second, joiner)
	require.Contains(t, joiner.log.String(), "downloading a snapshot")
	require.Zero(t, c.runLoad(time.Second, joiner))
	c.runUntil(5*time.Second, joiner.IsHistoryComplete)
	joiner.RequireHistory()
}

func TestBackfillFallsBackToFormerSources(t *testing.T) {
	c := newCluster(t, 1, 1)
	retired := c.sources[0]
	c.appendEpochs(3)
	isBackfillBlocked := true
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		return header.Kind != KindGetBackfill || (!isBackfillBlocked && message.From != c.sources[0].id)
	}
	successor := c.addFollower(Config{MaxCatchUpBytes: snapshotLag})
	c.waitForTip(successor, time.Second)
	c.sources, isBackfillBlocked = []*testNode{successor}, false

	joiner := c.addFollower(Config{ListFormerSources: func() []peer.ID { return listIDs(retired) }})
	c.waitForTip(joiner, time.Second)
	c.runUntil(time.Minute, joiner.IsHistoryComplete)
	require.False(t, successor.IsHistoryComplete())
	joiner.RequireHistory()
}

func TestDownloadRunsABoundedDistanceAheadOfTheExecution(t *testing.T) {
	c := newCluster(t, 1, 1)
	for range 30 {
		chaintest.AppendTransfers(c.reference, 0, 6000)
		c.appendBlocks(0)
	}
	member := c.addNode(Config{})
	member.CatchUp(c.now, c.sources[0].id)
	var commitCount, overlapCount int
	member.OnCommit(func(time.Time, []*ledger.Result, *protocol.CertifiedHeader) {
		if commitCount++; member.getNextHeight() > member.GetHeight()+1 {
			overlapCount++
		}
		require.Less(t, member.CountDeferredBytes(), member.GetMaxAheadBytes()+maxExtendedResponseBytes)
		require.Equal(t, member.GetHeight() == c.getTipHeight(), member.HasReachedTip())
	})
	member.areJobsPaused = true
	c.runUntil(10*time.Second, func() bool {
		member.Executor.RunNext(c.now)
		member.tickAt = c.now
		return member.GetHeight() == c.getTipHeight()
	})
	require.Greater(t, overlapCount, commitCount/2)
	member.RequireHistory()
}
