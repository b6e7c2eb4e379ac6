package report

import (
	_ "embed" // For the page template.
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"github.com/nalora/nalora/internal/scenario/check"
)

// The plot area, in the units of the template's viewBox.
const (
	plotWidth  = 880.0
	plotHeight = 200.0
	tickCount  = 5
)

//go:embed report.html.tmpl
var pageText string

var pageTemplate = template.Must(template.New("report").Parse(pageText))

type series struct {
	name     string
	getValue func(*TimelinePoint) (value Number, isPresent bool)
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name string
	Path string
}

type marker struct {
	X, Width float64
	LabelY   int
	Label    string
}

type chart struct {
	Title          string
	XTicks, YTicks []tick
	Lines          []line
	Markers        []marker
}

func writeHTML(output io.Writer, r *Report) error {
	const mebibyte = 1 << 20
	return pageTemplate.Execute(output, map[string]any{"Report": r, "Tags": check.Tags, "Charts": []chart{
		buildChart(r, "Throughput (transfers/s)", false,
			series{"scheduled", func(p *TimelinePoint) (Number, bool) { return p.ScheduledPerSecond, true }},
			series{"settled", func(p *TimelinePoint) (Number, bool) { return p.SettledPerSecond, true }}),
		buildChart(r, "Latency by scheduled time (ms, logarithmic)", true,
			series{"same shard p50", func(p *TimelinePoint) (Number, bool) { return p.SameShard.P50, p.SameShard.Count > 0 }},
			series{"same shard p99", func(p *TimelinePoint) (Number, bool) { return p.SameShard.P99, p.SameShard.Count > 0 }},
			series{"cross shard p50", func(p *TimelinePoint) (Number, bool) { return p.CrossShard.P50, p.CrossShard.Count > 0 }},
			series{"cross shard p99", func(p *TimelinePoint) (Number, bool) { return p.CrossShard.P99, p.CrossShard.Count > 0 }}),
		buildChart(r, "Backlog (transfers)", false,
			series{"without a final result", func(p *TimelinePoint) (Number, bool) { return Number(p.Pending), true }},
			series{"debited, not yet credited", func(p *TimelinePoint) (Number, bool) { return Number(p.HandoffBacklog), true }}),
		buildChart(r, "Largest resident memory (MiB)", false,
			series{"validator", func(p *TimelinePoint) (Number, bool) {
				return Number(p.ValidatorMaxRSSBytes) / mebibyte, p.ValidatorMaxRSSBytes > 0
			}},
			series{"gateway", func(p *TimelinePoint) (Number, bool) {
				return Number(p.GatewayMaxRSSBytes) / mebibyte, p.GatewayMaxRSSBytes > 0
			}}),
	}})
}

// newAxis returns ticks at round values up to at least maximum, and the position of a value from 0 to 1.
// Infinity is drawn at 1.
func newAxis(maximum float64, isLogarithmic bool) (ticks []tick, scale func(Number) float64) {
	maximum = max(maximum, tickCount)
	transform, step := func(value float64) float64 { return value }, math.Pow(10, math.Floor(math.Log10(maximum/tickCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if maximum > step*(tickCount+2) {
			step *= factor
		}
	}
	if isLogarithmic {
		transform, step = func(value float64) float64 { return math.Log10(max(1, value)) }, 1
	}
	stepCount := math.Ceil(transform(maximum) / step)
	for index := 0.0; index <= stepCount; index++ {
		value := index * step
		if isLogarithmic {
			value = math.Pow(10, value)
		}
		ticks = append(ticks, tick{index / stepCount, fmt.Sprintf("%.0f", value)})
	}
	return ticks, func(value Number) float64 { return min(1, transform(float64(value))/(stepCount*step)) }
}

func buildChart(r *Report, title string, isLogarithmic bool, allSeries ...series) chart {
	var maximum float64
	for _, current := range allSeries {
		for index := range r.Timeline {
			if value, isPresent := current.getValue(&r.Timeline[index]); isPresent && !math.IsInf(float64(value), 1) {
				maximum = max(maximum, float64(value))
			}
		}
	}
	xTicks, scaleX := newAxis(float64(r.Timeline[len(r.Timeline)-1].Time), false)
	yTicks, scaleY := newAxis(maximum, isLogarithmic)
	result := chart{Title: title}
	for _, xTick := range xTicks {
		result.XTicks = append(result.XTicks, tick{xTick.Position * plotWidth, xTick.Label + " s"})
	}
	for _, yTick := range yTicks {
		result.YTicks = append(result.YTicks, tick{(1 - yTick.Position) * plotHeight, yTick.Label})
	}
	for _, current := range allSeries {
		var path strings.Builder
		command := "M"
		for index := range r.Timeline {
			if value, isPresent := current.getValue(&r.Timeline[index]); isPresent {
				fmt.Fprintf(&path, "%s%.1f %.1f", command, scaleX(r.Timeline[index].Time)*plotWidth, (1-scaleY(value))*plotHeight)
				command = "L"
			}
		}
		result.Lines = append(result.Lines, line{current.name, path.String()})
	}
	addMarker := func(begin, end Number, label string) {
		const labelHeight, labelRows = 13, 8
		width := max(2, (scaleX(end)-scaleX(begin))*plotWidth)
		result.Markers = append(result.Markers, marker{scaleX(begin) * plotWidth, width, labelHeight * (1 + len(result.Markers)%labelRows), label})
	}
	for _, fault := range r.Faults {
		addMarker(Number(fault.At.Seconds()), Number(fault.ComputeEnd().Seconds()), fmt.Sprintf("%s, shards %v", fault.Type, fault.Shards))
	}
	for _, wake := range r.Wakes {
		addMarker(wake.At, wake.End, fmt.Sprintf("wake, %d wallets", wake.Wallets))
	}
	return result
}
