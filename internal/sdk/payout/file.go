package payout

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// MaxRows bounds one file.
const MaxRows = 1_000_000

// Payment is the content of a row.
type Payment struct {
	Recipient protocol.Address
	Amount    uint64
	Reference string
}

func (p Payment) format(currency protocol.Currency) string {
	return fmt.Sprintf("%s to %s with reference %q", currency.FormatAmount(p.Amount), p.Recipient, p.Reference)
}

// Row is one payment of a file.
type Row struct {
	Line int
	Payment
}

// File is a validated payout file.
type File struct {
	Path             string
	ModificationTime time.Time
	Rows             []Row
	Total            uint64
	// AmountColumn describes the column of a table that has the amounts, and Format is theirs.
	AmountColumn string
	Format       spreadsheet.AmountFormat
	// Message is the pain.001 message whose transfers are the rows, or nil for a table.
	Message *iso20022.Initiation
	Omissions
	// Refusal, if not nil, is why no row may be paid. See ReadRefusedFile.
	Refusal error
	// IsResumable states that the only cause of Refusal is ErrNoTotal. A batch that has started can continue, because its
	// commitment controls the rows.
	IsResumable bool
	network     protocol.NetworkID
	payer       protocol.Address
}

// Omissions lists what a file contains besides its payments, so that nothing is dropped silently.
type Omissions struct {
	IgnoredColumns []string `json:"ignored_columns,omitzero"`
	IgnoredSheets  []string `json:"ignored_sheets,omitzero"`
	RoundedLines   []int    `json:"rounded_lines,omitzero"` // Rows whose cell has more decimals than it displays.
	ZeroLines      []int    `json:"zero_lines,omitzero"`    // Rows with the amount 0.
	TotalLines     []int    `json:"total_lines,omitzero"`   // Rows with a total that adds up.
	NoteLines      []int    `json:"note_lines,omitzero"`    // Rows with neither an address nor an amount.
	// IgnoredElements and OmittedRemittanceIDs concern a message. The latter has the transfers whose reference is only their ID.
	IgnoredElements      []string `json:"ignored_elements,omitzero"`
	OmittedRemittanceIDs []string `json:"omitted_remittance,omitzero"`
}

// FileOptions describe how a file is written, and the network that it is for.
type FileOptions struct {
	spreadsheet.Options
	spreadsheet.AmountFormat
	// Each column is a spreadsheet.Column.Selection.
	RecipientColumn, AmountColumn, ReferenceColumn, CurrencyColumn string
	// Total is the control total: with the network's currency if it has one, and otherwise a number in the unit of the amounts.
	// ExpectedTotal replaces it, is always such a number, and needs Decimals if there is a currency.
	Total, ExpectedTotal *string
	// ExpectedRowCount, if not nil, is the number of payments.
	ExpectedRowCount *int
	// Accounts has the addresses of a message's accounts.
	Accounts iso20022.Accounts
	// OmitsLongRemittance and PaysEarly accept a message with a text that fits no reference, and with a later execution date.
	OmitsLongRemittance, PaysEarly bool
	Currency                       protocol.Currency
	ShardCount                     int
	Network                        protocol.NetworkID
	Payer                          protocol.Address
}

// ReadFile validates the whole file at path against its control total.
func ReadFile(path string, options FileOptions) (*File, error) {
	return readFile(path, options, true)
}

// readFile reads a table without a control total, unless needsTotal, as earlier releases did: by the heading of the amounts,
// and in options.Decimals.
func readFile(path string, options FileOptions, needsTotal bool) (*File, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if currency := options.Currency; !currency.IsZero() && options.Decimals != 0 && options.Decimals != int(currency.Decimals) {
		return nil, fmt.Errorf("--decimals is %d, but the network's currency %s has %d", options.Decimals, currency.Code, currency.Decimals)
	}
	total, err := options.parseTotal()
	if err != nil {
		return nil, err
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	file := &File{Path: path, ModificationTime: info.ModTime(), network: options.Network, payer: options.Payer}
	content := bufio.NewReader(input)
	prefix, _ := content.Peek(content.Size()) // A later read repeats the error.
	switch {
	case info.Size() > spreadsheet.MaxFileBytes:
		err = fmt.Errorf("file exceeds the limit of %d bytes", spreadsheet.MaxFileBytes)
	case iso20022.IsXML(prefix) && needsTotal:
		err = file.readMessage(io.LimitReader(content, spreadsheet.MaxFileBytes), total, options)
	case iso20022.IsXML(prefix):
		err = errors.New("no earlier release read XML")
	case total == 0 && needsTotal:
		return nil, describeMissingTotal(options.Currency)
	default:
		err = file.readTable(content, total, options)
	}
	if err == nil {
		err = file.checkExpectedRowCount(options.ExpectedRowCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is invalid, and this run paid nothing:\n%w", path, err)
	}
	return file, nil
}

// addRow appends a payment to a network of shardCount shards.
func (f *File) addRow(row Row, shardCount int) error {
	switch shardErr := row.Recipient.Shard.Validate(shardCount); {
	case len(f.Rows) == MaxRows:
		return fmt.Errorf("%w: the limit is %d, so split the file", spreadsheet.ErrTooManyRows, MaxRows)
	case shardErr != nil:
		return fmt.Errorf("recipient is on %w", shardErr)
	case len(row.Reference) > protocol.MaxReferenceBytes:
		return fmt.Errorf("reference has %d bytes, the limit is %d", len(row.Reference), protocol.MaxReferenceBytes)
	case row.Amount > protocol.MaxAmount-f.Total:
		return fmt.Errorf("the amounts add up to more than %d", uint64(protocol.MaxAmount))
	}
	f.Rows, f.Total = append(f.Rows, row), f.Total+row.Amount
	return nil
}

func (f *File) checkExpectedRowCount(expectedRowCount *int) error {
	if expectedRowCount != nil && *expectedRowCount != len(f.Rows) {
		return fmt.Errorf("--expected-rows is %d, but the number of rows with an amount above 0 is %d", *expectedRowCount, len(f.Rows))
	}
	return nil
}
