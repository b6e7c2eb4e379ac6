package failover

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Plan describes one request to several endpoints.
type Plan[E Endpoint, T any] struct {
	Endpoints     []E           // In the order in which to ask them.
	RequiredCount int           // Of accepted responses.
	HedgeDelay    time.Duration // After this time without a response, one more endpoint is asked.
	// SendRequest runs in its own goroutine. Its errors count against the endpoint's health.
	SendRequest func(context.Context, E) (T, error)
	// AcceptResponse runs in the goroutine of Gather. After an error, one more endpoint is asked.
	AcceptResponse func(E, T) error
	// AwaitRetry, if not nil, is called after each error of SendRequest, which is repeated if it returns
	// true. Meanwhile one more endpoint is asked.
	AwaitRetry func(retryCount int) bool
}

type response[T any] struct {
	index int
	value T
	err   error
}

// Gather asks as few endpoints as it can until RequiredCount responses are accepted. Otherwise it
// returns the errors of all endpoints.
func (p Plan[E, T]) Gather(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, retries := make(chan response[T], len(p.Endpoints)), make(chan struct{}, len(p.Endpoints))
	var hasResponded []bool // One element per endpoint that was asked.
	var errs []error
	timer := time.NewTimer(p.HedgeDelay)
	defer timer.Stop()
	for acceptedCount, hedgeCount := 0, 0; acceptedCount < p.RequiredCount; {
		if len(p.Endpoints)-len(errs) == acceptedCount {
			return errors.Join(append(errs, fmt.Errorf("%d of the %d required responses", acceptedCount, p.RequiredCount))...)
		}
		for index := len(hasResponded); index < min(len(p.Endpoints), p.RequiredCount+len(errs)+hedgeCount); index++ {
			hasResponded = append(hasResponded, false)
			go func() { responses <- p.askEndpoint(ctx, index, retries) }()
		}
		timer.Reset(p.HedgeDelay)
		select {
		case <-ctx.Done():
			return errors.Join(append(errs, context.Cause(ctx))...)
		case <-timer.C:
			hedgeCount++
		case <-retries:
			hedgeCount++
		case received := <-responses:
			hasResponded[received.index] = true
			if err := p.handleResponse(ctx, received); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", p.Endpoints[received.index], err))
			} else if acceptedCount++; acceptedCount == p.RequiredCount && hedgeCount > 0 {
				p.recordOvertaken(hasResponded[:received.index])
			}
		}
	}
	return nil
}

// askEndpoint sends one element to retries if it starts to repeat the request.
func (p Plan[E, T]) askEndpoint(ctx context.Context, index int, retries chan<- struct{}) response[T] {
	value, err := p.SendRequest(ctx, p.Endpoints[index])
	if err != nil && p.AwaitRetry != nil {
		retries <- struct{}{}
		for retryCount := 0; err != nil && p.AwaitRetry(retryCount); retryCount++ {
			value, err = p.SendRequest(ctx, p.Endpoints[index])
		}
	}
	return response[T]{index, value, err}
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

// RequestFirst returns the first successful response of any endpoint.
func RequestFirst[E Endpoint, T any](ctx context.Context, endpoints []E, hedgeDelay time.Duration, sendRequest func(context.Context, E) (T, error)) (first T, err error) {
	err = Plan[E, T]{
		Endpoints: OrderEndpoints(endpoints), RequiredCount: 1, HedgeDelay: hedgeDelay, SendRequest: sendRequest,
		AcceptResponse: func(_ E, value T) error { first = value; return nil },
	}.Gather(ctx)
	return first, err
}

// RetryTransient repeats sendRequest while its error requests a delay, until ctx ends.
func RetryTransient[T any](ctx context.Context, sendRequest func() (T, error)) (T, error) {
	for {
		value, err := sendRequest()
		if delay := FindRetryAfter(err); delay == 0 || !Sleep(ctx, AddJitter(delay)) {
			return value, err
		}
	}
}

// Sleep waits for delay, and reports whether ctx is still active.
func Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}
