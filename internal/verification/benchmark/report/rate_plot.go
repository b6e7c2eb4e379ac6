package report

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
)

// The targets for the p99, in milliseconds.
const sameShardLimit, crossShardLimit Number = 1000, 2000

// ratePoint is the part of a Report that WriteRatePlot reads.
type ratePoint struct {
	Version          int    `json:"version"`
	SettledPerSecond Number `json:"settled_per_second"`
	Latencies
	Run Run `json:"run"`
}

func readRatePoint(path string) (point ratePoint, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return point, err
	}
	if err := json.Unmarshal(text, &point); err != nil {
		return point, fmt.Errorf("%s: %w", path, err)
	}
	if point.Version != formatVersion || point.SameShard.Count+point.CrossShard.Count == 0 {
		return point, fmt.Errorf("%s: expected a %s of version %d with at least one transfer", path, JSONFile, formatVersion)
	}
	return point, nil
}

// WriteRatePlot writes an SVG file with the p50 and p99 of each report against its settled rate. The lines follow the
// offered rate, so those of a collapse turn back.
func WriteRatePlot(outputPath string, reportPaths []string) (err error) {
	points := make([]ratePoint, len(reportPaths))
	for index, path := range reportPaths {
		if points[index], err = readRatePoint(path); err != nil {
			return err
		}
	}
	slices.SortStableFunc(points, func(a, b ratePoint) int { return cmp.Compare(a.Run.OfferedPerSecond, b.Run.OfferedPerSecond) })
	return writeFile(outputPath, func(output *bufio.Writer) error {
		return templates.ExecuteTemplate(output, "plot.svg.tmpl", buildRatePlot(points))
	})
}

func buildRatePlot(points []ratePoint) plot {
	maxRate, minLatency, maxLatency := Number(0), sameShardLimit, crossShardLimit
	for index := range points {
		maxRate = max(maxRate, points[index].SettledPerSecond)
		for _, current := range latencySeries {
			if value, isPresent := current.getValue(&points[index].Latencies); isPresent && !math.IsInf(float64(value), 1) {
				minLatency, maxLatency = min(minLatency, value), max(maxLatency, value)
			}
		}
	}
	xAxis, yAxis := newLinearAxis(float64(maxRate)), newLogarithmicAxis(float64(minLatency), float64(maxLatency))
	result := newPlot("Latency (ms, logarithmic) by settled transfers per second", xAxis, yAxis, "%.0f/s")
	result.Limits = []tick{
		{yAxis.computeY(sameShardLimit), "p99 limit, same shard"}, {yAxis.computeY(crossShardLimit), "p99 limit, cross shard"},
	}
	for seriesIndex, current := range latencySeries {
		var positions []position
		for index := range points {
			if value, isPresent := current.getValue(&points[index].Latencies); isPresent {
				positions = append(positions,
					position{xAxis.computeX(points[index].SettledPerSecond), yAxis.computeY(value), math.IsInf(float64(value), 1)})
			}
		}
		result.Lines = append(result.Lines, newLine(current.name, seriesIndex, len(latencySeries), positions))
		result.Lines[seriesIndex].Dots = positions
	}
	return result
}
