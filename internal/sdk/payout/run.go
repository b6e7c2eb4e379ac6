package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// chunkRows is the number of rows that share one journal sync.
	chunkRows = 2048
	// signerCount exceeds the number of cores, because a signer in JavaScript or in another process has a latency.
	signerCount = 256
	// maxPasses bounds how often one run sends a row again because it was not executed.
	maxPasses = 3
)

// Payer is the part of client.Account that a payout uses.
type Payer interface {
	GetAddress() protocol.Address
	GetBalance(ctx context.Context) (*client.Balance, error)
	AwaitBalance(ctx context.Context) (*client.Balance, error)
	SyncKeys(ctx context.Context) error
	ReadStoredEntries(ctx context.Context, afterSequence, lastSequence uint64, visitEntry func(*protocol.Receipt)) error
	ListUsedKeys(ctx context.Context, keys []string) ([]bool, error)
	ListIndexedKeys(ctx context.Context, keys []string) ([]bool, error)
	LookUpKey(ctx context.Context, key string) (client.Result, error)
	LookUpKeys(ctx context.Context, keys []string, visitResult func(index int, result client.Result)) error
	ImportKey(ctx context.Context, payment client.Payment) error
	Pay(ctx context.Context, payment client.Payment) (client.Result, error)
	SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error
	SubmitCancellation(ctx context.Context, key string, maxFee uint64, callbacks client.Callbacks) error
}

// Options adjust a run.
type Options struct {
	Tariff protocol.Tariff
	// MaxFee is the highest fee of one transaction. If it is nil, the limit is the fee with which the batch started.
	MaxFee *uint64
	// IsBatchExplicit states that the user has named the batch. Otherwise it has the name of its file, which may be a coincidence.
	IsBatchExplicit bool
	RetryRejected   bool          // Pays the rows that the ledger has rejected.
	Withdraw        bool          // Cancels every unpaid row instead of paying it.
	AllowDuplicates bool          // Pays rows that resemble recent payments.
	IsDryRun        bool          // Ends the run after its checks. It then executes and writes nothing.
	ProgressTimeout time.Duration // The run ends after this long without a result.
	DuplicateWindow time.Duration // The age up to which a payment has duplicates, or 0 for DefaultDuplicateWindow.
	// BatchIdleTimeout is the time without a payment after which the run stops waiting for an unfinished batch, and is refused.
	BatchIdleTimeout time.Duration
	IgnoredBatchIDs  []string // Of unfinished batches that, as the user states, no host is running.
	// SigningLifetime is the block time for which a run waits before it passes an ignored batch, whose signed rows can still execute.
	SigningLifetime time.Duration
	// OnWait, if set, is called when that wait begins.
	OnWait func()
	// MaxClockError bounds how much older than its call the state from Payer.AwaitBalance can be. A resumed batch waits that long.
	MaxClockError time.Duration
	// OnStart is called after the checks, before any transaction can execute.
	OnStart func(Cost) error
	// OnProgress is called for each final result of a transaction of this run.
	OnProgress func()
}

// Cost describes the rows that a run pays or withdraws. Fees includes that of the commitment.
type Cost struct {
	RowCount int    `json:"rows"`
	Amount   uint64 `json:"amount,string"`
	Fees     uint64 `json:"fees,string"`
}

type event struct {
	index  int
	result client.Result
	isLast bool
}

type runner struct {
	Options
	journal          *Journal
	payer            Payer
	watchdog         *watchdog
	rowsText         string // Of a commitment to the file's rows.
	closingIndex     int    // Of the row that is sent last.
	feeLimit         uint64
	blockTime        protocol.Timestamp // Of the balance with which the run started.
	balanceReadAt    time.Time
	finder           *duplicateFinder   // Nil unless the run searches for duplicates.
	searchedCount    uint64             // The sequence number up to which finder has the entries.
	searchedTime     protocol.Timestamp // The block time up to which awaitEarlierBatches has extended the search.
	signingsExpireAt protocol.Timestamp // Of ignored batches. It is 0 until the batch has its record.
	areKeysSynced    bool               // The payer has read its keys since the run last sent rows.
	events           chan *event        // Has room for every callback, so none blocks.
	awaitedCount     int                // The number of sent rows without a last result.
	// isInFlight has the indexes of the sent rows that have neither a debit nor a last result.
	isInFlight map[int]bool
	isExpired  map[int]bool     // Has the indexes of the rows of this pass whose signing has expired.
	deadline   *signingDeadline // Nil if finder is.
}

// Run pays every row of journal that is not yet paid, rejected or withdrawn. A nil error means that it has a last
// result for each, which need not be settled: see Journal.Summarize.
func Run(ctx context.Context, journal *Journal, payer Payer, options Options) error {
	ctx, watchdog := startWatchdog(ctx, options.ProgressTimeout)
	defer watchdog.close()
	watchdog.pause()
	r := &runner{
		Options: options, journal: journal, payer: payer, watchdog: watchdog,
		rowsText: computeCommitmentReference(journal.File.Rows)[:rowsTextBytes], closingIndex: journal.findClosingRow(),
	}
	indexes, err := r.startRun(ctx)
	for pass := 0; pass < maxPasses && len(indexes) > 0 && err == nil && !options.IsDryRun; pass++ {
		indexes, err = r.runPass(ctx, indexes)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// startRun learns from the ledger what is paid, commits the batch, and returns the rows to send, unless a check refuses the run.
func (r *runner) startRun(ctx context.Context) (indexes []int, err error) {
	journal := r.journal
	if !r.IsDryRun {
		r.watchdog.reset()
		if _, err := importBatches(ctx, journal.catalog, r.payer, r.watchdog); err != nil {
			return nil, err
		}
	}
	// The balance is read before the keys, so that a row which another host pays meanwhile is not counted twice.
	balance, err := r.readBalance(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the payer's balance: %w", err)
	}
	r.blockTime, r.balanceReadAt = balance.Header.Time, time.Now()
	if err := r.checkJournalKeys(ctx); err != nil {
		return nil, err
	}
	if err := r.readCommitment(ctx); err != nil {
		return nil, err
	}
	readIndexes, err := r.refreshStates(ctx, journal.selectRows(func(state *RowState) bool { return state.Status != client.StatusSettled }))
	if err != nil {
		return nil, err
	}
	r.watchdog.pause()
	isSent := func(state *RowState) bool {
		return state.isOpen() && (state.Status != client.StatusRejected || r.RetryRejected || r.Withdraw)
	}
	openIndexes := journal.selectRows(isSent)
	cost, err := r.checkRun(ctx, openIndexes, &balance.Account)
	if r.watchdog.pause(); err == nil {
		err = r.OnStart(cost)
	}
	isResumed := journal.commitment != nil
	if err == nil && !r.IsDryRun && !isResumed && len(openIndexes) > 0 {
		err = r.writeCommitment(ctx)
	}
	if err == nil && !r.IsDryRun {
		err = r.completeSearch(ctx, isResumed)
	}
	if r.watchdog.pause(); err != nil || r.IsDryRun {
		return nil, err
	}
	// Sending a debited row again awaits its credit.
	indexes = journal.selectRows(func(state *RowState) bool {
		return isSent(state) || (state.Status == client.StatusDebited && !r.Withdraw)
	})
	return indexes, errors.Join(journal.recordStart(), r.saveStates(readIndexes))
}

// readBalance first downloads the payer's keys, which can take minutes, so that the balance is recent when the checks use it.
func (r *runner) readBalance(ctx context.Context) (*client.Balance, error) {
	r.watchdog.reset()
	if _, err := r.payer.GetBalance(ctx); err != nil { // Unlike the download, this ends at ProgressTimeout if no gateway responds.
		return nil, err
	}
	r.watchdog.pause()
	if err := r.payer.SyncKeys(ctx); err != nil {
		return nil, err
	}
	r.watchdog.reset()
	return r.payer.AwaitBalance(ctx)
}

// runPass sends the rows at indexes, and returns those that need their next key or a new signing.
func (r *runner) runPass(ctx context.Context, indexes []int) ([]int, error) {
	r.watchdog.reset()
	if err := r.payRows(ctx, indexes); err != nil {
		return nil, err
	}
	r.areKeysSynced = false // Another host may have used the next key of a row that failed.
	expiredIndexes := r.listExpiredRows(indexes)
	indexes = slices.DeleteFunc(indexes, func(index int) bool { return !r.journal.states[index].hasFailed() })
	readIndexes, err := r.refreshStates(ctx, indexes)
	if err != nil {
		return nil, err
	}
	return append(slices.DeleteFunc(indexes, func(index int) bool {
		status := r.journal.states[index].Status
		return status != client.StatusNotExecuted && (status != client.StatusRejected || !r.Withdraw)
	}), expiredIndexes...), r.saveStates(readIndexes)
}

func (r *runner) saveStates(indexes []int) error {
	for _, index := range indexes {
		if err := r.journal.saveState(index); err != nil {
			return err
		}
	}
	return r.journal.syncRecords()
}

// payRows leaves the closing row pending unless every other row has a receipt. It does not wait for their credits before that row.
func (r *runner) payRows(ctx context.Context, indexes []int) error {
	r.events, r.isInFlight, r.isExpired = make(chan *event, 2*len(indexes)), map[int]bool{}, map[int]bool{}
	closing := &r.journal.states[r.closingIndex]
	isDeferred := func(index int) bool {
		return index == r.closingIndex && closing.isOpen() && closing.getOpenAttempt() == 0
	}
	otherIndexes := slices.DeleteFunc(slices.Clone(indexes), isDeferred)
	err := r.sendChunks(ctx, otherIndexes)
	if err == nil && len(otherIndexes) < len(indexes) {
		err = r.receiveUntil(ctx, func() bool { return len(r.isInFlight) == 0 })
		lacksReceipt := func(index int) bool {
			state := &r.journal.states[index]
			return state.isOpen() && !state.hasFailed()
		}
		if err == nil && !slices.ContainsFunc(otherIndexes, lacksReceipt) {
			err = r.sendChunks(ctx, []int{r.closingIndex})
		}
	}
	if err != nil {
		return err
	}
	return r.receiveUntil(ctx, func() bool { return r.awaitedCount == 0 })
}

func (r *runner) sendChunks(ctx context.Context, indexes []int) error {
	for chunk := range slices.Chunk(indexes, chunkRows) {
		if err := r.receiveUntil(ctx, func() bool { return len(r.events) == 0 }); err != nil {
			return err
		}
		if err := r.renewDeadline(ctx); err != nil {
			return err
		}
		if err := r.recordAttempts(chunk); err != nil {
			return err
		}
		if err := r.sendRows(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

// recordAttempts durably marks the rows as sent, so that the search for duplicates finds them while they are in flight.
// A cancellation is no attempt: a rejected row stays rejected until it has a receipt.
func (r *runner) recordAttempts(indexes []int) error {
	if r.Withdraw {
		return nil
	}
	for _, index := range indexes {
		r.journal.states[index].startAttempt()
	}
	return r.saveStates(indexes)
}

func (r *runner) submitRow(ctx context.Context, index int, callbacks client.Callbacks) error {
	key := r.journal.deriveOpenKey(index)
	if r.Withdraw {
		return r.payer.SubmitCancellation(ctx, key, r.feeLimit, callbacks)
	}
	payment := r.journal.states[index].toClientPayment(key)
	if payment.MaxFee = &r.feeLimit; r.deadline != nil {
		payment.ValidUntil = r.deadline.validUntil.Time()
	}
	return r.payer.SubmitPayment(ctx, payment, callbacks)
}

func (r *runner) sendRows(ctx context.Context, indexes []int) error {
	var signers errgroup.Group
	events := r.events
	for part := range slices.Chunk(indexes, 1+len(indexes)/signerCount) {
		signers.Go(func() error {
			for _, index := range part {
				queueEvent := func(result client.Result, isLast bool) {
					r.watchdog.reset()
					events <- &event{index: index, result: result, isLast: isLast}
				}
				err := r.submitRow(ctx, index, client.Callbacks{
					OnDebited: func(result client.Result) { queueEvent(result, false) },
					OnResult:  func(result client.Result) { queueEvent(result, true) },
				})
				if err != nil {
					return fmt.Errorf("line %d: %w", r.journal.File.Rows[index].Line, err)
				}
			}
			return nil
		})
	}
	r.awaitedCount += len(indexes)
	for _, index := range indexes {
		if r.journal.states[index].isOpen() {
			r.isInFlight[index] = true
		}
	}
	return signers.Wait()
}

// receiveUntil records results until isDone. If ctx ends first, it still records those that have arrived.
func (r *runner) receiveUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-ctx.Done():
			if len(r.events) == 0 {
				return context.Cause(ctx)
			}
		case received := <-r.events:
			if err := r.recordEvent(received); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func (r *runner) recordEvent(received *event) error {
	if received.isLast {
		r.awaitedCount--
	} else if received.result.Status != client.StatusDebited {
		return nil // The debit is that of another payment, which took an imported nonce. The last result repeats it.
	}
	delete(r.isInFlight, received.index)
	if r.Withdraw && received.result.Receipt == nil {
		return nil
	}
	if refusal, isRefusal := errors.AsType[*client.RefusalError](received.result.Err); isRefusal && received.result.Receipt == nil &&
		refusal.Code == api.RefusalCode_REFUSAL_CODE_EXPIRED {
		r.isExpired[received.index] = true
	}
	state := &r.journal.states[received.index]
	state.startAttempt()
	state.applyResult(received.result)
	if received.result.Status.IsFinal() {
		r.OnProgress()
	}
	return r.journal.saveState(received.index)
}
