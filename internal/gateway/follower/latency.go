package follower

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// StatisticsPeriod is the time that the latency quantiles cover.
	StatisticsPeriod = 10 * time.Second
	// latencySampleInterval is the number of transactions per call of Config.ObserveLatency.
	latencySampleInterval = 8

	// A bucket's index is the exponent and the first 5 fraction bits of the latency in microseconds, as a float32.
	// So a bucket's midpoint is within 1.6% of its latencies, up to 2^32 µs.
	latencyBucketCount = 32 << 5
	latencyBucketShift = 23 - 5
	float32OneBits     = 127 << 23
)

// latencyHistogram counts the transactions whose receipts arrived in one second.
type latencyHistogram struct {
	unixSecond atomic.Int64
	counts     [latencyBucketCount]atomic.Uint32
}

// latencyWindow is a ring of histograms. It has one writer, and any number of readers.
type latencyWindow [StatisticsPeriod / time.Second]latencyHistogram

func (w *latencyWindow) addLatency(now time.Time, latency time.Duration) {
	second := now.Unix()
	histogram := &w[uint64(second)%uint64(len(w))]
	if histogram.unixSecond.Load() != second {
		for index := range histogram.counts {
			histogram.counts[index].Store(0)
		}
		histogram.unixSecond.Store(second)
	}
	index := (math.Float32bits(float32(max(1, latency.Microseconds()))) - float32OneBits) >> latencyBucketShift
	histogram.counts[min(index, latencyBucketCount-1)].Add(1)
}

func (w *latencyWindow) computeQuantile(now time.Time, quantile float64) time.Duration {
	var counts [latencyBucketCount]uint32
	var totalCount, cumulativeCount uint32
	for ringIndex := range w {
		if histogram := &w[ringIndex]; now.Sub(time.Unix(histogram.unixSecond.Load(), 0)).Abs() < StatisticsPeriod {
			for index := range counts {
				count := histogram.counts[index].Load()
				counts[index] += count
				totalCount += count
			}
		}
	}
	for index, count := range &counts {
		if cumulativeCount += count; float64(cumulativeCount) > quantile*float64(totalCount) {
			midpoint := math.Float32frombits(float32OneBits + uint32(2*index+1)<<(latencyBucketShift-1))
			return time.Duration(midpoint * float32(time.Microsecond))
		}
	}
	return 0
}

func (f *Follower) recordLatency(now time.Time, latency time.Duration) {
	f.latencies.addLatency(now, latency)
	if f.latencyCount++; f.latencyCount%latencySampleInterval == 1 {
		f.config.ObserveLatency(latency)
	}
}

// ComputeLatencyQuantile returns a quantile below 1 of the time from admission to receipt, over all transactions of
// the StatisticsPeriod before now. It returns 0 if there were none.
func (f *Follower) ComputeLatencyQuantile(now time.Time, quantile float64) time.Duration {
	return f.latencies.computeQuantile(now, quantile)
}
