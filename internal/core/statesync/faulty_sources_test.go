package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const falseHeight = 1 << 40

// faultySources replaces the first sources of a cluster, as seen by target. They claim falseHeight in every step,
// and respond to each request after delay.
type faultySources struct {
	*cluster
	target       *testNode
	count        int
	delay        time.Duration
	respond      func(source *testNode, kind Kind, body []byte) (Kind, codec.Value)
	requestCount int
	held         []heldMessage
}

func refuseRequest(*testNode, Kind, []byte) (Kind, codec.Value) { return KindRefusal, nil }

// sendOneBlock responds to requests for blocks with the least data that is valid.
func (f *faultySources) sendOneBlock(source *testNode, kind Kind, body []byte) (Kind, codec.Value) {
	var query RangeRequest
	if (kind == KindGetBlocks || kind == KindGetBackfill) && codec.Decode(body, &query) == nil {
		if run, err := source.ReadRun(query.FirstHeight, 1); err == nil {
			return KindData, &RunList{*run}
		}
	}
	return KindRefusal, nil
}

func (f *faultySources) holdResponse(message *peertest.Message, header Envelope) bool {
	if int(message.To[0]) > f.count {
		return true
	}
	if message.From == f.target.id && header.Kind >= KindGetBlocks {
		f.requestCount++
		response := Envelope{RequestID: header.RequestID, Height: falseHeight}
		var body codec.Value
		response.Kind, body = f.respond(f.findNode(message.To), header.Kind, message.Payload[envelopeBytes:])
		if response.Kind == 0 {
			response.Kind, response.Height = KindRefusal, 0
		}
		f.held = append(f.held, heldMessage{peertest.Message{From: message.To, Payload: response.EncodeMessage(body)}, f.now.Add(f.delay)})
	}
	return false
}

// runUntil is cluster.runUntil with the faults.
func (f *faultySources) runUntil(timeout time.Duration, isDone func() bool) {
	f.t.Helper()
	f.filterMessage = f.holdResponse
	f.cluster.runUntil(timeout, func() bool {
		for ; len(f.held) > 0 && !f.now.Before(f.held[0].dueAt); f.held = f.held[1:] {
			f.mailbox.NewNetwork(f.held[0].From).Send(f.target.id, peer.TopicSync, f.held[0].Payload)
		}
		for _, source := range f.sources[:f.count] {
			for _, kind := range []Kind{KindStatus, KindOfferBackfill} {
				payload := Envelope{Kind: kind, Height: falseHeight}.EncodeMessage(nil)
				f.mailbox.NewNetwork(source.id).Send(f.target.id, kind.GetTopic(), payload)
			}
		}
		return isDone()
	})
}

func (f *faultySources) isAtTip() bool { return f.target.GetHeight() == f.getTipHeight() }

func (f *faultySources) runFor(duration time.Duration) {
	end := f.now.Add(duration)
	f.runUntil(2*duration, func() bool { return !f.now.Before(end) })
}

// appendCertifiedBlocks gives each block its own certificate, so that a run can end at any of them.
func (c *cluster) appendCertifiedBlocks(blockCount int) {
	for range blockCount {
		c.appendBlocks(1)
	}
}

// startMember returns a member that has reached the tip.
func (c *cluster) startMember() *testNode {
	c.appendBlocks(2)
	member := c.addNode(Config{})
	c.waitForTip(member, time.Second)
	return member
}

func TestFalseClaimsDoNotKeepAMemberFromCatchingUp(t *testing.T) {
	for seed := range uint64(4) {
		for _, name := range []string{"low height", "snapshot offer", "silence", "one block"} {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				c := newCluster(t, 10, seed)
				f := &faultySources{cluster: c, target: c.startMember(), count: 3, delay: 80 * time.Millisecond, respond: refuseRequest}
				switch name {
				case "low height":
					f.respond = func(*testNode, Kind, []byte) (Kind, codec.Value) { return 0, nil }
				case "silence":
					f.delay = time.Hour
				case "one block":
					f.respond = f.sendOneBlock
				}
				f.runFor(time.Second)
				require.False(t, f.target.isLagging())
				c.appendCertifiedBlocks(40)
				f.runUntil(time.Second, f.isAtTip)
			})
		}
	}
}

func TestClaimantThatNeverDeliversIsIgnoredWhileTheNodeProgresses(t *testing.T) {
	c := newCluster(t, 4, 1)
	f := &faultySources{cluster: c, target: c.startMember(), count: 1}
	f.respond = func(*testNode, Kind, []byte) (Kind, codec.Value) { return 0, nil }
	for range 160 {
		c.appendBlocks(1)
		f.target.Now = c.now
		f.target.AdvanceToTip() // As by consensus.
		f.runFor(100 * time.Millisecond)
	}
	require.LessOrEqual(t, f.requestCount, 6, "penalties of 0.5, 1, 2, 4 and 8 s")
}

func TestSlowSourcesDoNotHoldUpBackfill(t *testing.T) {
	for _, delay := range []time.Duration{80 * time.Millisecond, 4900 * time.Millisecond} {
		c := newCluster(t, 6, 1)
		c.appendCertifiedBlocks(100)
		c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindGetBackfill }
		f := &faultySources{cluster: c, target: c.addNode(Config{MaxCatchUpBytes: snapshotLag}), count: 2, delay: delay}
		c.waitForTip(f.target, time.Second)
		f.respond = f.sendOneBlock
		f.runUntil(2*time.Second, f.target.IsHistoryComplete)
		f.target.RequireHistory()
	}
}

func TestSnapshotLeavesASourceThatIsSlowOnAverage(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.appendEpochs(30)
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.runUntil(time.Second, func() bool { return joiner.snapshot.hasVerifiedParts })
	slowSource, stepCount := c.findNode(joiner.snapshot.source), 0
	c.runUntil(3*time.Second, func() bool {
		stepCount++
		slowSource.areJobsPaused = stepCount%120 != 0 // One part every 600 ms.
		return joiner.GetHeight() == c.getTipHeight()
	})
}

func TestOneRefusalDoesNotForceASnapshot(t *testing.T) {
	c := newCluster(t, 4, 1)
	member := c.startMember()
	c.appendBlocks(3)
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if header.Kind == KindData && message.From == c.sources[0].id {
			header.Kind = KindRefusal
			message.Payload = header.EncodeMessage(nil)
		}
		return header.Kind != KindPoll
	}
	member.CatchUp(c.now, c.sources[0].id)
	member.tickAt = c.now
	c.waitForTip(member, 100*time.Millisecond)
	require.NotContains(t, member.log.String(), "snapshot")
}

func TestEmptyValidatorTakesTheFasterOfASnapshotAndTheBlocks(t *testing.T) {
	const blockCount = 2 * targetRunBytes / blockOverheadBytes
	for _, accountCount := range []int{10, 40_000 * replayCostFactor} {
		c := newClusterWithAccounts(t, 2, 1, accountCount)
		for range blockCount {
			c.reference.AppendTransactions()
		}
		c.appendBlocks(0)
		validator := c.addNode(Config{HasUnverified: func(*protocol.Body) bool { return false }})
		c.waitForTip(validator, time.Second)
		require.Equal(t, accountCount == 10, len(validator.ListGaps()) > 0, "%d accounts", accountCount)
	}
}

func TestSourceThatUnderstatesItsHeightDoesNotKeepAnEmptyValidatorFromASnapshot(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.appendBlocks(1)
	c.sources[1].isDown = true
	validator := c.addNode(Config{HasUnverified: func(*protocol.Body) bool { return false }})
	c.waitForTip(validator, time.Second)
	for range 2 * targetRunBytes / blockOverheadBytes {
		c.reference.AppendTransactions()
	}
	c.sources[0].isDown, c.sources[1].isDown = true, false
	c.appendBlocks(0)
	c.waitForTip(validator, 3*time.Second)
	require.NotEmpty(t, validator.ListGaps())
}
