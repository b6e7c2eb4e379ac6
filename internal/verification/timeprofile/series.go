package main

import (
	"fmt"
	"math"
	"slices"
)

// series holds the observations of one quantity.
type series []float64

// getQuantile returns the nearest-rank quantile, or NaN for an empty series.
func (s series) getQuantile(share float64) float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(s))[max(1, int(math.Ceil(share*float64(len(s)))))-1]
}

func (s series) computeMean() (mean float64) {
	for _, value := range s {
		mean += value / float64(len(s))
	}
	return mean
}

// formatQuantiles returns p50/p90/p99/max.
func (s series) formatQuantiles() string {
	sorted := series(slices.Sorted(slices.Values(s)))
	return fmt.Sprintf("%.0f/%.0f/%.0f/%.0f",
		sorted.getQuantile(0.5), sorted.getQuantile(0.9), sorted.getQuantile(0.99), sorted.getQuantile(1))
}

// findMode returns a most frequent key of counts, and its percentage of their sum.
func findMode[K comparable](counts map[K]int) (mode K, percentage float64) {
	sum := 0
	for key, count := range counts {
		if sum += count; count > counts[mode] {
			mode = key
		}
	}
	return mode, 100 * float64(counts[mode]) / float64(sum)
}
