package report

import (
	"math"
)

// axis maps values to positions from 0 to 1. Infinity is drawn at 1.
type axis struct {
	isLogarithmic          bool
	minimum, maximum, step float64 // In powers of ten if the axis is logarithmic.
}

// newLinearAxis returns an axis from 0 to a round value that is at least maximum.
func newLinearAxis(maximum float64) axis {
	maximum = max(maximum, tickCount)
	step := math.Pow(10, math.Floor(math.Log10(maximum/tickCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if maximum > step*(tickCount+2) {
			step *= factor
		}
	}
	return axis{maximum: step * math.Ceil(maximum/step), step: step}
}

// newLogarithmicAxis returns an axis over the powers of ten around minimum and maximum, starting no lower than 1.
func newLogarithmicAxis(minimum, maximum float64) axis {
	lowest := math.Floor(math.Log10(max(1, min(minimum, maximum))))
	return axis{isLogarithmic: true, minimum: lowest, maximum: max(lowest+1, math.Ceil(math.Log10(maximum))), step: 1}
}

func (a axis) computePosition(value Number) float64 {
	transformed := float64(value)
	if a.isLogarithmic {
		transformed = math.Log10(max(1, transformed))
	}
	return min(1, (transformed-a.minimum)/(a.maximum-a.minimum))
}

func (a axis) computeX(value Number) float64 {
	return math.Round(a.computePosition(value)*plotWidth*10) / 10
}

func (a axis) computeY(value Number) float64 {
	return math.Round((1-a.computePosition(value))*plotHeight*10) / 10
}

func (a axis) listTickValues() (values []Number) {
	for value := a.minimum; value <= a.maximum; value += a.step {
		if a.isLogarithmic {
			values = append(values, Number(math.Pow(10, value)))
		} else {
			values = append(values, Number(value))
		}
	}
	return values
}
