package recoverymodel

// findFrontier returns the highest epoch and certified view that a validator of online knows.
func (m *model) findFrontier(s *state, online validatorSet) (epoch, view int8) {
	for index := range m.countValidators() {
		if v := &s.validators[index]; hasBit(online, index) && (v.epoch > epoch || (v.epoch == epoch && v.highestView > view)) {
			epoch, view = v.epoch, v.highestView
		}
	}
	return epoch, view
}

// continuation runs the online validators synchronously and without further faults.
type continuation struct {
	model
	state
	online              validatorSet
	epoch, frontierView int8
}

// startContinuation returns nil unless online meets the conditions of the liveness promise, in the current and the
// next epoch: a quorum, and a third with complete logs.
func startContinuation(m *model, s *state, online validatorSet) *continuation {
	c := &continuation{model: *m, state: *s, online: online &^ m.byzantine}
	c.epoch, c.frontierView = m.findFrontier(s, c.online)
	var complete validatorSet
	for index := range m.countValidators() {
		if s.validators[index].isLogComplete {
			complete |= c.online & (1 << index)
		}
	}
	for epoch := c.epoch; epoch <= c.epoch+1 && int(epoch) < len(m.stakes); epoch++ {
		if !m.isQuorum(epoch, c.online) || !m.isThird(epoch, complete) {
			return nil
		}
	}
	// Byzantine validators stop signing, but the certificates up to the frontier keep their votes.
	for epoch := range c.epoch + 1 {
		for view := int8(1); view <= c.viewLimit && (epoch < c.epoch || view <= c.frontierView); view++ {
			votes := &c.views[epoch][view]
			votes.nullify |= m.byzantine
			votes.legacyNullify |= m.byzantine
			for index := range votes.proposals {
				votes.proposals[index].notarize |= m.byzantine
				votes.proposals[index].finalize |= m.byzantine
			}
		}
	}
	c.byzantine, c.viewLimit, c.hasTimelyReplies = 0, (maxViews-2)/m.termLength*m.termLength, false
	c.dropLostVotes()
	c.stepOnline(func(actor int8) bool { return c.apply(upgrade, actor, 0) })
	return c
}

// dropLostVotes keeps only the certificates that an online validator knows or can fetch, and the notarize votes in its log.
func (c *continuation) dropLostVotes() {
	clear(c.views[c.epoch+1:])
	clear(c.views[c.epoch][c.frontierView+2:])
	var finalizedView int8
	for index := range c.countValidators() {
		if v := &c.validators[index]; hasBit(c.online, index) && v.epoch == c.epoch {
			finalizedView = max(finalizedView, v.finalizedView)
		}
	}
	for index := range c.countValidators() {
		log, lost := c.validators[index].disk, validatorSet(1)<<index
		if !hasBit(c.online, index) || log.epoch != c.epoch {
			log = disk{}
		}
		for view := int8(1); view <= c.frontierView+1; view++ {
			votes := &c.views[c.epoch][view]
			if c.getTermEnd(view) > c.frontierView { // A validator repeats its nullify vote by the rules for a new one.
				votes.nullify &^= lost
			}
			if view > c.frontierView {
				votes.legacyNullify &^= lost
			}
			for proposalIndex := range votes.proposals {
				if view > c.frontierView && !hasBit(log.notarized, view) {
					votes.proposals[proposalIndex].notarize &^= lost
				}
				if view > finalizedView {
					votes.proposals[proposalIndex].finalize &^= lost
				}
			}
		}
	}
}

func (c *continuation) hasLockedValidator() bool {
	return c.stepOnline(func(actor int8) bool {
		v := &c.validators[actor]
		return v.epoch == c.epoch && c.isLocked(v, c.frontierView+1)
	})
}

func (c *continuation) apply(kind actionKind, actor, argument int8) bool {
	return c.applyAction(&c.state, action{kind, actor, argument})
}

func (c *continuation) stepOnline(step func(actor int8) bool) (hasChanged bool) {
	for actor := range c.countValidators() {
		hasChanged = (hasBit(c.online, actor) && step(actor)) || hasChanged
	}
	return hasChanged
}

func (c *continuation) exchangeMessages(actor int8) (hasChanged bool) {
	v := &c.validators[actor]
	for view := int8(1); view <= min(v.highestView+1, c.viewLimit); view++ {
		hasChanged = c.apply(commit, actor, view) || hasChanged
	}
	for view := max(v.highestView, 1); view <= max(c.frontierView, min(c.getTermEnd(v.highestView+1), c.viewLimit)); view++ {
		hasChanged = c.apply(finalize, actor, view) || c.apply(deliver, actor, view) || hasChanged
	}
	return c.apply(propose, actor, 0) || c.apply(notarize, actor, 0) || hasChanged
}

func (c *continuation) nullifyEarly(actor int8) bool {
	v := &c.validators[actor]
	active, leader := c.getActiveSet(&c.state, v.epoch)&c.online, c.getLeader(v.highestView+1)
	canLead := hasBit(active, leader) && c.stakes[v.epoch][leader] > 0
	hasNullified := hasBit(v.nullified, v.highestView+1)
	hasThird := c.isThird(v.epoch, c.views[v.epoch][v.highestView+1].nullify)
	return (!v.isActive() || !canLead || !c.isQuorum(v.epoch, active) || hasThird || hasNullified) && c.apply(nullify, actor, 0)
}

func (c *continuation) runProbes(awaitsActiveReplies bool) bool {
	c.awaitsActiveReplies = awaitsActiveReplies
	return c.stepOnline(func(actor int8) bool {
		for range 2 { // A member with an incomplete log counts from its second reply.
			c.apply(reprobe, actor, 0)
			c.stepOnline(func(responder int8) bool { return c.apply(reply, actor, responder) })
		}
		return c.apply(decide, actor, 0)
	})
}

// hasNewFinalization reports whether a block above the frontier is finalized that does not close its epoch.
func (c *continuation) hasNewFinalization() bool {
	for epoch, lastView := c.epoch, c.frontierView; int(epoch) < len(c.stakes); epoch, lastView = epoch+1, 0 {
		for view := lastView + 1; view <= c.viewLimit; view++ {
			if index := c.findFinalized(&c.state, epoch, view); index != noProposal && !c.views[epoch][view].proposals[index].isClosing {
				return true
			}
		}
	}
	return false
}

// runToFinalization lets a timeout expire only when nothing else can happen.
func (c *continuation) runToFinalization() (isStalled bool, viewTimeoutCount int) {
	for !c.hasNewFinalization() {
		if c.stepOnline(c.exchangeMessages) || c.runProbes(true) || c.stepOnline(c.nullifyEarly) || c.runProbes(false) {
			continue
		}
		if !c.stepOnline(func(actor int8) bool { return c.apply(nullify, actor, 0) }) {
			return true, viewTimeoutCount
		}
		viewTimeoutCount++
	}
	return false, viewTimeoutCount
}
