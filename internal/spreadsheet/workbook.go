package spreadsheet

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// workbookSignature starts every .xlsx file, as it does any ZIP archive.
const workbookSignature = "PK\x03\x04"

// valueQueueLength is the number of rows by which the reader of a sheet's values can lead the reader of its displayed cells.
const valueQueueLength = 64

const stylesPart = "xl/styles.xml"

var errHiddenRow = errors.New("the row is hidden or filtered out; unhide it or delete it")

// verifyArchive reads every part of a ZIP archive. The workbook library ignores a part's errors, and uses what it could unpack.
func verifyArchive(data []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	for _, part := range archive.File {
		content, err := part.Open()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return fmt.Errorf("its part %.80q is damaged: %w", part.Name, err)
		}
	}
	// No checksum covers the name of a part, and without its styles a workbook displays other text.
	contentTypes, _ := fs.ReadFile(archive, "[Content_Types].xml")
	if _, err := fs.Stat(archive, stylesPart); err != nil && bytes.Contains(contentTypes, []byte(stylesPart)) {
		return fmt.Errorf("its part %q is missing", stylesPart)
	}
	return nil
}

func openWorkbook(data []byte) (*excelize.File, error) {
	// With equal limits no part is unpacked to a temporary file, so the workbook needs no Close.
	workbook, err := excelize.OpenReader(bytes.NewReader(data), excelize.Options{
		UnzipSizeLimit: MaxFileBytes, UnzipXMLSizeLimit: MaxFileBytes, ShortDatePattern: "yyyy-mm-dd",
	})
	if err == nil {
		err = verifyArchive(data) // Its sizes are now known to be within the limit.
	}
	if errors.Is(err, io.EOF) || (err == nil && workbook.SheetCount == 0) {
		err = errors.New("it has another format, such as .ods or .numbers")
	}
	if err != nil {
		return nil, fmt.Errorf("the file is not a readable .xlsx workbook: %w; save it as .xlsx or as CSV UTF-8", err)
	}
	return workbook, nil
}

// openSheets returns a source for the sheet sheetName, or if that is empty, for each visible sheet.
func openSheets(data []byte, sheetName string) (sources []source, err error) {
	workbook, err := openWorkbook(data)
	if err != nil {
		return nil, err
	}
	for _, name := range workbook.GetSheetList() {
		if isVisible, _ := workbook.GetSheetVisible(name); !strings.EqualFold(name, sheetName) && (sheetName != "" || !isVisible) {
			continue
		}
		sheet := source{sheetName: name, readRecords: func(header record) iter.Seq[record] {
			return readSheetRecords(workbook, name, header.line)
		}}
		for row := range readSheetRows(workbook, name, excelize.Options{}) {
			if sheet.sample = append(sheet.sample, row); len(sheet.sample) == sampleLineCount {
				break
			}
		}
		sources = append(sources, sheet)
	}
	if len(sources) == 0 {
		return nil, fmt.Errorf("--sheet is %q, expected one of %q", sheetName, workbook.GetSheetList())
	}
	return sources, nil
}

func readSheetRows(workbook *excelize.File, sheetName string, options excelize.Options) iter.Seq[record] {
	return func(yield func(record) bool) {
		rows, err := workbook.Rows(sheetName)
		line := 1
		for ; err == nil && rows.Next(); line++ {
			row := record{line: line}
			isHidden := rows.GetRowOpts().Hidden
			if row.cells, row.err = rows.Columns(options); isHidden && slices.ContainsFunc(row.cells, isFilled) {
				row.err = errHiddenRow
			}
			if !yield(row) {
				return
			}
		}
		if err == nil {
			err = rows.Close()
		}
		if err != nil {
			yield(record{line: line, err: err})
		}
	}
}

// readSheetRecords yields the rows after headerLine. One pass of the library returns either the displayed cells or their values,
// so a second pass runs concurrently.
func readSheetRecords(workbook *excelize.File, sheetName string, headerLine int) iter.Seq[record] {
	return func(yield func(record) bool) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		valueRows := make(chan record, valueQueueLength)
		go func() {
			defer close(valueRows)
			for row := range readSheetRows(workbook, sheetName, excelize.Options{RawCellValue: true}) {
				select {
				case valueRows <- row:
				case <-ctx.Done():
					return
				}
			}
		}()
		for row := range readSheetRows(workbook, sheetName, excelize.Options{}) {
			valueRow := <-valueRows
			row.values, row.err = valueRow.cells, cmp.Or(row.err, valueRow.err)
			if row.line > headerLine && !yield(row) {
				return
			}
		}
	}
}
