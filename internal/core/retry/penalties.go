package retry

import (
	"cmp"
	"maps"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

const (
	minPenalty = 500 * time.Millisecond
	// maxPenalty is also the time after the end of a penalty at which the source's record is deleted.
	maxPenalty = time.Minute
)

// Penalties ignores a source for a time that doubles with each failure. The zero value is ready to use.
type Penalties struct {
	// MaxDuration ends the doubling. Zero selects one minute.
	MaxDuration time.Duration
	entries     map[peer.ID]penalty
}

type penalty struct {
	duration time.Duration
	endsAt   time.Time
}

// AddPenalty records that source sent invalid data or did not deliver. It does not extend a running penalty.
func (p *Penalties) AddPenalty(now time.Time, source peer.ID) {
	if p.IsIgnored(now, source) {
		return
	}
	if p.entries == nil {
		p.entries = map[peer.ID]penalty{}
	}
	maps.DeleteFunc(p.entries, func(_ peer.ID, entry penalty) bool { return now.Sub(entry.endsAt) >= maxPenalty })
	duration := min(max(2*p.entries[source].duration, minPenalty), cmp.Or(p.MaxDuration, maxPenalty))
	p.entries[source] = penalty{duration: duration, endsAt: now.Add(duration)}
}

// IsIgnored reports whether source has a running penalty.
func (p *Penalties) IsIgnored(now time.Time, source peer.ID) bool {
	return now.Before(p.entries[source].endsAt)
}
