package spreadsheet

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	// significantDigits is the precision to which spreadsheets round the binary numbers that they store.
	significantDigits = 15
	// generalDecimals is the number of decimals that the format General displays at most.
	generalDecimals = 9
	generalFormat   = "General"
)

var (
	// formatTokenPattern splits a format code into quoted text, escapes, padding, bracketed modifiers, keywords and characters.
	formatTokenPattern = regexp.MustCompile(`(?s)"[^"]*"|[\\_*].|\[[^\]]*\]|(?i:general)|.`)
	// plainNumberPattern matches the first section of a format as splitFormat returns it, if it
	// displays the digits of a number unscaled and in order. The submatches are the text before them, the placeholders of the
	// fraction, and the text after them.
	plainNumberPattern = regexp.MustCompile(`^((?:\\.)*)(?:G|[#0?]+(?:(?:,|\\[ \x{a0}\x{202f}'’])[#0?]+)*(?:\.([#0?]*))?)((?:\\.)*)$`)
	generalPattern     = regexp.MustCompile(`^(\\.)*G`)
	// builtinFormats has the number formats that a workbook names only by ID. The other IDs are dates, percentages and fractions.
	builtinFormats = map[int]string{
		0: generalFormat, 1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00", 5: "$#,##0", 6: "$#,##0", 7: "$#,##0.00", 8: "$#,##0.00",
		37: "#,##0", 38: "#,##0", 39: "#,##0.00", 40: "#,##0.00", 41: "#,##0", 42: "$#,##0", 43: "#,##0.00", 44: "$#,##0.00", 49: "@",
	}
)

const literalMark = `\`

// cellStyle is the part of a cell's style that changes what the cell says.
type cellStyle struct {
	formatID    int
	customCode  string       // Empty for a built-in format.
	plain       *plainFormat // Nil if the format displays a positive number as anything else than its digits.
	changesText bool         // The format has a section that can add to text or hide it.
	// isUnsupported marks a format that the workbook library misapplies: one with a condition, with text beside General,
	// or with LibreOffice's codes for quarters, weeks and weekdays.
	isUnsupported bool
	isDate        bool
	isStruck      bool
	layouts       []formatLayout
	formatColor   *colorElement // Overrides that of font.
	font          fontElement
	fill          fillElement
}

// plainFormat is a number format that displays the digits of a positive number, rounded, beside fixed text.
type plainFormat struct {
	unit                     string // The fixed text.
	minDecimals, maxDecimals int
	isGeneral                bool
}

func newCellStyle(formatID int, customCode string) *cellStyle {
	const textSectionIndex, firstDateFormatID = 3, 14
	sections, hasCondition := splitFormat(cmp.Or(customCode, builtinFormats[formatID]))
	style, lastSection := &cellStyle{formatID: formatID, customCode: customCode}, sections[len(sections)-1]
	style.layouts, style.formatColor = parseLayouts(cmp.Or(customCode, builtinFormats[formatID]))
	style.changesText = lastSection != "@" && (len(sections) > textSectionIndex || strings.Contains(lastSection, "@"))
	// A date or a time has no placeholder of a digit.
	style.isDate = !strings.ContainsAny(sections[0], "#0?G@") && (sections[0] != "" || (customCode == "" && formatID >= firstDateFormatID))
	if sections[0] == "@" { // A number in a cell with the text format is displayed as by General.
		sections[0] = "G"
	}
	isUnknownDateCode := func(token string) bool { return len(token) == 1 && strings.ContainsAny(token, "QWNqwn") }
	style.isUnsupported = hasCondition || slices.ContainsFunc(formatTokenPattern.FindAllString(customCode, -1), isUnknownDateCode) ||
		(strings.Contains(sections[0], literalMark) && generalPattern.MatchString(sections[0]))
	if match := plainNumberPattern.FindStringSubmatch(sections[0]); match != nil && !hasCondition {
		style.plain = &plainFormat{
			isGeneral:   generalPattern.MatchString(sections[0]),
			unit:        trimCell(strings.ReplaceAll(match[1]+" "+match[3], literalMark, "")),
			minDecimals: strings.Count(match[2], "0"), maxDecimals: len(match[2]),
		}
	}
	return style
}

func (s *cellStyle) describeFormat() string {
	if code := cmp.Or(s.customCode, builtinFormats[s.formatID]); code != "" {
		return fmt.Sprintf("its number format %#.60q", code)
	}
	return "its number format"
}

func (s *cellStyle) describeUnknownText() error {
	return fmt.Errorf("the text that %s displays is unknown; write the cell as text, or save the sheet as CSV UTF-8", s.describeFormat())
}

// splitFormat returns the sections of code without colors, locales and padding. Each literal character follows literalMark,
// and the keyword General is "G".
func splitFormat(code string) (sections []string, hasCondition bool) {
	var section strings.Builder
	for _, token := range formatTokenPattern.FindAllString(code, -1) {
		literal := ""
		switch {
		case token == ";":
			sections = append(sections, section.String())
			section.Reset()
		case strings.EqualFold(token, generalFormat):
			section.WriteByte('G')
		case len(token) == 1 && strings.ContainsAny(token, "#0?,.@"):
			section.WriteString(token)
		case strings.HasPrefix(token, "[$"):
			literal, _, _ = strings.Cut(token[2:len(token)-1], "-")
		case len(token) > 1 && token[0] == '[':
			hasCondition = hasCondition || strings.ContainsAny(token, "<>=")
		case token[0] == '"' || token[0] == '\\':
			literal = strings.TrimSuffix(token[1:], `"`)
		case token[0] != '_' && token[0] != '*':
			literal = token
		}
		for _, character := range literal {
			section.WriteString(literalMark + string(character))
		}
	}
	return append(sections, section.String()), hasCondition
}

// parseStoredNumber returns the decimal digits that a spreadsheet program keeps of value, the content of a number cell.
func parseStoredNumber(value string) (string, error) {
	number, err := strconv.ParseFloat(strings.TrimSpace(value), 64)
	if err != nil || math.IsNaN(number) || strings.ContainsAny(value, "xX") {
		return "", fmt.Errorf("it is a number cell, but stores %.40q", value)
	}
	if math.Abs(number) >= math.Pow10(significantDigits) {
		return "", fmt.Errorf("the number %.40s has more than the %d digits that spreadsheets keep; "+
			"format the cell as text, and type it again",
			value, significantDigits)
	}
	if len(value) > significantDigits {
		number, err = strconv.ParseFloat(strconv.FormatFloat(number, 'e', significantDigits-1, 64), 64)
	}
	return strconv.FormatFloat(number, 'f', -1, 64), err
}

// formatter applies number formats. The workbook library formats only its own cells, so it holds a workbook of one cell.
type formatter struct {
	isDate1904 bool
	scratch    *excelize.File
	styleIDs   map[*cellStyle]int
}

func (f *formatter) formatCell(cell sheetCell) (text string, err error) {
	const sheetName, cellName = "Sheet1", "A1"
	plain := cell.style.plain
	isBareInteger := plain != nil && *plain == plainFormat{isGeneral: true} && isDigits(cell.value)
	if cell.kind == kindBoolean || (cell.kind == kindText && !cell.style.changesText) || (cell.kind == kindNumber && isBareInteger) {
		return cell.value, nil
	}
	if f.scratch == nil {
		f.scratch, f.styleIDs = excelize.NewFile(excelize.Options{ShortDatePattern: "yyyy-mm-dd"}), map[*cellStyle]int{}
		if err := f.scratch.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &f.isDate1904}); err != nil {
			return "", err
		}
	}
	styleID, isKnown := f.styleIDs[cell.style]
	if !isKnown {
		style := &excelize.Style{NumFmt: cell.style.formatID}
		if cell.style.customCode != "" {
			style = &excelize.Style{CustomNumFmt: &cell.style.customCode}
		}
		if styleID, err = f.scratch.NewStyle(style); err != nil {
			return "", err
		}
		f.styleIDs[cell.style] = styleID
	}
	setValue := f.scratch.SetCellDefault
	if cell.kind == kindText {
		setValue = f.scratch.SetCellStr
	}
	err = cmp.Or(setValue(sheetName, cellName, cell.value), f.scratch.SetCellStyle(sheetName, cellName, cellName, styleID))
	if err != nil {
		return "", err
	}
	return f.scratch.GetCellValue(sheetName, cellName)
}
