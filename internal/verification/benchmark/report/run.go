package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// Run identifies what was run.
type Run struct {
	ScenarioFile string    `json:"scenario_file"`
	Overrides    []string  `json:"overrides"`
	Start        time.Time `json:"start"`
	Releases     []string  `json:"releases"` // The distinct versions that the hosts ran.
	HostCount    int       `json:"host_count"`
	// OfferedPerSecond counts the submissions that were scheduled within the load period, also those of a trace.
	OfferedPerSecond Number `json:"offered_per_second"`
}

func buildRun(h *history.History) Run {
	loadEndMicros := getLoadPeriod(h).EndMicros
	run := Run{
		ScenarioFile: h.Scenario.Path, Overrides: append([]string{}, h.Scenario.Overrides...), Start: h.Start.Time().UTC(),
		HostCount: len(h.Releases), OfferedPerSecond: Number(h.SearchRow(loadEndMicros)) / toSeconds(loadEndMicros),
	}
	for _, release := range h.Releases {
		run.Releases = append(run.Releases, cmp.Or(release, "unknown"))
	}
	slices.Sort(run.Releases)
	run.Releases = slices.Compact(run.Releases)
	return run
}
