package payout

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// MaxRows bounds one file.
const MaxRows = 1_000_000

var (
	totalLabelPattern = regexp.MustCompile(
		`(?i)^(grand |sub[ -]?)?(totals?|totale|totaal|sum|summe|zwischensumme|gesamt(summe|betrag)?)\b|\btotal:?$`)
	// lostTextPattern matches what a spreadsheet or a typist leaves instead of a cell's text: an error value, a rounded
	// number, or a ditto mark.
	lostTextPattern = regexp.MustCompile(`^(#(\p{Lu}/\p{Lu}|NV|[¡¿]?[\p{Lu}/0_]+[!?]|##+)|(Err|Fehler):\d{3}|` +
		`\d([.,]\d+)?[Ee]\+\d{2,3}|[- ]*("|''|〃|“|”|„|(?i:ditto))[- ]*)$`)
)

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
	Omissions
	// Refusal, if not nil, is why no row may be paid. See ReadRefusedFile.
	Refusal error
	// IsResumable states that the only cause of Refusal is a second amount column, so that a batch which has started can continue.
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
}

// FileOptions describe how a file is written, and the network that it is for.
type FileOptions struct {
	spreadsheet.Options
	spreadsheet.AmountFormat
	// Each column is a spreadsheet.Column.Selection.
	RecipientColumn, AmountColumn, ReferenceColumn, CurrencyColumn string
	// ExpectedTotal and ExpectedRowCount, if not nil, are control sums of the payments. The total is written as the amounts are.
	ExpectedTotal    *string
	ExpectedRowCount *int
	Currency         protocol.Currency
	ShardCount       int
	Network          protocol.NetworkID
	Payer            protocol.Address
}

// totalRow is a row that states a total, with the sums that it can refer to.
type totalRow struct {
	line                         int
	amount, sumAbove, sectionSum uint64
}

type fileReader struct {
	*File
	shardCount    int
	checksDisplay bool
	amounts       *spreadsheet.AmountColumn
	totalRows     []totalRow
	paidTotals    spreadsheet.TotalDetector
}

// ReadFile validates the whole file at path.
func ReadFile(path string, options FileOptions) (*File, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if currency := options.Currency; !currency.IsZero() && options.Decimals != 0 && options.Decimals != int(currency.Decimals) {
		return nil, fmt.Errorf("--decimals is %d, but the network's currency %s has %d", options.Decimals, currency.Code, currency.Decimals)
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
	reader := &fileReader{File: file, shardCount: options.ShardCount, checksDisplay: !options.SkipsDisplayChecks}
	if err := reader.readTable(input, options); err != nil {
		return nil, fmt.Errorf("%s is invalid, and this run paid nothing:\n%w", path, err)
	}
	return reader.File, nil
}

func (r *fileReader) readTable(input *os.File, options FileOptions) error {
	options.SkipsOtherAmounts = options.SkipsOtherAmounts || options.ExpectedTotal != nil // The total identifies the column.
	table, err := spreadsheet.Open(input, listColumns(options), options.Options)
	if err != nil {
		return err
	}
	if err := r.checkOrigin(table); err != nil {
		return err
	}
	r.IgnoredColumns, r.IgnoredSheets = table.ListIgnoredHeadings(), table.IgnoredSheetNames
	if !options.SkipsDisplayChecks && slices.Contains(r.IgnoredColumns, "status") && slices.Contains(r.IgnoredColumns, "iso20022") {
		return errors.New("it is the results file of a payout; " +
			"for its unpaid rows, run the original file with --retry-rejected or --withdraw")
	}
	if r.amounts, err = spreadsheet.NewAmountColumn(table, columnAmount, options.AmountFormat, options.Currency); err != nil {
		return err
	}
	if options.CurrencyColumn == "" {
		err = r.amounts.DetectOtherCurrencies(table)
	}
	if err := errors.Join(err, table.VisitRows(r.readRow), r.amounts.CheckRows(), r.paidTotals.CheckRows()); err != nil {
		return err
	}
	if len(r.Rows) == 0 {
		return errors.New("no row has both a recipient and an amount above 0")
	}
	r.RoundedLines = slices.DeleteFunc(r.amounts.RoundedLines, func(line int) bool { return slices.Contains(r.TotalLines, line) })
	return errors.Join(r.checkTotals(options.Currency), r.checkExpectedTotal(options), r.checkExpectedRowCount(options.ExpectedRowCount))
}

func (f *File) checkExpectedTotal(options FileOptions) error {
	if options.ExpectedTotal == nil {
		return nil
	}
	expectedTotal, err := options.ParseAmount(*options.ExpectedTotal)
	if err != nil {
		return fmt.Errorf("--expected-total: %w", err)
	}
	if expectedTotal != f.Total {
		return fmt.Errorf("--expected-total is %s, but the rows add up to %s",
			options.Currency.FormatAmount(expectedTotal), options.Currency.FormatAmount(f.Total))
	}
	return nil
}

func (f *File) checkExpectedRowCount(expectedRowCount *int) error {
	if expectedRowCount != nil && *expectedRowCount != len(f.Rows) {
		return fmt.Errorf("--expected-rows is %d, but the number of rows with an amount above 0 is %d", *expectedRowCount, len(f.Rows))
	}
	return nil
}

func (r *fileReader) readRow(source spreadsheet.Row) error {
	if len(r.Rows) == MaxRows && source.HasCell(spreadsheet.ResemblesAddress) {
		return fmt.Errorf("%w: the limit is %d, so split the file", spreadsheet.ErrTooManyRows, MaxRows)
	}
	recipient, err := protocol.ParseAddress(source.Cells[columnRecipient])
	if err != nil {
		return r.readRowWithoutRecipient(source, err)
	}
	row := Row{Line: source.Line, Payment: Payment{Recipient: recipient, Reference: strings.Clone(source.Cells[columnReference])}}
	row.Amount, err = r.readAmount(source)
	shardErr := recipient.Shard.Validate(r.shardCount)
	switch {
	case err != nil:
		return err
	case row.Amount == 0:
		r.ZeroLines = append(r.ZeroLines, row.Line)
		return nil
	case len(r.Rows) > 1 && row.Amount == r.Total && source.HasCell(totalLabelPattern.MatchString):
		return errors.New("the row is labelled as a total and equals the rows above it; remove its recipient or its label")
	case shardErr != nil:
		return fmt.Errorf("recipient is on %w", shardErr)
	case len(row.Reference) > protocol.MaxReferenceBytes:
		return fmt.Errorf("reference has %d bytes, the limit is %d", len(row.Reference), protocol.MaxReferenceBytes)
	case r.checksDisplay && lostTextPattern.MatchString(row.Reference):
		return fmt.Errorf("reference %q is a ditto mark, a spreadsheet's error or a rounded number; write out its text", row.Reference)
	case row.Amount > protocol.MaxAmount-r.Total:
		return fmt.Errorf("the amounts add up to more than %d", uint64(protocol.MaxAmount))
	}
	r.Rows = append(r.Rows, row)
	r.Total += row.Amount
	return r.paidTotals.AddRow(source, recipient, row.Amount)
}

func (r *fileReader) readAmount(source spreadsheet.Row) (uint64, error) {
	if err := r.amounts.CheckCurrency(source.Cells[columnCurrency]); err != nil {
		return 0, err
	}
	return r.amounts.ReadAmount(source)
}

// readRowWithoutRecipient accepts a note or a total, and otherwise explains addressErr.
func (r *fileReader) readRowWithoutRecipient(source spreadsheet.Row, addressErr error) error {
	recipientText, amountText := source.Cells[columnRecipient], source.Cells[columnAmount]
	isOtherText := func(cell string) bool {
		return cell != "" && cell[0] != '=' && cell != amountText && cell != source.Cells[columnCurrency]
	}
	switch {
	case source.HasCell(spreadsheet.ResemblesAddress) && !spreadsheet.ResemblesAddress(recipientText):
		return fmt.Errorf("the recipient is %.40q, and an address is in another column; quote any cell that contains the delimiter",
			recipientText)
	case spreadsheet.ResemblesAddress(recipientText):
		return addressErr
	case amountText == "":
		r.NoteLines = append(r.NoteLines, source.Line)
		return nil
	case recipientText == "" && !source.HasCell(totalLabelPattern.MatchString) && r.hasZeroAmount(source): // A template's unused row.
		r.ZeroLines = append(r.ZeroLines, source.Line)
		return nil
	// Below a single row, an equal amount without a label is as likely a payment that lacks its recipient.
	case source.HasCell(totalLabelPattern.MatchString) || (len(r.Rows) > 1 && !source.HasCell(isOtherText)):
		return r.readTotal(source)
	case recipientText == "":
		return errors.New("the recipient is empty")
	}
	return fmt.Errorf("%w %.100q: expected an address that starts with nal1", protocol.ErrInvalidAddress, recipientText)
}

func (r *fileReader) hasZeroAmount(source spreadsheet.Row) bool {
	if strings.ContainsAny(source.Cells[columnAmount], "123456789") { // Reading an amount also records it.
		return false
	}
	amount, err := r.readAmount(source)
	return err == nil && amount == 0
}

func (r *fileReader) readTotal(source spreadsheet.Row) (err error) {
	total := totalRow{line: source.Line, sumAbove: r.Total, sectionSum: r.Total}
	if len(r.totalRows) > 0 {
		total.sectionSum -= r.totalRows[len(r.totalRows)-1].sumAbove
	}
	if !source.HasCell(totalLabelPattern.MatchString) {
		total.sectionSum = total.sumAbove // A section can have a single row.
	}
	if total.amount, err = r.readAmount(source); errors.Is(err, spreadsheet.ErrUncalculated) {
		r.NoteLines = append(r.NoteLines, source.Line) // A library wrote the formula, and there is no sum to compare.
		return nil
	}
	r.totalRows, r.TotalLines = append(r.totalRows, total), append(r.TotalLines, total.line)
	return err
}

// checkTotals requires that each total is that of the file, of the rows above it, or of those since the previous total.
func (r *fileReader) checkTotals(currency protocol.Currency) error {
	for _, total := range r.totalRows {
		if !slices.Contains([]uint64{r.Total, total.sumAbove, total.sectionSum}, total.amount) {
			advice := ""
			if len(r.RoundedLines) > 0 {
				advice = fmt.Sprintf("; line %d stores more decimals than it displays, so round the amounts with ROUND", r.RoundedLines[0])
			}
			return fmt.Errorf("line %d has no recipient, and is not a correct total: it has %s, and the rows add up to %s%s", total.line,
				currency.FormatAmount(total.amount), currency.FormatAmount(cmp.Or(total.sectionSum, total.sumAbove, r.Total)), advice)
		}
	}
	return nil
}
