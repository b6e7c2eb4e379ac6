package ledger

import "slices"

// Detach returns a State with the accounts of s, on which another goroutine can execute blocks. Until Attach, the only methods of s
// that may be called are Head, Committed and CheckNotice, whose results stay as they are.
func (s *State) Detach() *State {
	detached := *s
	detached.speculative = slices.Clone(s.speculative)
	return &detached
}

// Attach adopts the speculative blocks of detached, which must have committed none.
func (s *State) Attach(detached *State) { s.speculative = detached.speculative }
