package statement

import (
	"archive/zip"
	"io"
	"regexp"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A reader decodes _xHHHH_ in a cell as one character. excelize escapes only the first of two such sequences that share an
// underscore, and would escape an escape in its input again. So underscoreMarker stands in until the XML is written.
const underscoreMarker = "\x7f"

var (
	escapeSequencePattern = regexp.MustCompile(`_(x[[:xdigit:]]{4})`)
	markerReplacer        = strings.NewReplacer(underscoreMarker, "_x005F_")
)

// markUnderscores replaces each underscore of text that can start an escape sequence with underscoreMarker.
func markUnderscores(text string) string {
	return escapeSequencePattern.ReplaceAllString(strings.ReplaceAll(text, underscoreMarker, "\ufffd"), underscoreMarker+"$1")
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
