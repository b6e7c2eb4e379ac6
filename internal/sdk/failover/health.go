// Package failover chooses among interchangeable untrusted servers: it tracks their failures, and
// hedges requests across them.
package failover

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The delay after an endpoint's first failure, which doubles with each further one, and its cap.
const (
	minBackoff = 250 * time.Millisecond
	maxBackoff = 4 * time.Second
)

// Health is the failure record of one endpoint. The zero value is healthy. It is safe for concurrent use.
type Health struct {
	mutex    sync.Mutex
	backoff  time.Duration // 0 after a success.
	retryAt  time.Time
	probedAt time.Time // When OrderEndpoints last put it first since a failure.
}

// RecordSuccess clears the record.
func (h *Health) RecordSuccess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.backoff, h.retryAt, h.probedAt = 0, time.Time{}, time.Time{}
}

// RecordFailure makes the endpoint unavailable for the delay that err requests, or else for a doubled
// backoff. Failures of concurrent requests count once.
func (h *Health) RecordFailure(now time.Time, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Before(h.retryAt) {
		return
	}
	h.backoff = min(max(2*h.backoff, minBackoff), maxBackoff)
	h.retryAt = now.Add(AddJitter(cmp.Or(FindRetryAfter(err), h.backoff)))
}

// GetRetryTime returns the end of the backoff, or the zero time if the last request succeeded.
func (h *Health) GetRetryTime() time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.retryAt
}

// Endpoint is a server with a failure record.
type Endpoint interface {
	GetHealth() *Health
	String() string
}

// computeDelay returns the time until the endpoint should get another request, or 0.
func (h *Health) computeDelay(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(0, h.retryAt.Sub(now), h.probedAt.Add(maxBackoff).Sub(now))
}

func (h *Health) recordProbe(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.backoff > 0 {
		h.probedAt = now
	}
}

// OrderEndpoints returns endpoints in random order, except that those in backoff come last. After its
// backoff, a failed endpoint comes first in only one call, until it succeeds or maxBackoff passes.
func OrderEndpoints[E Endpoint](endpoints []E) []E {
	ordered, now := slices.Clone(endpoints), time.Now()
	rand.Shuffle(len(ordered), func(left, right int) { ordered[left], ordered[right] = ordered[right], ordered[left] })
	slices.SortStableFunc(ordered, func(left, right E) int {
		return cmp.Compare(left.GetHealth().computeDelay(now), right.GetHealth().computeDelay(now))
	})
	if len(ordered) > 0 {
		ordered[0].GetHealth().recordProbe(now)
	}
	return ordered
}
