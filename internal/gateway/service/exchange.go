package service

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/workqueue"
)

// minRequestWeight bounds the unfinished requests of one exchange at 1,024.
const minRequestWeight = api.MaxExchangeElements / 1024

// exchange is one call of Exchange. The handler's goroutine reads and admits the requests. Each of them then waits on its own goroutine,
// so one that needs the receipt store delays no other.
type exchange struct {
	service *Service
	stream  *connect.BidiStream[api.ExchangeRequest, api.SubmitResponse]
	body    *httplimit.Duplex
	window  *semaphore.Weighted // The elements of the unfinished requests.
	waits   *errgroup.Group

	nextIndex  uint32
	receivedAt atomic.Int64 // Of the newest request, in Unix nanoseconds.
	isIdle     atomic.Bool  // The gateway has stopped reading, because no request has come for streamLifetime.

	sendMutex sync.Mutex
	sentAt    time.Time
}

// Exchange implements api.GatewayServiceHandler. Connect refuses it over HTTP/1.1.
func (s *Service) Exchange(ctx context.Context, stream *connect.BidiStream[api.ExchangeRequest, api.SubmitResponse]) error {
	e := &exchange{service: s, stream: stream, body: httplimit.GetDuplex(ctx), window: semaphore.NewWeighted(api.MaxExchangeElements)}
	e.receivedAt.Store(time.Now().UnixNano())
	if err := e.sendResponse(&api.SubmitResponse{}); err != nil {
		return err
	}
	e.waits, ctx = errgroup.WithContext(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { e.sendHeartbeats(ctx) })
	defer heartbeats.Wait()
	err := e.receiveRequests(ctx)
	e.waits.Go(func() error { return err }) // An error ends the waits, unless one of theirs has caused it.
	return e.waits.Wait()
}

func (e *exchange) receiveRequests(ctx context.Context) error {
	for {
		request, err := e.stream.Receive()
		if errors.Is(err, io.EOF) || err != nil && e.isIdle.Load() {
			return nil
		}
		if err == nil {
			e.receivedAt.Store(time.Now().UnixNano())
			err = e.startRequest(ctx, request)
		}
		if err != nil {
			return err
		}
	}
}

func (e *exchange) startRequest(ctx context.Context, request *api.ExchangeRequest) error {
	transactions, queries := request.GetTransactions(), request.GetCredits()
	if err := apierror.CheckElementCount("transactions and credits", len(transactions)+len(queries)); err != nil {
		return err
	}
	byteCount, err := e.body.AdmitMessage()
	weight := int64(max(len(transactions)+len(queries), minRequestWeight))
	if err := cmp.Or(err, e.window.Acquire(ctx, weight)); err != nil {
		return err
	}
	var holderCount atomic.Int32 // This function, and each wait.
	holderCount.Add(1)
	release := func() {
		if holderCount.Add(-1) == 0 {
			e.window.Release(weight)
			httplimit.RefundMemory(ctx, byteCount)
		}
	}
	defer release()
	startWait := func(options submission.Options, count int, start func(submission.Options) (*submission.Request, error)) error {
		waiting, err := start(options)
		if errors.Is(err, apierror.ErrStopping) || errors.Is(err, workqueue.ErrBusy) { // An error would also end the earlier requests.
			refusal := e.service.errors.BuildRefusal(err)
			for index := range uint32(count) {
				refusal.Indexes = append(refusal.Indexes, index)
			}
			e.service.errors.CountRefusal(refusal.GetCode(), count)
			return options.SendMessage([]*api.Refusal{refusal}, nil)
		}
		if err == nil {
			holderCount.Add(1)
			e.waits.Go(func() error { defer release(); return streamOutcomes(ctx, waiting, streamLifetime, nil) })
		}
		return err
	}
	if len(transactions) > 0 {
		options, needsTurn := e.numberElements(ctx, request, len(transactions), false), e.service.hasBacklog()
		submit := func() error {
			return startWait(options, len(transactions), func(options submission.Options) (*submission.Request, error) {
				return e.service.submitBatch(ctx, transactions, options, needsTurn)
			})
		}
		if needsTurn { // The stream is read meanwhile, so the timeout of each turn counts from the arrival of its request.
			holderCount.Add(1)
			e.waits.Go(func() error { defer release(); return submit() })
		} else {
			err = submit()
		}
	}
	if err != nil || len(queries) == 0 {
		return err
	}
	credits, err := e.service.parseCredits(queries)
	if err != nil {
		return err
	}
	options := e.numberElements(ctx, request, len(queries), true)
	return startWait(options, len(queries), func(options submission.Options) (*submission.Request, error) {
		return e.service.submissions.WatchCredits(credits, options)
	})
}

// numberElements returns the options of the stream's next count elements. Anyone can ask for credits, so their responses are charged.
func (e *exchange) numberElements(ctx context.Context, request *api.ExchangeRequest, count int, isCharged bool) submission.Options {
	firstIndex := e.nextIndex
	e.nextIndex += uint32(count)
	addFirstIndex := func(indexes []uint32) {
		for position := range indexes {
			indexes[position] += firstIndex
		}
	}
	return submission.Options{
		SkipsArchive: request.GetSkipArchive(),
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			if isCharged {
				if err := chargeMessage(ctx, len(results)); err != nil {
					return err
				}
			}
			for _, refusal := range refusals {
				addFirstIndex(refusal.GetIndexes())
			}
			for _, result := range results {
				addFirstIndex(result.GetIndexes())
			}
			return e.sendResponse(&api.SubmitResponse{Refusals: refusals, Results: results})
		},
	}
}

func (e *exchange) sendResponse(response *api.SubmitResponse) error {
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	e.sentAt = time.Now()
	return e.stream.Send(response)
}

func (e *exchange) findHeartbeatDelay() time.Duration {
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	return api.HeartbeatInterval - time.Since(e.sentAt)
}

// sendHeartbeats runs until ctx ends or the client has disconnected, and then interrupts the reader.
func (e *exchange) sendHeartbeats(ctx context.Context) {
	defer e.body.Interrupt()
	timer := time.NewTimer(api.HeartbeatInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-timer.C:
			if now.Sub(time.Unix(0, e.receivedAt.Load())) >= streamLifetime && !e.isIdle.Swap(true) {
				e.body.Interrupt()
			}
		}
		if e.findHeartbeatDelay() <= 0 && (chargeMessage(ctx, 0) != nil || e.sendResponse(&api.SubmitResponse{}) != nil) {
			return
		}
		timer.Reset(e.findHeartbeatDelay())
	}
}
