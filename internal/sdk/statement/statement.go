// Package statement writes an account's verified entries as CSV, JSON, a workbook or camt.053, in constant memory.
package statement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

// Format is an output format.
type Format string

// Formats.
const (
	FormatCSV  Format = "csv"
	FormatJSON Format = "json"
	FormatXLSX Format = "xlsx"
	// FormatCamt053 is ISO 20022's camt.053.001.08, which always has the balances.
	FormatCamt053 Format = "camt.053"
)

// CSVHeader and JSONHeader start a statement. A workbook has the columns of CSVHeader.
const (
	// CSVHeaderPrefix starts the statements of every release.
	CSVHeaderPrefix = "sequence,time,kind,counterparty,amount,fee,balance_change,reference,id,nonce,reason"
	CSVHeader       = CSVHeaderPrefix + ",payment_key_hash"
	JSONHeader      = `{"entries":[`
)

// Request describes a statement.
type Request struct {
	Period client.Period
	Format Format
	// Currency makes a workbook show its amounts in major units. CSV and JSON always have minor units.
	Currency protocol.Currency
	// NeedsBalances reads all entries after Period too. Without it, the opening and closing balances are
	// known only if there are none.
	NeedsBalances bool
	// Accounts has the IBANs for FormatCamt053.
	Accounts iso20022.Accounts
}

// ErrUnknownEntries means that the opening and closing balances depend on entries whose effect this release does not know.
var ErrUnknownEntries = errors.New("the balances need a newer release of nalora, because entries are of an unknown kind")

// ParsePeriod parses two bounds, each empty, a date in UTC, or an RFC 3339 time.
func ParsePeriod(from, before string) (period client.Period, err error) {
	parseBound := func(name, text string) time.Time {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if bound, parseErr := time.Parse(layout, text); parseErr == nil || text == "" {
				return bound
			}
		}
		err = fmt.Errorf("%s is %.40q, expected a date in UTC such as 2027-01-31, or a time such as 2027-01-31T09:00:00+01:00", name, text)
		return time.Time{}
	}
	period = client.Period{Start: parseBound("from", from), End: parseBound("before", before)}
	if err == nil && before != "" && (!period.End.After(period.Start) || period.End.Unix() <= 0) {
		err = fmt.Errorf("before is %s, expected a time after from and after 1970", before)
	}
	return period, err
}

// Write writes the entries of request.Period, and returns their summary if they are proved complete. JSON is
// the object {"entries", "summary"}, and stays unterminated after an error.
func Write(ctx context.Context, output io.Writer, account *client.Account, request Request) (*jsonview.Statement, error) {
	writer, err := newStatementWriter(output, request)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	proved, err := account.ReadStatement(ctx, request.Period, writer.writeEntry)
	if err != nil {
		return nil, fmt.Errorf("the statement is incomplete: %w", err)
	}
	summary := jsonview.NewStatement(proved)
	needsBalances := request.NeedsBalances || request.Format == FormatCamt053
	if needsBalances && proved.UnknownEntryCount > 0 {
		return nil, fmt.Errorf("%w: %d in the period", ErrUnknownEntries, proved.UnknownEntryCount)
	}
	if needsBalances && summary.ClosingBalance == nil {
		// Another gateway can serve this read from an older block, so its end is that of the proved balance.
		laterPeriod := client.Period{Start: proved.CompleteUntil, End: (proved.Current.Header.Time + 1).Time()}
		later, err := account.ReadStatement(ctx, laterPeriod, func(*protocol.Receipt) error { return nil })
		if err != nil {
			return nil, fmt.Errorf("read the entries after the period: %w", err)
		} else if later.UnknownEntryCount > 0 {
			return nil, fmt.Errorf("%w: %d after the period", ErrUnknownEntries, later.UnknownEntryCount)
		}
		summary.SetClosingBalance(proved.Current.Account.Balance - uint64(later.BalanceChange))
	}
	return &summary, writer.finishStatement(&summary)
}

// Follow writes each entry after afterSequence as soon as it is verified, until ctx ends or an error occurs.
// JSON has one entry per line. onStatus is client.FeedCallbacks.OnStatus.
func Follow(
	ctx context.Context, output io.Writer, format Format, account *client.Account, afterSequence uint64, onStatus func(error),
) error {
	var writeEntry func(*protocol.Receipt) error
	switch format {
	case FormatJSON:
		writeEntry = func(receipt *protocol.Receipt) error {
			return json.NewEncoder(output).Encode(jsonview.NewEntry(receipt))
		}
	case FormatCSV:
		writer := newCSVWriter(output)
		writeEntry = func(receipt *protocol.Receipt) error {
			return errors.Join(writer.writeEntry(receipt), writer.buffer.Flush())
		}
	default:
		return fmt.Errorf("the format of a feed is %q, expected %q or %q", format, FormatCSV, FormatJSON)
	}
	return account.FollowFeed(ctx, afterSequence, client.FeedCallbacks{OnEntry: writeEntry, OnStatus: onStatus})
}
