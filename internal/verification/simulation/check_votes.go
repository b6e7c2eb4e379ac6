package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// The checks in this file belong to FINALITY. They look at every vote that a replica sends, and add the
// votes that the Byzantine validators could sign, so they fail long before an actual fork would.

type viewKey struct{ epoch, view uint64 }

func compareViews(first, second viewKey) int {
	return cmp.Or(cmp.Compare(first.epoch, second.epoch), cmp.Compare(first.view, second.view))
}

// sentVotes holds the newest vote of each protocol.VoteKind.
type sentVotes [protocol.VoteFinalize + 1]protocol.Vote

// signedVote is one vote and a bit for each member index that has signed it.
type signedVote struct {
	vote       protocol.Vote
	signerMask uint64
}

type voteHistory struct {
	votes           map[viewKey][]*signedVote
	newestNotarized viewKey
	lastPayload     *byte // Identifies a payload that goes to several peers.
	lastMessage     *consensus.Message
}

func newVoteHistory() voteHistory {
	return voteHistory{votes: map[viewKey][]*signedVote{}}
}

func (v *voteHistory) addSigner(vote protocol.Vote, memberIndex int) {
	key := viewKey{vote.Epoch, vote.View}
	index := slices.IndexFunc(v.votes[key], func(known *signedVote) bool { return known.vote == vote })
	if index < 0 {
		index = len(v.votes[key])
		v.votes[key] = append(v.votes[key], &signedVote{vote: vote})
	}
	v.votes[key][index].signerMask |= 1 << memberIndex
}

func (v *voteHistory) hasBlockVote(key viewKey, hash protocol.Hash) bool {
	return slices.ContainsFunc(v.votes[key], func(known *signedVote) bool { return known.vote.HeaderHash == hash })
}

// observeMessage decodes and checks each consensus message as the replica built it, before any Byzantine behavior.
func (p *process) observeMessage(payload []byte) *consensus.Message {
	votes := &p.host.shard.votes
	if votes.lastPayload != &payload[0] {
		votes.lastPayload, votes.lastMessage = &payload[0], new(consensus.Message)
		requireSuccess(codec.Decode(payload, votes.lastMessage))
		p.checkMessage(votes.lastMessage)
	}
	return votes.lastMessage
}

func (p *process) checkMessage(message *consensus.Message) {
	h, s := p.host, p.host.shard
	for _, certificate := range message.Certificates {
		s.checkThreshold(h, certificate)
		if key := (viewKey{certificate.Vote.Epoch, certificate.Vote.View}); certificate.Vote.Kind == protocol.VoteNotarize &&
			compareViews(key, s.votes.newestNotarized) > 0 {
			s.votes.newestNotarized = key
			p.injectNotarizationFault()
		}
		for memberIndex := range certificate.ListSignatures() {
			s.votes.addSigner(certificate.Vote, memberIndex)
		}
	}
	if len(message.Certificates) == 1 && len(message.Votes) == 0 && message.Proposal == nil && message.ProbeReply == nil {
		p.injectPublicationFault(&message.Certificates[0].Vote)
	}
	if message.Result != nil && message.Result.Majority != nil {
		s.countEvent("majority")
	}
	if len(message.Votes) > 0 || message.Proposal != nil {
		s.logEvent("%s sends in epoch %d, view %d: %s", h, message.Sender.Epoch, message.Sender.View, messageSummary{message})
	}
	if h.isByzantine() {
		return
	}
	for index := range message.Votes {
		p.observeVote(message.Votes[index].Vote)
	}
	if message.Proposal != nil {
		p.checkFence(viewKey{message.Sender.Epoch, message.Sender.View}, false)
	}
}

// isRestartVote reports whether vote is the one that the host's restart order determines.
func (h *host) isRestartVote(vote *protocol.Vote) bool {
	order := h.restartOrder
	return order != nil && *vote == protocol.Vote{
		Network: order.Network, Shard: order.Shard, Epoch: order.Epoch, View: order.Counter.GetView(),
		Kind: protocol.VoteNotarize, ParentView: order.BlockView, HeaderHash: order.BlockHash,
	}
}

// checkFence checks that a process only nullifies, or repeats its restart vote, in the views that earlier ones may have used.
func (p *process) checkFence(key viewKey, isRepeatable bool) {
	if signed := &p.host.restartVote; !isRepeatable && key.epoch == signed.Epoch && key.view < signed.View {
		p.checkWithdrawal()
	}
	h, inheritedView := p.host, p.inheritedViews[key.epoch]
	h.shard.checkFact(TagFinality, isRepeatable || h.mayEquivocate || key.view > inheritedView,
		"%s is active in view %d of epoch %d, but signed in view %d before its restart", h, key.view, key.epoch, inheritedView)
	h.signedViews[key.epoch] = max(h.signedViews[key.epoch], key.view)
}

// checkWithdrawal checks that a host votes below its restart vote only once the shard has notarized a view that the order skips.
// The fence of its earlier votes still holds.
func (p *process) checkWithdrawal() {
	h, signed, notarized := p.host, p.host.restartVote, p.host.shard.votes.newestNotarized
	h.shard.checkFact(TagFinality, h.mayEquivocate || notarized.epoch > signed.Epoch || ceremony.AbandonsView(&signed, notarized.view),
		"%s votes below its restart vote of view %d, which the shard has not bypassed", h, signed.View)
	h.signedViews[signed.Epoch], h.restartVote = h.viewBeforeRestart, protocol.Vote{}
	p.inheritedViews[signed.Epoch] = h.viewBeforeRestart
	h.newestVotes[protocol.VoteNotarize], p.newestVotes[protocol.VoteNotarize] = protocol.Vote{}, protocol.Vote{}
}

func (p *process) observeVote(vote protocol.Vote) {
	h, s := p.host, p.host.shard
	memberIndex := slices.Index(s.committees[vote.Epoch].Directory.NodeKeys, h.id)
	if vote.Kind == protocol.VoteNullify && !h.mayEquivocate {
		s.checkNullify(h, viewKey{vote.Epoch, vote.View}, memberIndex)
		h.nullifiedViews[vote.Epoch] = max(h.nullifiedViews[vote.Epoch], vote.View)
	}
	if vote.Kind == protocol.VoteFinalize && !h.mayEquivocate {
		s.checkLock(h, &vote, memberIndex)
	}
	if vote.Kind == protocol.VoteNotarize {
		p.recordVotedBlock(vote)
	}
	s.votes.addSigner(vote, memberIndex)
	if h.isRestartVote(&vote) && vote != h.restartVote {
		h.restartVote, h.viewBeforeRestart = vote, h.signedViews[vote.Epoch]
	}
	p.checkFence(viewKey{vote.Epoch, vote.View}, vote.Kind == protocol.VoteNullify || h.isRestartVote(&vote))
	for _, newest := range [...]*protocol.Vote{&p.newestVotes[vote.Kind], &h.newestVotes[vote.Kind]} {
		if compareViews(viewKey{vote.Epoch, vote.View}, viewKey{newest.Epoch, newest.View}) > 0 {
			*newest = vote
		}
	}
	// Only a restart excuses both votes in one view.
	nullify := &p.newestVotes[protocol.VoteNullify]
	finalize := &p.newestVotes[protocol.VoteFinalize]
	s.checkFact(TagFinality, nullify.View == 0 || nullify.Epoch != finalize.Epoch || nullify.View != finalize.View,
		"%s signs nullify and finalize in view %d of epoch %d", h, vote.View, vote.Epoch)
}

// listTermVotes returns the votes from the view of key to the last one of its term that has any.
func (v *voteHistory) listTermVotes(key viewKey) (votes []*signedVote) {
	for term := consensus.GetTerm(key.view); consensus.GetTerm(key.view) == term && len(v.votes[key]) > 0; key.view++ {
		votes = append(votes, v.votes[key]...)
	}
	return votes
}

// checkNullify checks that a nullify vote covers a finalize vote of its signer only once others have kept the rest of the term
// from being finalized.
func (s *shard) checkNullify(h *host, key viewKey, memberIndex int) {
	hasFinalized, nullifierMask := false, s.getFaultyMask(key.epoch)
	for _, signed := range s.votes.listTermVotes(key) {
		hasFinalized = hasFinalized || (signed.vote.Kind == protocol.VoteFinalize && signed.signerMask>>memberIndex&1 == 1)
		if signed.vote.Kind == protocol.VoteNullify && signed.vote.View == key.view {
			nullifierMask |= signed.signerMask
		}
	}
	if hasFinalized {
		s.checkFact(TagFinality, !hasQuorum(&s.committees[key.epoch].Document, func(index int) bool { return nullifierMask>>index&1 == 0 }),
			"%s nullifies from view %d of epoch %d on, where it voted to finalize, before a third of the stake has", h, key.view, key.epoch)
	}
}

// checkLock checks that a validator finalizes a view that its own nullify vote covers only after a finalization at or above that
// vote's view, which needs no vote of its own.
func (s *shard) checkLock(h *host, vote *protocol.Vote, memberIndex int) {
	lockedView := h.nullifiedViews[vote.Epoch]
	if lockedView == 0 || lockedView >= vote.View || consensus.GetTerm(lockedView) != consensus.GetTerm(vote.View) {
		return
	}
	isUnlocked := slices.ContainsFunc(s.votes.listTermVotes(viewKey{vote.Epoch, lockedView}), func(signed *signedVote) bool {
		return signed.vote.Kind == protocol.VoteFinalize && s.canFormCertificate(vote.Epoch, signed.signerMask&^(1<<memberIndex))
	})
	s.checkFact(TagFinality, isUnlocked,
		"%s finalizes view %d of epoch %d, but is locked since view %d", h, vote.View, vote.Epoch, lockedView)
}

// canFormCertificate reports whether the signers and the faulty members of epoch are a quorum.
func (s *shard) canFormCertificate(epoch, signerMask uint64) bool {
	signerMask |= s.getFaultyMask(epoch)
	return hasQuorum(&s.committees[epoch].Document, func(index int) bool { return signerMask>>index&1 == 1 })
}

// getFaultyMask returns a bit for each faulty member of epoch.
func (s *shard) getFaultyMask(epoch uint64) (mask uint64) {
	for index, id := range s.committees[epoch].Directory.NodeKeys {
		if s.hostsByID[id][0].isFaulty() {
			mask |= 1 << index
		}
	}
	return mask
}

// checkVoteHistory checks that no set of the votes could form conflicting certificates.
func (s *shard) checkVoteHistory() {
	var finalized, nullified viewKey
	for _, key := range slices.SortedFunc(maps.Keys(s.votes.votes), compareViews) {
		if key.epoch >= uint64(len(s.committees)) {
			continue // The threshold checker has reported this.
		}
		certified := s.checkViewVotes(key)
		if notarized := certified[protocol.VoteNotarize]; notarized.View != 0 && finalized.epoch == key.epoch {
			s.checkFact(TagFinality, notarized.ParentView >= finalized.view,
				"shard %d can notarize view %d of epoch %d on view %d, and finalize view %d",
				s.id, key.view, key.epoch, notarized.ParentView, finalized.view)
		}
		if certified[protocol.VoteNullify].View != 0 {
			nullified = key
		}
		if certified[protocol.VoteFinalize].View != 0 {
			isCovered := nullified.view != 0 && nullified.epoch == key.epoch &&
				consensus.GetTerm(nullified.view) == consensus.GetTerm(key.view)
			s.checkFact(TagFinality, !isCovered, "shard %d can finalize view %d of epoch %d, and nullify its term from view %d on",
				s.id, key.view, key.epoch, nullified.view)
			finalized = key
		}
	}
}

// checkViewVotes returns the votes of a view that could be certified.
func (s *shard) checkViewVotes(key viewKey) (certified sentVotes) {
	faultyMask := s.getFaultyMask(key.epoch)
	var notarizerMask uint64
	for _, signed := range s.votes.votes[key] {
		if signed.vote.Kind == protocol.VoteNotarize {
			s.checkFact(TagFinality, notarizerMask&signed.signerMask&^faultyMask == 0,
				"an honest validator of shard %d notarizes two blocks in view %d of epoch %d", s.id, key.view, key.epoch)
			notarizerMask |= signed.signerMask
		}
		if s.canFormCertificate(key.epoch, signed.signerMask) {
			certified[signed.vote.Kind] = signed.vote
		}
	}
	return certified
}

// messageSummary formats the proposal and the votes of a message for the trace.
type messageSummary struct{ *consensus.Message }

func (m messageSummary) String() (text string) {
	if m.Proposal != nil {
		text = fmt.Sprintf("proposal(parent %d) ", m.Proposal.ParentView)
	}
	for _, signed := range m.Votes {
		text += fmt.Sprintf("%s(%d) ", [...]string{"", "notarize", "nullify", "finalize"}[signed.Vote.Kind], signed.Vote.View)
	}
	return text
}
