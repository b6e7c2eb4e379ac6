package recoverymodel

// canSign reports whether the actor may sign any kind of vote in view.
func (m *model) canSign(v *validator, actor, view int8) bool {
	return view <= m.viewLimit && m.stakes[v.epoch][actor] > 0 && v.fence != noFence && m.isViewOpen(v, view) &&
		(view >= v.getLogView() || m.mutation == withoutVoteOrder)
}

// canSupport reports whether the actor may propose, notarize or finalize in view.
func (m *model) canSupport(v *validator, actor, view int8) bool {
	return m.canSign(v, actor, view) && view > v.fence && !m.isLocked(v, view)
}

func (m *model) isLocked(v *validator, view int8) bool {
	return v.lockedView > 0 && m.getTermEnd(v.lockedView) == m.getTermEnd(view) && !v.isLegacy && m.mutation != withoutLock
}

func (v *validator) addNotarization(view int8) {
	v.highestView, v.notarizedView = max(v.highestView, view), max(v.notarizedView, view)
}

func (m *model) applyFinalization(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if view <= v.finalizedView || m.findFinalized(s, v.epoch, view) == noProposal {
		return false
	}
	v.addNotarization(view)
	v.finalizedView = view
	if view >= v.lockedView || m.mutation == withUnlockByAnyFinalization {
		v.lockedView = 0
	}
	if v.fence != noFence && (view > v.probedView || (view == v.probedView && m.mutation == withFenceLiftedAtProbedView)) {
		v.fence = min(v.fence, view)
	}
	return true
}

func (m *model) applyCommit(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	index := m.findFinalized(s, v.epoch, view)
	if index == noProposal {
		return false
	}
	if s.views[v.epoch][view].proposals[index].isClosing {
		m.startNextEpoch(s, v, view)
		return true
	}
	hasChanged := m.applyFinalization(s, a)
	if v.isRecovered || v.quorumView == noFence || view <= v.quorumView {
		return hasChanged
	}
	v.isRecovered, v.isLogComplete = true, true
	return true
}

func (m *model) applyFinalize(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if hasBit(v.nullified|v.finalized, view) || !m.canSupport(v, a.actor, view) {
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

func (m *model) applyFetch(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if view <= v.notarizedView || m.findNotarized(s, v.epoch, view) == noProposal {
		return false
	}
	v.isLogComplete = v.isLogComplete || (view == m.restartView && view > v.highestView && hasBit(v.notarized, view))
	v.addNotarization(view)
	return true
}

func (m *model) applyDeliver(s *state, a action) bool {
	v, view := &s.validators[a.actor], a.argument
	if view <= v.highestView {
		return false
	}
	if !m.isNextOpenedByNullification(s, v.epoch, view, v.isLegacy) {
		return m.applyFetch(s, a)
	}
	v.highestView = view
	return true
}

func (m *model) applyPropose(s *state, a action) bool {
	v := &s.validators[a.actor]
	view := v.highestView + 1
	if m.getLeader(view) != a.actor || !m.canSupport(v, a.actor, view) || hasBit(v.proposed, view) ||
		!m.addProposal(s, v.epoch, view, a.argument) {
		return false
	}
	v.proposed |= 1 << view
	return true
}

func (m *model) applyByzantineProposal(s *state, a action) bool {
	epoch, _ := m.findFrontier(s, allValidators)
	skipsView := a.argument&earlierViewFlag != 0
	for view := m.viewLimit + 1; view > 1; {
		if view = m.findOpenView(s, epoch, view-1); m.getLeader(view) != a.actor || view == m.restartView {
			continue
		}
		if !skipsView {
			return m.addProposal(s, epoch, view, a.argument)
		}
		skipsView = false
	}
	return false
}

// addProposal extends the highest valid parent, or the lowest. The only child of a closing block is that block again.
func (m *model) addProposal(s *state, epoch, view, flags int8) bool {
	proposals, isClosing := &s.views[epoch][view].proposals, flags&closingFlag != 0
	if proposals[1].exists || (isClosing && int(epoch) == len(m.stakes)-1) {
		return false
	}
	var added proposal
	for parentView := view - 1; parentView >= 0; parentView-- {
		if index := m.findNotarized(s, epoch, parentView); index != noProposal || parentView == 0 {
			added = proposal{exists: true, parentView: parentView, parentIndex: max(index, 0)}
			added.isClosing = isClosing || s.views[epoch][parentView].proposals[added.parentIndex].isClosing
			if flags&lowestParentFlag == 0 || parentView == 0 {
				break
			}
		}
		if !m.isValidParent(s, epoch, parentView-1, parentView+1) {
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
	v := &s.validators[a.actor]
	view := v.highestView + 1
	if !m.canSupport(v, a.actor, view) || hasBit(v.notarized, view) || !s.views[v.epoch][view].proposals[a.argument].exists {
		return false
	}
	v.notarized |= 1 << view
	s.views[v.epoch][view].proposals[a.argument].notarize |= 1 << a.actor
	return true
}

func (m *model) applyNullify(s *state, a action) bool {
	v := &s.validators[a.actor]
	view := v.highestView + 1 - a.argument
	if a.argument > 0 && (view <= max(v.fence, 0) || m.findNotarized(s, v.epoch, view) == noProposal) {
		return false
	}
	if !m.canSign(v, a.actor, view) || hasBit(v.finalized, view) {
		return false
	}
	voters := &s.views[v.epoch][view].nullify
	if v.isLegacy {
		voters = &s.views[v.epoch][view].legacyNullify
	}
	canEcho := m.mutation == withoutEchoThreshold || m.isThird(v.epoch, *voters|m.byzantine)
	canRelyOnLog := v.isShardStopped && v.isLogComplete
	if (hasBit(v.nullified, view) && hasBit(*voters, a.actor)) || (!v.isActive() && !canEcho && !canRelyOnLog) {
		return false
	}
	if m.mutation != withLockAtFirstNullify || !m.isLocked(v, view) {
		v.lockedView = max(v.lockedView, view)
	}
	v.nullified |= 1 << view
	*voters |= 1 << a.actor
	return true
}
