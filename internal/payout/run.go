package payout

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// chunkRows is the number of rows that share one journal sync.
	chunkRows = 2048
	// maxPasses bounds how often one run moves a row to its next key because the previous one was not executed.
	maxPasses = 3
)

// Payer is the part of client.Account that a payout uses.
type Payer interface {
	GetBalance(ctx context.Context) (*client.Balance, error)
	FollowEntries(ctx context.Context, afterSequence uint64, visitEntry func(*protocol.Receipt) error) error
	ListUsedKeys(ctx context.Context, keys []string) ([]bool, error)
	LookUpKey(ctx context.Context, key string) (client.Result, error)
	ImportKey(ctx context.Context, payment client.Payment) error
	SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error
}

// Options adjust a run.
type Options struct {
	Tariff protocol.Tariff // Its fee is each row's fee limit.
	// IsBatchExplicit states that the user has named the batch. Otherwise it has the name of its file, which may be a coincidence.
	IsBatchExplicit bool
	RetryRejected   bool          // Pays the rows that the ledger has rejected.
	AllowDuplicates bool          // Pays rows that resemble recent payments.
	IsDryRun        bool          // Ends the run after its checks. It then signs and writes nothing.
	ProgressTimeout time.Duration // The run ends after this long without a result.
	// OnStart is called after the checks, before any row is signed.
	OnStart func(Cost) error
	// OnProgress is called for each row that this run settles, or that the ledger rejects.
	OnProgress func()
}

// Cost is what a run takes from the balance if every row that it sends is paid.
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
	journal      *Journal
	payer        Payer
	watchdog     *watchdog
	events       chan *event // Has room for every callback, so none blocks.
	awaitedCount int         // The number of sent rows without a last result.
}

// Run pays every row of journal that is not yet paid or rejected. A nil error means that it has a last
// result for each, which need not be settled: see Journal.Summarize.
func Run(ctx context.Context, journal *Journal, payer Payer, options Options) error {
	ctx, watchdog := startWatchdog(ctx, options.ProgressTimeout)
	defer watchdog.close()
	r := &runner{Options: options, journal: journal, payer: payer, watchdog: watchdog}
	indexes, err := r.startRun(ctx)
	for pass := 0; pass < maxPasses && err == nil && !options.IsDryRun; pass++ {
		watchdog.reset()
		err = r.payRows(ctx, indexes)
		indexes = selectRows(journal.getFileStates(), func(state *RowState) bool { return state.Status == client.StatusNotExecuted })
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// startRun learns from the ledger what is paid, and returns the rows to send unless a check refuses the run.
func (r *runner) startRun(ctx context.Context) (indexes []int, err error) {
	if !r.IsDryRun {
		if _, err := importBatches(ctx, r.journal.catalog, r.payer, r.watchdog); err != nil {
			return nil, err
		}
	}
	// The balance is read before the keys, so that a row which another host pays meanwhile is not counted twice.
	r.watchdog.reset()
	balance, err := r.payer.GetBalance(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the payer's balance: %w", err)
	}
	isInterrupted := r.journal.isInterrupted()
	changedIndexes, err := r.refreshStates(ctx)
	if err != nil {
		return nil, fmt.Errorf("read which rows are paid: %w", err)
	}
	indexes = selectRows(r.journal.getFileStates(), func(state *RowState) bool {
		return state.Status != client.StatusSettled && (state.Status != client.StatusRejected || r.RetryRejected)
	})
	if err := r.checkBatch(ctx, indexes, isInterrupted, balance.Account.EntryCount); err != nil {
		return nil, err
	}
	r.watchdog.pause()
	cost, err := r.computeCost(indexes, balance.Account.Balance)
	if err == nil && !r.IsDryRun {
		err = r.journal.recordStart(changedIndexes)
	}
	if err != nil {
		return nil, err
	}
	return indexes, r.OnStart(cost)
}

// computeCost fails unless balance covers the rows at indexes and their fees.
func (r *runner) computeCost(indexes []int, balance uint64) (cost Cost, err error) {
	for _, index := range indexes {
		if state := &r.journal.states[index]; state.Status != client.StatusDebited {
			cost.RowCount++
			cost.Amount += state.Amount
		}
	}
	fees := new(big.Int).Mul(big.NewInt(int64(cost.RowCount)), new(big.Int).SetUint64(r.Tariff.Fee))
	if cost.Fees = fees.Uint64(); !fees.IsUint64() || cost.Amount > balance || cost.Fees > balance-cost.Amount {
		formatAmount := r.Tariff.Currency.FormatAmount
		return cost, fmt.Errorf("the unpaid rows need %s and %d fees of %s, but the balance is %s, and this run paid nothing",
			formatAmount(cost.Amount), cost.RowCount, formatAmount(r.Tariff.Fee), formatAmount(balance))
	}
	return cost, nil
}

func (r *runner) payRows(ctx context.Context, indexes []int) error {
	r.events = make(chan *event, 2*len(indexes))
	for chunk := range slices.Chunk(indexes, chunkRows) {
		if err := r.receiveUntil(ctx, func() bool { return len(r.events) == 0 }); err != nil {
			return err
		}
		if err := r.recordAttempts(chunk); err != nil {
			return err
		}
		if err := r.sendRows(ctx, chunk); err != nil {
			return err
		}
	}
	return r.receiveUntil(ctx, func() bool { return r.awaitedCount == 0 })
}

// recordAttempts durably marks the rows as sent, so that a later run notices if one is edited while it is in flight.
func (r *runner) recordAttempts(indexes []int) error {
	for _, index := range indexes {
		r.journal.states[index].startAttempt()
		if err := r.journal.saveState(index); err != nil {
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
				payment := r.journal.states[index].toClientPayment(r.journal.deriveOpenKey(index))
				payment.MaxFee = &r.Tariff.Fee
				queueEvent := func(result client.Result, isLast bool) {
					r.watchdog.reset()
					events <- &event{index: index, result: result, isLast: isLast}
				}
				err := r.payer.SubmitPayment(ctx, payment, client.Callbacks{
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
	state := &r.journal.states[received.index]
	state.applyResult(received.result)
	if received.isLast {
		r.awaitedCount--
	}
	if state.Status == client.StatusSettled || state.Status == client.StatusRejected {
		r.OnProgress()
	}
	return r.journal.saveState(received.index)
}
