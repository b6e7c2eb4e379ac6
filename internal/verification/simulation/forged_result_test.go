package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/blockdelta"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// resultForger is the network of a leader that withholds each proposal from victim. Once that view is notarized, it sends another
// proposal with a result that no member has computed.
type resultForger struct {
	peer.Network
	victim      *host
	modifyBlock func(*protocol.Block)
	forgedCount int
}

func (f *resultForger) Send(to peer.ID, topic peer.Topic, payload []byte) {
	message := new(consensus.Message)
	if to != f.victim.id || f.victim.process == nil || topic != peer.TopicConsensus || codec.Decode(payload, message) != nil ||
		message.Proposal == nil {
		f.Network.Send(to, topic, payload)
		return
	}
	parent := f.victim.process.replica.Chain().GetCommitted()
	block := &protocol.Block{Header: parent.Header}
	block.Header.Height, block.Header.ParentHash = parent.Header.Height+1, parent.Hash
	f.modifyBlock(block)
	block.Header.BodyHash = block.Body.ComputeHash()
	view := message.Sender.View - 1
	details := &replica.ResultDetails{Delta: blockdelta.Delta{TrimmedCounts: make([]uint64, len(block.Body.Slices))}}
	message.Sender.View = view
	message.Proposal = &consensus.Proposal{ParentView: view - 1, Payload: codec.Encode(&replica.Proposal{Body: block.Body})}
	message.Result = &consensus.Result{View: view, Header: block.Header, Details: codec.Encode(details)}
	f.forgedCount++
	f.Network.Send(to, topic, codec.Encode(message))
}

func TestMemberStoresNoResultThatNoCertificateNames(t *testing.T) {
	for name, modifyBlock := range map[string]func(*protocol.Block){
		"header of another shard": func(block *protocol.Block) { block.Header.Shard++ },
		"slice of an unknown shard": func(block *protocol.Block) {
			source := protocol.CertifiedHeader{Header: block.Header}
			source.Header.Shard, source.Certificate.Vote = 9, protocol.Vote{View: 1, Kind: protocol.VoteFinalize}
			source.Certificate.AddSignature(0, protocol.Signature{})
			block.Body.Slices = []protocol.Slice{{Source: source}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const memberCount = 7
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior("")
			p.faultPeriod, p.epochDuration, p.roundTrip = 12*time.Second, 24*time.Hour, 8*time.Millisecond
			attacked := &p.shards[0]
			attacked.stakes, attacked.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
			attacked.behaviors = make([]byzantine.Name, memberCount)
			w := newWorld(p, nil)
			s := w.shards[0]
			for _, h := range w.hosts {
				h.installSigner(true)
				h.startProcess()
			}
			w.RunFor(3500 * time.Millisecond)
			leader, _ := s.findLeader()
			victim := s.validators[memberCount-1]
			require.NotSame(t, leader, victim)
			forger := &resultForger{Network: leader.process.network, victim: victim, modifyBlock: modifyBlock}
			leader.process.network = forger
			s.repeatAtRandom(100*time.Millisecond, func() { s.submitBatch(s.drawTransaction()) })
			hasForgedBlock := func() bool {
				stored := victim.process.replica.Chain()
				return slices.ContainsFunc(stored.ListPendingHashes(), func(hash protocol.Hash) bool {
					block := stored.GetPendingBlock(hash)
					return block.Header.Shard != s.id || (len(block.Body.Slices) > 0 && block.Body.Slices[0].Source.Header.Shard == 9)
				})
			}
			isStored := w.RunUntil(2*time.Second, hasForgedBlock)
			// A member of another shard that starts asks for the newest slices of its shard. The victim keeps its height meanwhile.
			w.network.addRule(w.Now()+time.Second, func(from, to *host) time.Duration {
				if to == victim && from.shard == s {
					return dropMessage
				}
				return 0
			})
			for _, h := range w.shards[1].validators {
				h.restartProcess(time.Millisecond)
			}
			w.RunFor(500 * time.Millisecond)
			require.NoError(t, victim.process.replica.Chain().Sync())
			victim.restartProcess(time.Millisecond)
			w.RunUntil(time.Second, func() bool { return w.violation != nil })
			require.Nil(t, w.violation)
			require.False(t, isStored)
			require.Greater(t, forger.forgedCount, 10)
		})
	}
}
