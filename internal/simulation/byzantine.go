package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// behaviour is how a Byzantine validator deviates during the fault period. Whatever it sends, the finality
// checker assumes that it has signed every vote.
type behaviour string

const (
	behaviourTwin         behaviour = "twin"         // Two processes with one key, each heard by some peers.
	behaviourEquivocator  behaviour = "equivocator"  // Proposes a different block to each half of the committee.
	behaviourDoubleVoter  behaviour = "double_voter" // Adds a conflicting vote to each of its votes.
	behaviourWithholder   behaviour = "withholder"   // Sends proposals and certificates late, or to some members only.
	behaviourForker       behaviour = "forker"       // Proposes a sibling of the notarized block, without a nullification.
	behaviourFastClock    behaviour = "fast_clock"   // Proposes block times a minute ahead.
	behaviourLiar         behaviour = "liar"         // Understates its view to probes, and overstates its progress otherwise.
	behaviourForger       behaviour = "forger"       // Sends certificates without a quorum of valid signatures.
	behaviourSliceForger  behaviour = "slice_forger" // Proposes replayed and forged slices.
	behaviourCorrupter    behaviour = "corrupter"    // Flips bits in messages of every topic, and replays old ones.
	maxRememberedMessages           = 64
)

var behaviours = []behaviour{
	behaviourTwin, behaviourEquivocator, behaviourDoubleVoter, behaviourWithholder, behaviourForker,
	behaviourFastClock, behaviourLiar, behaviourForger, behaviourSliceForger, behaviourCorrupter,
}

type tamperingState struct {
	// forgedSlice stays the same within forgedView, so that all members execute the same proposal.
	forgedSlice  *protocol.Slice
	forgedView   uint64
	lastProposal []byte
	sent         [peer.TopicCount][][]byte
}

// proposalPayload is the layout of a replica's proposal.
type proposalPayload struct {
	tag  [4]byte
	time protocol.Timestamp
	body protocol.Body
}

func (p *proposalPayload) Code(c *codec.Codec) {
	c.Fixed(p.tag[:])
	p.time.Code(c)
	p.body.Code(c)
}

func modifyProposal(message *consensus.Message, modify func(*proposalPayload)) {
	if message.Proposal != nil && len(message.Proposal.Payload) > 0 {
		var payload proposalPayload
		requireSuccess(codec.Decode(message.Proposal.Payload, &payload))
		modify(&payload)
		message.Proposal.Payload = codec.Encode(&payload)
	}
}

// startBehaviours assigns every peer to one or both processes of each twin, and stops one at the end.
func (s *shard) startBehaviours() {
	for _, validator := range s.validators {
		if validator.isByzantine() {
			s.countEvent("behaviour " + string(validator.behaviour))
		}
		twins := s.hostsByID[validator.id]
		if len(twins) < 2 || twins[0] != validator {
			continue
		}
		var hidden [64]*host // By host index: the twin that this host does not reach.
		assignPeers := func() {
			for index := range hidden {
				hidden[index] = drawElement(s.random, twins[0], twins[1], nil)
			}
		}
		assignPeers()
		s.repeatAtRandom(time.Second, assignPeers)
		s.network.addRule(s.plan.faultPeriod, func(from, to *host) time.Duration {
			if hidden[from.index%len(hidden)] == to || hidden[to.index%len(hidden)] == from {
				return dropMessage
			}
			return 0
		})
		s.RunAt(s.plan.faultPeriod, twins[1].retire)
	}
}

// applyBehaviour returns what the process sends instead of payload.
func (p *process) applyBehaviour(to peer.ID, topic peer.Topic, payload []byte) [][]byte {
	h, s := p.host, p.host.shard
	switch {
	case !h.isByzantine() || !s.isFaultPeriod():
		return [][]byte{payload}
	case h.behaviour == behaviourCorrupter:
		return p.corruptMessage(topic, payload)
	case topic != peer.TopicConsensus:
		return [][]byte{payload}
	}
	message := new(consensus.Message)
	requireSuccess(codec.Decode(payload, message))
	switch h.behaviour {
	case behaviourEquivocator:
		modifyProposal(message, func(proposal *proposalPayload) { proposal.time += protocol.Timestamp(s.random.IntN(2)) })
	case behaviourDoubleVoter:
		h.addConflictingVote(message)
	case behaviourWithholder:
		if (message.Proposal != nil || len(message.Certificates) > 0) && s.random.IntN(2) == 0 {
			s.RunAfter(drawDuration(s.random, 300*time.Millisecond, 3*time.Second), func() {
				s.network.transmitMessage(p, to, topic, payload)
			})
			return nil
		}
	case behaviourForker:
		p.proposeSibling(message)
	case behaviourFastClock:
		modifyProposal(message, func(proposal *proposalPayload) { proposal.time = proposal.time.Add(time.Minute) })
	case behaviourLiar:
		s.falsifyStatus(message)
	case behaviourForger:
		h.addForgedCertificate(message)
	case behaviourSliceForger:
		modifyProposal(message, func(proposal *proposalPayload) { p.addForgedSlice(message.Sender.View, proposal) })
	default:
	}
	return [][]byte{codec.Encode(message)}
}

// proposeSibling reacts to its own finalize vote, so that its proposal arrives before the finalization.
func (p *process) proposeSibling(message *consensus.Message) {
	s, sender := p.host.shard, message.Sender
	if message.Proposal != nil {
		p.tampering.lastProposal = message.Proposal.Payload
	}
	if len(message.Votes) == 0 || message.Votes[0].Vote.Kind != protocol.VoteFinalize {
		return
	}
	sibling := &consensus.Message{
		Sender:   sender,
		Proposal: &consensus.Proposal{ParentView: message.Votes[0].Vote.ParentView, Payload: p.tampering.lastProposal},
	}
	modifyProposal(sibling, func(proposal *proposalPayload) { proposal.time = protocol.NewTimestamp(p.host.getTime()) })
	for _, id := range s.getCommittee().Directory.NodeKeys {
		s.network.transmitMessage(p, id, peer.TopicConsensus, codec.Encode(sibling))
	}
}

func (p *process) corruptMessage(topic peer.Topic, payload []byte) [][]byte {
	random, sent := p.host.shard.random, &p.tampering.sent[topic]
	if len(*sent) < maxRememberedMessages {
		*sent = append(*sent, payload)
	}
	switch random.IntN(4) {
	case 0:
		corrupted := slices.Clone(payload)
		corrupted[random.IntN(len(corrupted))] ^= 1 << random.IntN(8)
		return [][]byte{corrupted}
	case 1:
		return [][]byte{drawElement(random, *sent...), payload}
	}
	return [][]byte{payload}
}

func (h *host) addConflictingVote(message *consensus.Message) {
	if len(message.Votes) != 1 {
		return
	}
	vote := message.Votes[0].Vote
	if vote.Kind == protocol.VoteNotarize {
		vote.HeaderHash[0]++
	} else {
		vote.Kind, vote.ParentView, vote.HeaderHash = protocol.VoteNullify, 0, protocol.Hash{}
	}
	message.Votes = append(message.Votes, consensus.SignedVote{
		Vote:      vote,
		Signature: h.getConsensusKey(vote.Epoch).Sign(codec.Encode(&vote)),
	})
}

func (s *shard) falsifyStatus(message *consensus.Message) {
	switch sender := &message.Sender; {
	case message.ProbeReply != nil:
		*sender = consensus.SenderStatus{Epoch: sender.Epoch, View: 1, FirstActiveView: 1}
		message.Certificates, message.Votes, message.ProbeReply.IsLogComplete = nil, nil, true
	case message.Proposal == nil && len(message.Votes) == 0 && len(message.Certificates) == 0:
		sender.Epoch += uint64(s.random.IntN(3))
		sender.View, sender.FinalizedView = sender.View+1000, sender.FinalizedView+1000
	}
}

// addForgedCertificate attaches a certificate that holds either too few signers or copies of one signature.
func (h *host) addForgedCertificate(message *consensus.Message) {
	s, sender := h.shard, &message.Sender
	if s.random.IntN(4) > 0 || sender.Epoch >= uint64(len(s.committees)) {
		return
	}
	forged := &protocol.Certificate{
		Vote: protocol.Vote{Network: s.networkID, Shard: s.id, Epoch: sender.Epoch, View: sender.View, Kind: protocol.VoteNullify},
	}
	key := h.getConsensusKey(sender.Epoch)
	signed, isPadded := key.Sign(codec.Encode(&forged.Vote)), s.random.IntN(2) == 0
	for index, member := range s.committees[sender.Epoch].Document.Members {
		if isPadded || member.ConsensusKey == key.PublicKey() {
			forged.AddSignature(index, signed)
		}
	}
	message.Certificates = append(message.Certificates, forged)
}

func (p *process) addForgedSlice(view uint64, proposal *proposalPayload) {
	state := &p.tampering
	if state.forgedView != view {
		state.forgedView = view
		state.forgedSlice = p.host.shard.forgeSlice(p.replica.Chain().State().Head())
	}
	if state.forgedSlice != nil {
		proposal.body.Slices = slices.Insert(proposal.body.Slices, 0, *state.forgedSlice)
	}
}
