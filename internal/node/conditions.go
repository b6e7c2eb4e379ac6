package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

const (
	// conditionLogDelay keeps the conditions of a normal start out of the log.
	conditionLogDelay    = 5 * time.Second
	conditionLogInterval = time.Minute
	// maxBlockTimeLead leaves smaller differences to the conditions about clocks.
	maxBlockTimeLead = 10 * protocol.MaxClockDrift
)

// listChainConditions returns the conditions that validators and gateways share.
func listChainConditions(now time.Time, observed *chain.Chain) (conditions []health.Condition) {
	if err := observed.Err(); errors.Is(err, chain.ErrForgery) {
		conditions = append(conditions, health.CodeForgery.NewCondition("%v", err))
	} else if err != nil {
		conditions = append(conditions, health.CodeWriteFailed.NewCondition("%v", err))
	}
	if !observed.IsHistoryComplete() {
		conditions = append(conditions, health.CodeHistoryMissing.NewCondition("%d ranges of blocks remain", len(observed.ListGaps())))
	}
	committed := observed.GetCommitted()
	if lead := committed.Header.Time.Time().Sub(now); lead > maxBlockTimeLead {
		conditions = append(conditions, health.CodeBlockTimeAhead.NewCondition("by %s", lead.Round(time.Second)))
	}
	return conditions
}

type conditionLogEntry struct {
	dueAt    time.Time
	isLogged bool
}

// conditionLog logs each condition while it holds, and when it ends.
type conditionLog struct {
	entries map[health.Code]conditionLogEntry
}

func (l *conditionLog) recordConditions(now time.Time, logger *slog.Logger, conditions []health.Condition) {
	if l.entries == nil {
		l.entries = map[health.Code]conditionLogEntry{}
	}
	for _, condition := range conditions {
		entry, isPresent := l.entries[condition.Code]
		level := slog.LevelWarn
		if condition.Severity == health.SeverityError {
			level = slog.LevelError
		} else if !isPresent {
			entry.dueAt = now.Add(conditionLogDelay)
		}
		if !now.Before(entry.dueAt) {
			entry = conditionLogEntry{dueAt: now.Add(conditionLogInterval), isLogged: true}
			logger.Log(context.Background(), level, condition.Message, "condition", condition.Code, "next_step", condition.NextStep)
		}
		l.entries[condition.Code] = entry
	}
	for code, entry := range l.entries {
		if !slices.ContainsFunc(conditions, func(condition health.Condition) bool { return condition.Code == code }) {
			delete(l.entries, code)
			if entry.isLogged {
				logger.Info("a condition has ended", "condition", code)
			}
		}
	}
}
