package follower

import (
	"slices"
	"sync"
	"time"
)

const retainedLatencySamples = 2048

type latencySample struct {
	at      time.Time
	latency time.Duration
}

// latencySamples is a ring of the newest samples.
type latencySamples struct {
	mutex      sync.Mutex
	samples    [retainedLatencySamples]latencySample
	totalCount uint64
}

func (f *Follower) recordLatency(latency time.Duration) {
	f.config.ObserveLatency(latency)
	f.latencies.mutex.Lock()
	defer f.latencies.mutex.Unlock()
	f.latencies.samples[f.latencies.totalCount%retainedLatencySamples] = latencySample{time.Now(), latency}
	f.latencies.totalCount++
}

// ListLatencies returns, in ascending order, the retained samples of the time from admission to receipt
// that were taken after since.
func (f *Follower) ListLatencies(since time.Time) (latencies []time.Duration) {
	f.latencies.mutex.Lock()
	for _, sample := range &f.latencies.samples {
		if sample.at.After(since) {
			latencies = append(latencies, sample.latency)
		}
	}
	f.latencies.mutex.Unlock()
	slices.Sort(latencies)
	return latencies
}
