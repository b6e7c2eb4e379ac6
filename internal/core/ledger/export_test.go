package ledger

// GetResidentWeight returns the weight of the resident extensions. It does not read the pager's counter, so that a leak there shows.
func (s *State) GetResidentWeight() (weight int) {
	for _, extensions := range s.accounts.Extensions {
		weight += extensions.SumWeights()
	}
	return weight
}

// ReadAllAccounts is ReadBusyAccounts for any checkpoint, under a resident limit within which all accounts fit.
func (s *State) ReadAllAccounts() {
	s.SetResidentLimit(1 << 30)
	s.accounts.ReadAllPages(2)
}
