package report

import (
	"fmt"
	"math"
	"strings"
)

// The plot area, in the units of the plot template's viewBox.
const (
	plotWidth  = 880.0
	plotHeight = 200.0
	tickCount  = 5
)

const (
	markerLabelHeight = 13
	// maxLabeledMarkers keeps labels legible: a plot with more markers labels only the first.
	maxLabeledMarkers = 3
	mebibyte          = 1 << 20
)

var lineColors = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7"}

type series[Point any] struct {
	name     string
	getValue func(*Point) (value Number, isPresent bool)
}

var latencySeries = []series[Latencies]{
	{"same shard p50", func(l *Latencies) (Number, bool) { return l.SameShard.P50, l.SameShard.Count > 0 }},
	{"same shard p99", func(l *Latencies) (Number, bool) { return l.SameShard.P99, l.SameShard.Count > 0 }},
	{"cross shard p50", func(l *Latencies) (Number, bool) { return l.CrossShard.P50, l.CrossShard.Count > 0 }},
	{"cross shard p99", func(l *Latencies) (Number, bool) { return l.CrossShard.P99, l.CrossShard.Count > 0 }},
}

func listLatencySeries() (allSeries []series[TimelinePoint]) {
	for _, current := range latencySeries {
		getValue := func(p *TimelinePoint) (Number, bool) { return current.getValue(&p.Latencies) }
		allSeries = append(allSeries, series[TimelinePoint]{current.name, getValue})
	}
	return allSeries
}

// plotDefinition selects what one plot shows of the timeline.
type plotDefinition struct {
	fileName, title string
	isLogarithmic   bool
	allSeries       []series[TimelinePoint]
}

var plotDefinitions = []plotDefinition{
	{fileName: "throughput.svg", title: "Throughput (transfers/s)", allSeries: []series[TimelinePoint]{
		{"scheduled", func(p *TimelinePoint) (Number, bool) { return p.ScheduledPerSecond, true }},
		{"settled", func(p *TimelinePoint) (Number, bool) { return p.SettledPerSecond, true }},
	}},
	{fileName: "latency.svg", title: "Latency by scheduled time (ms, logarithmic)", isLogarithmic: true, allSeries: listLatencySeries()},
	{fileName: "backlog.svg", title: "Backlog (transfers)", allSeries: []series[TimelinePoint]{
		{"without a final result", func(p *TimelinePoint) (Number, bool) { return Number(p.Pending), true }},
		{"debited, not yet credited", func(p *TimelinePoint) (Number, bool) { return Number(p.HandoffBacklog), true }},
	}},
	{fileName: "memory.svg", title: "Largest resident memory (MiB)", allSeries: []series[TimelinePoint]{
		{"validator", func(p *TimelinePoint) (Number, bool) {
			return toMebibytes(p.ValidatorMaxRSSBytes), p.ValidatorMaxRSSBytes > 0
		}},
		{"gateway", func(p *TimelinePoint) (Number, bool) {
			return toMebibytes(p.GatewayMaxRSSBytes), p.GatewayMaxRSSBytes > 0
		}},
	}},
}

func toMebibytes(byteCount int64) Number { return Number(byteCount) / mebibyte }

type tick struct {
	Position float64
	Label    string
}

type position struct {
	X, Y       float64
	IsInfinite bool
}

type line struct {
	Name, Color, Points string
	LegendX             int
	Dots                []position // Points that get a symbol.
}

// marker shades the duration of a fault or a wake-up.
type marker struct {
	X, Width float64
	LabelY   int // 0 if the label is only a tooltip.
	Label    string
}

// plot is the input of the plot template.
type plot struct {
	Title          string
	XTicks, YTicks []tick
	Limits         []tick // Dashed horizontal lines.
	Lines          []line
	Markers        []marker
}

func (d *plotDefinition) buildYAxis(timeline []TimelinePoint) axis {
	minimum, maximum := math.Inf(1), 0.0
	for _, current := range d.allSeries {
		for index := range timeline {
			if value, isPresent := current.getValue(&timeline[index]); isPresent && !math.IsInf(float64(value), 1) {
				minimum, maximum = min(minimum, float64(value)), max(maximum, float64(value))
			}
		}
	}
	if d.isLogarithmic {
		return newLogarithmicAxis(minimum, maximum)
	}
	return newLinearAxis(maximum)
}

func (d *plotDefinition) buildPlot(r *Report) plot {
	xAxis := newLinearAxis(float64(r.Timeline[len(r.Timeline)-1].Time))
	yAxis := d.buildYAxis(r.Timeline)
	result := newPlot(d.title, xAxis, yAxis, "%.0f s")
	result.Markers = buildMarkers(r, xAxis.computeX)
	for seriesIndex, current := range d.allSeries {
		var positions []position
		for index := range r.Timeline {
			if value, isPresent := current.getValue(&r.Timeline[index]); isPresent {
				positions = append(positions, position{X: xAxis.computeX(r.Timeline[index].Time), Y: yAxis.computeY(value)})
			}
		}
		result.Lines = append(result.Lines, newLine(current.name, seriesIndex, len(d.allSeries), positions))
	}
	return result
}

func newPlot(title string, xAxis, yAxis axis, xLabelFormat string) plot {
	result := plot{Title: title}
	for _, value := range xAxis.listTickValues() {
		result.XTicks = append(result.XTicks, tick{xAxis.computeX(value), fmt.Sprintf(xLabelFormat, float64(value))})
	}
	for _, value := range yAxis.listTickValues() {
		result.YTicks = append(result.YTicks, tick{yAxis.computeY(value), fmt.Sprintf("%.0f", float64(value))})
	}
	return result
}

func newLine(name string, seriesIndex, seriesCount int, positions []position) line {
	points := make([]string, len(positions))
	for index, current := range positions {
		points[index] = fmt.Sprint(current.X, current.Y)
	}
	legendX := seriesIndex * plotWidth / seriesCount
	return line{Name: name, Color: lineColors[seriesIndex], Points: strings.Join(points, ","), LegendX: legendX}
}

func buildMarkers(r *Report, computeX func(seconds Number) float64) (markers []marker) {
	addMarker := func(begin, end Number, label string) {
		const minWidth = 2
		markers = append(markers, marker{X: computeX(begin), Width: max(minWidth, math.Round(computeX(end)-computeX(begin))), Label: label})
	}
	for _, wake := range r.Wakes {
		addMarker(wake.At, wake.End, fmt.Sprintf("wake, %d wallets", wake.Wallets))
	}
	for _, fault := range r.Faults {
		addMarker(Number(fault.At.Seconds()), Number(fault.ComputeEnd().Seconds()), fmt.Sprintf("%s, shards %v", fault.Type, fault.Shards))
	}
	for index := range min(len(markers), maxLabeledMarkers) {
		markers[index].LabelY = (index + 1) * markerLabelHeight
	}
	return markers
}
