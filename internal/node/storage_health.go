package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/storage/store"
)

func registerStorageMetrics(registerer prometheus.Registerer, getHealth func() store.Health) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_storage_damaged_records", Help: "Stored records that are unreadable and not repaired yet.",
	}, func() float64 { return float64(getHealth().DamagedRecords) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_storage_missing_records", Help: "Damaged records of which no reachable node has a copy.",
	}, func() float64 { return float64(getHealth().MissingRecords) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "nalora_storage_repaired_records_total", Help: "Damaged records that have been recomputed or fetched.",
	}, func() float64 { return float64(getHealth().RepairedRecords) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "nalora_storage_failed_writes_total", Help: "Writes to the data directory that have failed.",
	}, func() float64 { return float64(getHealth().FailedWrites) })
}

func listStorageConditions(counts store.Health) (conditions []health.Condition) {
	if counts.DamagedRecords > counts.MissingRecords {
		conditions = append(conditions, health.CodeDataDamaged.NewCondition("damaged_records is %d", counts.DamagedRecords))
	}
	if counts.MissingRecords > 0 {
		conditions = append(conditions, health.CodeDataLost.NewCondition("missing_records is %d", counts.MissingRecords))
	}
	return conditions
}
