package ledger

// GetResidentWeight returns the part of CountResidentAccounts that stands for extensions.
func (s *State) GetResidentWeight() int { return s.accounts.pager.residentWeight }
