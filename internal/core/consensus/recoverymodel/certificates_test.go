package recoverymodel

import "cmp"

// getTermEnd returns the last view of the term of view, which is at least 1.
func (m *model) getTermEnd(view int8) int8 {
	return (view + m.termLength - 1) / m.termLength * m.termLength
}

// findCertified returns the index of the view's proposal for which getVoters is a quorum, or noProposal.
func (m *model) findCertified(s *state, epoch, view int8, getVoters func(*proposal) validatorSet) int8 {
	proposals := &s.views[epoch][view].proposals
	for index := range proposals {
		if proposals[index].exists && m.isCertified(epoch, getVoters(&proposals[index])) {
			return int8(index)
		}
	}
	return noProposal
}

func (m *model) findNotarized(s *state, epoch, view int8) int8 {
	return m.findCertified(s, epoch, view, func(p *proposal) validatorSet { return p.notarize })
}

func (m *model) findFinalized(s *state, epoch, view int8) int8 {
	return m.findCertified(s, epoch, view, func(p *proposal) validatorSet { return p.finalize })
}

// findBlockOrigin returns the first view of the block that is notarized in view. Only a closing block has several views.
func (m *model) findBlockOrigin(s *state, epoch, view int8) int8 {
	for view > 0 {
		block := &s.views[epoch][view].proposals[m.findNotarized(s, epoch, view)]
		if !s.views[epoch][block.parentView].proposals[block.parentIndex].isClosing {
			break
		}
		view = block.parentView
	}
	return view
}

// hasTermNullification reports whether view, or an earlier view of its term, has a nullification that covers the rest of the term.
func (m *model) hasTermNullification(s *state, epoch, view int8) bool {
	for earlier := m.getTermEnd(view) - m.termLength + 1; earlier <= view; earlier++ {
		votes := &s.views[epoch][earlier]
		if m.isCertified(epoch, votes.nullify) || (m.mutation == withLegacyCoveringTerm && m.isCertified(epoch, votes.legacyNullify)) {
			return true
		}
	}
	return false
}

// isCovered reports whether a nullification of either kind covers view.
func (m *model) isCovered(s *state, epoch, view int8) bool {
	return m.hasTermNullification(s, epoch, view) || m.isCertified(epoch, s.views[epoch][view].legacyNullify)
}

// isValidParent reports whether nullifications cover all views between parentView and view.
func (m *model) isValidParent(s *state, epoch, parentView, view int8) bool {
	for skipped := parentView + 1; skipped < view; skipped++ {
		if !m.isCovered(s, epoch, skipped) && (m.mutation != withAnyNullificationOfTerm || !m.isCovered(s, epoch, m.getTermEnd(skipped))) {
			return false
		}
	}
	return true
}

// isNextOpenedByNullification reports whether a nullification opens the view after view. A legacy validator reads only the legacy kind.
func (m *model) isNextOpenedByNullification(s *state, epoch, view int8, isLegacy bool) bool {
	return m.isCertified(epoch, s.views[epoch][view].legacyNullify) ||
		(!isLegacy && view == m.getTermEnd(view) && m.hasTermNullification(s, epoch, view))
}

// findOpenView returns the highest view up to limit that a certificate opens, or 1.
func (m *model) findOpenView(s *state, epoch, limit int8) int8 {
	for limit > 1 && m.findNotarized(s, epoch, limit-1) == noProposal && !m.isNextOpenedByNullification(s, epoch, limit-1, false) {
		limit--
	}
	return max(limit, 1)
}

func describeLowFence(s *state) string {
	if s.hasLowFence {
		return "a fence below a vote of an earlier process"
	}
	return ""
}

func (m *model) findViolationOrLowFence(s *state) string {
	return cmp.Or(m.findViolation(s), describeLowFence(s))
}

// findViolation describes the first violation of safety, or returns an empty string.
func (m *model) findViolation(s *state) string {
	for epoch := range int8(len(m.stakes)) {
		var finalizedView, finalizedIndex int8
		for view := int8(1); view <= m.viewLimit; view++ {
			votes := &s.views[epoch][view]
			if !m.reportsOnlyBlocks && m.isCertified(epoch, votes.proposals[0].notarize) &&
				m.isCertified(epoch, votes.proposals[1].notarize) {
				return "two notarizations"
			}
			index := m.findFinalized(s, epoch, view)
			if index == noProposal {
				continue
			}
			if !m.reportsOnlyBlocks && m.isCovered(s, epoch, view) {
				return "finalization and nullification"
			}
			ancestorView, ancestorIndex := view, index
			for ancestorView > finalizedView {
				ancestor := &s.views[epoch][ancestorView].proposals[ancestorIndex]
				ancestorView, ancestorIndex = ancestor.parentView, ancestor.parentIndex
			}
			if ancestorView != finalizedView || ancestorIndex != finalizedIndex {
				return "conflicting finalized blocks"
			}
			finalizedView, finalizedIndex = view, index
		}
	}
	return ""
}
