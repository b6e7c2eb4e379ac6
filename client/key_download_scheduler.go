package client

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
)

const (
	// A page of keys is sized to arrive in targetPageLatency, which is well within a gateway's write timeout.
	targetPageLatency = 2 * time.Second
	minPageKeys       = 1 << 10
	firstPageKeys     = 1 << 11
	maxPageGrowth     = 4
	// pausedAttemptInterval is how often a paused attempt is compared with the others again.
	pausedAttemptInterval = 100 * time.Millisecond
)

// downloadAttempt is the progress of one gateway in a keyDownload.
type downloadAttempt struct {
	remainingCount uint64
	pageKeyCount   uint64    // Of the next request. Only the attempt's goroutine uses it.
	secondsPerKey  float64   // Of the last page.
	waitingSince   time.Time // The arrival of the last page, or the end of a pause. It is zero before the first page.
	isPaused       bool
	pausedSeconds  float64 // The sum of all pauses.
}

// downloadScheduler gives the link to the attempt that is expected to finish first. A client cannot tell a slow gateway from a slow
// link, so a further attempt starts in both cases. It is paused unless it is faster, and keeps its keys in case the other one fails.
// The pauses of an attempt last no longer than it needs to finish, because a faulty gateway can keep appearing to be faster.
type downloadScheduler struct {
	mutex    sync.Mutex
	attempts []*downloadAttempt
}

func (s *downloadScheduler) addAttempt(keyCount uint64) *downloadAttempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempt := &downloadAttempt{remainingCount: keyCount, pageKeyCount: firstPageKeys}
	if s.attempts = append(s.attempts, attempt); len(s.attempts) > 1 {
		attempt.pageKeyCount = minPageKeys // The link may be the bottleneck.
	}
	return attempt
}

func (s *downloadScheduler) removeAttempt(attempt *downloadAttempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attempts = slices.DeleteFunc(s.attempts, func(other *downloadAttempt) bool { return other == attempt })
}

func (s *downloadScheduler) recordPage(attempt *downloadAttempt, keyCount uint64, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempt.remainingCount -= keyCount
	attempt.secondsPerKey, attempt.waitingSince = latency.Seconds()/float64(keyCount), time.Now()
	targetCount := min(targetPageLatency.Seconds()/attempt.secondsPerKey, float64(maxPageGrowth*keyCount), api.MaxPageKeys)
	attempt.pageKeyCount = max(uint64(targetCount), minPageKeys)
}

// canRequestPage reports whether attempt may send another request. One attempt always may.
func (s *downloadScheduler) canRequestPage(attempt *downloadAttempt) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if attempt.waitingSince.IsZero() {
		return true
	}
	if attempt.isPaused {
		attempt.pausedSeconds += time.Since(attempt.waitingSince).Seconds()
		attempt.waitingSince = time.Now()
	}
	ownSeconds := attempt.estimateRemainingSeconds()
	attempt.isPaused = attempt.pausedSeconds < ownSeconds && slices.ContainsFunc(s.attempts, func(other *downloadAttempt) bool {
		return other != attempt && !other.isPaused && other.estimateRemainingSeconds() < ownSeconds
	})
	return !attempt.isPaused
}

// estimateRemainingSeconds grows with the wait for the next page, so that a gateway that stops sending pauses no other for long.
func (a *downloadAttempt) estimateRemainingSeconds() float64 {
	if a.waitingSince.IsZero() {
		return math.Inf(1)
	}
	return max(float64(a.remainingCount)*a.secondsPerKey/(prefetchedKeyPages+1), time.Since(a.waitingSince).Seconds())
}
