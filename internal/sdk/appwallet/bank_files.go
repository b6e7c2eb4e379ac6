//go:build !nobankfiles

package appwallet

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"github.com/nalora/nalora/bankfile"
	"github.com/nalora/nalora/internal/sdk/statement"
)

// MessagePayment is a pain.001 message with the PayMessageOptions of web/src/bank_files.ts. Accounts is a CSV file or a workbook.
type MessagePayment struct {
	Message                  []byte  `json:"message"`
	Accounts                 []byte  `json:"accounts"`
	Total                    uint64  `json:"total,string"`
	MaxFee                   *uint64 `json:"maxFee,string"`
	AcceptsUnreadyRecipients bool    `json:"acceptsUnreadyRecipients"`
	OmitsLongRemittance      bool    `json:"omitsLongRemittance"`
	PaysEarly                bool    `json:"paysEarly"`
	AllowsDuplicates         bool    `json:"allowsDuplicates"`
	DuplicateDays            int     `json:"duplicateDays"`
	IgnoredBatchIDs          string  `json:"ignoredBatchIds"` // Separated by spaces.
	RetriesRejected          bool    `json:"retriesRejected"`
	Withdraws                bool    `json:"withdraws"`
	IsDryRun                 bool    `json:"isDryRun"`
}

// MessageReport is that of web/src/bank_files.ts.
type MessageReport struct {
	MessageID      string `json:"messageId"`
	IsFinal        bool   `json:"isFinal"`
	Detail         string `json:"detail,omitzero"`
	TransferCount  int    `json:"transferCount"`
	SettledCount   int    `json:"settledCount"`
	RejectedCount  int    `json:"rejectedCount"`
	WithdrawnCount int    `json:"withdrawnCount"`
	SettledAmount  int64  `json:"settledAmount,string"`
	Fees           int64  `json:"fees,string"`
	StatusReport   string `json:"statusReport"`
}

func readAccounts(table []byte) (bankfile.Accounts, error) {
	if len(table) == 0 {
		return bankfile.Accounts{}, nil
	}
	return bankfile.ReadAccounts(bytes.NewReader(table))
}

// convertBankFileError gives err its code for ClassifyError.
func convertBankFileError(err error) error {
	for target, code := range map[error]string{
		bankfile.ErrInvalidInput: "invalid_input", bankfile.ErrUnreadyRecipients: "unready_recipients",
		bankfile.ErrRefused: "payout_refused",
	} {
		if errors.Is(err, target) {
			return codedError{err, code}
		}
	}
	return err
}

// PayMessage is bankfile.PayMessage. It ends after the timeout of a call without a result, however long it has run.
func (w *Wallet) PayMessage(payment MessagePayment) (*MessageReport, error) {
	accounts, err := readAccounts(payment.Accounts)
	if err != nil {
		return nil, convertBankFileError(err)
	}
	report, err := bankfile.PayMessage(context.Background(), w.account, bytes.NewReader(payment.Message), bankfile.PayOptions{
		Accounts: accounts, Total: payment.Total, MaxFee: payment.MaxFee, AcceptsUnreadyRecipients: payment.AcceptsUnreadyRecipients,
		OmitsLongRemittance: payment.OmitsLongRemittance, PaysEarly: payment.PaysEarly, AllowsDuplicates: payment.AllowsDuplicates,
		DuplicateDays: payment.DuplicateDays, IgnoredBatchIDs: strings.Fields(payment.IgnoredBatchIDs),
		RetriesRejected: payment.RetriesRejected, Withdraws: payment.Withdraws, IsDryRun: payment.IsDryRun, ProgressTimeout: callTimeout,
	})
	if report == nil {
		return nil, convertBankFileError(err)
	}
	converted := &MessageReport{
		MessageID: report.MessageID, IsFinal: report.IsFinal, TransferCount: report.TransferCount, SettledCount: report.SettledCount,
		RejectedCount: report.RejectedCount, WithdrawnCount: report.WithdrawnCount, SettledAmount: int64(report.SettledAmount),
		Fees: int64(report.Fees),
	}
	if err != nil {
		converted.Detail = err.Error()
	}
	var text strings.Builder
	err = report.WriteStatusReport(&text)
	converted.StatusReport = text.String()
	return converted, err
}

// StatementRequest has the bounds of statement.ParsePeriod, and the Accounts of a MessagePayment.
type StatementRequest struct {
	From     string `json:"from"`
	Before   string `json:"before"`
	Accounts []byte `json:"accounts"`
}

// ExportStatement is bankfile.WriteStatement. Only each of its requests has a timeout.
func (w *Wallet) ExportStatement(request StatementRequest) (string, error) {
	period, err := statement.ParsePeriod(request.From, request.Before)
	if err != nil {
		return "", WrapInvalidInput(err)
	}
	var text strings.Builder
	accounts, err := readAccounts(request.Accounts)
	if err == nil {
		err = bankfile.WriteStatement(context.Background(), w.account, &text, period, accounts)
	}
	return text.String(), convertBankFileError(err)
}
