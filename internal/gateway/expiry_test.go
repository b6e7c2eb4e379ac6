package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

func TestExpiryFollowsTheEpochChangesOnceTheCommitteeHasLeft(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	summary, change := &health.Summary{CreatedAt: now, ReportingStake: 1, TotalStake: 4}, new(protocol.EpochChange)
	_, isKnown := selectExpiryTime(summary, nil)
	require.False(t, isKnown)
	for offset, expected := range map[time.Duration]time.Time{-time.Hour: now.Add(-time.Hour), time.Hour: now} {
		change.Closing.Header.Time = protocol.NewTimestamp(now.Add(offset))
		shardTime, isKnown := selectExpiryTime(summary, change)
		require.True(t, isKnown)
		require.WithinDuration(t, expected, shardTime, 0)
	}
}
