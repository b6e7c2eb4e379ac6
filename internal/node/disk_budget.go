package node

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/diskbudget"
)

const (
	// With an archive, these divide the budget into the newest blocks that stay, the blocks between two checkpoints, and one log file.
	// The rest is for the state, for receipts, and for an outage of the archive.
	windowsPerBudget     = 32
	checkpointsPerBudget = 16
	filesPerBudget       = 128
	// The newest blocks of a validator with a large state take more.
	maxWindowsPerBudget = 8
	diskWarningTime     = 14 * 24 * time.Hour
)

// GetMaxFileBytes returns the size of a log file at which deleting whole files wastes little of the disk budget.
func (n *Node) GetMaxFileBytes() uint64 { return n.Budget.GetUsage().BudgetBytes / filesPerBudget }

func (n *Node) openBudget(context.Context) (err error) {
	if n.Budget, err = diskbudget.Open(n.Config.DataDirectory, uint64(n.Config.DiskBudgetMiB)<<20); err != nil {
		return fmt.Errorf(`key "data_directory": %w`, err)
	}
	addGauge := func(name, help string, getValue func(diskbudget.Usage) float64) {
		promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return getValue(n.Budget.GetUsage()) })
	}
	addGauge("nalora_disk_used_bytes", "The size of the data directory.",
		func(usage diskbudget.Usage) float64 { return float64(usage.UsedBytes) })
	addGauge("nalora_disk_budget_bytes", "What the data directory may hold.",
		func(usage diskbudget.Usage) float64 { return float64(usage.BudgetBytes) })
	addGauge("nalora_disk_remaining_seconds", "The time until the budget is reached, at the recent growth.",
		diskbudget.Usage.ComputeRemainingSeconds)
	return nil
}

func (n *Node) listDiskConditions() (conditions []health.Condition) {
	canDelete := n.Config.RetentionDays > 0 || len(n.Config.Archive.Copies) >= coldstore.RequiredCopies
	if n.archiver != nil {
		if err := n.archiver.GetStatus().Err; err != nil {
			conditions, canDelete = append(conditions, health.CodeArchiveFailing.NewCondition("%v", err)), false
		}
	}
	usage := n.Budget.GetUsage()
	// A node that deletes old data grows only until its window is full.
	isGrowthExpected := canDelete && usage.UsedBytes < usage.BudgetBytes/4*3
	if seconds := usage.ComputeRemainingSeconds(); usage.IsReached() {
		conditions = append(conditions, health.CodeDiskBudgetReached.NewCondition("%s", usage))
	} else if seconds < diskWarningTime.Seconds() && !isGrowthExpected {
		conditions = append(conditions,
			health.CodeDiskFilling.NewCondition("%s, and the rest lasts about %s", usage, time.Duration(seconds)*time.Second))
	}
	return conditions
}
