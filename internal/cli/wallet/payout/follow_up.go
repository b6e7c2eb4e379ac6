package payout

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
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

// WriteFollowUp writes the withdrawn rows as a workbook that ReadFile reads with format. Its cells are text, so that a spreadsheet
// neither converts nor evaluates a reference. The batch must be closed, so that every host writes the same rows.
func (j *Journal) WriteFollowUp(output io.Writer, format spreadsheet.AmountFormat) (err error) {
	if !j.IsClosed() {
		return errors.New("the batch has rows that are neither paid nor withdrawn")
	}
	workbook := excelize.NewFile()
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
	err = errors.Join(sheet.SetColWidth(1, 3, followUpColumnWidth), writeRow("recipient", "amount", "reference"))
	for index := 0; index < len(j.states) && err == nil; index++ {
		if state := &j.states[index]; state.Status == StatusWithdrawn {
			err = writeRow(state.Recipient.String(), formatAmountCell(state.Amount, format), state.Reference)
		}
	}
	if err := errors.Join(err, sheet.Flush()); err != nil {
		return err
	}
	return workbook.Write(output)
}

func formatAmountCell(minorUnits uint64, format spreadsheet.AmountFormat) string {
	number, _, _ := strings.Cut(protocol.Currency{Decimals: uint8(format.Decimals)}.FormatAmount(minorUnits), " ")
	return strings.Replace(number, ".", cmp.Or(format.DecimalSeparator, "."), 1)
}
