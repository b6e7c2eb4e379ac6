package payout

import (
	"fmt"
	"os"
	"strings"

	"github.com/nalora/nalora/internal/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// MaxRows bounds one file.
const MaxRows = 1_000_000

var columns = []spreadsheet.Column{
	{Names: []string{"recipient", "address", "recipientaddress", "payee", "to"}, IsRequired: true},
	{Names: []string{"amount"}, IsRequired: true},
	{Names: []string{"reference", "paymentreference", "ref", "memo"}},
}

// Payment is the content of a row.
type Payment struct {
	Recipient protocol.Address
	Amount    uint64
	Reference string
}

func (p Payment) String() string {
	return fmt.Sprintf("%d to %s with reference %q", p.Amount, p.Recipient, p.Reference)
}

// Row is one payment of a file.
type Row struct {
	Line int
	Payment
}

// File is a validated payout file.
type File struct {
	Path  string
	Rows  []Row
	Total uint64
}

// ReadFile validates the whole file at path for a network of shardCount shards.
func ReadFile(path string, format spreadsheet.AmountFormat, shardCount int) (*File, error) {
	if err := format.Validate(); err != nil {
		return nil, err
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file := &File{Path: path}
	err = spreadsheet.Read(input, columns, func(cells spreadsheet.Row) (err error) {
		if len(file.Rows) == MaxRows {
			return fmt.Errorf("%w: the limit is %d, so split the file", spreadsheet.ErrTooManyRows, MaxRows)
		}
		row := Row{Line: cells.Line, Payment: Payment{Reference: strings.Clone(cells.Cells[2])}}
		if row.Recipient, err = protocol.ParseAddress(cells.Cells[0]); err != nil {
			return err
		}
		row.Amount, err = format.ParseAmount(cells.Cells[1])
		shardErr := row.Recipient.Shard.Validate(shardCount)
		switch {
		case err != nil:
			return err
		case shardErr != nil:
			return fmt.Errorf("recipient is on %w", shardErr)
		case len(row.Reference) > protocol.MaxReferenceBytes:
			return fmt.Errorf("reference has %d bytes, the limit is %d", len(row.Reference), protocol.MaxReferenceBytes)
		case row.Amount > protocol.MaxAmount-file.Total:
			return fmt.Errorf("the amounts add up to more than %d", uint64(protocol.MaxAmount))
		}
		file.Rows = append(file.Rows, row)
		file.Total += row.Amount
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s is invalid, and this run paid nothing:\n%w", path, err)
	}
	return file, nil
}
