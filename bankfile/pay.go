package bankfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
)

const defaultProgressTimeout = time.Minute

// PayOptions adjust PayMessage. Each comment names the flag of `nalora pay` with the same effect.
type PayOptions struct {
	Accounts                 Accounts      // --accounts
	Total                    uint64        // --total, in minor units. Only a message without a CtrlSum needs it.
	MaxFee                   *uint64       // --max-fee
	AcceptsUnreadyRecipients bool          // --yes
	OmitsLongRemittance      bool          // --omit-long-remittance
	PaysEarly                bool          // --pay-early
	AllowsDuplicates         bool          // --allow-duplicates
	DuplicateDays            int           // --duplicate-days, or 0 for its default.
	IgnoredBatchIDs          []string      // --ignore-batch
	RetriesRejected          bool          // --retry-rejected
	Withdraws                bool          // --withdraw
	IsDryRun                 bool          // --dry-run
	ProgressTimeout          time.Duration // --timeout, or 0 for a minute.
}

// Report is the verified state of a message's transfers, over all calls on all hosts.
type Report struct {
	MessageID string
	// IsFinal states that each transfer is settled, rejected or withdrawn. Otherwise repeat the call unchanged.
	IsFinal                                                    bool
	TransferCount, SettledCount, RejectedCount, WithdrawnCount int
	SettledAmount, Fees                                        uint64
	// IgnoredElements has the paths of the message that no payment carries, such as names and agents.
	IgnoredElements []string

	journal *payout.Journal
}

// WriteStatusReport writes the pain.002 message with the state of each transfer.
func (r *Report) WriteStatusReport(output io.Writer) error {
	return r.journal.WriteStatusReport(output)
}

// PayMessage pays each transfer of a pain.001 message once, however often and on whichever host it is called. It stores nothing.
// The report is nil if the call has ended before its checks passed. Otherwise an error states why the report is not final.
func PayMessage(ctx context.Context, account *client.Account, message io.Reader, options PayOptions) (*Report, error) {
	if err := account.ValidatePayment(client.Payment{}); errors.Is(err, client.ErrReadOnly) {
		return nil, err
	}
	run := payout.Options{
		MaxFee: options.MaxFee, IsBatchExplicit: true, RetryRejected: options.RetriesRejected, Withdraw: options.Withdraws,
		AllowDuplicates: options.AllowsDuplicates, IsDryRun: options.IsDryRun, IgnoredBatchIDs: options.IgnoredBatchIDs,
		ProgressTimeout: cmp.Or(options.ProgressTimeout, defaultProgressTimeout), OnProgress: func() {},
	}
	err := run.Complete(cmp.Or(options.DuplicateDays, payout.DefaultDuplicateDays))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	connection, network := account.GetClient(), account.GetClient().GetNetwork()
	tariffContext, cancel := context.WithTimeout(ctx, run.ProgressTimeout)
	defer cancel()
	if run.Tariff, err = connection.GetTariff(tariffContext, account.GetAddress().Shard); err != nil {
		return nil, err
	}
	file, err := payout.ReadMessage(message, options.Total, payout.FileOptions{
		Accounts: options.Accounts, OmitsLongRemittance: options.OmitsLongRemittance, PaysEarly: options.PaysEarly,
		Currency: run.Tariff.Currency, ShardCount: len(network.Genesis.Shards), Network: network.ID, Payer: account.GetAddress(),
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	journal, err := payout.OpenJournal(journalstore.Discard, file, file.GetMessageBatchName())
	if err != nil {
		return nil, err
	}
	hasStarted := false
	run.OnStart = func(payout.Cost) error {
		if !options.AcceptsUnreadyRecipients && !options.Withdraws {
			if warning, err := journal.CheckRecipients(ctx, connection, run.Tariff.Currency); err != nil {
				return err
			} else if warning != "" {
				return fmt.Errorf("%w: %s", ErrUnreadyRecipients, warning)
			}
		}
		hasStarted = true
		return nil
	}
	if err = payout.Run(ctx, journal, account, run); payout.IsRefusal(err) {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	} else if !hasStarted {
		return nil, err
	}
	return completeReport(journal, options, err)
}

func completeReport(journal *payout.Journal, options PayOptions, runErr error) (*Report, error) {
	summary := journal.Summarize()
	report := &Report{
		MessageID: journal.File.Message.MessageID, TransferCount: summary.RowCount,
		SettledCount: summary.StatusCounts[client.StatusSettled], RejectedCount: summary.StatusCounts[client.StatusRejected],
		WithdrawnCount: summary.StatusCounts[payout.StatusWithdrawn],
		SettledAmount:  summary.SettledAmount, Fees: summary.Fees, IgnoredElements: summary.IgnoredElements, journal: journal,
	}
	openCount := report.TransferCount - report.SettledCount - report.RejectedCount - report.WithdrawnCount
	if options.Withdraws || (options.RetriesRejected && runErr != nil) { // A rejected transfer then has a next attempt.
		openCount += report.RejectedCount
	}
	if report.IsFinal = openCount == 0; report.IsFinal || (options.IsDryRun && runErr == nil) {
		return report, nil
	}
	return report, errors.Join(fmt.Errorf("%d of %d transfers have no final result", openCount, report.TransferCount), runErr)
}
