package report

import (
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Turnover describes the epoch changes of a run.
type Turnover struct {
	ReplacementsRequested int `json:"replacements_requested"`
	// ReplacementsCompleted counts those for which some committee has the candidate and lacks its predecessor.
	ReplacementsCompleted int `json:"replacements_completed"`
	RetiredStopped        int `json:"retired_validators_stopped"`
	// OldCommitteeHandoffs counts the handoffs that a destination credited under the certificate of an
	// epoch, in a block proposed after the source had certified the end of that epoch.
	OldCommitteeHandoffs int64 `json:"handoffs_credited_under_old_committee"`
	// ReplacedCommitteeHandoffs is the part of those at boundaries where the members changed.
	ReplacedCommitteeHandoffs int64 `json:"handoffs_credited_under_replaced_committee"`
}

func buildTurnover(h *history.History) (turnover Turnover) {
	for _, replacement := range h.Scenario.ListReplacements() {
		turnover.ReplacementsRequested++
		shard := h.Shards[replacement.Leaving.Shard]
		isCompletedIn := func(committee record.Committee) bool {
			return hasMember(committee.Members, replacement.Candidate) && !hasMember(committee.Members, replacement.Leaving)
		}
		if slices.ContainsFunc(shard.Committees, isCompletedIn) {
			turnover.ReplacementsCompleted++
		}
		for _, node := range shard.Nodes {
			if node.Process == replacement.Leaving && node.IsRetired {
				turnover.RetiredStopped++
			}
		}
	}
	for _, destination := range h.Shards {
		for _, credit := range destination.Credits {
			source := h.Shards[credit.Source]
			closing := source.FindClosingBlock(credit.SourceEpoch)
			if closing == nil || destination.FindBlock(credit.Height).BlockMicros <= closing.ObservedMicros {
				continue
			}
			turnover.OldCommitteeHandoffs += credit.Count
			if !slices.Equal(h.GetMembers(source, closing.ObservedMicros-1), h.GetMembers(source, closing.ObservedMicros)) {
				turnover.ReplacedCommitteeHandoffs += credit.Count
			}
		}
	}
	return turnover
}

func hasMember(members []record.Member, process benchmark.Process) bool {
	return slices.ContainsFunc(members, func(member record.Member) bool { return member.Process == process })
}
