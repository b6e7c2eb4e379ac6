package transport

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

func TestMessagesArriveInOrderAndRepliesUseTheInboundLink(t *testing.T) {
	dialer, acceptor := startPair(t)
	for _, topic := range []peer.Topic{peer.TopicConsensus, peer.TopicSync} {
		for _, length := range []int{0, 1, recordBytes, writeBufferBytes + 1, 3 << 20} {
			dialer.sendText(acceptor, topic, strings.Repeat("x", length))
		}
		for _, length := range []int{0, 1, recordBytes, writeBufferBytes + 1, 3 << 20} {
			require.Equal(t, receivedMessage{dialer.self, topic, strings.Repeat("x", length)}, acceptor.receiveMessage(t))
		}
		acceptor.sendText(dialer, topic, "reply")
		require.Equal(t, receivedMessage{acceptor.self, topic, "reply"}, dialer.receiveMessage(t))
	}
	require.Equal(t, int(classCount), dialer.countLinks())
}

func TestCrossedDialsLoseAndReorderNothing(t *testing.T) {
	first, second := startPair(t)
	second.routeTo(first)
	const messageCount = 2000
	for index := range messageCount {
		first.sendText(second, peer.TopicConsensus, fmt.Sprint(index))
		second.sendText(first, peer.TopicConsensus, fmt.Sprint(index))
	}
	for index := range messageCount {
		require.Equal(t, fmt.Sprint(index), first.receiveMessage(t).payload)
		require.Equal(t, fmt.Sprint(index), second.receiveMessage(t).payload)
	}
}

func TestBlockedBulkReaderDoesNotBlockVotes(t *testing.T) {
	dialer, acceptor := startPair(t, func(config *Config) {
		deliver := config.Deliver
		config.Deliver = func(ctx context.Context, from peer.ID, topic peer.Topic, payload []byte) error {
			if topic.IsBulk() {
				<-ctx.Done()
				return nil
			}
			return deliver(ctx, from, topic, payload)
		}
	})
	chunk := make([]byte, 8<<20)
	for range 100 {
		dialer.Send(acceptor.self, peer.TopicSync, chunk)
	}
	dialer.sendText(acceptor, peer.TopicConsensus, "vote")
	require.Equal(t, "vote", acceptor.receiveMessage(t).payload)
}

func TestRestartedPeerIsDialedAtItsFallbackAddress(t *testing.T) {
	dialer, acceptor := startPair(t)
	dialer.sendText(acceptor, peer.TopicConsensus, "before")
	require.Equal(t, "before", acceptor.receiveMessage(t).payload)
	restarted, otherNode := startNode(t, 2), startNode(t, 3)
	restarted.admitPeer(dialer)
	acceptor.Close()
	dialer.waitForLinks(t, 0)
	require.False(t, dialer.IsConnected(acceptor.self))
	dialer.SetRoutes(peer.Routes{acceptor.self: {Addresses: []string{otherNode.GetAddress(), restarted.GetAddress()}, IsKnown: true}})
	dialer.sendText(acceptor, peer.TopicConsensus, "after")
	require.Equal(t, "after", restarted.receiveMessage(t).payload)
	require.True(t, dialer.IsConnected(acceptor.self))
	dialer.waitForLog(t, ErrWrongPeer.Error())
	require.Empty(t, otherNode.received)
}

func TestRedialReplacesASilentLink(t *testing.T) {
	dialer, acceptor := startPair(t)
	dialer.dialRaw(t, acceptor, classControl)
	acceptor.waitForLinks(t, 1)
	dialer.sendText(acceptor, peer.TopicConsensus, "request")
	require.Equal(t, "request", acceptor.receiveMessage(t).payload)
	acceptor.sendText(dialer, peer.TopicConsensus, "reply")
	require.Equal(t, "reply", dialer.receiveMessage(t).payload)
	require.Equal(t, 1, acceptor.countLinks())
}

func TestTwinsAreBothHeardAndBothAddressed(t *testing.T) {
	dialer, acceptor := startPair(t)
	twin := startNode(t, 1)
	twin.routeTo(acceptor)
	for index, sender := range []*testNode{dialer, twin, dialer} {
		sender.sendText(acceptor, peer.TopicConsensus, fmt.Sprint(index))
		require.Equal(t, receivedMessage{dialer.self, peer.TopicConsensus, fmt.Sprint(index)}, acceptor.receiveMessage(t))
	}
	acceptor.sendText(dialer, peer.TopicConsensus, "proposal")
	require.Equal(t, "proposal", dialer.receiveMessage(t).payload)
	require.Equal(t, "proposal", twin.receiveMessage(t).payload)
}

func TestClosedConnectionIsReportedForItsInstanceOnly(t *testing.T) {
	dialer, acceptor := startPair(t)
	twin := startNode(t, 1)
	twin.routeTo(acceptor)
	for _, sender := range []*testNode{dialer, twin} {
		require.False(t, acceptor.IsInstanceConnected(sender.self, sender.GetInstanceID()))
		sender.sendText(acceptor, peer.TopicConsensus, "probe")
		acceptor.receiveMessage(t)
		require.True(t, acceptor.IsInstanceConnected(sender.self, sender.GetInstanceID()))
	}
	dialer.Close()
	acceptor.waitForLinks(t, 1)
	require.False(t, acceptor.IsInstanceConnected(dialer.self, dialer.GetInstanceID()))
	require.True(t, acceptor.IsInstanceConnected(twin.self, twin.GetInstanceID()))
}

func TestOnlyKeptLinksSurviveTheIdleTimeout(t *testing.T) {
	dialer, acceptor := startPair(t)
	dialer.SetRoutes(peer.Routes{acceptor.self: {Addresses: []string{acceptor.GetAddress()}, IsKnown: true, KeepBulkOpen: true}})
	dialer.waitForLinks(t, 1)
	dialer.sendText(acceptor, peer.TopicConsensus, "vote")
	acceptor.receiveMessage(t)
	dialer.mutex.Lock()
	defer dialer.mutex.Unlock()
	dialer.closeIdleLinks(time.Now().Add(2 * maxIdleTimeout))
	require.Empty(t, dialer.ensureChannel(channelKey{acceptor.self, classControl}).links)
	require.Len(t, dialer.channels[channelKey{acceptor.self, classBulk}].links, 1)
}

func TestLinksThatOpenTogetherHaveDifferentIdleTimeouts(t *testing.T) {
	dialer, acceptor := startPair(t)
	for _, topic := range []peer.Topic{peer.TopicConsensus, peer.TopicRelay} {
		dialer.sendText(acceptor, topic, "message")
		acceptor.receiveMessage(t)
	}
	dialer.mutex.Lock()
	defer dialer.mutex.Unlock()
	control, bulk := dialer.channels[channelKey{acceptor.self, classControl}], dialer.channels[channelKey{acceptor.self, classBulk}]
	usedAt, timeout := time.Now(), max(control.links[0].idleTimeout, bulk.links[0].idleTimeout)
	control.links[0].usedAt.Store(usedAt.UnixNano())
	bulk.links[0].usedAt.Store(usedAt.UnixNano())
	dialer.closeIdleLinks(usedAt.Add(minIdleTimeout))
	require.Equal(t, 2, len(control.links)+len(bulk.links))
	dialer.closeIdleLinks(usedAt.Add(timeout))
	require.Equal(t, 1, len(control.links)+len(bulk.links))
	dialer.closeIdleLinks(usedAt.Add(maxIdleTimeout))
	require.Zero(t, len(control.links)+len(bulk.links))
}

func TestUnknownPeerMayUseOnlyTheDirectoryTopic(t *testing.T) {
	dialer, acceptor := startPair(t)
	acceptor.SetRoutes(nil)
	dialer.sendText(acceptor, peer.TopicConsensus, "vote")
	dialer.sendText(acceptor, peer.TopicDirectory, "request")
	require.Equal(t, "request", acceptor.receiveMessage(t).payload)
	acceptor.waitForLog(t, ErrUnknownPeer.Error())
	acceptor.sendText(dialer, peer.TopicDirectory, "reply")
	require.Equal(t, "reply", dialer.receiveMessage(t).payload)
}

func TestMemberOfAnotherShardMayOnlyRelay(t *testing.T) {
	dialer, acceptor := startPair(t)
	acceptor.SetRoutes(peer.Routes{dialer.self: {IsKnown: true, IsRelayOnly: true}})
	dialer.sendText(acceptor, peer.TopicConsensus, "vote")
	dialer.sendText(acceptor, peer.TopicDirectory, "request")
	require.Equal(t, "request", acceptor.receiveMessage(t).payload)
	dialer.sendText(acceptor, peer.TopicRelay, "slice")
	require.Equal(t, "slice", acceptor.receiveMessage(t).payload)
	dialer.Send(acceptor.self, peer.TopicRelay, make([]byte, peer.MaxRemotePayloadBytes+1))
	acceptor.waitForLog(t, "it sent 1048577 bytes of topic relay")
	require.Empty(t, acceptor.received)
}

func TestBulkMessageWaitsForTheSendersAdmission(t *testing.T) {
	dialer, acceptor := startPair(t)
	acceptor.SetRoutes(nil)
	dialer.sendText(acceptor, peer.TopicRelay, "slice")
	acceptor.waitForLinks(t, 1)
	require.Empty(t, acceptor.received)
	acceptor.admitPeer(dialer)
	require.Equal(t, "slice", acceptor.receiveMessage(t).payload)
}

func TestBadFramesCloseTheConnectionWithASpecificError(t *testing.T) {
	for expectedError, test := range map[string]struct {
		topic     peer.Topic
		length    int
		isUnknown bool
	}{
		"malformed frame: unknown topic 99":                  {topic: 99},
		"topic sync on a control connection":                 {topic: peer.TopicSync},
		"payload of 33554433 bytes exceeds the limit":        {topic: peer.TopicBatch, length: peer.MaxPayloadBytes + 1},
		"exceeds the limit of 65536 for topic directory":     {topic: peer.TopicDirectory, length: peer.MaxDirectoryPayloadBytes + 1},
		"follower or upstream: it sent 70000 bytes of topic": {topic: peer.TopicBatch, length: 70000, isUnknown: true},
	} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			dialer, acceptor := startPair(t)
			if test.isUnknown {
				acceptor.SetRoutes(nil)
			}
			_, err := dialer.dialRaw(t, acceptor, classControl).Write(appendFrameHeader(nil, test.topic, test.length))
			require.NoError(t, err)
			acceptor.waitForLog(t, expectedError)
			acceptor.waitForLinks(t, 0)
			require.Empty(t, acceptor.received)
		})
	}
}

func TestNodeOfAnotherNetworkIsRefused(t *testing.T) {
	dialer := startNode(t, 1)
	acceptor := startNode(t, 2, func(config *Config) { config.Network = protocol.NetworkID{1} })
	dialer.routeTo(acceptor)
	dialer.sendText(acceptor, peer.TopicDirectory, "request")
	acceptor.waitForLog(t, "unsupported application protocols")
	dialer.waitForLog(t, "TLS handshake for network")
	dialer.waitForLog(t, ErrIncompatiblePeer.Error())
	require.ErrorContains(t, dialer.CheckPeerVersions(), acceptor.GetAddress()+" refuses version")
	require.NoError(t, acceptor.CheckPeerVersions(), "an inbound connection raises no condition")
	require.Zero(t, acceptor.countLinks())
}

func TestInjectedLatencyFollowsThePeersRegion(t *testing.T) {
	nextRegion := latency.Region(0)
	dialer, acceptor := startPair(t, func(config *Config) {
		config.InjectLatency, config.Region = true, nextRegion
		nextRegion++
	})
	startedAt := time.Now()
	dialer.sendText(acceptor, peer.TopicConsensus, "vote")
	acceptor.receiveMessage(t)
	require.GreaterOrEqual(t, time.Since(startedAt), (handshakeOneWayDelays+1)*latency.GetOneWayDelay(0, 1))
}

func TestFaultRulesDropMessages(t *testing.T) {
	dialer, acceptor := startPair(t)
	dialer.sendText(acceptor, peer.TopicConsensus, "first")
	acceptor.receiveMessage(t)
	dialer.SetFaultRules([]FaultRule{{DropOutbound: true, DropInbound: true}})
	dialer.sendText(acceptor, peer.TopicConsensus, "dropped")
	dialer.SetFaultRules(nil)
	dialer.sendText(acceptor, peer.TopicConsensus, "second")
	require.Equal(t, "second", acceptor.receiveMessage(t).payload)
}

func TestFaultRulesMatchByPeerShardAndTime(t *testing.T) {
	node, start := startNode(t, 1), time.Unix(1000, 0)
	node.SetFaultRules([]FaultRule{
		{Peers: []peer.ID{{1}}, DropInbound: true},
		{OtherShardsOnly: true, DropOutbound: true},
		{Delay: time.Second, From: start, Until: start.Add(time.Minute)},
	})
	require.Equal(t, FaultRule{DropInbound: true}, node.combineFaultRules(start.Add(-1), &identity{id: peer.ID{1}}))
	require.Equal(t, FaultRule{DropOutbound: true, Delay: time.Second}, node.combineFaultRules(start, &identity{shard: 1}))
	require.Zero(t, node.combineFaultRules(start.Add(time.Minute), &identity{}))
}

func TestFrameQueueIsBounded(t *testing.T) {
	var queue frameQueue
	require.True(t, queue.pushFrame(frame{payload: make([]byte, 11)}, 10), "an empty queue accepts any size")
	require.False(t, queue.pushFrame(frame{}, 10))
	require.Len(t, queue.popFrames(nil, time.Time{}), 1)
	for range maxQueueFrames {
		require.True(t, queue.pushFrame(frame{}, 10))
	}
	require.False(t, queue.pushFrame(frame{}, 10))
}

func FuzzParseFrameHeader(f *testing.F) {
	f.Add(uint8(peer.TopicBatch), uint32(100), false)
	f.Fuzz(func(t *testing.T, topicByte uint8, length uint32, isBulk bool) {
		linkClass := map[bool]class{false: classControl, true: classBulk}[isBulk]
		topic, parsedLength, err := parseFrameHeader([frameHeaderBytes]byte(appendFrameHeader(nil, peer.Topic(topicByte), int(length))),
			linkClass)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformedFrame)
			return
		}
		require.True(t, topic.IsValid() && topic.IsBulk() == isBulk)
		require.Equal(t, int(length), parsedLength)
		require.LessOrEqual(t, parsedLength, peer.MaxPayloadBytes)
	})
}

func TestHealthReportSharesTheWriteOfAConsensusMessage(t *testing.T) {
	dialer, acceptor := startPair(t)
	dialer.AttachHealthReports(func(time.Time) []byte { return []byte("report") })
	dialer.sendText(acceptor, peer.TopicNotice, "notice")
	require.Equal(t, "notice", acceptor.receiveMessage(t).payload)
	dialer.sendText(acceptor, peer.TopicConsensus, "ping")
	require.Equal(t, "ping", acceptor.receiveMessage(t).payload)
	require.Equal(t, receivedMessage{dialer.self, peer.TopicHealth, "report"}, acceptor.receiveMessage(t))

	attached, now, votes := &link{transport: dialer.Transport}, time.Now(), []frame{{topic: peer.TopicConsensus}}
	require.Len(t, attached.appendAttachment(now, votes), 2)
	require.Len(t, attached.appendAttachment(now.Add(attachmentInterval-1), votes), 1)
	require.Len(t, attached.appendAttachment(now.Add(attachmentInterval), votes), 2)
}
