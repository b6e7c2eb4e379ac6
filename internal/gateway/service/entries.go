package service

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	pageEntries = 1024
	// A page from the receipt store costs as much as pageItemCount account proofs, and one more per entriesPerItem entries.
	pageItemCount  = 8
	entriesPerItem = 16
	// feedInterval is the least time between two reads of a followed account. Heartbeats are aligned to its
	// multiples, so that many share one iteration of the event loop and one write to a connection.
	feedInterval = 50 * time.Millisecond
	// A long interval between proofs is shortened by up to 1/proofJitterDivisor, which spreads the feeds that began together.
	proofJitterDivisor = 8
)

// entryStream sends consecutive receipts of one account.
type entryStream struct {
	service          *Service
	stream           *connect.ServerStream[api.StreamEntriesResponse]
	token            *protocol.ReadToken
	endTime          protocol.Timestamp // 0 if there is none.
	sentSequence     uint64
	changed          <-chan struct{} // It signals new entries to a feed.
	proofDueAt       time.Time
	maxProofInterval time.Duration
	sendsHeartbeats  bool
}

// StreamEntries implements api.GatewayServiceHandler.
func (s *Service) StreamEntries(
	ctx context.Context, request *api.StreamEntriesRequest, stream *connect.ServerStream[api.StreamEntriesResponse],
) error {
	startTime := protocol.Timestamp(request.GetStartTimeUs())
	endTime := protocol.Timestamp(request.GetEndTimeUs())
	if startTime < 0 || endTime < 0 || (endTime != 0 && endTime < startTime) {
		return fmt.Errorf("%w: start_time_us %d and end_time_us %d are not a period", apierror.ErrMalformed, startTime, endTime)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return err
	}
	entries := &entryStream{
		service: s, stream: stream, token: token, endTime: endTime, sentSequence: request.GetAfterSequence(),
		maxProofInterval: time.Duration(request.GetMaxProofIntervalMs()) * time.Millisecond, sendsHeartbeats: request.GetSendHeartbeats(),
	}
	if request.GetFollow() {
		var stopWatching func()
		entries.changed, stopWatching = s.accounts.watchAccount(token.Address)
		defer stopWatching()
	}
	state, err := s.config.Follower.ProveAccount(ctx, token)
	if err == nil {
		err = entries.seekStart(ctx, state, startTime)
	}
	for err == nil {
		var hasEnded bool
		if hasEnded, err = entries.sendState(ctx, state); err != nil || hasEnded || !request.GetFollow() {
			break
		}
		state, err = entries.waitForState(ctx)
	}
	return err
}

func countEntries(state *follower.AccountState) uint64 {
	if state.Proof.Account == nil {
		return 0
	}
	return state.Proof.Account.EntryCount
}

// seekStart skips the entries that precede the last one before startTime.
func (e *entryStream) seekStart(ctx context.Context, state *follower.AccountState, startTime protocol.Timestamp) error {
	entryCount := countEntries(state)
	if e.sentSequence > entryCount {
		return fmt.Errorf("%w: after_sequence is %d, and the account has %d entries at height %d",
			apierror.ErrNotCaughtUp, e.sentSequence, entryCount, state.View.Tip.Header.Height)
	}
	if startTime == 0 {
		return nil
	}
	query := seekQuery{account: e.token.Address, afterSequence: e.sentSequence, startTime: startTime}
	earlierCount, err := runEntryLookup(ctx, e, lookup.Read[int]{
		Key: query, Height: state.View.Tip.Header.Height,
		Run: func(reader *receiptstore.Reader) (int, error) { return query.countEarlierEntries(reader, entryCount) },
	})
	e.sentSequence += uint64(max(0, earlierCount-1))
	return err
}

// runEntryLookup sends the stream's heartbeats while it waits for the cold store.
func runEntryLookup[Result any](ctx context.Context, e *entryStream, entries lookup.Read[Result]) (Result, error) {
	result, needsColdStore, err := entries.RunLocal(ctx, e.service.finder, e.service.historyQueue)
	if !needsColdStore {
		return result, lookup.RejectAbsence(err)
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.Go(func() {
		for isOpen := e.sendsHeartbeats; isOpen && failover.Sleep(ctx, api.HeartbeatInterval); {
			isOpen = chargeMessage(ctx, 0) == nil && e.stream.Send(&api.StreamEntriesResponse{}) == nil
		}
	})
	result, err = entries.RunCold(ctx, e.service.finder, false)
	return result, lookup.RejectAbsence(err)
}

// sendState sends the entries up to state, and then the proof that they are all, unless endTime comes first.
// After entries, a feed postpones that proof by up to api.HeartbeatInterval.
func (e *entryStream) sendState(ctx context.Context, state *follower.AccountState) (hasEnded bool, err error) {
	isProofDue := e.sentSequence == countEntries(state) || !time.Now().Before(e.proofDueAt)
	for entryCount := countEntries(state); e.sentSequence < entryCount; {
		count := int(min(pageEntries, entryCount-e.sentSequence))
		if err := chargeMessage(ctx, pageItemCount+count/entriesPerItem); err != nil {
			return false, err
		}
		if hasEnded, err = e.sendPage(ctx, state, count); err != nil || hasEnded {
			return hasEnded, err
		}
	}
	hasEnded = e.endTime != 0 && state.View.Tip.Header.Time >= e.endTime
	if !hasEnded && !isProofDue {
		if latest := time.Now().Add(api.HeartbeatInterval); latest.Before(e.proofDueAt) {
			e.proofDueAt = latest
		}
		return false, nil
	}
	return hasEnded, e.sendProof(ctx, state)
}

// sendProof sends the proof that the account has no further entry, and schedules the next one.
func (e *entryStream) sendProof(ctx context.Context, state *follower.AccountState) error {
	encoded, err := e.service.encodeView(ctx, &protocol.AccountView{Header: *state.View.Tip, Account: state.Proof})
	if err != nil {
		return err
	}
	interval := max(api.HeartbeatInterval, min(e.service.accounts.computeProofInterval(), e.maxProofInterval))
	dueAt := time.Now().Add(interval - rand.N(1+(interval-api.HeartbeatInterval)/proofJitterDivisor))
	e.proofDueAt = dueAt.Add(-dueAt.Sub(e.service.startedAt) % feedInterval)
	proof := &api.StreamEntriesResponse{AccountView: encoded, ProofIntervalMs: uint32(interval.Milliseconds())}
	if err := e.stream.Send(proof); err != nil {
		return err
	}
	return httplimit.ChargeResponse(ctx, 0)
}

// sendPage sends 1 to count entries.
func (e *entryStream) sendPage(ctx context.Context, state *follower.AccountState, count int) (hasEnded bool, _ error) {
	s, query := e.service, pageQuery{account: e.token.Address, afterSequence: e.sentSequence, endTime: e.endTime}
	page, err := runEntryLookup(ctx, e, lookup.Read[entryPage]{
		Key: query, Height: state.View.Tip.Header.Height,
		Run: func(reader *receiptstore.Reader) (entryPage, error) { return query.readPage(s, reader, count) },
	})
	if err == nil {
		err = httplimit.ChargeResponse(ctx, page.byteCount)
	}
	if err != nil {
		return false, err
	}
	message := &api.StreamEntriesResponse{Receipts: page.receipts, ReceiptProof: page.proof}
	if e.sentSequence = page.lastSequence; page.proof == nil { // The account's hash of its newest entry replaces the receipt proof.
		if page.lastSequence != countEntries(state) {
			return false, fmt.Errorf("%w: the block of entry %d has expired", receiptstore.ErrExpired, page.lastSequence)
		}
		if message.AccountView, err = s.encodeView(ctx, &protocol.AccountView{Header: *state.View.Tip, Account: state.Proof}); err != nil {
			return false, err
		}
	}
	return page.hasEnded, e.stream.Send(message)
}

// waitForState returns the account's state when the watcher signals it or a proof is due. It checks the token
// again, so a feed ends when the token expires or a key rotation revokes it.
func (e *entryStream) waitForState(ctx context.Context) (*follower.AccountState, error) {
	earliestReadAt, expiresAt := time.Now().Add(feedInterval), e.token.ExpiresAt
	if e.token.Delegation != nil {
		expiresAt = min(expiresAt, e.token.Delegation.ExpiresAt)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-e.changed:
		time.Sleep(time.Until(earliestReadAt))
	case <-time.After(min(time.Until(e.proofDueAt), time.Until(expiresAt.Time()))):
	}
	if err := chargeMessage(ctx, 1); err != nil {
		return nil, err
	}
	if protocol.NewTimestamp(time.Now()) >= expiresAt {
		return nil, fmt.Errorf("%w: it has expired", protocol.ErrInvalidToken)
	}
	return e.service.config.Follower.ProveAccount(ctx, e.token)
}
