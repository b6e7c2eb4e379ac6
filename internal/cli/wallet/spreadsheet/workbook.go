package spreadsheet

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
)

// workbookSignature starts every .xlsx file, as it does any ZIP archive.
const workbookSignature = "PK\x03\x04"

// escapePattern matches the escape with which a workbook stores a character that XML cannot hold.
var escapePattern = regexp.MustCompile(`_x[0-9a-fA-F]{4}_`)

// workbookPart is the XML that lists the sheets.
type workbookPart struct {
	Properties struct {
		IsDate1904 bool `xml:"date1904,attr"`
	} `xml:"workbookPr"`
	Calculation struct {
		// IsPending tells a spreadsheet program to calculate every formula again, because the stored results can be wrong.
		IsPending bool `xml:"fullCalcOnLoad,attr"`
	} `xml:"calcPr"`
	Sheets []struct {
		Name           string `xml:"name,attr"`
		State          string `xml:"state,attr"`
		RelationshipID string `xml:"id,attr"`
	} `xml:"sheets>sheet"`
}

// workbook is what the sheets of an .xlsx file share.
type workbook struct {
	workbookPart
	styleSheet
	parts         archive
	links         []relationship
	sharedStrings []string
	formatter     *formatter
	getCalculator func() (*excelize.File, error)
}

func openWorkbook(data []byte) (*workbook, error) {
	parts, err := openArchive(data)
	if err != nil {
		return nil, err
	}
	if parts["[content_types].xml"] == nil {
		return nil, errors.New("it has another format, such as .ods or .numbers")
	}
	rootLinks, err := parts.readRelationships("")
	if err != nil {
		return nil, err
	}
	book := &workbook{parts: parts, getCalculator: sync.OnceValues(func() (*excelize.File, error) {
		// With equal limits no part is unpacked to a temporary file, so the result needs no Close.
		return excelize.OpenReader(bytes.NewReader(data), excelize.Options{UnzipSizeLimit: MaxFileBytes, UnzipXMLSizeLimit: MaxFileBytes})
	})}
	name := parts.findPart(rootLinks, "officeDocument", "xl/workbook.xml")
	if !strings.HasSuffix(name, ".xml") {
		return nil, errors.New("it has another format, such as .xlsb")
	}
	if err := parts.unmarshalPart(name, &book.workbookPart); err != nil {
		return nil, err
	}
	if book.links, err = parts.readRelationships(name); err != nil {
		return nil, err
	}
	book.formatter = &formatter{isDate1904: book.Properties.IsDate1904}
	book.styleSheet, err = readStyles(parts, parts.findPart(book.links, "styles", "xl/styles.xml"))
	return book, err
}

// openSheets returns a source for the sheet sheetName, or if that is empty, for each visible sheet. It also returns the
// names of all sheets.
func openSheets(data []byte, sheetName string) (sources []source, allNames []string, err error) {
	book, err := openWorkbook(data)
	if err == nil {
		sources, err = book.readSheets(sheetName)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the file is not a readable .xlsx workbook: %w; save it as .xlsx or as CSV UTF-8", err)
	}
	for _, entry := range book.Sheets {
		allNames = append(allNames, entry.Name)
	}
	if len(sources) == 0 {
		return nil, nil, fmt.Errorf("--sheet is %q, expected one of %.40q", sheetName, allNames)
	}
	return sources, allNames, nil
}

func (w *workbook) readSheets(sheetName string) (sources []source, err error) {
	var sheets []*sheet
	var group errgroup.Group
	group.Go(w.readSharedStrings)
	group.Go(func() error {
		for _, entry := range w.Sheets {
			isVisible := entry.State == "" || entry.State == "visible"
			if !strings.EqualFold(entry.Name, sheetName) && (sheetName != "" || !isVisible) {
				continue
			}
			next := &sheet{book: w, name: entry.Name}
			sheets = append(sheets, next)
			if err := w.parts.decodePart(w.getTarget(entry.RelationshipID), next.decodeRoot); err != nil {
				return fmt.Errorf("sheet %.40q: %w", entry.Name, err)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, next := range sheets {
		if err := next.resolveSharedStrings(); err != nil {
			return nil, fmt.Errorf("sheet %.40q: %w", next.name, err)
		}
		sources = append(sources, next.newSource())
	}
	return sources, nil
}

// getTarget returns the name of the part that relationshipID links, or relationshipID if there is none.
func (w *workbook) getTarget(relationshipID string) string {
	for _, link := range w.links {
		if link.ID == relationshipID {
			return link.Target
		}
	}
	return relationshipID
}

func (w *workbook) readSharedStrings() error {
	name := w.parts.findPart(w.links, "sharedStrings", "xl/sharedStrings.xml")
	if name == "" {
		return nil
	}
	return w.parts.decodePart(name, func(decoder *xml.Decoder, _ xml.StartElement) error {
		return visitChildren(decoder, func(item xml.StartElement) error {
			if item.Name.Local != "si" {
				return decoder.Skip()
			}
			text, err := readRichText(decoder)
			w.sharedStrings = append(w.sharedStrings, unescapeText(text))
			return err
		})
	})
}

// readRichText consumes a string item, and returns the text of its runs without phonetic hints.
func readRichText(decoder *xml.Decoder) (string, error) {
	var text strings.Builder
	var visitChild func(xml.StartElement) error
	visitChild = func(child xml.StartElement) error {
		switch child.Name.Local {
		case "t":
			part, err := readText(decoder)
			text.WriteString(part)
			return err
		case "r":
			return visitChildren(decoder, func(grandchild xml.StartElement) error {
				if grandchild.Name.Local != "t" {
					return decoder.Skip()
				}
				return visitChild(grandchild)
			})
		}
		return decoder.Skip()
	}
	err := visitChildren(decoder, visitChild)
	return text.String(), err
}

func unescapeText(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		codePoint, _ := strconv.ParseUint(escape[2:6], 16, 16) // The pattern admits only four hexadecimal digits.
		return string(rune(codePoint))
	})
}
