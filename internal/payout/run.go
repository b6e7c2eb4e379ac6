package payout

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/protocol"
)

const (
	// chunkRows is the number of rows that share one nonce reservation and one journal sync.
	chunkRows = 2048
	// maxUndebitedRows bounds the rows that are signed and have no receipt, far within protocol.NonceWindow.
	maxUndebitedRows = 8 * chunkRows
	// maxPasses bounds how often one run assigns a row whose transaction was proved not executed.
	maxPasses = 3
)

// Payer is the account from which a payout is paid. It must be safe for concurrent use.
type Payer interface {
	GetBalance(ctx context.Context) (*client.Balance, error)
	FollowEntries(ctx context.Context, afterSequence uint64, visitEntry func(*protocol.Receipt) error) error
	ReserveNonces(ctx context.Context, count uint64) (first uint64, err error)
	// SendPayment signs and queues payment. Unless it fails, it calls onResult at most once with
	// isLast unset, for the debit, and exactly once with isLast set. StatusNotExecuted must mean
	// that no signing of this payment has executed under its nonce.
	SendPayment(ctx context.Context, payment client.Payment, onResult func(result client.Result, isLast bool)) error
}

// Options adjust a run.
type Options struct {
	RetryRejected   bool          // Pays the rows that earlier runs had rejected.
	AllowDuplicates bool          // Pays rows that resemble recent payments.
	ProgressTimeout time.Duration // The run ends after this long without a result.
	// OnStart is called once the payout is bound to the journal, before anything is signed.
	OnStart func() error
	// OnProgress is called for each row that this run settles, or that the ledger rejects.
	OnProgress func()
}

type event struct {
	index  int
	result client.Result
	isLast bool
}

type runner struct {
	Options
	journal  *Journal
	payer    Payer
	watchdog *time.Timer
	events   chan *event // Has room for every callback, so none blocks.
	// awaitedCount is the number of sent rows without a last result, and undebitedCount those without any.
	awaitedCount, undebitedCount int
}

// Run pays every row of journal that is not yet paid or rejected. A nil error means that it has a last
// result for each, which need not be settled: see journal.States.
func Run(ctx context.Context, journal *Journal, payer Payer, options Options) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &runner{Options: options, journal: journal, payer: payer}
	r.watchdog = time.AfterFunc(options.ProgressTimeout, func() { cancel(fmt.Errorf("no result for %s", options.ProgressTimeout)) })
	defer r.watchdog.Stop()
	indexes := journal.selectUnpaidRows(options.RetryRejected)
	if err := r.startRun(ctx, indexes); err != nil {
		return err
	}
	for range maxPasses {
		r.resetWatchdog()
		if err := r.payRows(ctx, indexes); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		indexes = journal.selectRows(func(status client.Status) bool { return status == client.StatusNotExecuted })
	}
	return nil
}

func (r *runner) resetWatchdog() { r.watchdog.Reset(r.ProgressTimeout) }

// startRun leaves the watchdog stopped: its timeout applies to the network, not to writing a large journal.
func (r *runner) startRun(ctx context.Context, indexes []int) error {
	if len(indexes) == 0 {
		r.watchdog.Stop()
		return r.OnStart()
	}
	if err := r.checkRows(ctx, indexes); err != nil {
		return err
	}
	r.watchdog.Stop()
	if err := r.journal.recordRun(); err != nil {
		return err
	}
	return r.OnStart()
}

// checkRows refuses a run that would pay a duplicate, or certainly end in rejections.
func (r *runner) checkRows(ctx context.Context, indexes []int) error {
	balance, err := r.payer.GetBalance(ctx)
	if err != nil {
		return fmt.Errorf("read the payer's balance: %w", err)
	}
	if !r.AllowDuplicates {
		r.watchdog.Stop() // Reading the journals is not a wait for the network.
		finder, err := r.journal.searchJournals(indexes)
		if err != nil {
			return err
		}
		r.resetWatchdog()
		if err := finder.searchLedger(ctx, r.payer, balance.Account.EntryCount, r.resetWatchdog); err != nil {
			return fmt.Errorf("search the account's entries for duplicates: %w", err)
		}
		if err := finder.describeDuplicates(); err != nil {
			return err
		}
	}
	var unpaidAmount uint64
	for _, index := range indexes {
		if state := &r.journal.States[index]; state.needsAssignment() {
			unpaidAmount += state.Amount
		}
	}
	if balance.Account.Balance < unpaidAmount {
		return fmt.Errorf("the unpaid rows need %d before fees, and the balance is %d", unpaidAmount, balance.Account.Balance)
	}
	return nil
}

func (r *runner) payRows(ctx context.Context, indexes []int) error {
	r.events = make(chan *event, 2*len(indexes))
	for chunk := range slices.Chunk(indexes, chunkRows) {
		canSendChunk := func() bool { return len(r.events) == 0 && r.undebitedCount+len(chunk) <= maxUndebitedRows }
		if err := r.receiveUntil(ctx, canSendChunk); err != nil {
			return err
		}
		if err := r.assignRows(ctx, chunk); err != nil {
			return err
		}
		if err := r.sendRows(ctx, chunk); err != nil {
			return err
		}
	}
	return r.receiveUntil(ctx, func() bool { return r.awaitedCount == 0 })
}

// assignRows durably gives a nonce and an expiry to each of the rows that needs one. An expired row
// keeps its nonce, because every abandoned nonce uses up part of the account's window.
func (r *runner) assignRows(ctx context.Context, indexes []int) error {
	needsNonce := func(state *RowState) bool { return state.needsAssignment() && state.Reason != jsonview.ReasonExpired }
	var nonceCount, nextNonce uint64
	for _, index := range indexes {
		if needsNonce(&r.journal.States[index]) {
			nonceCount++
		}
	}
	if nonceCount > 0 {
		var err error
		if nextNonce, err = r.payer.ReserveNonces(ctx, nonceCount); err != nil {
			return err
		}
	}
	validUntil := protocol.NewTimestamp(time.Now().Add(client.DefaultValidity))
	for _, index := range indexes {
		previous := &r.journal.States[index]
		if !previous.needsAssignment() {
			continue
		}
		assigned := RowState{
			rowKey:     previous.rowKey,
			Nonce:      previous.Nonce,
			validUntil: validUntil,
			Status:     client.StatusUnknown,
			Fee:        previous.Fee,
		}
		if needsNonce(previous) {
			assigned.Nonce = nextNonce
			nextNonce++
		}
		if err := r.journal.setState(index, assigned); err != nil {
			return err
		}
	}
	return r.journal.syncRecords()
}

func (r *runner) sendRows(ctx context.Context, indexes []int) error {
	var signers errgroup.Group
	events := r.events
	for part := range slices.Chunk(indexes, 1+len(indexes)/runtime.GOMAXPROCS(0)) {
		signers.Go(func() error {
			for _, index := range part {
				state := &r.journal.States[index]
				payment := client.Payment{
					Recipient:  state.Recipient,
					Amount:     state.Amount,
					Reference:  []byte(state.Reference),
					Nonce:      state.Nonce,
					ValidUntil: state.validUntil.Time(),
				}
				queueEvent := func(result client.Result, isLast bool) {
					events <- &event{index: index, result: result, isLast: isLast}
				}
				if err := r.payer.SendPayment(ctx, payment, queueEvent); err != nil {
					return fmt.Errorf("line %d: %w", r.journal.File.Rows[index].Line, err)
				}
			}
			return nil
		})
	}
	err := signers.Wait()
	for _, index := range indexes {
		r.awaitedCount++
		if r.journal.States[index].Status != client.StatusDebited {
			r.undebitedCount++
		}
	}
	return err
}

func (r *runner) receiveUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case received := <-r.events:
			r.resetWatchdog()
			if err := r.recordEvent(received); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func (r *runner) recordEvent(received *event) error {
	state := r.journal.States[received.index]
	view := jsonview.NewResult(received.result)
	if received.isLast {
		r.awaitedCount--
	}
	if state.Status != client.StatusDebited {
		r.undebitedCount--
		state.Fee += view.Fee
	} else if view.Status != client.StatusSettled {
		return nil // A proved debit is followed only by its credit.
	}
	state.Status, state.Reason, state.ID = view.Status, view.Reason, view.ID
	if state.Status == client.StatusSettled || state.Status == client.StatusRejected {
		state.Time = protocol.NewTimestamp(view.Time)
		r.OnProgress()
	}
	return r.journal.setState(received.index, state)
}
