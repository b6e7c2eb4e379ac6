package datagramserver

import "sync/atomic"

// shareScale is the recentShare of samples that are all set. Each sample replaces 1/shareSampleCount of it.
const shareScale, shareSampleCount = 1 << 16, 32

const (
	// From maxSlowShare of late results on, confirming every request is cheaper than the repetitions, each of which costs about three
	// times as much. A confirmation also tells a client in time that its network does not block UDP.
	maxSlowShare = 1.0 / 3
	// From maxDeferredShare of transfers that another gateway has refused on, a redirect would only add requests.
	maxDeferredShare = 1.0 / 8
)

// recentShare is the share of the recent samples that are set. Concurrent samples can be lost.
type recentShare struct{ scaled atomic.Int32 }

func (s *recentShare) addSample(isSet bool) {
	scaled := s.scaled.Load()
	if scaled -= scaled / shareSampleCount; isSet {
		scaled += shareScale / shareSampleCount
	}
	s.scaled.Store(scaled)
}

func (s *recentShare) exceeds(share float64) bool { return float64(s.scaled.Load()) > share*shareScale }
