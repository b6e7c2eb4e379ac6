package history

import (
	"sort"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Load is one load process. Its tables of rows and reads are in the History.
type Load struct {
	record.Load
	IsLost  bool   // It left no record.
	IDsPath string // Empty if the merge did not get the IDs of its rows.
	// IsLimited holds the indexes of the rows that record.Load.LimitedRows lists.
	IsLimited map[int]bool

	pausedMicrosBefore []int64 // By position in Pauses, and one more.
}

// GetProcess returns the name of the process.
func (l *Load) GetProcess() benchmark.Process {
	return benchmark.Process{Role: benchmark.RoleLoad, Index: l.Index}
}

func (l *Load) sumPauses() {
	l.pausedMicrosBefore = make([]int64, len(l.Pauses)+1)
	for position, pause := range l.Pauses {
		l.pausedMicrosBefore[position+1] = l.pausedMicrosBefore[position] + pause.EndMicros - pause.BeginMicros
	}
}

// MeasurePauses returns the microseconds within interval in which the process could not run.
func (l *Load) MeasurePauses(interval Interval) int64 {
	sumUntil := func(micros int64) int64 {
		count := sort.Search(len(l.Pauses), func(position int) bool { return l.Pauses[position].BeginMicros >= micros })
		if count == 0 {
			return 0
		}
		return l.pausedMicrosBefore[count] - max(0, l.Pauses[count-1].EndMicros-micros)
	}
	return max(0, sumUntil(interval.EndMicros)-sumUntil(interval.BeginMicros))
}

// GetLoad returns the load process of the row at index.
func (h *History) GetLoad(index int) *Load {
	if h.LoadIndexes == nil {
		return h.Loads[0]
	}
	return h.Loads[h.LoadIndexes[index]]
}

// IsObserved reports whether a load process submitted the row at index and left its record.
func (h *History) IsObserved(index int) bool {
	return h.Outcomes[index].SendLagMicros != record.Never && !h.GetLoad(index).IsLost
}

// CanHaveExecuted reports whether the row at index has no final result, although it may have been submitted.
func (h *History) CanHaveExecuted(index int) bool {
	return h.Outcomes[index].Result == record.ResultUnknown && h.Outcomes[index].SendLagMicros != record.Never
}

// GetSentMicros returns when the observed row at index was submitted to the SDK.
func (h *History) GetSentMicros(index int) int64 {
	return h.GetScheduledMicros(index) + h.Outcomes[index].SendLagMicros
}

// MeasureLoadDelay returns the microseconds within interval that the row at index lost to its own load process: before it was
// submitted, and in that process's pauses. A row that is not observed, or lacked a connection, can have lost all.
func (h *History) MeasureLoadDelay(index int, interval Interval) int64 {
	load := h.GetLoad(index)
	if !h.IsObserved(index) || load.IsLimited[index] {
		return interval.ComputeLength()
	}
	sentMicros := min(max(h.GetSentMicros(index), interval.BeginMicros), interval.EndMicros)
	return sentMicros - interval.BeginMicros + load.MeasurePauses(Interval{sentMicros, interval.EndMicros})
}

// FindReader returns the load process that reads the balance of account.
func (h *History) FindReader(account uint32) *Load {
	if h.GetOwner == nil {
		return h.Loads[0]
	}
	return h.Loads[h.GetOwner(account)]
}
