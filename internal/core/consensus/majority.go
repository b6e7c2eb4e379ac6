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

// A member that cannot execute in time builds each block from its proposal and the leader's Result, and stores it. If the quorum needs
// its vote, the Result comes with a majority: the notarize votes of over half of the stake. The first majority of a block includes the
// vote of an honest member that has executed it. So the member casts the same vote, under the same conditions as after an execution.

// trailingProposalCount is the number of queued proposals from which a member requests results.
const trailingProposalCount = 4

// Result describes the block that the execution of a proposal has given.
type Result struct {
	View    uint64
	Header  protocol.Header
	Details []byte // See Execution.EncodeDetails.
	// Majority is nil, or holds notarize votes for the block with over half of the stake.
	Majority *protocol.Certificate
}

func (r *Result) code(c *codec.Codec) {
	c.Varint(&r.View)
	r.Header.Code(c)
	c.Bytes(&r.Details, MaxProposalBytes)
	codec.Optional(c, &r.Majority, (*protocol.Certificate).Code)
}

// ownBlock is a block that this validator has proposed and executed.
type ownBlock struct {
	vote          protocol.Vote
	header        protocol.Header
	encodeDetails func() []byte
}

func (s *epochState) isMajority(stake uint64) bool { return stake > s.totalStake/2 }

// isStoring reports whether this validator requests results.
func (e *Engine) isStoring() bool {
	epoch := e.epoch
	return epoch.isMember() && (e.isShortOfCPU() || epoch.isLagging || len(epoch.proposals) >= trailingProposalCount)
}

// pollResult reports whether this validator leaves proposal unexecuted until the leader's heartbeat, because it is short of CPU time and
// the members that are not hold a majority. An execution would block the event loop when the result arrives.
func (e *Engine) pollResult(now time.Time, proposal *pendingProposal) (isWaiting bool) {
	epoch := e.epoch
	if !e.isShortOfCPU() || proposal.hasReceivedResult || epoch.getLeaderIndex(proposal.view) == epoch.selfIndex {
		return false
	}
	return e.hasFastMajority() && !e.pollDeadline(now, proposal.receivedAt.Add(leaderHeartbeatInterval))
}

// recordOwnBlock runs after the execution of this validator's own proposal.
func (e *Engine) recordOwnBlock(proposal *pendingProposal, execution *Execution, hash protocol.Hash) {
	epoch := e.epoch
	epoch.ownBlocks = append(epoch.ownBlocks, &ownBlock{
		vote:   e.newVote(proposal.view, protocol.VoteNotarize, proposal.ParentView, hash),
		header: *execution.Header, encodeDetails: execution.EncodeDetails,
	})
	epoch.ownBlocks = slices.Delete(epoch.ownBlocks, 0, max(0, len(epoch.ownBlocks)-maxOwnBlocks))
}

// sendResults sends each result of this leader at most once to each member. It precedes the next proposal, whose write it shares.
func (e *Engine) sendResults(now time.Time) {
	epoch := e.epoch
	if len(epoch.ownBlocks) == 0 {
		return
	}
	newest := epoch.ownBlocks[len(epoch.ownBlocks)-1]
	if certificate := epoch.getCertificate(newest.vote.View, protocol.VoteNotarize); certificate != nil && epoch.needsMajorities {
		epoch.needsMajorities = epoch.sumStake(func(index int) bool {
			return epoch.members[index].majorityView == newest.vote.View && certificate.HasSigner(index)
		}) > 0
	}
	for index := range epoch.members {
		member := &epoch.members[index]
		if member.status.FirstResultView == 0 {
			continue
		}
		for _, own := range epoch.ownBlocks {
			if view := own.vote.View; view >= member.status.FirstResultView && view > member.resultView && view <= epoch.notarizedView {
				member.resultView = view
				e.sendMessage(member.id, &Message{Result: &Result{View: view, Header: own.header, Details: own.encodeDetails()}})
			}
		}
	}
	if newest.vote.View == epoch.view {
		e.sendMajority(now, newest)
	}
}

// sendMajority sends the majority of the current view to members that have not voted. It goes to all of them in the first view of a
// term, and with the heartbeat of a view that still lacks its quorum. From then on, and from a new request on, it goes at once to those
// that request results, until a notarization needs none of them.
func (e *Engine) sendMajority(now time.Time, own *ownBlock) {
	epoch, view := e.epoch, own.vote.View
	votes := epoch.ensureView(view).tallies[protocol.VoteNotarize]
	if votes == nil || !epoch.isMajority(votes.stake) {
		return
	}
	isForAll := IsFirstView(view) || e.pollDeadline(now, epoch.round.proposalAt.Add(leaderHeartbeatInterval))
	var recipients []*memberState
	for index := range epoch.members {
		member := &epoch.members[index]
		isRecipient := isForAll || (epoch.needsMajorities && member.status.FirstResultView != 0)
		if isRecipient && index != epoch.selfIndex && member.majorityView < view && votes.entries[index].vote == nil {
			recipients = append(recipients, member)
		}
	}
	if len(recipients) == 0 || !epoch.isMajority(epoch.sumCountedStake(votes, &own.vote)) {
		return
	}
	if e.verifyTally(now, votes, &own.vote); !epoch.isMajority(epoch.sumCountedStake(votes, &own.vote)) {
		return
	}
	peer.T("sendmaj v=%d n=%d", view%(1<<20), len(recipients))
	epoch.needsMajorities = true
	result := &Result{View: view, Header: own.header, Details: own.encodeDetails(), Majority: votes.buildCertificate(&own.vote)}
	for _, member := range recipients {
		if member.majorityView = view; member.status.FirstResultView != 0 {
			member.resultView = view
		}
		e.sendMessage(member.id, &Message{Result: result})
	}
}

// validateResult checks what needs no signature.
func (e *Engine) validateResult(memberIndex int, result *Result) error {
	if result.View == 0 || e.epoch.getLeaderIndex(result.View) != memberIndex {
		return fmt.Errorf("%w: member %d may not send the result of view %d", ErrInvalidMessage, memberIndex, result.View)
	}
	return nil
}

// queueResult keeps the leader's first result for a queued proposal.
func (s *epochState) queueResult(result *Result) {
	peer.T("gotresult v=%d maj=%t bytes=%d", result.View%(1<<20), result.Majority != nil, len(result.Details))
	if proposal := s.findProposal(result.View); proposal != nil && !proposal.hasReceivedResult {
		proposal.result, proposal.hasReceivedResult = result, true
	}
	if result.Majority != nil && result.View <= s.view {
		s.majorityView = max(s.majorityView, result.View)
	}
}

// isNotarized reports whether view has a notarization, which this validator may have skipped. Within a term, each notarized view
// extends the previous one.
func (s *epochState) isNotarized(view uint64) bool {
	return s.getBlockCertificate(view) != nil || (view < s.notarizedView && GetTerm(view) == GetTerm(s.notarizedView))
}

// verifyMajority checks that over half of the stake has voted for the block of proposal.result, as a child of parentHash.
func (e *Engine) verifyMajority(proposal *pendingProposal, parentHash protocol.Hash) error {
	epoch, result := e.epoch, proposal.result
	expected := e.newVote(proposal.view, protocol.VoteNotarize, proposal.ParentView, protocol.HashValue(&result.Header))
	if result.Majority.Vote != expected || result.Header.ParentHash != parentHash {
		return fmt.Errorf("%w: the majority is not for a child of block %s in view %d", ErrInvalidMessage, parentHash, proposal.view)
	}
	if proposal.isMajorityVerified {
		return nil
	}
	var items []signature.Item
	encodedVote, stake := codec.Encode(&expected), uint64(0)
	for index, signed := range result.Majority.ListSignatures() {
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

// storeNotarizedProposal stores the block of a proposal for which this validator will not vote. It requires isResultCertified.
func (e *Engine) storeNotarizedProposal(now time.Time, proposal *pendingProposal) error {
	err := e.storeProposal(now, proposal, false)
	if err == nil {
		e.epoch.ensureView(proposal.view).isClosing = proposal.result.Header.IsClosing()
	}
	return e.discardInvalidResult(proposal, err)
}

// storeMajorityProposal stores the block of the current proposal, for which this validator may then vote.
func (e *Engine) storeMajorityProposal(now time.Time, proposal *pendingProposal, parentHash protocol.Hash) error {
	err := e.verifyMajority(proposal, parentHash)
	if err == nil {
		err = e.storeProposal(now, proposal, true)
	}
	return e.discardInvalidResult(proposal, err)
}

func (e *Engine) storeProposal(now time.Time, proposal *pendingProposal, isVoting bool) error {
	leader := e.epoch.members[e.epoch.getLeaderIndex(proposal.view)].id
	t0 := time.Now()
	fillShare, err := e.config.Application.StoreProposal(now, leader, proposal.Payload, proposal.result, isVoting)
	peer.T("stored v=%d voting=%t took=%d err=%v", proposal.view%(1<<20), isVoting, time.Since(t0).Milliseconds(), err)
	if err == nil {
		e.load.recordBlock(now, fillShare)
	}
	return err
}

// discardInvalidResult returns nil or ErrNotReady. After any other err, the next Tick executes proposal instead.
func (e *Engine) discardInvalidResult(proposal *pendingProposal, err error) error {
	if err == nil || errors.Is(err, ErrNotReady) {
		return err
	}
	e.config.Logger.Warn("result rejected", "epoch", e.epoch.number, "view", proposal.view, "error", err)
	proposal.result, e.nextTickAt = nil, e.tickedAt
	return ErrNotReady
}
