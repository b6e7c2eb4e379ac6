package recoverymodel

type actionKind int8

const (
	commit   actionKind = iota // Receives the finalization of the view in argument.
	finalize                   // Receives the notarization of the view in argument, and votes finalize.
	deliver                    // Receives a notarization or nullification of the view in argument.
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
		v.replies, v.isCold = probeReplies{}, false
	}
	return isEnabled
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
		v.disk = disk{epoch: v.epoch + 1, isLogComplete: v.isLogComplete}
		v.fence, v.replies, v.isCold = noFence, probeReplies{}, false
		if v.isRecovered {
			v.fence = 0
		}
	case v.isRecovered || v.fence == noFence || view <= v.fence:
		return false
	default:
		v.highestView, v.isRecovered, v.isLogComplete = max(v.highestView, view), true, true
	}
	return true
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
	v.highestView = max(v.highestView, view)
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
	return !v.isActive() && (v.fence == noFence || m.mutation != withoutRepeatedProbe)
}

// applyReply relies on a Byzantine responder keeping its initial state, which is active in view 0.
func (m *model) applyReply(s *state, a action) bool {
	v, responder, responderSet := &s.validators[a.actor], &s.validators[a.argument], validatorSet(1)<<a.argument
	if a.actor == a.argument || !m.isProbing(v) || v.replies.all&responderSet != 0 || responder.epoch != v.epoch {
		return false
	}
	v.replies.all |= responderSet
	if responder.isActive() {
		v.replies.active |= responderSet
	}
	if responder.isActive() || responder.isLogComplete {
		v.replies.complete |= responderSet
	}
	v.replies.highestView = max(v.replies.highestView, responder.highestView)
	return true
}

// canEndCold reports whether the actor's probe round, which is not warm, may end.
func (m *model) canEndCold(s *state, actor int8) bool {
	v := &s.validators[actor]
	responders, complete := v.replies.all|1<<actor, v.replies.complete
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
	if !m.isProbing(v) || (isCold && !m.canEndCold(s, a.actor)) || (v.fence != noFence && v.isCold == isCold) {
		return false
	}
	if v.fence == noFence {
		v.highestView = max(v.highestView, v.replies.highestView)
		v.fence = v.highestView + fenceDistance
		if m.mutation == withLowFence {
			v.fence--
		}
	}
	v.isCold, v.replies = isCold, probeReplies{}
	return true
}

func (m *model) applyReprobe(s *state, a action) bool {
	v := &s.validators[a.actor]
	if !m.isProbing(v) || v.replies.all == 0 {
		return false
	}
	v.replies = probeReplies{}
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
	s.restartCount++
	v.disk = [diskKindCount]disk{currentDisk: v.disk, oldDisk: v.backup}[a.argument]
	v.startProbing()
	if m.mutation == withoutFence {
		v.fence = 0
	}
	if m.mutation == withoutLogCompleteness && a.argument == currentDisk {
		v.isLogComplete = true
	}
	return true
}
