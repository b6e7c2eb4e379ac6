package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// All leaders but one hide the credits and one gateway's batches. They have nothing else to propose, and an idle interval each
// would exceed the bound.
func TestCensoringLeadersCannotIdleWhileWorkWaits(t *testing.T) {
	for name, test := range map[string]struct{ senderShard, censorCount int }{"batches": {0, 8}, "credits": {1, 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memberCount := 3*test.censorCount + 1
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior("censor")
			p.faultPeriod, p.meanBatchGap, p.epochDuration = 30*time.Second, 24*time.Hour, 24*time.Hour
			censored := &p.shards[0]
			censored.stakes, censored.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
			censored.behaviors = make([]byzantine.Name, memberCount)
			copy(censored.behaviors, slices.Repeat([]byzantine.Name{"censor"}, test.censorCount))
			w := newWorld(p, nil)
			sender := w.shards[test.senderShard]
			for submittedAt := 3 * time.Second; submittedAt < p.faultPeriod; submittedAt += 6 * time.Second {
				w.RunAt(submittedAt, func() {
					for range 8 {
						sender.submitBatch(sender.drawTransaction())
					}
				})
			}
			w.runScenario()
			require.Nil(t, w.violation)
		})
	}
}

// channelCensor hides the credits of one source shard from a faulty leader.
type channelCensor struct {
	peer.Component
	source *shard
}

func (c channelCensor) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	var message relay.Message
	if topic == peer.TopicRelay && codec.Decode(payload, &message) == nil && message.Subscription == nil {
		isCensored := func(slice protocol.Slice) bool { return slice.Source.Header.Shard == c.source.id }
		message.Offer = slices.DeleteFunc(message.Offer, isCensored)
		isEmpty := message.Delivery == nil && len(message.Offer)+len(message.Announcement)+len(message.Request) == 0
		if c.source.hostsByID[from][0].shard == c.source || isEmpty {
			return nil
		}
		payload = codec.Encode(&message)
	}
	return c.Component.Handle(now, from, topic, payload)
}

// The faulty leaders credit the transfers of shard 2 at once, and those of shard 1 never. The honest leader is demoted for a pause.
func TestCreditsOfOneShardDoNotHideTheWaitOfAnother(t *testing.T) {
	for offset := range uint64(2) {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			runChannelCensors(t, behaviorTestSeed+offset)
		})
	}
}

func runChannelCensors(t *testing.T, seed uint64) {
	const faultyCount, memberCount = 2, 7
	p := drawPlan(seed)
	p.selectBehavior("probe_flood")
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 11*time.Second, 40*time.Millisecond, 24*time.Hour
	createShard := func(memberCount int) shardPlan {
		return shardPlan{
			profile: profileByzantine, stakes: slices.Repeat([]uint64{10}, memberCount), gatewayBehaviors: make([]byzantine.Name, 1),
			behaviors: make([]byzantine.Name, memberCount), mayLoseDisk: make([]bool, memberCount),
		}
	}
	p.shards = []shardPlan{createShard(memberCount), createShard(4), createShard(4)}
	w := newWorld(p, nil)
	validators := w.shards[0].validators
	w.RunAt(6*time.Second, func() {
		for _, faulty := range validators[:faultyCount] {
			faulty.process.component = channelCensor{faulty.process.component, w.shards[1]}
		}
		w.network.addRule(time.Second, func(from, _ *host) time.Duration {
			if from == validators[faultyCount] {
				return 300 * time.Millisecond
			}
			return 0
		})
	})
	w.runScenario()
	require.Nil(t, w.violation)
}
