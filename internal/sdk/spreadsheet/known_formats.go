package spreadsheet

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The workbook library misapplies many number formats. This file lists those that it is known to apply as spreadsheets do.

const (
	// firstDateSerial follows the 29th of February 1900, which only some programs have. lastDateSerial is in the year 9994.
	firstDateSerial, lastDateSerial = 61, 2_956_000
	// maxGeneralCharacters is the length beyond which General rounds a fraction.
	maxGeneralCharacters = 11
)

var (
	// knownDateFormatIDs are the short date, d-mmm-yy, d-mmm and mmm-yy.
	knownDateFormatIDs = []int{14, 15, 16, 17}
	// formatColorNames are in the order of the palette.
	formatColorNames = strings.Fields("[black] [white] [red] [green] [blue] [yellow] [magenta] [cyan]")
	// localePattern matches a currency or a locale without a calendar or numerals. The submatches are the symbol and the locale's ID.
	localePattern = regexp.MustCompile(`^\[\$([^-\]]*)(?:-0?([1-7]?[[:xdigit:]]{3}))?\]$`)
	// namedDateLocales have known names of months and weekdays. In fullNameLocales, only the full names of months are known.
	namedDateLocales = []string{"", "409", "809"}
	fullNameLocales  = []string{"407", "40C", "410", "413", "C0A"}

	// These match a formatLayout.shape.
	textShapePattern    = regexp.MustCompile(`^L?@L?$`)
	integerShapePattern = regexp.MustCompile(`^L?#*0+L?$`)
	decimalShapePattern = regexp.MustCompile(`^(#,##)?0(\.0+)?$`)
	dateShapePattern    = regexp.MustCompile(`^L?(?:(?:d{1,4}|m{1,4}|yy|yyyy)(?:[L.,/]+|$))+$|^L?(yy)?yymm(dd)?L?$`)
	timeShapePattern    = regexp.MustCompile(`Lhh?Lmm(Lss)?$`)
)

// formatLayout is one section of a number format.
type formatLayout struct {
	shape    string   // Its codes in lower case, with an L for each of literals.
	literals []string // The runs of fixed text.
	locale   string
}

func (l *formatLayout) addLiteral(text string) {
	if !strings.HasSuffix(l.shape, "L") {
		l.shape, l.literals = l.shape+"L", append(l.literals, "")
	}
	l.literals[len(l.literals)-1] += text
}

// encloseText returns text between the literals at both ends of l.
func (l *formatLayout) encloseText(text string) string {
	if strings.HasPrefix(l.shape, "L") {
		text = l.literals[0] + text
	}
	if strings.HasSuffix(l.shape, "L") {
		text += l.literals[len(l.literals)-1]
	}
	return trimCell(text)
}

// parseFormatColor returns nil unless token is a color such as [Red] or [Color2].
func parseFormatColor(token string) *colorElement {
	const firstNumberedIndex = 7
	token = strings.ToLower(token)
	if index := slices.Index(formatColorNames, token); index >= 0 {
		return &colorElement{PaletteIndex: new(uint(index))}
	}
	if number, err := strconv.ParseUint(keepDigits(token), 10, 8); err == nil && strings.HasPrefix(token, "[color") {
		return &colorElement{PaletteIndex: new(uint(firstNumberedIndex + number))}
	}
	return nil
}

// parseLayouts returns the sections of code, and the color that the first sets.
func parseLayouts(code string) (layouts []formatLayout, firstColor *colorElement) {
	layouts = make([]formatLayout, 1)
	for _, token := range formatTokenPattern.FindAllString(code, -1) {
		layout, color, locale := &layouts[len(layouts)-1], parseFormatColor(token), localePattern.FindStringSubmatch(token)
		switch {
		case token == ";":
			layouts = append(layouts, formatLayout{})
		case color != nil && len(layouts) == 1:
			firstColor = color
		case locale != nil && locale[1] == "":
			layout.locale = strings.ToUpper(locale[2])
		case len(token) > 1 && token[0] == '"':
			layout.addLiteral(token[1 : len(token)-1])
		case len(token) > 1 && token[0] == '\\':
			layout.addLiteral(token[1:])
		case len(token) > 1 && token[0] == '_':
			layout.addLiteral(" ")
		case len(token) == 1 && strings.ContainsAny(token, " -():"):
			layout.addLiteral(token)
		default:
			layout.shape += strings.ToLower(token)
		}
	}
	return layouts, firstColor
}

// isDisplayedText reports whether text, the result of the library, is known to be what a spreadsheet displays for cell.
func isDisplayedText(cell sheetCell, text string) bool {
	style := cell.style
	if cell.kind == kindNumber {
		value, err := parseStoredNumber(cell.value)
		return err == nil && isDisplayedNumber(style, value, text)
	}
	last := &style.layouts[len(style.layouts)-1]
	return !style.changesText || (textShapePattern.MatchString(last.shape) && text == last.encloseText(cell.value))
}

func isDisplayedNumber(style *cellStyle, value, text string) bool {
	first := &style.layouts[0]
	// Further sections apply to negative numbers and to zero.
	switch isPositive := value[0] != '-' && value != "0"; {
	case !isPositive && (len(style.layouts) > 1 || (style.customCode == "" && style.formatID > 4 && first.shape != "@")):
		return false
	case strings.Trim(first.shape, "L") == "general" || first.shape == "@":
		return text == value && text == first.encloseText(value) &&
			(isDigits(value) || (len(value) <= maxGeneralCharacters && !strings.Contains(value, "0.000")))
	case value[0] == '-':
		return false
	case integerShapePattern.MatchString(first.shape):
		padding := strings.Repeat("0", max(0, strings.Count(first.shape, "0")-len(value)))
		return isDigits(value) && text == first.encloseText(padding+value)
	case decimalShapePattern.MatchString(first.shape):
		whole, fraction, _ := strings.Cut(value, ".")
		_, placeholders, _ := strings.Cut(first.shape, ".")
		return len(fraction) <= len(placeholders) && keepDigits(text) == whole+fraction+placeholders[len(fraction):]
	}
	serial, err := strconv.Atoi(value)
	return err == nil && serial >= firstDateSerial && serial <= lastDateSerial && isDisplayedDate(style, text)
}

// isDisplayedDate applies to a date without a time of day.
func isDisplayedDate(style *cellStyle, text string) bool {
	if cmp.Or(style.customCode, builtinFormats[style.formatID]) == "" {
		return slices.Contains(knownDateFormatIDs, style.formatID)
	}
	first := &style.layouts[0]
	shape := timeShapePattern.ReplaceAllString(first.shape, "")
	hasCode := func(codes ...string) bool {
		return slices.ContainsFunc(strings.FieldsFunc(shape, func(code rune) bool { return strings.ContainsRune("L.,/", code) }),
			func(code string) bool { return slices.Contains(codes, code) })
	}
	// An unquoted slash is the separator of the locale.
	isLocaleKnown := slices.Contains(namedDateLocales, first.locale) ||
		(!strings.Contains(shape, "/") && !hasCode("ddd", "dddd", "mmm") &&
			(!hasCode("mmmm") || slices.Contains(fullNameLocales, first.locale)))
	return dateShapePattern.MatchString(shape) && isLocaleKnown && !slices.ContainsFunc(first.literals, func(literal string) bool {
		return keepDigits(literal) != "" || !strings.Contains(text, trimCell(literal))
	})
}
