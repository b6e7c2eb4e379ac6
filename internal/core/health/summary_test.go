package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMinorityCannotReportAConditionForItsShard(t *testing.T) {
	reported := []Condition{CodeDiskBudgetReached.GetDefinition()}
	summary := Summary{TotalStake: 100, Members: []Member{{Stake: 33, Conditions: reported}, {Stake: 1}, {Stake: 66}}}
	require.False(t, summary.IsReportedByThird(CodeDiskBudgetReached))
	summary.Members[1].Conditions = reported
	require.True(t, summary.IsReportedByThird(CodeDiskBudgetReached))
}
