package report_test

import (
	"html"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/protocol"
)

// writePage returns the path of the report.html for h.
func writePage(t *testing.T, h *history.History) string {
	directory := t.TempDir()
	require.NoError(t, report.WriteFiles(directory, h, report.Build(h)))
	return filepath.Join(directory, report.HTMLFile)
}

// renderText returns the report.html for h, with one space for each run of tags and white space.
func renderText(t *testing.T, h *history.History) string {
	page, err := os.ReadFile(writePage(t, h))
	require.NoError(t, err)
	return html.UnescapeString(regexp.MustCompile(`(<[^>]*>|\s)+`).ReplaceAllString(string(page), " "))
}

func TestPageDescribesTheRun(t *testing.T) {
	h := ideal.New(t)
	h.Scenario.Path, h.Scenario.Overrides = "scenarios/stall.toml", []string{"load.rate=7", "load.trace=<b>"}
	h.Releases = []string{"v0.3.0", "", "v0.3.0"}
	h.Start = protocol.NewTimestamp(time.Date(2026, time.March, 4, 5, 6, 7, 0, time.UTC))
	text := renderText(t, h)
	for _, expected := range []string{
		"Scenario scenarios/stall.toml",
		"Overrides load.rate=7 load.trace=<b> Version unknown, v0.3.0 Start 2026-03-04 05:06:07 UTC Hosts 3",
		"Offered load 0.28 transfers per second for 36s",
		"kill, restart with current disk 1 validators 0 (33.33% of the stake) from 10 s to 20 s",
	} {
		assert.Contains(t, text, expected)
	}
}

func TestPageShowsTheStallBesideTheLongestGap(t *testing.T) {
	assert.Regexp(t, `Stalled Longest gap outside stalls .* Shard 0 .* 0 s 120 ms .* Shard 1 .* 10.00 s 120 ms`,
		renderText(t, ideal.New(t)))
}

func TestPageCountsFailedBalanceReads(t *testing.T) {
	h := ideal.New(t)
	h.Reads = append(h.Reads, record.BalanceRead{Account: 1, ScheduledMicros: ideal.StallBegin, VerifiedMicros: record.Never})
	assert.Contains(t, renderText(t, h), "Balance reads 2 verified, 1 failed Read latency p50 30.00 ms p99 never max never")
}

func TestRunWithoutLoadHasNoLatencyAndUntestedPromises(t *testing.T) {
	h := ideal.New(t)
	h.Rows, h.Outcomes, h.Rechecks, h.Reads, h.FinalBalances = nil, nil, nil, nil, nil
	h.Analyze()
	text := renderText(t, h)
	assert.Contains(t, text, "Same shard no data Cross shard no data")
	assert.NotRegexp(t, ` 0 (ms|µs)`, text)
	assert.Regexp(t, `LIGHT-CLIENT [^.]+\. untested 0 ISOLATION [^.]+\. untested 0`, text)
	var summary strings.Builder
	report.Build(h).WriteSummary(&summary)
	assert.Regexp(t, `ISOLATION +untested`, summary.String())
}

func TestPageExplainsEachPromise(t *testing.T) {
	h := ideal.New(t)
	text := renderText(t, h)
	for tag := range report.Build(h).Promises {
		assert.Regexp(t, tag+`( [A-Z][^.]+\.)+ held [1-9]`, text)
	}
	h.Reads[0].BalanceChange++
	assert.Regexp(t, `benchmark: failed .* LIGHT-CLIENT .*account 0.* violated 1 false of \d+ ISOLATION`, renderText(t, h))
}
