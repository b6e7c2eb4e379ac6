package payout

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// maxSearchedEntries bounds the account's newest entries that are read from the ledger.
const maxSearchedEntries = 100_000

// checkRun refuses a run that may not do what the user intends, and otherwise returns the cost of sending the rows at openIndexes.
func (r *runner) checkRun(ctx context.Context, openIndexes []int, account *protocol.Account) (Cost, error) {
	if len(openIndexes) == 0 {
		return Cost{}, r.checkFinishedBatch()
	}
	// Under a mistyped name every row is unpaid, so the follow-up would have the paid rows too.
	if r.Withdraw && r.journal.commitment == nil && !r.journal.hasSentRows() {
		return Cost{}, fmt.Errorf("batch %q has sent no row, so there is nothing to withdraw; pass the --batch of the earlier run",
			r.journal.batchName)
	}
	if err := r.checkEarlierPayments(ctx, openIndexes, account.EntryCount); err != nil {
		return Cost{}, err
	}
	if err := r.checkFee(); err != nil {
		return Cost{}, err
	}
	return r.computeCost(openIndexes, account.Balance)
}

// checkFinishedBatch fails if the run would report success for a batch that only the name of its file identifies.
// Next month's file can have the same name and the same rows.
func (r *runner) checkFinishedBatch() error {
	journal := r.journal
	isUnsettled := func(state RowState) bool {
		return state.Status != client.StatusSettled && state.Reason != reasonNoReceipt
	}
	if r.IsBatchExplicit || journal.isInterrupted() || slices.ContainsFunc(journal.states, isUnsettled) {
		return nil
	}
	period := "earlier"
	if lastSettledTime := journal.Summarize().LastSettledTime; !lastSettledTime.IsZero() {
		period = "by " + lastSettledTime.Format(time.RFC3339)
	}
	return fmt.Errorf("a file named %s had paid these %d rows %s, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name, and --allow-duplicates.\n"+
		"If it is that payout, pass --batch %q to write its results", journal.batchName, len(journal.states), period, journal.batchName)
}

// checkEarlierPayments searches for other rows under the name of a batch without a commitment, and for duplicates in other batches.
// Both share one pass over those of the account's entryCount entries that the gateways still store.
func (r *runner) checkEarlierPayments(ctx context.Context, openIndexes []int, entryCount uint64) (err error) {
	var legacy *legacyCheck
	var finder *duplicateFinder
	if r.journal.commitment == nil {
		legacy, err = r.startLegacyCheck(ctx)
	}
	if r.watchdog.pause(); err == nil && !r.AllowDuplicates && !r.Withdraw {
		finder = newDuplicateFinder(r.journal, openIndexes)
		err = finder.searchJournals()
	}
	if err != nil || (legacy == nil && finder == nil) {
		return err
	}
	afterSequence := entryCount - min(entryCount, maxSearchedEntries)
	if legacy != nil && r.journal.hasSentRows() {
		afterSequence = 0 // The batch exists, so its other rows can be of any age.
	}
	r.watchdog.reset()
	if err := r.payer.ReadStoredEntries(ctx, afterSequence, entryCount, func(entry *protocol.Receipt) {
		if r.watchdog.reset(); legacy != nil {
			legacy.addEntry(entry)
		}
		if finder != nil {
			finder.addEntry(entry)
		}
	}); err != nil {
		return fmt.Errorf("search the account's entries: %w", err)
	}
	if legacy != nil {
		err = legacy.describeConflict()
	}
	if err == nil && finder != nil {
		err = finder.describeDuplicates(r.Tariff.Currency)
	}
	return err
}

func getPayment(entry *protocol.Receipt) Payment {
	return Payment{Recipient: entry.Counterparty, Amount: entry.Amount, Reference: string(entry.Reference)}
}

// checkFee sets feeLimit, and fails if the fee in force is higher.
func (r *runner) checkFee() error {
	if r.feeLimit = r.selectFeeLimit(); r.Tariff.Fee <= r.feeLimit {
		return nil
	}
	formatAmount := r.Tariff.Currency.FormatAmount
	return fmt.Errorf("the fee is %s per row, above the limit of %s for batch %q, and this run paid nothing. "+
		"To accept it, pass --max-fee %d", formatAmount(r.Tariff.Fee), formatAmount(r.feeLimit), r.journal.batchName, r.Tariff.Fee)
}

// selectFeeLimit returns the highest fee that the user has accepted: MaxFee, or else the fee with which the batch started.
func (r *runner) selectFeeLimit() uint64 {
	if r.MaxFee != nil {
		return *r.MaxFee
	}
	if r.journal.commitment != nil {
		return r.journal.commitment.fee
	}
	for _, state := range r.journal.states {
		if state.attempt == 0 && state.Time != 0 { // An earlier version has started the batch.
			return state.Fee
		}
	}
	return r.Tariff.Fee
}

// computeCost fails unless balance covers the rows at openIndexes and the fees.
func (r *runner) computeCost(openIndexes []int, balance uint64) (Cost, error) {
	cost, feeCount := Cost{RowCount: len(openIndexes)}, len(openIndexes)
	if r.journal.commitment == nil {
		feeCount++
	}
	for _, index := range openIndexes {
		cost.Amount += r.journal.states[index].Amount
	}
	debitAmount := cost.Amount
	if r.Withdraw {
		debitAmount = 0
	}
	fees := new(big.Int).Mul(big.NewInt(int64(feeCount)), new(big.Int).SetUint64(r.Tariff.Fee))
	if cost.Fees = fees.Uint64(); !fees.IsUint64() || debitAmount > balance || cost.Fees > balance-debitAmount {
		formatAmount := r.Tariff.Currency.FormatAmount
		return cost, fmt.Errorf("the unpaid rows need %s and %d fees of %s, but the balance is %s, and this run paid nothing",
			formatAmount(debitAmount), feeCount, formatAmount(r.Tariff.Fee), formatAmount(balance))
	}
	return cost, nil
}
