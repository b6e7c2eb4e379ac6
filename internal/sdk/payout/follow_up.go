package payout

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	// originProperty is the document property that names the payer and the batch of a follow-up file.
	originProperty      = "Nalora follow-up of"
	originSeparator     = ", "
	followUpSuffix      = ".follow-up.xlsx"
	textNumberFormat    = 49 // The built-in format "@".
	followUpColumnWidth = 52 // In characters: an address fits.
)

// BuildFollowUpName returns the file name of the follow-up of batchName. It is the default name of the follow-up batch, so it is
// the same on every host, and differs between batches.
func BuildFollowUpName(batchName string) string {
	const maxNameBytes = 200
	name := strings.NewReplacer("%", "%25", "/", "%2F", `\`, "%5C", ":", "%3A").Replace(batchName)
	if len(name) > maxNameBytes {
		name = fmt.Sprintf("%%%x", sha256.Sum256([]byte(batchName)))
	}
	return name + followUpSuffix
}

// listParentBatchNames reverses BuildFollowUpName as often as it applies to batchName.
func listParentBatchNames(batchName string) (names []string) {
	escaped, isFollowUp := strings.CutSuffix(batchName, followUpSuffix)
	if parent, err := url.PathUnescape(escaped); isFollowUp && err == nil {
		return append(listParentBatchNames(parent), parent)
	}
	return nil
}

// IsClosed reports whether no host can pay another row of the batch, and it is proved which rows are paid.
func (j *Journal) IsClosed() bool {
	return len(j.selectRows(func(state *RowState) bool { return state.isOpen() || state.Reason == reasonNoReceipt })) == 0
}

// WriteFollowUp writes the withdrawn rows as a workbook in the unit of the batch's file. Its cells are text, so that a spreadsheet
// neither converts nor evaluates a reference. The batch must be closed, so that every host writes the same rows.
func (j *Journal) WriteFollowUp(output io.Writer) (err error) {
	format := j.File.Format
	if !j.IsClosed() {
		return errors.New("the batch has rows that are neither paid nor withdrawn")
	}
	workbook := spreadsheet.NewWorkbook()
	defer func() { err = errors.Join(err, workbook.Close()) }()
	textStyle, err := workbook.NewStyle(&excelize.Style{NumFmt: textNumberFormat})
	if err != nil {
		return err
	}
	sheet, err := workbook.NewStreamWriter(workbook.GetSheetName(0))
	if err != nil {
		return err
	}
	rowNumber := 0
	writeRow := func(cells ...any) error {
		rowNumber++
		return sheet.SetRow("A"+strconv.Itoa(rowNumber), cells, excelize.RowOpts{StyleID: textStyle})
	}
	amountHeading := "amount"
	if format.Decimals == 0 {
		amountHeading = "amount in minor units" // With this heading, a total in the wrong unit is refused.
	}
	err = errors.Join(workbook.SetCustomProps(excelize.CustomProperty{Name: originProperty, Value: j.formatOrigin()}),
		sheet.SetColWidth(1, 3, followUpColumnWidth), writeRow("recipient", amountHeading, "reference"))
	for index := 0; index < len(j.states) && err == nil; index++ {
		if state := &j.states[index]; state.Status == StatusWithdrawn {
			err = writeRow(state.Recipient.String(), formatAmountCell(state.Amount, format),
				spreadsheet.EscapeWorkbookText(state.Reference))
		}
	}
	if err := errors.Join(err, sheet.Flush()); err != nil {
		return err
	}
	return workbook.Write(output)
}

func formatAmountCell(minorUnits uint64, format spreadsheet.AmountFormat) string {
	number, _, _ := strings.Cut(protocol.Currency{Decimals: uint8(format.Decimals)}.FormatAmount(minorUnits), " ")
	if format.Decimals == 3 { // Three decimals also read as a group of thousands.
		number += "0"
	}
	return strings.Replace(number, ".", cmp.Or(format.DecimalSeparator, "."), 1)
}

func (f *File) formatPayerID() string { return fmt.Sprintf("%s on network %s", f.payer, f.network) }

func (j *Journal) formatOrigin() string {
	return j.File.formatPayerID() + originSeparator + deriveCommitmentKey(j.batchName)
}

// checkOrigin fails if table is a follow-up of another account or network.
func (f *File) checkOrigin(table *spreadsheet.Table) error {
	origin, err := table.ReadProperty(originProperty)
	if payerID, _, _ := strings.Cut(origin, originSeparator); origin != "" && payerID != f.formatPayerID() {
		return fmt.Errorf("it is a follow-up file of %.160q, but the payer is %s; use that wallet and network, "+
			"or copy the rows into a new file", payerID, f.formatPayerID())
	}
	return err
}

// CheckFollowUp fails unless the file at path was written for this batch. A file of an earlier version does not state that, so it must
// have exactly the withdrawn rows. options are those of the batch's own file.
func (j *Journal) CheckFollowUp(path string, options FileOptions) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	origin, err := spreadsheet.ReadProperty(data, originProperty)
	if err == nil && (origin == j.formatOrigin() || (origin == "" && j.hasWithdrawnRows(path, options))) {
		return nil
	}
	return fmt.Errorf("the unpaid rows are withdrawn, but %s exists and is not known to be the follow-up file "+
		"of batch %q of this account; move it to another directory, and run the same command again", path, j.batchName)
}

func (j *Journal) hasWithdrawnRows(path string, options FileOptions) bool {
	var withdrawn []Row
	for _, index := range j.selectRows(func(state *RowState) bool { return state.Status == StatusWithdrawn }) {
		withdrawn = append(withdrawn, j.File.Rows[index])
	}
	options = FileOptions{AmountFormat: j.File.Format, Currency: options.Currency, ShardCount: options.ShardCount}
	file, err := readFile(path, options, false)
	return err == nil && computeCommitmentReference(file.Rows) == computeCommitmentReference(withdrawn)
}
