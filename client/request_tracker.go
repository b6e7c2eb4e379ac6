package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxTrackedCredits bounds the memory of a RequestTracker to about 50 MB.
	maxTrackedCredits = 1 << 17
	// maxTrackerLag bounds the history that a RequestTracker reads while its other callers wait.
	maxTrackerLag       = time.Hour
	requestPollInterval = 100 * time.Millisecond
)

// RequestState is what the ledger shows about a payment request.
type RequestState string

// States of a request.
const (
	RequestOpen RequestState = "open"
	RequestPaid RequestState = "paid" // It is final.
	// RequestExpired is not final for the payee: a payment from another shard that was debited before the expiry is still credited.
	RequestExpired RequestState = "expired"
)

// RequestStatus is the verified state of a payment request.
type RequestStatus struct {
	State RequestState
	// IsSignedByPayee is false if the request may be somebody else's: see Client.IsRequestSignedByPayee.
	IsSignedByPayee bool
	// Payment is the first credit with the request's payment reference and exactly its amount, or nil. A payer gets its own debit.
	Payment *protocol.Receipt
	// OtherPayments are the payee's other credits with that reference: another amount, or a second payer. They are due for a refund.
	OtherPayments []*protocol.Receipt
}

// RequestTracker finds the payments of requests. Its calls share their reads, and it reads each new entry of the account once, so
// keep one per Account. It is safe for concurrent use.
type RequestTracker struct {
	account *Account
	slot    *semaphore.Weighted // Guards the fields below.

	start, end   protocol.Timestamp // credits has all those that name a request from start up to but not including end.
	lastSequence uint64             // Of the newest entry that has been read.
	credits      []*protocol.Receipt
	byReference  map[string][]*protocol.Receipt
	refreshedAt  time.Time // The start of the last refresh that has completed.
	staleErr     error     // Of that refresh's balance.
}

// NewRequestTracker performs no I/O.
func (a *Account) NewRequestTracker() *RequestTracker {
	return &RequestTracker{account: a, slot: semaphore.NewWeighted(1)}
}

// GetStatus returns the state of request. For an account other than the payee, that covers only the account's own payment.
// On a stalled shard, an unpaid request has a *lightclient.StaleError instead.
func (t *RequestTracker) GetStatus(ctx context.Context, request *protocol.PaymentRequest) (*RequestStatus, error) {
	return t.readStatus(ctx, request, func(*RequestStatus, error) bool { return true })
}

// AwaitStatus is GetStatus once the request is paid or has expired. It outlasts failed reads, and when ctx ends, it returns the
// result of the last one.
func (t *RequestTracker) AwaitStatus(ctx context.Context, request *protocol.PaymentRequest) (*RequestStatus, error) {
	return t.readStatus(ctx, request, func(status *RequestStatus, err error) bool { return err == nil && status.State != RequestOpen })
}

func (t *RequestTracker) readStatus(
	ctx context.Context, request *protocol.PaymentRequest, isDone func(*RequestStatus, error) bool,
) (status *RequestStatus, err error) {
	if err := t.account.client.network.verifyRequest(request); err != nil {
		return nil, err
	}
	isSignedByPayee := request.Payee == t.account.config.Address && request.Key == t.account.config.Signer.PublicKey()
	if !isSignedByPayee {
		if isSignedByPayee, err = t.account.client.IsRequestSignedByPayee(ctx, request); err != nil {
			return nil, err
		}
	}
	search := &creditSearch{request: request, reference: request.FormatPaymentReference(), end: request.IssuedAt}
	readOnce := func(notBefore time.Time) (*RequestStatus, error) { return t.continueSearch(ctx, search, notBefore) }
	if request.Payee != t.account.config.Address {
		readOnce = func(time.Time) (*RequestStatus, error) { return t.account.readPayerStatus(ctx, request) }
	}
	for status, err = readOnce(time.Now()); !isDone(status, err) && t.account.client.ctx.Err() == nil; {
		notBefore := time.Now()
		if !failover.Sleep(ctx, requestPollInterval) {
			break
		}
		if next, nextErr := readOnce(notBefore); nextErr == nil || ctx.Err() == nil {
			status, err = next, nextErr
		}
	}
	if err == nil {
		status.IsSignedByPayee = isSignedByPayee
	}
	return status, err
}

func (a *Account) readPayerStatus(ctx context.Context, request *protocol.PaymentRequest) (*RequestStatus, error) {
	attempt, err := a.findAttempt(ctx, newKeySeries("request", request.ComputeHash()), request.ExpiresAt)
	switch {
	case err != nil:
		return nil, err
	case attempt.isExpired:
		return &RequestStatus{State: RequestExpired}, nil
	case attempt.paid == nil:
		return &RequestStatus{State: RequestOpen}, nil
	}
	debit := attempt.paid.Receipt
	if debit == nil || debit.Counterparty != request.Payee || debit.Amount != request.Amount ||
		string(debit.Reference) != request.FormatPaymentReference() {
		return nil, fmt.Errorf("%w: %q", ErrKeyConflict, attempt.key)
	}
	return &RequestStatus{State: RequestPaid, Payment: debit}, nil
}

// creditSearch holds the credits for one request that precede end.
type creditSearch struct {
	request   *protocol.PaymentRequest
	reference string
	end       protocol.Timestamp
	credits   []*protocol.Receipt
}

// continueSearch extends search up to a block that was read after notBefore.
func (t *RequestTracker) continueSearch(ctx context.Context, search *creditSearch, notBefore time.Time) (*RequestStatus, error) {
	if t.slot.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	var err error
	if t.refreshedAt.Before(notBefore) {
		err = t.refreshCredits(ctx, search.end)
	}
	start, end, staleErr, tracked := t.start, t.end, t.staleErr, slices.Clone(t.byReference[search.reference])
	if t.slot.Release(1); err != nil {
		return nil, err
	}
	if search.end < start {
		var earlier []*protocol.Receipt
		if _, err := t.account.ReadStatement(ctx, Period{search.end.Time(), start.Time()}, func(entry *protocol.Receipt) error {
			if entry.Kind == protocol.ReceiptCredit && string(entry.Reference) == search.reference {
				earlier = append(earlier, copyReceipt(entry))
			}
			return nil
		}); err != nil {
			return nil, err
		}
		tracked = append(earlier, tracked...)
	}
	isOutside := func(credit *protocol.Receipt) bool { return credit.Time < search.end || credit.Time >= end }
	search.credits, search.end = append(search.credits, slices.DeleteFunc(tracked, isOutside)...), max(search.end, end)
	status := search.buildStatus(end)
	if status.State != RequestPaid && staleErr != nil {
		return nil, staleErr
	}
	return status, nil
}

// buildStatus requires all credits that precede the block time end.
func (s *creditSearch) buildStatus(end protocol.Timestamp) *RequestStatus {
	status := &RequestStatus{State: RequestOpen}
	if end > s.request.ExpiresAt {
		status.State = RequestExpired
	}
	for _, credit := range s.credits {
		if status.Payment == nil && credit.Amount == s.request.Amount {
			status.State, status.Payment = RequestPaid, credit
		} else {
			status.OtherPayments = append(status.OtherPayments, credit)
		}
	}
	return status
}

// copyReceipt releases the page of entries that receipt is part of.
func copyReceipt(receipt *protocol.Receipt) *protocol.Receipt {
	copied := *receipt
	copied.Reference = slices.Clone(receipt.Reference)
	return &copied
}

// refreshCredits reads the entries up to a current block, and keeps its progress after an error. A tracker that is over
// maxTrackerLag behind starts again, as near to neededStart as that permits. It requires the slot.
func (t *RequestTracker) refreshCredits(ctx context.Context, neededStart protocol.Timestamp) error {
	startedAt := time.Now()
	current, staleErr := t.account.GetBalance(ctx)
	balance, err := acceptStale(current, staleErr)
	if err != nil {
		return err
	}
	end := balance.Header.Time + 1
	if minStart := end.Add(-maxTrackerLag); t.end < minStart {
		t.start = min(max(neededStart, minStart), end)
		t.end, t.lastSequence, t.credits, t.byReference = t.start, 0, nil, map[string][]*protocol.Receipt{}
	}
	if end > t.end && balance.Account.EntryCount > t.lastSequence {
		statement, err := t.account.ReadStatement(ctx, Period{t.end.Time(), end.Time()}, t.addEntry)
		if err != nil {
			return err
		}
		t.lastSequence = max(t.lastSequence, statement.LastSequence)
	}
	t.end, t.refreshedAt, t.staleErr = max(t.end, end), startedAt, staleErr
	return nil
}

func (t *RequestTracker) addEntry(entry *protocol.Receipt) error {
	if entry.Sequence <= t.lastSequence {
		return nil
	}
	t.lastSequence, t.end = entry.Sequence, entry.Time
	if entry.Kind != protocol.ReceiptCredit || !protocol.NamesRequest(entry.Reference) {
		return nil
	}
	credit := copyReceipt(entry)
	t.credits = append(t.credits, credit)
	t.byReference[string(credit.Reference)] = append(t.byReference[string(credit.Reference)], credit)
	// A block has fewer credits than the limit, so the one that is being read is never evicted.
	for len(t.credits) > maxTrackedCredits || t.credits[0].Time < t.start {
		oldest, reference := t.credits[0], string(t.credits[0].Reference)
		t.credits[0], t.credits, t.start = nil, t.credits[1:], oldest.Time+1
		if t.byReference[reference] = t.byReference[reference][1:]; len(t.byReference[reference]) == 0 {
			delete(t.byReference, reference)
		}
	}
	return nil
}
