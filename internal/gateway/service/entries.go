package service

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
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
}

// StreamEntries implements api.GatewayServiceHandler.
func (s *Service) StreamEntries(
	ctx context.Context, request *api.StreamEntriesRequest, stream *connect.ServerStream[api.StreamEntriesResponse],
) error {
	startTime := protocol.Timestamp(request.GetStartTimeUs())
	endTime := protocol.Timestamp(request.GetEndTimeUs())
	if startTime < 0 || endTime < 0 || (endTime != 0 && endTime < startTime) {
		return fmt.Errorf("%w: start_time_us %d and end_time_us %d are not a period", errMalformed, startTime, endTime)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return err
	}
	entries := &entryStream{
		service: s, stream: stream, token: token, endTime: endTime, sentSequence: request.GetAfterSequence(),
		maxProofInterval: time.Duration(request.GetMaxProofIntervalMs()) * time.Millisecond,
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
			errNotCaughtUp, e.sentSequence, entryCount, state.View.Tip.Header.Height)
	}
	if startTime == 0 {
		return nil
	}
	return e.service.runLookup(ctx, e.service.historyQueue, state.View.Tip.Header.Height, func(reader *receiptstore.Reader) error {
		earlierCount, err := countEarlierEntries(reader, e.token.Address, e.sentSequence, entryCount, startTime)
		if err == nil {
			e.sentSequence += uint64(max(0, earlierCount-1))
		}
		return err
	})
}

// countEarlierEntries returns the number of entries of account after afterSequence that precede startTime. An entry that is not
// stored counts as earlier, so a recent period needs no older history: the receipt store keeps each account's newest expired entry. The
// search fails if it ends next to another missing one, which can be in the period.
func countEarlierEntries(
	reader *receiptstore.Reader, account protocol.Address, afterSequence, entryCount uint64, startTime protocol.Timestamp,
) (earlierCount int, err error) {
	earlierCount = sort.Search(int(entryCount-afterSequence), func(offset int) bool {
		matches, readErr := reader.ListEntries(account, afterSequence+1+uint64(offset), 1)
		isInPeriod := readErr == nil && matches[0].Receipt.Time >= startTime
		if !isInPeriod {
			err = readErr // The last such call is for the entry that precedes the result.
		}
		return isInPeriod
	})
	return earlierCount, err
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
		var page *api.StreamEntriesResponse
		height := state.View.Tip.Header.Height
		if err := e.service.runLookup(ctx, e.service.historyQueue, height, func(reader *receiptstore.Reader) (err error) {
			page, hasEnded, err = e.readPage(ctx, reader, state, count)
			return err
		}); err != nil {
			return false, err
		}
		if err := e.stream.Send(page); err != nil || hasEnded {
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

func (e *entryStream) readPage(
	ctx context.Context, reader *receiptstore.Reader, state *follower.AccountState, count int,
) (page *api.StreamEntriesResponse, hasEnded bool, err error) {
	matches, err := reader.ListEntries(e.token.Address, e.sentSequence+1, count)
	if err != nil {
		return nil, false, err
	}
	isAfterPeriod := func(match receiptstore.Match) bool { return e.endTime != 0 && match.Receipt.Time >= e.endTime }
	if last := slices.IndexFunc(matches, isAfterPeriod); last >= 0 {
		matches, hasEnded = matches[:last+1], true
	}
	if last := matches[0]; last.IsAnchor() && last.Receipt.Sequence == countEntries(state) {
		return e.proveAnchor(ctx, state, last)
	}
	page = &api.StreamEntriesResponse{Receipts: make([][]byte, len(matches)-1)}
	if page.ReceiptProof, err = e.service.proveMatch(state.View, reader, matches[len(matches)-1]); err != nil {
		return nil, false, err
	}
	byteCount := len(page.GetReceiptProof())
	for index := range page.GetReceipts() {
		// A match aliases its whole chunk, which a page that waits for its client must not keep alive.
		page.Receipts[index] = slices.Clone(matches[index].Encoded)
		byteCount += len(matches[index].Encoded)
	}
	e.sentSequence += uint64(len(matches))
	return page, hasEnded, httplimit.ChargeResponse(ctx, byteCount)
}

// proveAnchor returns the page of an account whose newest entry has expired. The account's hash of it replaces its receipt proof.
func (e *entryStream) proveAnchor(
	ctx context.Context, state *follower.AccountState, anchor receiptstore.Match,
) (page *api.StreamEntriesResponse, hasEnded bool, err error) {
	page = &api.StreamEntriesResponse{Receipts: [][]byte{slices.Clone(anchor.Encoded)}}
	page.AccountView, err = e.service.encodeView(ctx, &protocol.AccountView{Header: *state.View.Tip, Account: state.Proof})
	e.sentSequence++
	return page, e.endTime != 0 && anchor.Receipt.Time >= e.endTime, err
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
