package benchmark

import (
	"cmp"
	"slices"
)

// Replacement is one validator's exit, and its successor's entry, under a replace fault.
type Replacement struct {
	Fault     *Fault
	Leaving   Process
	Candidate Process
}

// ListReplacements returns the replacements of every replace fault, in order of time.
func (s *Scenario) ListReplacements() (replacements []Replacement) {
	var faults []*Fault
	for index := range s.Faults {
		if s.Faults[index].Type == FaultReplace {
			faults = append(faults, &s.Faults[index])
		}
	}
	slices.SortStableFunc(faults, func(a, b *Fault) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	holders := map[Process]Process{}
	for _, fault := range faults {
		for _, original := range fault.listValidators(RoleValidator) {
			leaving := cmp.Or(holders[original], original)
			holders[original] = Process{
				Role:       RoleCandidate,
				Shard:      original.Shard,
				Index:      original.Index,
				Generation: leaving.Generation + 1,
			}
			replacements = append(replacements, Replacement{Fault: fault, Leaving: leaving, Candidate: holders[original]})
		}
	}
	return replacements
}
