package datagramserver

import "sync/atomic"

// slowShareScale is the slowShare of a gateway whose results are all slow. Each sample replaces 1/slowSampleCount of it.
const slowShareScale, slowSampleCount = 1 << 16, 32

// slowShare is the recent share of the results that come so late that their clients would repeat the request. Concurrent samples
// can be lost.
type slowShare struct{ scaled atomic.Int32 }

func (s *slowShare) addSample(isSlow bool) {
	scaled := s.scaled.Load()
	if scaled -= scaled / slowSampleCount; isSlow {
		scaled += slowShareScale / slowSampleCount
	}
	s.scaled.Store(scaled)
}

// isHigh reports whether confirming every request is cheaper than the repetitions, each of which costs about three times as much.
// A confirmation also tells a client in time that its network does not block UDP.
func (s *slowShare) isHigh() bool { return s.scaled.Load() > slowShareScale/3 }
