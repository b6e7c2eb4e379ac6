package spreadsheet

import (
	"archive/zip"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/xuri/excelize/v2"
)

// A reader decodes _xHHHH_ in a cell as one character. excelize escapes only the first of two such sequences that share an
// underscore, and would escape an escape in its input again. So underscoreMarker stands in until the XML is written.
const underscoreMarker = "\x7f"

var (
	escapeSequencePattern = regexp.MustCompile(`_x[[:xdigit:]]{4}|[\x00-\x08\x0b-\x1f\x7f\x{fffe}\x{ffff}]`)
	markerReplacer        = strings.NewReplacer(underscoreMarker, "_")
)

// NewWorkbook returns an empty workbook, whose text cells must come from EscapeWorkbookText.
func NewWorkbook() *excelize.File { return excelize.NewFile().SetZipWriter(newEscapingArchive) }

// EscapeWorkbookText returns the value under which a cell of NewWorkbook reads as text.
func EscapeWorkbookText(text string) string {
	return escapeSequencePattern.ReplaceAllStringFunc(text, func(match string) string {
		first, size := utf8.DecodeRuneInString(match)
		return fmt.Sprintf("%sx%04X%[1]s%[3]s", underscoreMarker, first, match[size:])
	})
}

// escapingArchive replaces each underscoreMarker in its files, which are all XML.
type escapingArchive struct{ *zip.Writer }

func newEscapingArchive(output io.Writer) excelize.ZipWriter {
	return escapingArchive{zip.NewWriter(output)}
}

func (a escapingArchive) Create(name string) (io.Writer, error) {
	file, err := a.Writer.Create(name)
	return escapingFile{file}, err
}

type escapingFile struct{ file io.Writer }

func (f escapingFile) Write(data []byte) (int, error) {
	if _, err := markerReplacer.WriteString(f.file, string(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}
