package failover

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

// Plan describes one request to several endpoints.
type Plan[E Endpoint, T any] struct {
	Endpoints     []E           // In the order in which to ask them.
	RequiredCount int           // Of accepted responses.
	MinAskedCount int           // This many endpoints are asked at once, even if RequiredCount is lower.
	HedgeDelay    time.Duration // After this time without a response, one more endpoint is asked.
	// FirstHedgeDelay, if not 0, replaces HedgeDelay until a response is accepted. When no endpoint responds
	// they are probably all overloaded, and a hedge adds to that.
	FirstHedgeDelay time.Duration
	// AskAll, if not nil, is closed to have all remaining endpoints asked.
	AskAll <-chan struct{}
	// IsProgressing, if not nil, suppresses a hedge while it returns true.
	IsProgressing func() bool
	// SendRequest runs in its own goroutine. Its errors count against the endpoint's health.
	SendRequest func(context.Context, E) (T, error)
	// AcceptResponse runs in the goroutine of Gather. After an error, one more endpoint is asked.
	AcceptResponse func(E, T) error
	// AwaitRetry, if not nil, is called after each error of SendRequest, which is repeated if it returns
	// true. Meanwhile one more endpoint is asked.
	AwaitRetry func(ctx context.Context, retryCount int, err error) bool
	// ShouldDrain makes Gather wait, after it has cancelled their context, until all calls of SendRequest have returned.
	ShouldDrain bool
}

type response[T any] struct {
	index int
	value T
	err   error
}

// Gather asks as few endpoints as it can until RequiredCount responses are accepted. Otherwise it
// returns the errors of all endpoints. A hedge waits at least as long as Gather has run since a hedge last succeeded, so
// the hedges against endpoints that are all slow grow only with the logarithm of their delay.
func (p Plan[E, T]) Gather(ctx context.Context) error {
	var requests sync.WaitGroup
	if p.ShouldDrain {
		defer requests.Wait()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response[T], len(p.Endpoints))
	retries := make(chan struct{}, len(p.Endpoints))
	var hasResponded []bool // One element per endpoint that was asked.
	failures := &endpointsError{}
	var localDelay time.Duration // If not 0, it postpones the hedge that was due at dueAt.
	var dueAt time.Time
	startedAt, timer := time.Now(), time.NewTimer(p.HedgeDelay)
	defer timer.Stop()
	for acceptedCount, hedgeCount := 0, 0; acceptedCount < p.RequiredCount; {
		if len(p.Endpoints)-len(failures.causes) == acceptedCount {
			return failures.joinWith(p.describeShortfall(acceptedCount))
		}
		askedCount := min(len(p.Endpoints), max(p.MinAskedCount, p.RequiredCount+len(failures.causes)+hedgeCount))
		for index := len(hasResponded); index < askedCount; index++ {
			hasResponded = append(hasResponded, false)
			requests.Go(func() { responses <- p.askEndpoint(ctx, index, retries) })
		}
		timer.Reset(cmp.Or(localDelay, max(p.getHedgeDelay(acceptedCount), time.Since(startedAt))))
		if localDelay == 0 {
			dueAt = time.Time{}
		}
		localDelay = 0
		select {
		case <-ctx.Done():
			return failures.joinWith(context.Cause(ctx))
		case <-timer.C:
			dueAt = cmp.Or(dueAt, time.Now())
			if localDelay = MeasureLocalDelay(dueAt); localDelay == 0 && (p.IsProgressing == nil || !p.IsProgressing()) {
				hedgeCount++
			}
		case <-p.AskAll:
			hedgeCount, p.AskAll = len(p.Endpoints), nil
		case <-retries:
			hedgeCount++
		case received := <-responses:
			hasResponded[received.index] = true
			if err := p.handleResponse(ctx, received); err != nil {
				failures.addCause(p.Endpoints[received.index].String(), err)
				continue
			}
			acceptedCount++
			if received.index >= p.RequiredCount { // A hedge has succeeded, so not all endpoints are slow.
				startedAt = time.Now()
			}
			if acceptedCount == p.RequiredCount && hedgeCount > 0 {
				p.recordOvertaken(hasResponded[:received.index])
			}
		}
	}
	return nil
}

func (p Plan[E, T]) getHedgeDelay(acceptedCount int) time.Duration {
	if acceptedCount == 0 && p.FirstHedgeDelay > 0 {
		return p.FirstHedgeDelay
	}
	return p.HedgeDelay
}

// describeShortfall returns nil if the endpoints' own errors say everything.
func (p Plan[E, T]) describeShortfall(acceptedCount int) error {
	if p.RequiredCount == 1 && len(p.Endpoints) > 0 {
		return nil
	}
	return fmt.Errorf("%d of the %d required responses", acceptedCount, p.RequiredCount)
}

// askEndpoint sends one element to retries if it starts to repeat the request.
func (p Plan[E, T]) askEndpoint(ctx context.Context, index int, retries chan<- struct{}) response[T] {
	value, err := p.SendRequest(ctx, p.Endpoints[index])
	if err != nil && p.AwaitRetry != nil {
		retries <- struct{}{}
		for retryCount := 0; err != nil && p.AwaitRetry(ctx, retryCount, err); retryCount++ {
			value, err = p.SendRequest(ctx, p.Endpoints[index])
		}
	}
	return response[T]{index: index, value: value, err: err}
}

func (p Plan[E, T]) handleResponse(ctx context.Context, received response[T]) error {
	endpoint := p.Endpoints[received.index]
	if received.err != nil {
		if ctx.Err() == nil {
			endpoint.GetHealth().RecordFailure(time.Now(), received.err)
		}
		return received.err
	}
	endpoint.GetHealth().RecordSuccess()
	return p.AcceptResponse(endpoint, received.value)
}

// recordOvertaken counts a failure for each endpoint that is slower than one that was asked later.
func (p Plan[E, T]) recordOvertaken(hasResponded []bool) {
	for index := range hasResponded {
		if !hasResponded[index] {
			p.Endpoints[index].GetHealth().RecordFailure(time.Now(), nil)
		}
	}
}

// RequestFirst returns the first successful response of any endpoint, asked in the order of
// OrderEndpoints. It sets RequiredCount and AcceptResponse.
func (p Plan[E, T]) RequestFirst(ctx context.Context) (first T, err error) {
	p.Endpoints, p.RequiredCount = OrderEndpoints(p.Endpoints), 1
	p.AcceptResponse = func(_ E, value T) error {
		first = value
		return nil
	}
	err = p.Gather(ctx)
	return first, err
}
