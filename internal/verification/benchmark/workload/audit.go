package workload

import (
	"cmp"
	"maps"
	"slices"
)

// busiestAccountCount is the number of busiest accounts that a sample of the final balances includes.
const busiestAccountCount = 2000

// ListAuditedAccounts returns the accounts whose final balances the run reads, in ascending order: all that the schedule names,
// or else a seeded sample of about load.balance_sample and the busiest.
func (p *Partition) ListAuditedAccounts() (accounts []uint32) {
	s := p.schedule.scenario
	if s.Load.BalanceSample == 0 || s.Load.BalanceSample >= p.NamedAccounts.Count() {
		return slices.Collect(p.NamedAccounts.ListAccounts())
	}
	busiest, random := p.schedule.findBusiestAccounts(), newPopulation(s, streamBalanceSample)
	for account := range p.NamedAccounts.ListAccounts() {
		if random.IntN(p.NamedAccounts.Count()) < s.Load.BalanceSample || busiest.Contains(account) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// findBusiestAccounts counts the rows of a trace. Generated wallets are equally busy, so there it returns the first firms
// and the hot account.
func (s *Schedule) findBusiestAccounts() (busiest AccountSet) {
	rowCounts := map[uint32]int{}
	for index := range s.trace {
		rowCounts[s.trace[index].Sender]++
		rowCounts[s.trace[index].Recipient]++
	}
	accounts := slices.SortedFunc(
		maps.Keys(rowCounts),
		func(a, b uint32) int { return cmp.Or(rowCounts[b]-rowCounts[a], cmp.Compare(a, b)) },
	)
	for _, account := range accounts[:min(len(accounts), busiestAccountCount)] {
		busiest.Add(account)
	}
	for firm := range uint32(min(s.scenario.Network.Firms, busiestAccountCount)) {
		busiest.Add(firm)
	}
	if s.scenario.Load.HotAccountShare > 0 {
		busiest.Add(uint32(s.scenario.Load.HotAccount))
	}
	return busiest
}
