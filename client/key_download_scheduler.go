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
	// maxEstimateError covers a first page, which waited behind no prefetched one.
	maxEstimateError = prefetchedKeyPages + 2
	// pausedAttemptInterval is how often a paused attempt is compared with the others again.
	pausedAttemptInterval = 100 * time.Millisecond
)

// downloadAttempt is the progress of one gateway in a keyDownload.
type downloadAttempt struct {
	remainingCount uint64
	pageKeyCount   uint64    // Of the next request. Only the attempt's goroutine uses it.
	secondsPerKey  float64   // Of the last page.
	waitingSince   time.Time // The arrival of the last page, or the end of a pause. It is zero before the first page.
	// pausedBy is the attempt that this one yields to, or nil. pauseBudgets holds the seconds that it will still yield to each.
	pausedBy     *downloadAttempt
	pauseBudgets map[*downloadAttempt]float64
}

// downloadScheduler gives the link to the attempt that is expected to finish first. A client cannot tell a slow gateway from a slow
// link, so a further attempt starts in both cases. It is paused unless it is faster, and keeps its keys in case the other one fails.
// An attempt yields to each other one only for about the time that this first promised, because a faulty gateway can keep appearing faster.
type downloadScheduler struct {
	mutex    sync.Mutex
	attempts []*downloadAttempt
}

func (s *downloadScheduler) addAttempt(keyCount uint64) *downloadAttempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempt := &downloadAttempt{remainingCount: keyCount, pageKeyCount: firstPageKeys, pauseBudgets: map[*downloadAttempt]float64{}}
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
	if attempt.pausedBy != nil {
		attempt.pauseBudgets[attempt.pausedBy] -= time.Since(attempt.waitingSince).Seconds()
		attempt.waitingSince, attempt.pausedBy = time.Now(), nil
	}
	ownSeconds := attempt.estimateRemainingSeconds()
	for _, other := range s.attempts {
		otherSeconds := other.estimateRemainingSeconds()
		if other == attempt || other.pausedBy != nil || otherSeconds >= ownSeconds {
			continue
		}
		if _, hasBudget := attempt.pauseBudgets[other]; !hasBudget {
			attempt.pauseBudgets[other] = min(ownSeconds, maxEstimateError*otherSeconds)
		}
		if attempt.pauseBudgets[other] > 0 {
			attempt.pausedBy = other
			return false
		}
	}
	return true
}

// estimateRemainingSeconds grows with the wait for the next page, so that a gateway that stops sending pauses no other for long.
func (a *downloadAttempt) estimateRemainingSeconds() float64 {
	if a.waitingSince.IsZero() {
		return math.Inf(1)
	}
	return max(float64(a.remainingCount)*a.secondsPerKey/(prefetchedKeyPages+1), time.Since(a.waitingSince).Seconds())
}
