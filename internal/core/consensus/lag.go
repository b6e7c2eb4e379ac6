package consensus

import "time"

const (
	lagSampleInterval = 25 * time.Millisecond
	maxLagSamples     = 64
)

// lagSample is the newest finalized view that this validator knew at one time.
type lagSample struct {
	view uint64
	at   time.Time
}

// updateCommittedAt also advances committedAt for a validator that trails by a constant time, and so never holds the newest block.
func (s *epochState) updateCommittedAt(now time.Time) {
	for len(s.lagSamples) > 0 && s.lagSamples[0].view <= s.committedView {
		s.committedAt, s.lagSamples = s.lagSamples[0].at, s.lagSamples[1:]
	}
	switch count := len(s.lagSamples); {
	case s.committedView >= s.finalizedView:
		s.committedAt = now
	case count == 0 || (count < maxLagSamples && now.Sub(s.lagSamples[count-1].at) >= lagSampleInterval):
		s.lagSamples = append(s.lagSamples, lagSample{s.finalizedView, now})
	}
}
