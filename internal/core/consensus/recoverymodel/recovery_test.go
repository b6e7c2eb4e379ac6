package recoverymodel

func (m *model) isProbing(v *validator) bool {
	return v.quorumView == noFence || (!v.isActive() && m.mutation != withoutRepeatedProbe)
}

// applyReply relies on a Byzantine responder keeping its initial state, which is active in view 0.
func (m *model) applyReply(s *state, a action) bool {
	v, responder, responderSet := &s.validators[a.actor], &s.validators[a.argument], validatorSet(1)<<a.argument
	if a.actor == a.argument || !m.isProbing(v) || v.replies.all&responderSet != 0 ||
		((responder.epoch != v.epoch || (v.isLegacy && !responder.isLegacy)) && !hasBit(m.byzantine, a.argument)) {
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

// canFindShardStopped reports whether the actor's probe round, which has not found the shard running, may end.
func (m *model) canFindShardStopped(s *state, actor int8) bool {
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
	isShardStopped := !m.isThird(v.epoch, v.replies.active)
	hasQuorum := m.isQuorum(v.epoch, v.replies.counted|1<<a.actor) || m.mutation == withoutProbeQuorum
	canVote := hasQuorum || (m.mutation == withVotesBeforeQuorum && v.fence == noFence)
	if !m.isProbing(v) || !canVote || (isShardStopped && !m.canFindShardStopped(s, a.actor)) ||
		(v.quorumView != noFence && v.isShardStopped == isShardStopped) {
		return false
	}
	if v.quorumView == noFence {
		m.setFence(s, v, hasQuorum)
	}
	v.isShardStopped, v.replies = isShardStopped, probeReplies{}
	return true
}

func (m *model) setFence(s *state, v *validator, hasQuorum bool) {
	v.highestView = max(v.highestView, v.replies.highestView)
	v.addNotarization(v.replies.notarizedView)
	view := max(v.highestView+1, v.getLogView())
	if v.fence == noFence {
		v.probedView, v.fence = view, m.getFence(v, view)
	}
	if hasQuorum {
		v.quorumView, v.probedBlockView = view, noProposal
		if m.isValidParent(s, v.epoch, v.notarizedView, v.highestView+1) || m.mutation == withoutProbedParentCheck {
			v.probedBlockView = v.notarizedView
		}
	}
}

func (m *model) getFence(v *validator, probedView int8) int8 {
	switch {
	case m.mutation == withLowFence:
		return m.getTermEnd(probedView)
	case m.mutation == withViewFence || v.isLegacy:
		return probedView + fenceDistance - 1
	}
	return m.getTermEnd(probedView) + (fenceDistance-1)*m.termLength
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
	v.disk = [diskKindCount]disk{currentDisk: v.disk, oldDisk: v.backup}[a.argument]
	m.restartProcess(s, a.actor)
	if m.mutation == withoutFence {
		v.fence, v.quorumView = 0, 0
	}
	if m.mutation == withoutLogCompleteness && a.argument == currentDisk {
		v.isLogComplete = true
	}
	return true
}

func (m *model) restartProcess(s *state, actor int8) {
	s.inheritedViews[actor] = s.signedViews[actor]
	for index := range s.validators {
		s.validators[index].replies.running &^= 1 << actor
		s.validators[index].replies.previous &^= 1 << actor
	}
	s.validators[actor].startProbing()
}

func (m *model) applyUpgrade(s *state, a action) bool {
	v := &s.validators[a.actor]
	if !v.isLegacy {
		return false
	}
	v.isLegacy = false
	m.restartProcess(s, a.actor)
	return true
}

// startNextEpoch runs when v commits the closing block that is finalized in view. Unless the probed view extended that block,
// no earlier process has reached the next epoch.
func (m *model) startNextEpoch(s *state, v *validator, view int8) {
	isRecovered := v.isRecovered || (v.quorumView != noFence && (m.mutation == withoutClosingCheck ||
		(v.probedBlockView != noProposal && m.findBlockOrigin(s, v.epoch, v.probedBlockView) != m.findBlockOrigin(s, v.epoch, view))))
	v.disk = disk{epoch: v.epoch + 1, isLogComplete: v.isLogComplete || isRecovered}
	v.startProbing()
	if isRecovered {
		v.fence, v.quorumView, v.isRecovered = 0, 0, true
	}
}
