package recoverymodel

import "math/bits"

type actionKind int8

const (
	commit              actionKind = iota // Receives the finalization of the view in argument, and commits its block.
	receiveFinalization                   // The same without the commit.
	finalize                              // Receives the notarization of the view in argument, and votes finalize.
	fetch                                 // The same without the vote.
	deliver                               // Receives a certificate that opens the view after argument, a nullification if possible.
	propose                               // Its argument holds the flags below.
	notarize                              // Votes for the proposal whose index is argument.
	nullify                               // In the current view, or in the notarized view that is argument below it.
	reply                                 // Records the current status of the validator in argument as a probe reply.
	decide                                // Ends the probe round if it has an outcome. The first such round sets the fence.
	reprobe                               // Discards the replies.
	backUp
	restart     // Its argument is the kind of disk.
	upgrade     // Restarts a legacy validator with the current format.
	signRestart // Its argument is the view of the block that the order names.
	actionKindCount
)

var actionNames = [actionKindCount]string{
	"commit", "receiveFinalization", "finalize", "fetch", "deliver", "propose", "notarize", "nullify", "reply", "decide", "reprobe",
	"backUp", "restart", "upgrade", "signRestart",
}

const (
	closingFlag = 1 << iota
	lowestParentFlag
	earlierViewFlag // A Byzantine leader proposes in the second highest of its open views.
	proposalFlagLimit
)

type action struct {
	kind            actionKind
	actor, argument int8
}

// getArgumentRange returns the arguments that an action of kind can have.
func (m *model) getArgumentRange(kind actionKind) (first, count int8) {
	switch kind {
	case commit, receiveFinalization, finalize, fetch, deliver:
		return 1, m.viewLimit
	case propose:
		return 0, proposalFlagLimit
	case nullify:
		return 0, maxTermLength
	case notarize:
		return 0, int8(len(viewVotes{}.proposals))
	case signRestart:
		return 0, m.restartView
	case reply:
		return 0, m.countValidators()
	case restart:
		return 0, diskKindCount
	default:
		return 0, 1
	}
}

var actionFunctions = [actionKindCount]func(*model, *state, action) bool{
	commit: (*model).applyCommit, finalize: (*model).applyFinalize, deliver: (*model).applyDeliver, propose: (*model).applyPropose,
	notarize: (*model).applyNotarize, nullify: (*model).applyNullify, reply: (*model).applyReply, decide: (*model).applyDecide,
	reprobe: (*model).applyReprobe, backUp: (*model).applyBackUp, restart: (*model).applyRestart, signRestart: (*model).applySignRestart,
	receiveFinalization: (*model).applyFinalization, fetch: (*model).applyFetch, upgrade: (*model).applyUpgrade,
}

// applyAction reports whether a is enabled. A disabled action leaves s unchanged.
func (m *model) applyAction(s *state, a action) bool {
	if hasBit(m.byzantine, a.actor) {
		return a.kind == propose && m.applyByzantineProposal(s, a)
	}
	isEnabled := actionFunctions[a.kind](m, s, a)
	if v := &s.validators[a.actor]; isEnabled && v.isActive() {
		v.isShardStopped = false
		if !m.isProbing(v) {
			v.replies = probeReplies{}
		}
	}
	if isEnabled {
		s.observeValidator(a.actor)
	}
	return isEnabled
}

// observeValidator updates the history after a step of actor.
func (s *state) observeValidator(actor int8) {
	v, signedView := &s.validators[actor], &s.signedViews[actor][s.validators[actor].epoch]
	*signedView = max(*signedView, v.getLogView(), int8(bits.Len64(uint64(v.proposed)))-1)
	s.hasLowFence = s.hasLowFence || (v.fence != noFence && v.fence < s.inheritedViews[actor][v.epoch])
	if v.isRecovered {
		if s.unrecovered &^= 1 << actor; s.unrecovered == 0 {
			s.rolledBack = 0
		}
	}
}
