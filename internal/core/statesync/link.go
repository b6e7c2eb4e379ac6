package statesync

import (
	"time"

	"github.com/nalora/nalora/internal/core/retry"
)

const (
	// A response of at least largeResponseBytes is sent only once, and its response time measures the link.
	largeResponseBytes = 128 << 10
	// linkTimeoutFactor leaves time for a response, and for the duplicates of this request and of the previous one.
	linkTimeoutFactor = 4
)

// link measures how long this node's link takes for a large response. On a slow link a request to a further source is no
// faster, and its response delays all others.
type link struct {
	timeout   time.Duration
	expiresAt time.Time
	// previousSilence is the silence of the previous large response, as recordResponse defines it.
	previousSilence time.Duration
}

// getTimeout returns the time for which a request waits at least, before it goes to a further source.
func (l *link) getTimeout(now time.Time) time.Duration {
	if now.Before(l.expiresAt) {
		return l.timeout
	}
	return 0
}

// recordResponse takes a verified large response. silence is the time for which another source had been asked too, without
// responding, so a slow source cannot raise the timeout. A rise above retry.MaxTimeout needs two responses in a row, so a
// partition cannot cause it.
func (l *link) recordResponse(now time.Time, responseTime, silence time.Duration) {
	raised := min(linkTimeoutFactor*silence, max(linkTimeoutFactor*l.previousSilence, retry.MaxTimeout))
	l.timeout = max(raised, min(l.getTimeout(now), linkTimeoutFactor*responseTime))
	l.previousSilence, l.expiresAt = silence, now.Add(statusInterval+2*l.timeout)
}
