package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// Restart is the operator's consent to notarize, in View, the highest notarized block, that of BlockView. That certificate is the
// parent of the next proposal, so the views between need no nullification, and the logs need not cover them.
type Restart struct {
	Epoch, View, BlockView uint64
	BlockHash              protocol.Hash
}

func (r *Restart) code(c *codec.Codec) {
	c.Varint(&r.Epoch)
	c.Varint(&r.View)
	c.Varint(&r.BlockView)
	r.BlockHash.Code(c)
}

// restartTimeout is the time without a notarization after which the signer of an uncertified order asks for another.
const restartTimeout = 5 * time.Second

// Reasons for which a validator has not signed its Restart.
var (
	errRestartUnneeded      = errors.New("this validator is voting, so the shard needs no restart")
	errRestartAwaitsQuorum  = errors.New("it waits for members with more than 2/3 of the stake to reply")
	errRestartLacksBlocks   = errors.New("a certified block is missing, and the shard does not continue without it")
	errRestartSuperseded    = errors.New("this validator has signed a later order")
	errRestartAwaitsConsent = errors.New("this validator has consented, and waits until more than 2/3 of the stake has")
	errRestartAwaitsVotes   = errors.New("this validator has signed, and waits until more than 2/3 of the stake has")
)

type restartState struct {
	hasVoted bool
	err      error // Why the restart is not certified yet, or nil.
	retryAt  time.Time
	// isOverdue means that the shard is stalled, while a vote for an uncertified order keeps this validator from all others.
	isOverdue bool
}

// isRestartVoteOpen reports whether the log's newest vote is for a restart order whose notarization this validator lacks.
func (e *Engine) isRestartVoteOpen() bool {
	signer, epoch := &e.log.signer, e.epoch
	return signer.Epoch == epoch.number && ceremony.AbandonsView(&protocol.Vote{View: signer.View, ParentView: epoch.view - 1}, epoch.view)
}

// isBypassedVote reports whether vote is for a restart order that skips the highest notarized block.
func (s *epochState) isBypassedVote(vote *protocol.Vote) bool {
	return s.abandonsView(vote, s.notarizedView)
}

// abandonsView reports whether vote is for a restart order that skips view. The epoch's first block skips only from firstView on.
func (s *epochState) abandonsView(vote *protocol.Vote, view uint64) bool {
	return vote.Kind == protocol.VoteNotarize &&
		ceremony.AbandonsView(&protocol.Vote{View: vote.View, ParentView: max(vote.ParentView, s.firstView-1)}, view)
}

// recordBypass takes a reply to the current probe. A member that is active below the order's view has not signed the order, and one
// that has notarized a later block than the order's never will.
func (e *Engine) recordBypass(memberIndex int, reply *Message) {
	epoch, orderView := e.epoch, e.log.signer.View
	if !e.isRestartVoteOpen() || !reply.Sender.isActiveIn(reply.Sender.View) || reply.Sender.View >= orderView {
		return
	}
	epoch.members[memberIndex].hasBypassed = slices.ContainsFunc(reply.Certificates, func(certificate *protocol.Certificate) bool {
		return certificate.Vote.Kind != protocol.VoteNullify && certificate.Vote.View > epoch.signedBlockView
	})
	if protocol.IsQuorum(epoch.sumStake(func(index int) bool { return epoch.members[index].hasBypassed }), epoch.totalStake) {
		e.withdrawRestartVote()
	}
}

// withdrawRestartVote runs once a quorum has bypassed the order, which can then never be certified. The log does not say what this
// validator signed before the order, so it recovers like one that has lost its log.
func (e *Engine) withdrawRestartVote() {
	e.config.Logger.Warn("the shard has continued without the restart order that this validator has signed", "view", e.log.signer.View)
	e.log.signer, e.log.isDirty = signerState{Epoch: e.epoch.number}, true
	e.recovery, e.restart = recoveryState{}, restartState{}
	for index := range e.epoch.members {
		e.epoch.members[index].hasBypassed = false
	}
}

// AddStoredNotarization applies a notarization that an earlier process passed to Application.StoreNotarization. It ignores one of
// another epoch.
func (e *Engine) AddStoredNotarization(now time.Time, notarization *protocol.Certificate) {
	e.followTip(now)
	if vote := &notarization.Vote; e.belongsToEpoch(vote) && vote.View > e.epoch.notarizedView && vote.View >= e.epoch.firstView {
		e.addCertificate(now, notarization, e.config.Self)
	}
}

// advanceRestart consents to Config.Restart once it may, signs it once a quorum consents, and repeats the vote until a quorum has
// signed. A signature excludes every vote below the order's view, whereas a consent binds nobody.
func (e *Engine) advanceRestart(now time.Time) {
	order, state, epoch := e.config.Restart, &e.restart, e.epoch
	state.isOverdue = e.isRestartVoteOpen() && now.Sub(peer.PickLatest(epoch.notarizedAt, e.startedAt)) > restartTimeout
	if order == nil {
		return
	}
	if epoch.number > order.Epoch || (epoch.number == order.Epoch && epoch.view > order.View) {
		// Only the views above the order's matter from now on. If one of them is certified, an earlier process may have voted there.
		if state.hasVoted && epoch.number == order.Epoch && epoch.view == order.View+1 {
			e.log.setComplete(true)
		}
		if signer := &e.log.signer; signer.Epoch == order.Epoch && signer.View >= order.View {
			e.config.IsCopied, e.hasGatewayResponse = false, true // The order may name a witness as lost.
		}
		*state = restartState{}
		return
	}
	if !e.pollDeadline(now, state.retryAt) {
		return
	}
	state.retryAt = now.Add(e.timing.getGracePeriod())
	if !state.hasVoted {
		if state.err = e.checkRestart(now); state.err == nil {
			state.err = errRestartAwaitsConsent
			e.broadcastMessage(now, &Message{Consent: order})
			if e.hasConsentingQuorum(now) {
				e.castRestartVote()
			}
		}
	} else if view := epoch.views[order.View]; view != nil && view.tallies[protocol.VoteNotarize] != nil {
		if durable := view.tallies[protocol.VoteNotarize].entries[epoch.selfIndex].vote; durable != nil {
			e.broadcastMessage(now, &Message{Votes: []SignedVote{*durable}, Consent: order})
		}
	}
}

func (e *Engine) hasConsentingQuorum(now time.Time) bool {
	epoch, oldest := e.epoch, now.Add(-activeReplyTimeout-e.timing.getGracePeriod())
	return protocol.IsQuorum(epoch.sumStake(func(index int) bool {
		return index == epoch.selfIndex || epoch.members[index].consentedAt.After(oldest)
	}), epoch.totalStake)
}

func (e *Engine) checkRestart(now time.Time) error {
	order, epoch := e.config.Restart, e.epoch
	switch {
	case epoch.number < order.Epoch || e.log.isAheadOf(epoch.number) || epoch.hasSuccessor || epoch.committedView < epoch.finalizedView:
		return errRestartLacksBlocks
	case epoch.key == nil:
		return fmt.Errorf("this validator cannot vote in epoch %d", epoch.number)
	case e.recovery.phase >= PhaseActive:
		return errRestartUnneeded
	case e.recovery.phase == PhaseProbing && !e.recovery.isWitnessed:
		return errRestartAwaitsQuorum
	case epoch.notarizedView != order.BlockView:
		return fmt.Errorf("the order names view %d, but the highest notarized block is that of view %d",
			order.BlockView, epoch.notarizedView)
	case GetTerm(order.View) < GetTerm(epoch.view)+fenceTerms || order.View < e.log.signer.View:
		return errRestartSuperseded
	}
	if header, _ := e.loadParent(now, order.BlockView); header == nil ||
		e.config.Application.LoadHeader(now, order.BlockHash, e.selectSource(now, e.config.Self)) == nil {
		return errRestartLacksBlocks
	}
	return e.config.Application.CheckRestart(now)
}

func (e *Engine) castRestartVote() {
	order := e.config.Restart
	if e.log.signer.View == order.View { // An earlier process has signed it, and the order determines the vote.
		e.log.signer.KindMask = 0
	}
	e.config.Logger.Warn("signing the restart order", "epoch", order.Epoch, "view", order.View, "block", order.BlockHash)
	e.restart.hasVoted, e.restart.err, e.epoch.signedBlockView = true, errRestartAwaitsVotes, order.BlockView
	e.earlyMessages = earlyMessageBuffer{} // They are of an epoch that the order reverts.
	e.recovery.raiseFence(order.View)      // The block may be final already, so nobody votes finalize in that view.
	e.castVote(order.View, protocol.VoteNotarize, order.BlockView, order.BlockHash)
}

// isRestartView reports whether view is that of Config.Restart.
func (e *Engine) isRestartView(view uint64) bool {
	order := e.config.Restart
	return order != nil && order.Epoch == e.epoch.number && order.View == view
}

// IsAbandoned reports whether a restart order has voided a certificate for vote, so that it must not commit its block.
func (e *Engine) IsAbandoned(vote *protocol.Vote) bool {
	if vote.Epoch > e.epoch.number {
		tip := e.config.Application.GetTip()
		return vote.View < tip.getFirstView()
	}
	return e.belongsToEpoch(vote) && e.isAbandonedVote(vote)
}

func (e *Engine) isAbandonedVote(vote *protocol.Vote) bool {
	return e.isAbandonedView(vote.View) || e.isSupersededClosing(vote)
}

// isSupersededClosing reports whether vote finalizes a closing block below the view of a signed or certified order that names it.
// The view of the closing certificate decides where the next epoch begins, so the signers of a later one must not use this one.
func (e *Engine) isSupersededClosing(vote *protocol.Vote) bool {
	if vote.Kind != protocol.VoteFinalize || e.config.IsClosingBlock == nil || !e.config.IsClosingBlock(vote.HeaderHash) {
		return false
	}
	if order := e.config.Restart; order != nil && order.BlockHash == vote.HeaderHash && vote.View < order.View &&
		e.isSkippedByOwnVote(order.View-1) {
		return true
	}
	for view, state := range e.epoch.views {
		notarization := state.certificates[protocol.VoteNotarize]
		if notarization != nil && view > vote.View && notarization.Vote.HeaderHash == vote.HeaderHash &&
			e.epoch.abandonsView(&notarization.Vote, view-1) {
			return true
		}
	}
	return false
}

// isSkippedByOwnVote reports whether this validator's newest vote is for Config.Restart, and that order skips view.
func (e *Engine) isSkippedByOwnVote(view uint64) bool {
	order, signer := e.config.Restart, &e.log.signer
	return order != nil && order.Epoch == e.epoch.number && order.BlockView < view && view < order.View &&
		signer.Epoch == order.Epoch && signer.View == order.View
}

// isAbandonedView reports whether a certified restart order, or Config.Restart after this validator's signature, skips view.
func (e *Engine) isAbandonedView(view uint64) bool {
	if view < e.epoch.firstView || e.isSkippedByOwnVote(view) {
		return true
	}
	if !ceremony.AbandonsView(&protocol.Vote{View: e.epoch.notarizedView}, max(view, 1)) { // Nor does any notarization below it.
		return false
	}
	for _, state := range e.epoch.views {
		notarization := state.certificates[protocol.VoteNotarize]
		if notarization != nil && e.epoch.abandonsView(&notarization.Vote, view) {
			return true
		}
	}
	return false
}
