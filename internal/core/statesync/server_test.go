package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
)

func TestServerRefusesUnknownPeer(t *testing.T) {
	c := newCluster(t, 1, 1)
	source := c.sources[0]
	for _, kind := range []Kind{KindPoll, KindSubscribe, KindGetBlocks, KindGetBackfill, KindGetHashes, KindGetParts} {
		require.ErrorIs(t, source.Handle(c.now, peer.ID{0, 1}, kind.GetTopic(), source.newEnvelope(kind, 1).EncodeMessage(nil)),
			ErrNotPermitted)
	}
	c.appendBlocks(1)
	require.Empty(t, c.mailbox.TakeAll())
}

func TestServerIgnoresFormerMemberWithoutAnError(t *testing.T) {
	c, former := newCluster(t, 0, 1), peer.ID{0, 1}
	source := c.addNode(Config{IsFormerMember: func(id peer.ID) bool { return id == former }})
	c.sources = c.nodes
	for _, kind := range []Kind{KindPoll, KindSubscribe, KindGetBlocks, KindGetBackfill, KindGetHashes, KindGetParts, KindGetRecords} {
		request := source.newEnvelope(kind, 1).EncodeMessage(&RangeRequest{FirstHeight: 1})
		require.NoError(t, source.Handle(c.now, former, kind.GetTopic(), request))
		require.ErrorIs(t, source.Handle(c.now, peer.ID{0, 2}, kind.GetTopic(), request), ErrNotPermitted)
	}
	c.appendBlocks(1)
	require.Empty(t, c.mailbox.TakeAll())
}

func TestServerRespondsToEveryRequesterDespiteFloods(t *testing.T) {
	const requesterCount = 20
	c := newCluster(t, 1, 1)
	c.appendBlocks(1)
	source := c.sources[0]
	for range 2 { // The second round needs the jobs of the first to be released.
		for peerIndex := range byte(requesterCount) {
			for requestID := range uint64(100) {
				request := source.newEnvelope(KindGetBackfill, requestID/2).EncodeMessage(&RangeRequest{FirstHeight: 1})
				require.NoError(t, source.Handle(c.now, peer.ID{peerIndex + 2}, peer.TopicSync, request))
			}
		}
		for index, queued := range source.server.jobs {
			require.Equal(t, index%maxPeerJobs == 0 && index/maxPeerJobs < maxRunningJobs, queued.isRunning)
		}
		source.RunJobs()
		respondedIDs := map[peer.ID][]uint64{}
		for _, message := range c.mailbox.TakeAll() {
			header, _, err := DecodeMessage(message.Topic, message.Payload)
			require.NoError(t, err)
			require.Equal(t, KindData, header.Kind)
			respondedIDs[message.To] = append(respondedIDs[message.To], header.RequestID)
		}
		for peerIndex := range byte(requesterCount) {
			require.ElementsMatch(t, []uint64{0, 1, 2}, respondedIDs[peer.ID{peerIndex + 2}])
		}
	}
}

func TestFloodOfFeedMessagesIsBounded(t *testing.T) {
	c := newCluster(t, 1, 1)
	follower := c.addFollower(Config{})
	c.runFor(time.Second)
	c.appendBlocks(1)
	feed := c.mailbox.TakeAll()
	for range 2 * maxQueuedRuns {
		for _, message := range feed {
			require.NoError(t, follower.Handle(c.now, message.From, message.Topic, message.Payload))
		}
	}
	require.Len(t, follower.importer.queue, maxQueuedRuns)
	follower.RunJobs()
	require.EqualValues(t, 1, follower.GetHeight())
	require.Zero(t, follower.importer.queuedBytes)
}

// FuzzHandle replaces one message between a source and a joiner. The joiner must still end with the true chain.
func FuzzHandle(f *testing.F) {
	runJoiner := func(t testing.TB, filterMessage func(message *peertest.Message, messageIndex uint8)) {
		c := newCluster(t, 1, 1)
		c.appendEpochs(2)
		joiner, messageIndex := c.addFollower(Config{MaxCatchUpBytes: snapshotLag}), uint8(0)
		c.filterMessage = func(message *peertest.Message, _ Envelope) bool {
			filterMessage(message, messageIndex)
			messageIndex++
			return true
		}
		c.runUntil(time.Minute, func() bool { return joiner.GetHeight() == c.getTipHeight() && joiner.IsHistoryComplete() })
		joiner.RequireHistory()
	}
	runJoiner(f, func(message *peertest.Message, messageIndex uint8) { f.Add(messageIndex, message.Payload) })
	for _, kind := range []chain.PartKind{chain.PartEpoch, chain.PartChunk, chain.PartOutbox} {
		request := &chain.PartRequest{PartID: chain.PartID{Kind: kind, Destination: 9, Index: 1 << 63}, MinBytes: 1}
		f.Add(uint8(6), Envelope{Kind: KindGetParts}.EncodeMessage(request))
	}
	f.Fuzz(func(t *testing.T, replacedIndex uint8, payload []byte) {
		isReplaced := false
		runJoiner(t, func(message *peertest.Message, messageIndex uint8) {
			if messageIndex == replacedIndex && !isReplaced {
				message.Payload, isReplaced = payload, true
			}
		})
	})
}

func TestFloodsShareOneBudgetAndDoNotSlowAJoiner(t *testing.T) {
	const flooderCount, floodDuration = 8, 4 * time.Second
	c := newCluster(t, 1, 1)
	c.appendEpochs(10)
	source := c.sources[0]
	var flooders []*testNode
	for range flooderCount {
		flooder := c.addNode(Config{})
		flooder.isDown, flooders = true, append(flooders, flooder)
	}
	sendFlood := func() {
		for _, flooder := range flooders {
			flooder.sendMessage(source.id, KindGetHashes, c.random.Uint64(), &RangeRequest{FirstHeight: 1, Limit: 9})
		}
	}
	for range floodDuration / stepDuration {
		sendFlood()
		c.advanceStep()
	}
	maxBytes := servedBurstBytes + servedBytesPerSecond*int(floodDuration/time.Second)
	require.LessOrEqual(t, c.sentCounts[source.id][KindData], maxBytes/(2*targetRunBytes))

	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.runUntil(2*time.Second, func() bool {
		sendFlood()
		return joiner.GetHeight() == c.getTipHeight()
	})
}

func TestBudgetFollowsTheGrowthOfTheChain(t *testing.T) {
	c := newCluster(t, 1, 1)
	queue := &c.sources[0].server.jobQueue
	for index, isVoting := range []bool{false, true} {
		queue.adaptedAt = c.now
		c.appendBlocks(10)
		grownBytes := 10 * 3 * len(c.reference.Results[1].Block.Body.Transactions[0].Bytes())
		queue.adaptBudget(queue.adaptedAt.Add(time.Second), isVoting, 1, c.sources[0].config.ListSources)
		expectedChange := []int{grownBytes, -2 * grownBytes}[index]
		require.InEpsilon(t, expectedChange, float64(queue.budget.Limit())-servedBytesPerSecond, 0.05)
	}
	queue.adaptBudget(queue.adaptedAt.Add(time.Second), true, 1, c.sources[0].config.ListSources)
	require.EqualValues(t, servedBytesPerSecond, queue.budget.Limit(), "a stalled shard serves at the full rate")
}
