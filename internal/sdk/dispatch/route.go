package dispatch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
	"github.com/nalora/nalora/internal/core/peer"
)

const (
	// Bounds of the transfers that one lane has in flight at one gateway.
	minRouteWindow, maxRouteWindow = 256, 1 << 16
	// The window grows by one for each result within maxUnqueuedLatency, and by an eighth for a later one. A result that takes longer
	// than maxQueueingDelay shrinks it below what is in flight. Otherwise the transfers of many firms would wait at the gateway
	// until their attempts time out, and their repetitions would add to the overload.
	maxUnqueuedLatency, maxQueueingDelay = 375 * time.Millisecond, 1500 * time.Millisecond
	// probeSize bounds a batch to a failing or lagging gateway, or to a stalled shard.
	probeSize = 256
	// maxBatchDelay bounds the wait for a larger batch. A gateway with a backlog thus keeps delivering results, and does not look silent.
	maxBatchDelay = 500 * time.Millisecond
	// lagMargin is the latency that a gateway may have beyond twice that of another.
	lagMargin = 250 * time.Millisecond
	// The backoff after a gateway's first failure, which doubles with each further one, and its cap.
	minBackoff, maxBackoff = 250 * time.Millisecond, 4 * time.Second
)

// Gateway is what the driver knows about a gateway. Equal values are the same gateway.
type Gateway interface {
	GetOperator() string
	GetRoundTripTime() time.Duration // 0 if it is unknown.
	HasTicket(now time.Time) bool    // It can be sent datagrams.
	GetHistory(now time.Time) History
}

// History is how a gateway has served the client's other requests.
type History struct {
	IsFailing, IsConnected bool
	HasReplied             bool          // By datagram, and recently.
	Latency                time.Duration // Of its newest result, or 0.
}

// route is one lane's view of one gateway.
type route struct {
	Gateway
	bit             uint64     // In the sets of a Transfer. It is 0 once the lane no longer uses the gateway.
	attempts        []*Attempt // Those that own a transfer, oldest first.
	inFlightCount   int
	unansweredCount int           // The attempts without a first message.
	window          float64       // Shrinks to what an overloaded gateway admitted.
	sentAt          time.Time     // Of the newest attempt.
	progressAt      time.Time     // Of the newest result.
	latency         time.Duration // Of that result; zero before the first.

	backoff        time.Duration // 0 unless the gateway has failed since that result.
	retryAt        time.Time
	requestedUntil time.Time // The gateway has asked for no request before this time.
	hasReplied     bool      // By datagram, with nothing but confirmations and overloads since.
	needsRetry     bool      // Its newest attempt has failed: see Lane.retryFailedRoute.
	deferredAt     time.Time // Of its newest overload reply by datagram.
	watchCount     int
	isWatched      bool
}

// SetGateways replaces the gateways of the lane. It orders them randomly, except that failing ones come last, slow ones before
// those, and a ticket or else an open connection first.
func (l *Lane) SetGateways(now time.Time, gateways []Gateway) {
	var usedBits uint64
	var added []Gateway
	l.routes = slices.DeleteFunc(l.routes, func(kept *route) bool {
		if !slices.Contains(gateways, kept.Gateway) {
			kept.bit = 0
		}
		usedBits |= kept.bit
		return kept.bit == 0
	})
	ranks := map[Gateway]time.Duration{}
	for _, gateway := range gateways {
		if l.findRoute(gateway) == nil {
			added, ranks[gateway] = append(added, gateway), computeRank(now, gateway)
		}
	}
	l.random.Shuffle(len(added), func(left, right int) { added[left], added[right] = added[right], added[left] })
	slices.SortStableFunc(added, func(left, right Gateway) int { return cmp.Compare(ranks[left], ranks[right]) })
	l.nextRoute = len(l.routes)
	for _, gateway := range added {
		bit := uint64(1) << bits.TrailingZeros64(^usedBits)
		if l.parent != nil { // The attempts of both lanes can refuse one transfer.
			bit = l.parent.findRoute(gateway).bit
		}
		usedBits, l.routes = usedBits|bit, append(l.routes, &route{Gateway: gateway, bit: bit, window: maxRouteWindow})
	}
	for _, attempt := range l.attempts {
		if attempt.route.bit == 0 && attempt.stage != StageDebited {
			attempt.requeueTransfers(now)
		}
	}
	l.ready = l.takeRetries()
	for _, transfer := range l.ready { // The delays were for other gateways.
		transfer.notBefore = now
	}
	if l.archive != nil {
		l.archive.SetGateways(now, gateways)
	}
}

// computeRank estimates the time that choosing gateway costs. A latency counts only beyond what a running shard explains.
func computeRank(now time.Time, gateway Gateway) time.Duration {
	const connectionCost, requestCost = 2 * time.Millisecond, time.Millisecond
	history := gateway.GetHistory(now)
	rank := max(0, history.Latency-lagMargin-3*gateway.GetRoundTripTime())
	switch {
	case history.IsFailing:
		return time.Hour
	case gateway.HasTicket(now):
		return rank
	case history.IsConnected:
		return rank + requestCost
	}
	return rank + connectionCost
}

func (l *Lane) findRoute(gateway Gateway) *route {
	if index := slices.IndexFunc(l.routes, func(other *route) bool { return other.Gateway == gateway }); index >= 0 {
		return l.routes[index]
	}
	return nil
}

// findRoundTrip measures the link by the fastest gateway, so that a slow one cannot postpone its own hedge.
func (l *Lane) findRoundTrip() (shortest time.Duration) {
	for _, other := range l.routes {
		if measured := other.GetRoundTripTime(); measured > 0 && (shortest == 0 || measured < shortest) {
			shortest = measured
		}
	}
	return shortest
}

// computeMinBatchSize paces the requests by the gateway's responses. A request costs it as much as ten transfers, so the clients of
// a busy gateway must send fewer and larger ones. An unloaded one responds before a third request is due, or gets large batches anyway.
func (r *route) computeMinBatchSize(now time.Time) int {
	if !now.Before(r.sentAt.Add(maxBatchDelay)) {
		return 0
	}
	return min(r.unansweredCount*r.unansweredCount*r.unansweredCount, probeSize)
}

func (r *route) computeCapacity() int { return int(r.window) - r.inFlightCount }

// lagsBehind reports whether other is much faster, and can take more transfers. A gateway that trails its shard delivers every
// result late, and so never times out.
func (r *route) lagsBehind(other *route) bool {
	return other.latency > 0 && r.latency > 2*other.latency+lagMargin && other.backoff == 0 && other.computeCapacity() > 0
}

// overtakes reports whether the gateway delivers results without a backlog to the lane of waiting, which is at another gateway.
func (r *route) overtakes(now time.Time, waiting *Attempt) bool {
	return r != waiting.route && r.backoff == 0 && r.progressAt.Add(-r.latency).After(waiting.startedAt) &&
		(len(r.attempts) == 0 || now.Sub(r.attempts[0].startedAt) < overtakenTimeout/2)
}

// recordProgress precedes the results of an attempt that began at startedAt.
func (r *route) recordProgress(now, startedAt time.Time) {
	r.backoff, r.retryAt, r.requestedUntil = 0, time.Time{}, time.Time{}
	r.progressAt, r.latency = now, now.Sub(startedAt)
}

// adjustWindow precedes each result that measures the gateway's backlog. isFirst is false for further ones of one message.
func (r *route) adjustWindow(isFirst bool) {
	growth := 1.0
	if r.latency > maxQueueingDelay {
		if growth = -0.5; isFirst {
			r.limitWindow()
		}
	} else if r.latency > maxUnqueuedLatency {
		growth = 0.125
		if peer.Has("G") {
			growth = max(0.125, (maxQueueingDelay.Seconds()/r.latency.Seconds()-1)/3)
		}
	}
	r.window = min(max(r.window+growth, minRouteWindow), maxRouteWindow)
}

func (r *route) limitWindow() {
	r.window = max(minRouteWindow, min(r.window, float64(r.inFlightCount)))
}

// recordFailure makes the gateway unavailable for requestedDelay, or else for a doubled backoff. Concurrent failures count once.
func (r *route) recordFailure(now time.Time, requestedDelay time.Duration, jitter float64) {
	if !now.Before(r.retryAt) {
		r.backoff = min(max(2*r.backoff, minBackoff), maxBackoff)
		r.retryAt = now.Add(scaleDuration(cmp.Or(requestedDelay, r.backoff), jitter))
	}
	r.requestedUntil = pickLatest(r.requestedUntil, now.Add(requestedDelay))
	r.retryAt = pickLatest(r.retryAt, r.requestedUntil)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func pickLatest(left, right time.Time) time.Time {
	if right.After(left) {
		return right
	}
	return left
}
