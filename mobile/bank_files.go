//go:build !nobankfiles

package mobile

import (
	"cmp"

	"github.com/nalora/nalora/internal/sdk/appwallet"
)

// MessageOptions adjust PayMessage as the flags of `nalora pay` do. A zero or empty field other than MaxFee selects its default.
type MessageOptions struct {
	// Accounts is a CSV file or a workbook with the columns iban and address.
	Accounts []byte
	// Total is needed only for a message without a CtrlSum. MaxFee bounds the fee of each transfer.
	Total, MaxFee int64
	// AcceptsUnreadyRecipients is the payer's consent after the error unready_recipients.
	AcceptsUnreadyRecipients                         bool
	OmitsLongRemittance, PaysEarly, AllowsDuplicates bool
	DuplicateDays                                    int
	// IgnoredBatchIDs are separated by spaces.
	IgnoredBatchIDs                      string
	RetriesRejected, Withdraws, IsDryRun bool
}

// MessageReport has MessageID, IsFinal, Detail, TransferCount, SettledCount, RejectedCount, WithdrawnCount, SettledAmount, Fees, and
// the pain.002 message as StatusReport.
type MessageReport appwallet.MessageReport

// PayMessage pays each transfer of a pain.001 message once, from any device. It blocks until it has every result, or none for 60 s.
// Repeat the call unchanged until the report is final.
func (w *Wallet) PayMessage(message []byte, options *MessageOptions) (*MessageReport, error) {
	options = cmp.Or(options, new(MessageOptions))
	if err := checkAmounts(options.Total, options.MaxFee); err != nil {
		return nil, addErrorCode(err)
	}
	report, err := w.wallet.PayMessage(appwallet.MessagePayment{
		Message: message, Accounts: options.Accounts, Total: uint64(options.Total), MaxFee: new(uint64(options.MaxFee)),
		AcceptsUnreadyRecipients: options.AcceptsUnreadyRecipients, OmitsLongRemittance: options.OmitsLongRemittance,
		PaysEarly: options.PaysEarly, AllowsDuplicates: options.AllowsDuplicates, DuplicateDays: options.DuplicateDays,
		IgnoredBatchIDs: options.IgnoredBatchIDs, RetriesRejected: options.RetriesRejected, Withdraws: options.Withdraws,
		IsDryRun: options.IsDryRun,
	})
	return (*MessageReport)(report), addErrorCode(err)
}

// ExportStatement returns the camt.053 message of a period. Each bound is empty, a date in UTC or an RFC 3339 time. accounts is
// MessageOptions.Accounts.
func (w *Wallet) ExportStatement(from, before string, accounts []byte) (string, error) {
	text, err := w.wallet.ExportStatement(appwallet.StatementRequest{From: from, Before: before, Accounts: accounts})
	return text, addErrorCode(err)
}
