package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// A member that cannot execute in time stores blocks without executing them. The first notarize votes of over half of the stake include
// that of an honest member that has executed the block. So a member that is shown such votes builds and stores the block, and casts the
// same vote under the same conditions as after an execution.

// trailingProposalCount is the number of unexecuted proposals from which a member asks for majorities.
const trailingProposalCount = 4

// Majority lets a member that holds a proposal store its block.
type Majority struct {
	Votes  protocol.Certificate // Notarize votes of over half of the stake, which need not be a quorum.
	Result []byte               // See Execution.EncodeResult.
}

func (m *Majority) code(c *codec.Codec) {
	m.Votes.Code(c)
	c.Bytes(&m.Result, MaxProposalBytes)
}

// ownBlock is the newest block that this validator has proposed and executed.
type ownBlock struct {
	vote         protocol.Vote
	encodeResult func() []byte
	majorityAt   time.Time // When its votes first held over half of the stake.
	isSent       []bool    // By member index.
}

func (s *epochState) isMajority(stake uint64) bool { return stake > s.totalStake/2 }

// isStoring reports whether this validator asks leaders for majorities.
func (s *epochState) isStoring() bool {
	return s.isLagging || s.hasStoredLastBlock || len(s.proposals) >= trailingProposalCount
}

// sendMajority sends the majority for this leader's block to the members that ask for it. It goes to every member that has not voted
// once the quorum has been missing for half a term timeout.
func (e *Engine) sendMajority(now time.Time) {
	epoch, own := e.epoch, e.epoch.ownBlock
	if own == nil {
		return
	}
	votes, isOverdue := e.findOwnVotes(now, own)
	if epoch.view != own.vote.View {
		epoch.ownBlock = nil
	}
	if votes == nil {
		return
	}
	var recipientIndexes []int
	for index := range epoch.members {
		isRecipient := epoch.members[index].status.IsStoring || isOverdue
		if isRecipient && index != epoch.selfIndex && !own.isSent[index] && votes.entries[index].vote == nil {
			recipientIndexes = append(recipientIndexes, index)
		}
	}
	if len(recipientIndexes) == 0 {
		return
	}
	if e.verifyTally(now, votes, &own.vote); !epoch.isMajority(epoch.sumCountedStake(votes, &own.vote)) {
		return
	}
	payload := e.encodeMessage(&Message{Majority: &Majority{Votes: *votes.buildCertificate(&own.vote), Result: own.encodeResult()}})
	for _, index := range recipientIndexes {
		own.isSent[index] = true
		e.config.Network.Send(epoch.members[index].id, peer.TopicConsensus, payload)
	}
}

// findOwnVotes returns the notarize votes of the view of own, or nil unless a majority is for that block.
func (e *Engine) findOwnVotes(now time.Time, own *ownBlock) (votes *tally, isOverdue bool) {
	epoch := e.epoch
	if state := epoch.views[own.vote.View]; state != nil {
		votes = state.tallies[protocol.VoteNotarize]
	}
	if votes == nil || !epoch.isMajority(votes.stake) || !epoch.isMajority(epoch.sumCountedStake(votes, &own.vote)) {
		return nil, false
	}
	if own.majorityAt.IsZero() {
		own.majorityAt = now
	}
	return votes, epoch.view == own.vote.View && e.pollDeadline(now, own.majorityAt.Add(e.timing.getTermTimeout()/2))
}

// queueMajority keeps the leader's first majority for a proposal that has not been executed.
func (s *epochState) queueMajority(majority *Majority) {
	index := slices.IndexFunc(s.proposals, func(proposal *pendingProposal) bool { return proposal.view == majority.Votes.Vote.View })
	if index >= 0 && !s.proposals[index].hasReceivedMajority {
		s.proposals[index].majority, s.proposals[index].hasReceivedMajority = majority, true
	}
}

// verifyMajority checks that over half of the stake has voted for a block of proposal, unless a certificate already names that block.
func (e *Engine) verifyMajority(proposal *pendingProposal) error {
	epoch, votes := e.epoch, &proposal.majority.Votes
	if votes.Vote.ParentView != proposal.ParentView {
		return fmt.Errorf("%w: the majority has parent view %d, expected %d", ErrInvalidMessage, votes.Vote.ParentView, proposal.ParentView)
	}
	certificate := epoch.getBlockCertificate(proposal.view)
	if proposal.isMajorityVerified || (certificate != nil && certificate.Vote.HeaderHash == votes.Vote.HeaderHash) {
		return nil
	}
	var items []signature.Item
	encodedVote, stake := codec.Encode(&votes.Vote), uint64(0)
	for index, signed := range votes.ListSignatures() {
		if index >= len(epoch.members) {
			return fmt.Errorf("%w: signer %d in a committee of %d", ErrInvalidMessage, index, len(epoch.members))
		}
		stake += epoch.members[index].stake
		items = append(items, epoch.committee.Document.Members[index].ConsensusKey.NewBatchItem(encodedVote, signed))
	}
	if !epoch.isMajority(stake) || len(e.config.FindInvalidSignatures(items)) > 0 {
		return fmt.Errorf("%w: the majority has an invalid signature, or only %d of %d stake", ErrInvalidMessage, stake, epoch.totalStake)
	}
	proposal.isMajorityVerified = true
	return nil
}

// storeProposal stores the block of proposal without executing it. It returns neither a header nor an error without a usable majority.
func (e *Engine) storeProposal(
	now time.Time, leader peer.ID, parentHash protocol.Hash, proposal *pendingProposal,
) (*protocol.Header, error) {
	if proposal.majority == nil {
		return nil, nil
	}
	var header *protocol.Header
	err := e.verifyMajority(proposal)
	if err == nil {
		header, err = e.config.Application.StoreProposal(now, leader, parentHash, proposal.Payload, proposal.majority)
	}
	if err != nil && !errors.Is(err, ErrNotReady) {
		e.config.Logger.Warn("majority rejected", "epoch", e.epoch.number, "view", proposal.view, "error", err)
		proposal.majority = nil
		return nil, nil
	}
	return header, err
}
