package recoverymodel

import "math/bits"

type actionKind int8

const (
	commit   actionKind = iota // Receives the finalization of the view in argument.
	finalize                   // Receives the notarization of the view in argument, and votes finalize.
	deliver                    // Receives the nullification of the view in argument, or else its notarization.
	propose                    // Its argument holds closingFlag and lowestParentFlag.
	notarize                   // Votes for the proposal whose index is argument.
	nullify
	reply   // Records the current status of the validator in argument as a probe reply.
	decide  // Ends the probe round if it is warm or cold. The first such round sets the fence.
	reprobe // Discards the replies.
	backUp
	restart     // Its argument is the kind of disk.
	signRestart // Its argument is the view of the block that the order names.
	actionKindCount
)

var actionNames = [actionKindCount]string{
	"commit", "finalize", "deliver", "propose", "notarize", "nullify", "reply", "decide", "reprobe", "backUp", "restart",
	"signRestart",
}

const (
	closingFlag = 1 << iota
	lowestParentFlag
)

type action struct {
	kind            actionKind
	actor, argument int8
}

// getArgumentRange returns the arguments that an action of kind can have.
func (m *model) getArgumentRange(kind actionKind) (first, count int8) {
	switch kind {
	case commit, finalize, deliver:
		return 1, m.viewLimit
	case propose:
		return 0, closingFlag + lowestParentFlag + 1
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
}

// applyAction reports whether a is enabled. A disabled action leaves s unchanged.
func (m *model) applyAction(s *state, a action) bool {
	if hasBit(m.byzantine, a.actor) {
		return a.kind == propose && m.applyByzantineProposal(s, a)
	}
	isEnabled := actionFunctions[a.kind](m, s, a)
	if v := &s.validators[a.actor]; isEnabled && v.isActive() {
		v.isCold = false
		if !m.isProbing(v) {
			v.replies = probeReplies{}
		}
	}
	if isEnabled {
		s.observeValidator(a.actor)
	}
	return isEnabled
}

// observeValidator updates the part of s that no validator can read.
func (s *state) observeValidator(actor int8) {
	v, signedView := &s.validators[actor], &s.signedViews[actor][s.validators[actor].epoch]
	*signedView = max(*signedView, int8(bits.Len32(uint32(v.proposed|v.notarized|v.nullified|v.finalized)))-1)
	s.hasLowFence = s.hasLowFence || (v.fence != noFence && v.fence < s.inheritedViews[actor][v.epoch])
	if v.isRecovered {
		if s.unrecovered &^= 1 << actor; s.unrecovered == 0 {
			s.rolledBack = 0
		}
	}
}

// getCurrentView returns the view of the actor, and whether it can sign anything there.
func (m *model) getCurrentView(s *state, actor int8) (v *validator, view int8, canSign bool) {
	v = &s.validators[actor]
	return v, v.highestView + 1, v.highestView < m.viewLimit && m.stakes[v.epoch][actor] > 0 && v.fence != noFence &&
		m.isViewOpen(v, v.highestView+1)
}

func (m *model) applyCommit(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	index := m.findFinalized(s, v.epoch, view)
	switch {
	case index == noProposal:
		return false
	case s.views[v.epoch][view].proposals[index].isClosing:
		isRecovered := v.isRecovered || m.isClosedAfterProbe(s, v, view)
		v.disk = disk{epoch: v.epoch + 1, isLogComplete: v.isLogComplete || isRecovered}
		v.startProbing()
		if isRecovered {
			v.fence, v.quorumFence, v.isRecovered = 0, 0, true
		}
	case v.isRecovered || v.quorumFence == noFence || view <= v.quorumFence:
		return false
	default:
		v.addNotarization(view)
		v.isRecovered, v.isLogComplete = true, true
	}
	return true
}

// isClosedAfterProbe reports whether the closing block of view proves that no earlier process of v has reached the next epoch.
func (m *model) isClosedAfterProbe(s *state, v *validator, view int8) bool {
	return v.quorumFence != noFence && (m.mutation == withoutClosingCheck ||
		(v.probedBlockView != noProposal && m.findBlockOrigin(s, v.epoch, v.probedBlockView) != m.findBlockOrigin(s, v.epoch, view)))
}

func (v *validator) addNotarization(view int8) {
	v.highestView, v.notarizedView = max(v.highestView, view), max(v.notarizedView, view)
}

func (m *model) applyFinalize(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if v.fence == noFence || view <= v.fence || hasBit(v.nullified|v.finalized, view) || m.stakes[v.epoch][a.actor] == 0 ||
		!m.isViewOpen(v, view) {
		return false
	}
	index := m.findNotarized(s, v.epoch, view)
	if index == noProposal {
		return false
	}
	v.addNotarization(view)
	v.finalized |= 1 << view
	s.views[v.epoch][view].proposals[index].finalize |= 1 << a.actor
	return true
}

func (m *model) applyDeliver(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if view <= v.highestView || !m.hasEnded(s, v.epoch, view) {
		return false
	}
	v.highestView = view
	if !m.isCertified(v.epoch, s.views[v.epoch][view].nullify) {
		v.addNotarization(view)
	}
	v.isLogComplete = v.isLogComplete || (view == m.restartView && hasBit(v.notarized, view))
	return true
}

func (m *model) applyPropose(s *state, a action) bool {
	v, view, canSign := m.getCurrentView(s, a.actor)
	if !canSign || !v.isActive() || m.getLeader(view) != a.actor || hasBit(v.proposed, view) ||
		!m.addProposal(s, v.epoch, view, a.argument) {
		return false
	}
	v.proposed |= 1 << view
	return true
}

func (m *model) applyByzantineProposal(s *state, a action) bool {
	for view := int8(1); view <= m.viewLimit; view++ {
		if m.getLeader(view) == a.actor && m.addProposal(s, 0, view, a.argument) {
			return true
		}
	}
	return false
}

// addProposal extends the highest valid parent, or the lowest. The only child of a closing block is that block again.
func (m *model) addProposal(s *state, epoch, view, flags int8) bool {
	proposals, isClosing := &s.views[epoch][view].proposals, flags&closingFlag != 0
	if proposals[1].exists || view < m.firstProposalView || (isClosing && int(epoch) == len(m.stakes)-1) {
		return false
	}
	var added proposal
	for parentView := view - 1; parentView >= 0; parentView-- {
		if index := m.findNotarized(s, epoch, parentView); index != noProposal || parentView == 0 {
			added = proposal{exists: true, parentView: parentView, parentIndex: max(index, 0)}
			added.isClosing = isClosing || s.views[epoch][parentView].proposals[added.parentIndex].isClosing
			if flags&lowestParentFlag == 0 {
				break
			}
		}
		if !m.isCertified(epoch, s.views[epoch][parentView].nullify) {
			break
		}
	}
	if proposals[0].exists {
		proposals[1] = added
	} else {
		proposals[0] = added
	}
	return added.exists
}

func (m *model) applyNotarize(s *state, a action) bool {
	v, view, canSign := m.getCurrentView(s, a.actor)
	if !canSign || !v.isActive() || hasBit(v.notarized, view) || !s.views[v.epoch][view].proposals[a.argument].exists {
		return false
	}
	v.notarized |= 1 << view
	s.views[v.epoch][view].proposals[a.argument].notarize |= 1 << a.actor
	return true
}

func (m *model) applyNullify(s *state, a action) bool {
	v, view, canSign := m.getCurrentView(s, a.actor)
	if !canSign || hasBit(v.nullified|v.finalized, view) {
		return false
	}
	votes := &s.views[v.epoch][view]
	canEcho := m.mutation == withoutEchoThreshold || m.isThird(v.epoch, votes.nullify|m.byzantine)
	if canRelyOnLog := v.isCold && v.isLogComplete; !v.isActive() && !canEcho && !canRelyOnLog {
		return false
	}
	v.nullified |= 1 << view
	votes.nullify |= 1 << a.actor
	return true
}

func (m *model) isProbing(v *validator) bool {
	return v.quorumFence == noFence || (!v.isActive() && m.mutation != withoutRepeatedProbe)
}

// applyReply relies on a Byzantine responder keeping its initial state, which is active in view 0.
func (m *model) applyReply(s *state, a action) bool {
	v, responder, responderSet := &s.validators[a.actor], &s.validators[a.argument], validatorSet(1)<<a.argument
	if a.actor == a.argument || !m.isProbing(v) || v.replies.all&responderSet != 0 ||
		(responder.epoch != v.epoch && !hasBit(m.byzantine, a.argument)) {
		return false
	}
	v.replies.all |= responderSet
	v.replies.running |= responderSet
	if responder.isLogComplete || v.replies.previous&responderSet != 0 || m.mutation == withoutRepeatedReply {
		v.replies.counted |= responderSet
	}
	if responder.isActive() {
		v.replies.active |= responderSet
	}
	if responder.isActive() || responder.isLogComplete {
		v.replies.complete |= responderSet
	}
	v.replies.highestView = max(v.replies.highestView, responder.highestView)
	v.replies.notarizedView = max(v.replies.notarizedView, responder.notarizedView)
	return true
}

// canEndCold reports whether the actor's probe round, which is not warm, may end.
func (m *model) canEndCold(s *state, actor int8) bool {
	v := &s.validators[actor]
	responders, complete := v.replies.counted|1<<actor, v.replies.complete
	if v.isLogComplete {
		complete |= 1 << actor
	}
	isWaiting := m.awaitsActiveReplies || (m.hasTimelyReplies && m.isThird(v.epoch, m.getActiveSet(s, v.epoch)))
	if isWaiting {
		responders &^= v.replies.active
	}
	return m.isQuorum(v.epoch, responders) && m.isThird(v.epoch, complete)
}

func (m *model) applyDecide(s *state, a action) bool {
	v := &s.validators[a.actor]
	isCold := !m.isThird(v.epoch, v.replies.active)
	hasQuorum := m.isQuorum(v.epoch, v.replies.counted|1<<a.actor) || m.mutation == withoutProbeQuorum
	canVote := hasQuorum || (m.mutation == withVotesBeforeQuorum && v.fence == noFence)
	if !m.isProbing(v) || !canVote || (isCold && !m.canEndCold(s, a.actor)) || (v.quorumFence != noFence && v.isCold == isCold) {
		return false
	}
	if v.quorumFence == noFence {
		m.setFence(s, v, hasQuorum)
	}
	v.isCold, v.replies = isCold, probeReplies{}
	return true
}

func (m *model) setFence(s *state, v *validator, hasQuorum bool) {
	v.highestView = max(v.highestView, v.replies.highestView)
	v.addNotarization(v.replies.notarizedView)
	fence := v.highestView + fenceDistance
	if m.mutation == withLowFence {
		fence--
	}
	if v.fence == noFence {
		v.fence = fence
	}
	if hasQuorum {
		v.quorumFence, v.probedBlockView = fence, noProposal
		if m.isValidParent(s, v.epoch, v.notarizedView, v.highestView+1) || m.mutation == withoutProbedParentCheck {
			v.probedBlockView = v.notarizedView
		}
	}
}

func (m *model) applyReprobe(s *state, a action) bool {
	v := &s.validators[a.actor]
	if !m.isProbing(v) || v.replies.all == 0 {
		return false
	}
	v.replies = probeReplies{previous: v.replies.running}
	return true
}

func (m *model) applyBackUp(s *state, a action) bool {
	v := &s.validators[a.actor]
	if !hasBit(m.restartable[oldDisk], a.actor) || v.backup == v.disk || s.restartCount == m.restartLimit {
		return false
	}
	v.backup = v.disk
	return true
}

func (m *model) applyRestart(s *state, a action) bool {
	v := &s.validators[a.actor]
	if !hasBit(m.restartable[a.argument], a.actor) || s.restartCount == m.restartLimit {
		return false
	}
	if a.argument != currentDisk {
		if m.limitsFaultyStake && m.isThird(0, m.byzantine|s.unrecovered|s.rolledBack|1<<a.actor) {
			return false
		}
		s.unrecovered |= 1 << a.actor
	}
	if a.argument == oldDisk {
		s.rolledBack |= 1 << a.actor
	}
	s.restartCount++
	s.inheritedViews[a.actor] = s.signedViews[a.actor]
	for index := range s.validators {
		s.validators[index].replies.running &^= 1 << a.actor
		s.validators[index].replies.previous &^= 1 << a.actor
	}
	v.disk = [diskKindCount]disk{currentDisk: v.disk, oldDisk: v.backup}[a.argument]
	v.startProbing()
	if m.mutation == withoutFence {
		v.fence, v.quorumFence = 0, 0
	}
	if m.mutation == withoutLogCompleteness && a.argument == currentDisk {
		v.isLogComplete = true
	}
	return true
}
