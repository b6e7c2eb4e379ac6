package spreadsheet

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf16"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
)

// workbookSignature starts every .xlsx file, as it does any ZIP archive.
const workbookSignature = "PK\x03\x04"

// escapePattern matches a run of the escapes with which a workbook stores UTF-16 code units, such as those that XML cannot hold.
var escapePattern = regexp.MustCompile(`(?:_x[0-9a-fA-F]{4}_)+`)

// workbookPart is the XML that lists the sheets.
type workbookPart struct {
	Properties struct {
		IsDate1904 bool `xml:"date1904,attr"`
	} `xml:"workbookPr"`
	Calculation  calculationElement `xml:"calcPr"`
	DefinedNames []struct {
		Name    string `xml:"name,attr"`
		Formula string `xml:",chardata"`
	} `xml:"definedNames>definedName"`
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
	parts           archive
	links           []relationship
	sharedStrings   []sharedString
	formatter       *formatter
	getCalculator   func() (*excelize.File, error)
	calculationTime time.Duration // What counts towards calculationTimeout.
	isPending       bool          // The stored results of formulas can be outdated.
	checksDisplay   bool
	// volatileCells are calculated whenever the workbook opens, and unsupportedCells are those that the library may miscalculate.
	volatileCells, unsupportedCells formulaSet
}

type sharedString struct {
	text     string
	runFonts *[]fontElement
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
	if book.styleSheet, err = readStyles(parts, parts.findPart(book.links, "styles", "xl/styles.xml")); err != nil {
		return nil, err
	}
	book.palette.themeColors, err = readThemeColors(parts, parts.findPart(book.links, "theme", "xl/theme/theme1.xml"))
	return book, err
}

// openSheets returns a source for options.SheetName, or if that is empty, for each visible sheet. It also returns the
// names of all sheets.
func openSheets(data []byte, options Options) (sources []source, allNames []string, err error) {
	book, err := openWorkbook(data)
	if err == nil {
		book.checksDisplay = !options.SkipsDisplayChecks
		book.isPending = book.Calculation.CalculatesOnLoad || (book.checksDisplay && book.Calculation.isPending())
		sources, err = book.readSheets(options.SheetName)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the file is not a readable .xlsx workbook: %w; save it as .xlsx or as CSV UTF-8", err)
	}
	for _, entry := range book.Sheets {
		allNames = append(allNames, entry.Name)
	}
	if len(sources) == 0 {
		return nil, nil, fmt.Errorf("--sheet is %q, expected one of %.40q", options.SheetName, allNames)
	}
	return sources, allNames, nil
}

func (w *workbook) readSheets(sheetName string) (sources []source, err error) {
	var sheets []*sheet
	var group errgroup.Group
	group.Go(w.readSharedStrings)
	group.Go(func() (err error) {
		sheets, err = w.decodeSheets(sheetName)
		// A sheet's request follows its cells, and changes which of their values are placeholders.
		if err == nil && w.checksDisplay && !w.isPending && w.hasPendingSheet(sheets) {
			w.isPending = true
			sheets, err = w.decodeSheets(sheetName)
		}
		if err == nil {
			w.classifyFormulas(sheets)
		}
		return err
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

func (w *workbook) decodeSheets(sheetName string) (sheets []*sheet, _ error) {
	for _, entry := range w.Sheets {
		isVisible := entry.State == "" || entry.State == "visible"
		if !strings.EqualFold(entry.Name, sheetName) && (sheetName != "" || !isVisible) {
			continue
		}
		next := &sheet{book: w, name: entry.Name, appearances: map[*cellStyle]styleAppearance{}, unknownFeature: w.unknownFeature}
		next.partName, sheets = w.getTarget(entry.RelationshipID), append(sheets, next)
		if err := w.parts.decodePart(next.partName, next.decodeRoot); err != nil {
			return nil, fmt.Errorf("sheet %.40q: %w", entry.Name, err)
		}
	}
	return sheets, nil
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
			text, runFonts, err := readRichText(decoder)
			w.sharedStrings = append(w.sharedStrings, sharedString{unescapeText(text), runFonts})
			return err
		})
	})
}

// readRichText consumes a string item, and returns the text of its runs without phonetic hints, and their fonts if they have any.
func readRichText(decoder *xml.Decoder) (string, *[]fontElement, error) {
	var text strings.Builder
	var fonts []fontElement
	err := visitChildren(decoder, func(child xml.StartElement) error {
		switch child.Name.Local {
		case "t":
			part, err := readText(decoder)
			text.WriteString(part)
			return err
		case "r":
			var run struct {
				Font  *fontElement `xml:"rPr"`
				Parts []string     `xml:"t"`
			}
			err := decoder.DecodeElement(&run, &child)
			if text.WriteString(strings.Join(run.Parts, "")); run.Font != nil && slices.ContainsFunc(run.Parts, isFilled) {
				fonts = append(fonts, *run.Font)
			}
			return err
		}
		return decoder.Skip()
	})
	if len(fonts) == 0 {
		return text.String(), nil, err
	}
	return text.String(), new(fonts), err
}

func unescapeText(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escapePattern.ReplaceAllStringFunc(text, func(escapes string) string {
		var codeUnits []uint16
		for ; escapes != ""; escapes = escapes[len("_x0000_"):] {
			codeUnit, _ := strconv.ParseUint(escapes[2:6], 16, 16) // The pattern admits only four hexadecimal digits.
			codeUnits = append(codeUnits, uint16(codeUnit))
		}
		return string(utf16.Decode(codeUnits))
	})
}
