package payout

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	// messageBatchPrefix precedes the ID of a message in the name of its batch. Changing it would pay old messages again.
	messageBatchPrefix = "pain.001 "
	// maxCreationDelay is below the interval of a daily payout, and above the error of a creation time without an offset.
	maxCreationDelay = 20 * time.Hour
)

// GetMessageBatchName returns the name of the batch of a pain.001 message, or "" for a table.
func (f *File) GetMessageBatchName() string {
	if f.Message == nil {
		return ""
	}
	return messageBatchPrefix + f.Message.MessageID
}

// ReadMessage is ReadFile for a pain.001 message that is in no file. total is in minor units, or 0 if the user has passed none.
func ReadMessage(input io.Reader, total uint64, options FileOptions) (*File, error) {
	file := &File{Path: "the message", network: options.Network, payer: options.Payer}
	limited := &io.LimitedReader{R: input, N: spreadsheet.MaxFileBytes + 1}
	err := file.readMessage(limited, total, options)
	if limited.N == 0 {
		err = fmt.Errorf("the message exceeds the limit of %d bytes", spreadsheet.MaxFileBytes)
	}
	return file, err
}

// readMessage reads a pain.001 message. total is 0 if the user has passed none.
func (f *File) readMessage(input io.Reader, total uint64, options FileOptions) error {
	if options.SheetName+options.Encoding+options.DecimalSeparator+options.RecipientColumn+options.AmountColumn+
		options.ReferenceColumn+options.CurrencyColumn != "" {
		return errors.New("it is XML, to which --sheet, --encoding, --decimal-separator and the flags for columns do not apply")
	}
	currency, err := iso20022.SelectCurrency(options.Currency)
	if err != nil {
		return err
	}
	if f.Message, err = iso20022.ReadInitiation(input, currency, MaxRows); err != nil {
		return err
	}
	f.IgnoredElements, f.Format = f.Message.IgnoredElements, spreadsheet.AmountFormat{Decimals: int(currency.Decimals)}
	var failures []error
	recordFailure := func(line int, err error) {
		if err != nil && len(failures) < maxExplainingLines {
			failures = append(failures, fmt.Errorf("line %d: %w", line, err))
		}
	}
	for _, group := range f.Message.Groups {
		recordFailure(group.Line, checkGroup(group, options))
		for _, transfer := range group.Transfers {
			if err := f.addTransfer(transfer, options); err != nil {
				recordFailure(transfer.Line, fmt.Errorf("transfer %q: %w", transfer.EndToEndID, err))
			}
		}
	}
	switch {
	case len(failures) > 0:
		return errors.Join(failures...)
	case total == 0 && !f.Message.HasControlSum:
		return fmt.Errorf("the message has no CtrlSum, and %w", describeMissingTotal(options.Currency))
	case total != 0 && total != f.Total:
		return f.explainDifference(total)
	}
	return nil
}

func checkGroup(group iso20022.Group, options FileOptions) error {
	switch debtor, err := options.Accounts.Resolve(group.Debtor); {
	case err != nil:
		return fmt.Errorf("DbtrAcct: %w", err)
	case debtor != options.Payer:
		return fmt.Errorf("DbtrAcct %.40q is %s, but the wallet's account is %s", group.Debtor.Number, debtor, options.Payer)
	case group.ExecutionTime.After(time.Now()) && !options.PaysEarly:
		return fmt.Errorf("ReqdExctnDt is %s, and a payout executes at once; run it then, or pass --pay-early",
			group.ExecutionTime.Format(time.RFC3339))
	}
	return nil
}

func (f *File) addTransfer(transfer iso20022.Transfer, options FileOptions) error {
	recipient, err := options.Accounts.Resolve(transfer.Creditor)
	if err != nil {
		return err
	}
	reference := iso20022.FormatReference(transfer.EndToEndID, transfer.Remittance)
	if len(reference) > protocol.MaxReferenceBytes && transfer.Remittance != "" {
		if !options.OmitsLongRemittance {
			return fmt.Errorf("its ID and remittance information need a reference of %d bytes, and the limit is %d; shorten them, "+
				"or pass --omit-long-remittance to send only the ID", len(reference), protocol.MaxReferenceBytes)
		}
		if reference = iso20022.FormatReference(transfer.EndToEndID, ""); reference == "" {
			return fmt.Errorf("it has no ID, and its remittance information exceeds %d bytes; shorten it", protocol.MaxReferenceBytes)
		}
		f.OmittedRemittanceIDs = append(f.OmittedRemittanceIDs, transfer.EndToEndID)
	}
	return f.addRow(Row{Line: transfer.Line, Payment: Payment{recipient, transfer.Amount, reference}}, options.ShardCount)
}

// checkMessageID fails if a message that was created long after its batch started reuses that batch's ID and rows. It would
// otherwise be reported as paid.
func (j *Journal) checkMessageID() error {
	message := j.File.Message
	if message == nil || j.commitment == nil || message.CreationTime.Sub(j.commitment.time.Time()) < maxCreationDelay {
		return nil
	}
	return fmt.Errorf("a message with the MsgId %q and these transfers started at %s, but this one was created at %s, and this run "+
		"paid nothing. Give a new payout a new MsgId, or run the original file", message.MessageID,
		j.commitment.time.Time().Format(time.RFC3339), message.CreationTime.Format(time.RFC3339))
}

// WriteStatusReport writes the pain.002 message for File.Message.
func (j *Journal) WriteStatusReport(output io.Writer) error {
	statuses := make([]iso20022.TransferStatus, 0, len(j.states))
	for _, group := range j.File.Message.Groups {
		for _, transfer := range group.Transfers {
			state := &j.states[len(statuses)]
			status := iso20022.TransferStatus{
				Code: state.Status.GetISO20022Code(), Reason: state.Reason, TransactionID: state.ID,
				OmitsRemittance: state.Reference != iso20022.FormatReference(transfer.EndToEndID, transfer.Remittance),
			}
			switch state.Status {
			case StatusWithdrawn:
				status.Code = iso20022.StatusRejected
			case client.StatusNotExecuted: // The next run pays it, so the sender must not submit it again.
				status.Code = iso20022.StatusPending
			case client.StatusSettled:
				status.Time = state.Time.Time()
			default:
			}
			statuses = append(statuses, status)
		}
	}
	return iso20022.WriteStatusReport(output, j.File.Message, statuses, time.Now())
}
