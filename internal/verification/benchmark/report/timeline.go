package report

import (
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// maxTimelinePoints widens the step of a long run beyond one second.
const maxTimelinePoints = 600

// TimelinePoint describes one step of the run. Latencies are those of the transfers scheduled in it.
type TimelinePoint struct {
	Time               Number `json:"time_s"` // The beginning of the step.
	ScheduledPerSecond Number `json:"scheduled_per_second"`
	SettledPerSecond   Number `json:"settled_per_second"`
	Latencies
	Pending              int   `json:"pending"`         // Valid transfers without a final result at Time.
	HandoffBacklog       int   `json:"handoff_backlog"` // Those of them that are debited.
	ValidatorMaxRSSBytes int64 `json:"validator_max_rss_bytes"`
	GatewayMaxRSSBytes   int64 `json:"gateway_max_rss_bytes"`
}

func buildTimeline(h *history.History) []TimelinePoint {
	second := time.Second.Microseconds()
	stepMicros := second * (1 + h.EndMicros/second/maxTimelinePoints)
	points := make([]TimelinePoint, h.EndMicros/stepMicros+2)
	getPoint := func(micros int64) *TimelinePoint { return &points[min(max(0, int(micros/stepMicros)), len(points)-1)] }
	for index := range h.Rows {
		if !h.IsValid(index) {
			continue
		}
		outcome := &h.Outcomes[index]
		getPoint(h.GetScheduledMicros(index)).ScheduledPerSecond++
		getPoint(h.GetScheduledMicros(index)+stepMicros).Pending++
		if outcome.DebitedMicros != record.Never {
			getPoint(outcome.DebitedMicros+stepMicros).HandoffBacklog++
		}
		if outcome.FinalMicros != record.Never {
			getPoint(outcome.FinalMicros+stepMicros).Pending--
		}
		if outcome.Result == record.ResultSettled {
			getPoint(outcome.FinalMicros).SettledPerSecond++
			getPoint(outcome.FinalMicros+stepMicros).HandoffBacklog--
		}
	}
	for _, node := range h.Nodes {
		for _, sample := range node.Samples {
			if point := getPoint(sample.Micros); node.Process.IsValidator() {
				point.ValidatorMaxRSSBytes = max(point.ValidatorMaxRSSBytes, sample.RSSBytes)
			} else {
				point.GatewayMaxRSSBytes = max(point.GatewayMaxRSSBytes, sample.RSSBytes)
			}
		}
	}
	for index := range points {
		point, beginMicros := &points[index], int64(index)*stepMicros
		point.Time = toSeconds(beginMicros)
		point.Latencies = measureLatencies(h, history.Interval{BeginMicros: beginMicros, EndMicros: beginMicros + stepMicros}, nil)
		point.ScheduledPerSecond /= toSeconds(stepMicros)
		point.SettledPerSecond /= toSeconds(stepMicros)
		if index > 0 {
			point.Pending += points[index-1].Pending
			point.HandoffBacklog += points[index-1].HandoffBacklog
		}
	}
	return points
}
