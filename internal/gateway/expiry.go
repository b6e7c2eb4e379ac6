package gateway

import (
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

// findExpiryTime implements storage.findExpiryTime.
func (c *component) findExpiryTime() (shardTime time.Time, isKnown bool) {
	summary, shard := c.process.GetHealth(), c.process.Config.Shard
	if !c.process.Budget.IsExhausted() || summary == nil {
		return time.Time{}, false
	}
	var newestChange *protocol.EpochChange
	if epoch := c.directory.GetCommittee(shard).Document.Epoch; epoch > 0 {
		newestChange = c.directory.GetEpochChange(shard, epoch-1)
	}
	return selectExpiryTime(summary, newestChange)
}

// selectExpiryTime returns the earlier of this node's clock and a quorum's, so that no single wrong clock deletes a block. Once too many
// members have left the last committee that the chain knows, the quorum's time is that of newestChange, which may be nil.
func selectExpiryTime(summary *health.Summary, newestChange *protocol.EpochChange) (shardTime time.Time, isKnown bool) {
	switch {
	case protocol.IsQuorum(summary.ReportingStake, summary.TotalStake):
		return summary.CreatedAt.Add(-time.Duration(max(0, summary.ClockOffsetSeconds) * float64(time.Second))), true
	case newestChange != nil:
		return min(newestChange.Closing.Header.Time, protocol.NewTimestamp(summary.CreatedAt)).Time(), true
	}
	return time.Time{}, false
}
