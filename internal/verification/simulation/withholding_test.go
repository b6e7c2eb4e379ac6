package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol/codec"
)

// withholdingNetwork sends the excluded members nothing but heartbeats, and optionally certificates, during the fault period.
type withholdingNetwork struct {
	peer.Network
	excluded          []*host
	sendsCertificates bool
}

func (n withholdingNetwork) Send(to peer.ID, topic peer.Topic, payload []byte) {
	if n.excluded[0].shard.isFaultPeriod() && slices.ContainsFunc(n.excluded, func(h *host) bool { return h.id == to }) {
		var message consensus.Message
		if topic != peer.TopicConsensus || codec.Decode(payload, &message) != nil {
			return
		}
		if message.Proposal, message.Votes = nil, nil; !n.sendsCertificates {
			message.Certificates = nil
		}
		payload = codec.Encode(&message)
	}
	n.Network.Send(to, topic, payload)
}

// The faulty leaders certify blocks without the transfers, and with a bare quorum that excludes the only honest leader.
func TestLeadersCannotKeepTheParentFromAnHonestLeader(t *testing.T) {
	skipIfShort(t)
	const faultyCount, memberCount, roundTrip = 8, 25, 50 * time.Millisecond
	for name, test := range map[string]struct{ sendsCertificates, isQuorumLocal, isBusy bool }{
		"proposals": {sendsCertificates: true}, "proposals and certificates": {},
		"blocks that are final before a request arrives":    {isQuorumLocal: true},
		"blocks that keep the excluded members downloading": {isQuorumLocal: true, sendsCertificates: true, isBusy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior("censor")
			p.shards, p.roundTrip, p.maxClockSkew = p.shards[:1], time.Microsecond, 0
			p.faultPeriod, p.meanBatchGap, p.epochDuration = 20*time.Second, 300*time.Millisecond, 24*time.Hour
			if test.isBusy {
				p.faultPeriod, p.meanBatchGap = 7*time.Second, 15*time.Millisecond
			}
			attacked := &p.shards[0]
			attacked.stakes, attacked.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
			attacked.behaviors = make([]byzantine.Name, memberCount)
			copy(attacked.behaviors, slices.Repeat([]byzantine.Name{"censor"}, faultyCount))
			w := newWorld(p, nil)
			validators := w.shards[0].validators
			excluded := validators[faultyCount : 2*faultyCount]
			w.network.addRule(time.Hour, func(from, to *host) time.Duration {
				if test.isQuorumLocal && !slices.Contains(excluded, from) && !slices.Contains(excluded, to) {
					return 0
				}
				return roundTrip / 2
			})
			w.RunAt(time.Second, func() {
				for _, faulty := range validators[:faultyCount] {
					faulty.process.network = withholdingNetwork{faulty.process.network, excluded, test.sendsCertificates}
				}
			})
			w.runScenario()
			require.Nil(t, w.violation)
		})
	}
}
