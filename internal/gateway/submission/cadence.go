package submission

import (
	"math"
	"sync"
	"time"
)

const (
	// CadenceInterval is the time between two groups of single requests. A group shares a signature check, a batch and a block, which
	// halves a gateway's CPU time per payment: see journal/datagram-admission.md.
	CadenceInterval = 20 * time.Millisecond
	// minCadenceRate is the rate per second from which a group has enough requests to be worth the wait.
	minCadenceRate = 200
)

// Cadence groups the requests that have one element each. The zero value is ready, and it is safe for concurrent use.
type Cadence struct {
	mutex     sync.Mutex
	rate      float64 // At updatedAt. It decays in one second.
	updatedAt time.Time
}

// RecordRequests counts requestCount requests, and returns the time until the next group starts. That is 0 below minCadenceRate.
// Groups start at the multiples of CadenceInterval in Unix time, so those of a shard's other gateways get into the same block.
func (c *Cadence) RecordRequests(now time.Time, requestCount int) (delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rate, c.updatedAt = c.rate*math.Exp(-max(0, now.Sub(c.updatedAt).Seconds()))+float64(requestCount), now
	if c.rate < minCadenceRate {
		return 0
	}
	return CadenceInterval - time.Duration(now.UnixNano())%CadenceInterval
}
