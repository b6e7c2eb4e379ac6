//go:build !js || !nobatches

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// An exchange opens for requests that are less than maxExchangeSilence apart, and closes after such a pause, because its
	// heartbeats would cost the gateway more than it saves.
	maxExchangeSilence = 2 * time.Second
	// exchangeRetryDelay separates the exchanges that a gateway neither confirms nor refuses as overloaded.
	exchangeRetryDelay = 10 * time.Second
	// streamEndTimeout is the time that a gateway gets to end a complete response, which is cheaper than its cancellation.
	streamEndTimeout = time.Second
)

var errStreamEnded = errors.New("stream ended with unresolved transfers")

// resultMessage is one message of a result stream.
type resultMessage interface {
	GetRefusals() []*api.Refusal
	GetResults() []*api.ProvenReceipts
}

// resultStream is a call of Exchange, or one of Submit or WatchCredits for one attempt.
type resultStream struct {
	lane       *batchLane
	gateway    *connection
	ctx        context.Context
	cancel     context.CancelFunc
	wakeUp     chan struct{} // Of an exchange's sender.
	hasMessage bool          // The receiver owns it.
	// The lane's mutex guards the rest.
	requests    []streamRequest // The open ones, in order.
	unsent      []*dispatch.Attempt
	nextIndex   uint32
	sentAt      time.Time
	isUsable    bool // It or its predecessor is confirmed.
	isConfirmed bool // The gateway has sent a heartbeat.
	isRetired   bool // It gets no further attempt, and ends with its last one.
}

// streamRequest is an attempt whose transfers the stream numbers from firstIndex on.
type streamRequest struct {
	*dispatch.Attempt
	firstIndex uint32
}

// provenResult is a transfer with its verified receipt.
type provenResult struct {
	state   *dispatch.Transfer
	receipt *protocol.Receipt
}

func buildRequest(attempt *dispatch.Attempt) *api.ExchangeRequest {
	request := &api.ExchangeRequest{SkipArchive: !attempt.ReadsArchive}
	if attempt.Transfers[0].Debit == nil {
		request.Transactions = make([][]byte, len(attempt.Transfers))
		for index, state := range attempt.Transfers {
			request.Transactions[index] = state.Transaction.Bytes()
		}
		return request
	}
	queries := make([]api.CreditQuery, len(attempt.Transfers))
	request.Credits = make([]*api.CreditQuery, len(queries))
	for index, state := range attempt.Transfers {
		query, debit := &queries[index], state.Debit
		query.SourceShard, query.OutboxIndex, query.TransactionId = uint32(debit.Account.Shard), debit.OutboxIndex, debit.TransactionID[:]
		request.Credits[index] = query
	}
	return request
}

// startStream runs receive, which returns why the stream has ended. It requires the mutex.
func (l *batchLane) startStream(stream *resultStream, receive func(*resultStream) error) *resultStream {
	stream.lane = l
	stream.ctx, stream.cancel = context.WithCancel(l.client.ctx)
	l.client.workers.Go(func() {
		defer stream.cancel()
		stream.handleEnd(cmp.Or(receive(stream), errStreamEnded))
	})
	return stream
}

func (l *batchLane) openRequest(gateway *connection, attempt *dispatch.Attempt) *resultStream {
	return l.startStream(&resultStream{gateway: gateway, isRetired: true}, func(s *resultStream) error {
		request, service := buildRequest(attempt), gateway.getService()
		if request.Credits != nil {
			return s.receiveMessages(listMessages[resultMessage](
				service.WatchCredits(s.ctx, &api.WatchCreditsRequest{Credits: request.Credits, SkipArchive: request.SkipArchive})))
		}
		return s.receiveMessages(listMessages[resultMessage](
			service.Submit(s.ctx, &api.SubmitRequest{Transactions: request.Transactions, SkipArchive: request.SkipArchive})))
	})
}

func (s *resultStream) receiveMessages(messages func(func(resultMessage, error) bool)) error {
	for message, err := range messages {
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			s.cancel()
			return err
		}
	}
	return nil
}

// addAttempt requires the mutex.
func (s *resultStream) addAttempt(now time.Time, attempt *dispatch.Attempt) {
	attempt.Handle, s.requests, s.sentAt = s, append(s.requests, streamRequest{attempt, s.nextIndex}), now
	s.nextIndex += uint32(len(attempt.Transfers))
	if s.isRetired = s.isRetired || s.nextIndex > math.MaxInt32; s.wakeUp != nil {
		if s.unsent = append(s.unsent, attempt); len(s.wakeUp) == 0 {
			s.wakeUp <- struct{}{}
		}
	}
}

// removeAttempt requires the mutex. Only the end of a stream frees the elements without a response, which count against its limit.
func (s *resultStream) removeAttempt(attempt *dispatch.Attempt) {
	s.requests = slices.DeleteFunc(s.requests, func(request streamRequest) bool { return request.Attempt == attempt })
	switch s.isRetired = s.isRetired || !attempt.IsComplete(); {
	case !s.isRetired || len(s.requests) > 0:
	case s.wakeUp == nil && attempt.IsComplete():
		time.AfterFunc(streamEndTimeout, s.cancel)
	default:
		s.cancel()
	}
}

// findElement returns the attempt of the element at index, or nil if that is closed. It confirms the requests before it, because the
// gateway reads them in order. It requires the mutex.
func (s *resultStream) findElement(now time.Time, index uint32, cached *streamRequest) (*dispatch.Attempt, int) {
	if cached.Attempt == nil || index-cached.firstIndex >= uint32(len(cached.Transfers)) {
		*cached = streamRequest{}
		for _, request := range s.requests {
			if request.firstIndex > index {
				break
			} else if request.HandleConfirmation(now); index-request.firstIndex < uint32(len(request.Transfers)) {
				*cached = request
			}
		}
	}
	return cached.Attempt, int(index - cached.firstIndex)
}

func (s *resultStream) handleMessage(message resultMessage) error {
	s.hasMessage = true
	for _, proven := range message.GetResults() {
		if err := s.handleReceipts(proven); err != nil {
			return err
		}
	}
	for _, refusal := range message.GetRefusals() {
		s.handleRefusal(newRefusalError(refusal), refusal.GetIndexes())
	}
	if len(message.GetResults())+len(message.GetRefusals()) == 0 {
		s.lane.update(func(now time.Time) {
			s.findElement(now, math.MaxUint32, &streamRequest{})
			if s.isUsable, s.isConfirmed = true, true; len(s.requests) == 0 && now.Sub(s.sentAt) >= maxExchangeSilence {
				s.isRetired = true
				s.cancel()
			}
		})
	}
	return nil
}

// handleReceipts trusts the indexes of proven only to find the receipt to compare with a transaction.
func (s *resultStream) handleReceipts(proven *api.ProvenReceipts) error {
	proof, err := s.lane.client.verifyReceipts(s.ctx, &s.gateway.source, proven.GetReceiptProof())
	if err != nil {
		return err
	}
	indexes, positions := proven.GetIndexes(), proven.GetReceiptPositions()
	if len(indexes) != len(positions) {
		return fmt.Errorf("%w: %d indexes for %d receipt positions", protocol.ErrInvalidProof, len(indexes), len(positions))
	}
	results := make([]provenResult, 0, min(len(indexes), len(proof.Receipts)))
	s.lane.update(func(now time.Time) {
		var cached streamRequest
		for offset, index := range indexes {
			attempt, element := s.findElement(now, index, &cached)
			if position := positions[offset]; index >= s.nextIndex || position >= uint32(len(proof.Receipts)) ||
				attempt != nil && !isResultOf(attempt.Transfers[element], &proof.Receipts[position]) {
				err = fmt.Errorf("%w: the receipt for element %d does not match it", protocol.ErrInvalidProof, index)
				return
			} else if attempt != nil && attempt.HandleResult(now, element) {
				results = append(results, provenResult{attempt.Transfers[element], &proof.Receipts[position]})
			}
		}
	})
	if len(results) > 0 {
		s.gateway.streamErr.Store(nil)
		s.lane.client.reportReceipts(results)
	}
	return err
}

func isResultOf(state *dispatch.Transfer, receipt *protocol.Receipt) bool {
	if state.Debit != nil {
		return isCreditOf(state.Debit, receipt)
	}
	return receipt.Consumes(&state.Transaction.TransactionContent)
}

// handleRefusal checks the refusal without the mutex, because that can verify signatures.
func (s *resultStream) handleRefusal(refusal *RefusalError, indexes []uint32) {
	type element struct {
		attempt      *dispatch.Attempt
		index        int
		isSufficient bool
	}
	elements := map[uint32]*element{}
	s.lane.update(func(now time.Time) {
		var cached streamRequest
		for _, index := range indexes {
			if attempt, position := s.findElement(now, index, &cached); attempt != nil {
				elements[index] = &element{attempt: attempt, index: position}
			}
		}
	})
	for _, refused := range elements {
		refused.isSufficient = getTransfer(refused.attempt.Transfers[refused.index]).acceptsRefusal(refusal)
	}
	var ended []*transfer
	s.lane.update(func(now time.Time) {
		failure := newFailure(refusal)
		for _, index := range indexes {
			refused := elements[index]
			if refused != nil && refused.attempt.HandleRefusal(now, refused.index, failure, refused.isSufficient) {
				ended = append(ended, getTransfer(refused.attempt.Transfers[refused.index]))
			}
		}
	})
	for _, pending := range ended {
		s.lane.client.finishTransfer(pending, pending.newRefusedResult())
	}
}

// handleEnd fails the attempts that are still open.
func (s *resultStream) handleEnd(cause error) {
	conflict, isHalted := errors.AsType[*lightclient.ConflictError](cause)
	failure := newFailure(cause)
	isOverload := failure.IsRefusal && failure.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED
	failure.IsRefusal = failure.IsRefusal && !s.hasMessage // The transfers may otherwise be in the gateway's pool.
	var abandoned []*dispatch.Transfer
	s.lane.update(func(now time.Time) {
		if link := s.lane.links[s.gateway]; isOverload && link.exchange == s { // That says nothing about a proxy.
			link.retryAt = now.Add(max(failure.RetryAfter, busyRetryDelay))
		}
		if s.isRetired = true; s.lane.client.ctx.Err() != nil {
			return
		}
		for len(s.requests) > 0 {
			if s.gateway.streamErr.Store(&cause); isHalted {
				abandoned = append(abandoned, s.requests[0].Abandon(now)...)
			} else {
				s.requests[0].HandleFailure(now, failure)
			}
		}
	})
	s.lane.abandonTransfers(abandoned, conflict)
}
