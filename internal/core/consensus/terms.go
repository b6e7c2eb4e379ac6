package consensus

import "github.com/nalora/nalora/protocol"

// TermLength is the number of consecutive views that one leader owns.
const TermLength = 1 << 20

// GetTerm returns the term of view, which must be at least 1. The first term of an epoch is 0.
func GetTerm(view uint64) uint64 { return (view - 1) / TermLength }

// GetFirstView returns the view with which term begins.
func GetFirstView(term uint64) uint64 { return term*TermLength + 1 }

// IsFirstView reports whether a term begins with view.
func IsFirstView(view uint64) bool { return (view-1)%TermLength == 0 }

// GetOpenedView returns the view that a certificate for vote opens. A nullification covers all views up to that one.
func GetOpenedView(vote *protocol.Vote) uint64 {
	if vote.Kind == protocol.VoteNullify && !vote.IsSingleView {
		return GetFirstView(GetTerm(vote.View) + 1)
	}
	return vote.View + 1
}

// findNullification returns a nullification that covers view, or nil.
func (s *epochState) findNullification(view uint64) *protocol.Certificate {
	if ending := s.termEndings[GetTerm(view)]; ending != nil && ending.Vote.View <= view {
		return ending
	}
	return s.getCertificate(view, protocol.VoteNullify)
}

// listNullifications returns, newest first, the nullifications that cover the views between parentView and view.
// missingView is the highest of those views that none covers, or zero.
func (s *epochState) listNullifications(parentView, view uint64) (nullifications []*protocol.Certificate, missingView uint64) {
	for view-1 > parentView && view > s.firstView {
		covering := s.findNullification(view - 1)
		if covering == nil {
			return nullifications, view - 1
		}
		nullifications, view = append(nullifications, covering), covering.Vote.View
	}
	return nullifications, 0
}

// isLocked reports whether this validator may only nullify in view, because one of its nullify votes covers it. A finalization at
// or above that vote's view ends the lock, since the vote can then never become a nullification.
func (s *epochState) isLocked(view uint64) bool {
	return s.isUnfinalizedInTerm(s.lockedView, GetTerm(view))
}

func (s *epochState) isUnfinalizedInTerm(view, term uint64) bool {
	return view > s.finalizedView && GetTerm(view) == term
}

// isTermBlocked reports whether a third of the stake is locked, so that the current term can finalize no further view.
func (s *epochState) isTermBlocked() bool {
	term := GetTerm(s.view)
	lockedStake := s.sumStake(func(index int) bool { return s.isUnfinalizedInTerm(s.members[index].nullifiedView, term) })
	return protocol.IntersectsQuorums(lockedStake, s.totalStake)
}
