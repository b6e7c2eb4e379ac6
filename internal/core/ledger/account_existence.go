package ledger

import "github.com/nalora/nalora/protocol"

// HasAccount reports whether address has an account at Head. Unlike GetAccount, it copies nothing.
func (s *State) HasAccount(address protocol.Address) bool {
	_, isFound := s.accounts.findAccount(&address)
	return isFound
}
