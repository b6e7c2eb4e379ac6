package report_test

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), report.JSONFile)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func writeRateReport(t *testing.T, offeredRate, settledRate, p50, p99 report.Number) string {
	text, err := json.Marshal(report.Report{
		Version: 1, SettledPerSecond: settledRate, Run: report.Run{OfferedPerSecond: offeredRate},
		Latencies: report.Latencies{SameShard: report.Distribution{P50: p50, P99: p99, Count: 1}},
	})
	require.NoError(t, err)
	return writeTemporaryFile(t, text)
}

func TestRatePlotFollowsTheOfferedRateAndMarksInfiniteLatencies(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "rates.svg")
	require.NoError(t, report.WriteRatePlot(outputPath, []string{
		writeRateReport(t, 900, 300, 10_000, report.Number(math.Inf(1))),
		writeRateReport(t, 150, 150, 100, 1000),
		writeRateReport(t, 600, 600, 1000, 2000),
	}))
	text, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	var image struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
		Limits []struct {
			Y float64 `xml:"y1,attr"`
		} `xml:"g>line"`
		Dots  []struct{} `xml:"circle"`
		Texts []string   `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(text, &image))
	// The area of 880 by 200 spans 0 to 600 a second, and 10,000 ms down to 100.
	require.Len(t, image.Lines, 4)
	assert.Equal(t, "220 200,880 100,440 0", image.Lines[0].Points)
	assert.Equal(t, "220 100,880 69.9,440 0", image.Lines[1].Points)
	assert.Empty(t, image.Lines[2].Points+image.Lines[3].Points, "no report has a cross-shard transfer")
	require.Len(t, image.Limits, 2)
	assert.Equal(t, []float64{100, 69.9}, []float64{image.Limits[0].Y, image.Limits[1].Y})
	assert.Len(t, image.Dots, 5)
	assert.Contains(t, image.Texts, "∞")
}

func TestRatePlotNamesAnInvalidReportAndWritesNothing(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "rates.svg")
	for _, content := range []string{"", "[]", "{}", `{"version": 1}`, `{"version": 1, "settled_per_second": "many"}`} {
		path := writeTemporaryFile(t, []byte(content))
		assert.ErrorContains(t, report.WriteRatePlot(outputPath, []string{writeRateReport(t, 1, 1, 1, 1), path}), path)
		assert.NoFileExists(t, outputPath)
	}
}
