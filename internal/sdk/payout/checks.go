package payout

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// minPayoutInterval is below the interval of a daily payout.
const minPayoutInterval = 12 * time.Hour

// checkRun refuses a run that may not do what the user intends, and otherwise returns the cost of sending the rows at openIndexes.
func (r *runner) checkRun(ctx context.Context, openIndexes []int, account *protocol.Account) (Cost, error) {
	if err := cmp.Or(r.journal.checkImportedNonces(), r.journal.checkMessageID()); err != nil {
		return Cost{}, refusalError{err}
	}
	if r.journal.acceptResumableFile(); len(openIndexes) == 0 {
		return Cost{}, r.checkFinishedBatch()
	}
	if err := r.checkRefusedFile(ctx, openIndexes, account); err != nil {
		return Cost{}, err
	}
	// Under a mistyped name every row is unpaid, so the follow-up would have the paid rows too.
	if r.Withdraw && !r.journal.HasStarted() {
		return Cost{}, refusalError{fmt.Errorf(
			"batch %q has sent no row, so there is nothing to withdraw; pass the --batch of the earlier run", r.journal.batchName)}
	}
	if err := r.checkUnfinishedBatch(); err != nil {
		return Cost{}, err
	}
	if err := r.checkNameVariants(ctx); err != nil {
		return Cost{}, err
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
	if slices.ContainsFunc(journal.states, isUnsettled) {
		return r.checkUnfinishedBatch()
	}
	if r.IsBatchExplicit || journal.isInterrupted() {
		return nil
	}
	if missingCount := journal.Summarize().MissingReceiptCount; missingCount > 0 {
		return fmt.Errorf("a file named %s has sent these %d rows, and this run paid nothing. No gateway returned the receipts of %d, "+
			"so it is unknown whether those were paid, rejected or withdrawn.\nIf this is a new payout, pass a new --batch name.\n"+
			"If it is that payout, repeat the run with --batch %[1]q", journal.batchName, len(journal.states), missingCount)
	}
	period := "earlier"
	if lastSettledTime := journal.Summarize().LastSettledTime; !lastSettledTime.IsZero() {
		period = "by " + lastSettledTime.Format(time.RFC3339)
	}
	return fmt.Errorf("a file named %s had paid these %d rows %s, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name, and --duplicate-days or --allow-duplicates.\n"+
		"If it is that payout, pass --batch %q to write its results", journal.batchName, len(journal.states), period, journal.batchName)
}

// checkUnfinishedBatch fails if a file that was written long after its batch started would continue it. Next month's
// file would then pay only what last month's has left.
func (r *runner) checkUnfinishedBatch() error {
	journal := r.journal
	if r.IsBatchExplicit || journal.commitment == nil ||
		journal.File.ModificationTime.Sub(journal.commitment.time.Time()) < minPayoutInterval {
		return nil
	}
	return fmt.Errorf("a file named %s started to pay these %d rows at %s and has not finished, but %s was written later, "+
		"and this run paid nothing.\nIf this is a new payout, pass a new --batch name.\n"+
		"If it is that payout, pass --batch %[1]q to continue it",
		journal.batchName, len(journal.states), journal.commitment.time.Time().Format(time.RFC3339), journal.File.Path)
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
	return refusalError{fmt.Errorf("the fee is %s per row, above the limit of %s for batch %q, and this run paid nothing. "+
		"To accept it, pass --max-fee %d", formatAmount(r.Tariff.Fee), formatAmount(r.feeLimit), r.journal.batchName, r.Tariff.Fee)}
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
	if r.journal.commitment == nil || r.needsResumptionRecord() {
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
		return cost, refusalError{fmt.Errorf("the unpaid rows need %s and %d fees of %s, but the balance is %s, and this run paid nothing",
			formatAmount(debitAmount), feeCount, formatAmount(r.Tariff.Fee), formatAmount(balance))}
	}
	return cost, nil
}
