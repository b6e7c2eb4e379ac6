package ledger

// GetResidentWeight returns the weight of the resident extensions. It does not read the pager's counter, so that a leak there shows.
func (s *State) GetResidentWeight() (weight int) {
	for _, extensions := range s.accounts.Extensions {
		weight += extensions.SumWeights()
	}
	return weight
}
