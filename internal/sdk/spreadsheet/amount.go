package spreadsheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/nalora/nalora/protocol"
)

var (
	// ErrAmbiguousNumber marks a number such as 1,250.
	ErrAmbiguousNumber = errors.New("ambiguous, because the separator can mark thousands or decimals; pass --decimal-separator")
	errNotNumber       = errors.New("expected a number such as 1250, 1,250.50 or 1.250,50")
	errMinorUnits      = errors.New("the amounts are read as whole minor units")
	errOutOfRange      = fmt.Errorf("expected 1 to %d minor units", uint64(protocol.MaxAmount))

	negativePattern = regexp.MustCompile(`^[-−(]\D{0,4}\d|\d-$`)
	exponentPattern = regexp.MustCompile(`^\d([.,]\d+)?E[+-]\d+$`)
)

// maxDecimals keeps one major unit within protocol.MaxAmount.
const maxDecimals = 18

// AmountFormat states how a file writes amounts. The zero value reads whole minor units.
type AmountFormat struct {
	// Decimals is the number of decimal digits of one major unit: with 2, "12.5" is 1250 minor units.
	Decimals int
	// DecimalSeparator is "." or ",". If it is empty, an amount whose value depends on it is refused.
	DecimalSeparator string

	hasNoMinorUnit bool // The currency has 0 decimals, so 12.00 can only be 12.
	// ambiguousSeparator is the decimal separator of the amounts whose value depends on it, if a control total has confirmed it.
	ambiguousSeparator string
	// isConfirmed states that a control total confirms the unit, so that 8700.0, as programs export a whole number, can be minor units.
	isConfirmed bool
}

// WithCurrency returns f for a network with currency, which is zero if it has none.
func (f AmountFormat) WithCurrency(currency protocol.Currency) AmountFormat {
	f.hasNoMinorUnit = currency.Code != "" && currency.Decimals == 0
	return f
}

func (f AmountFormat) isMajorUnit() bool { return f.Decimals > 0 || f.hasNoMinorUnit }

// numberPatterns match a number for each decimal separator. The submatches are the whole and fractional parts.
var numberPatterns = map[string]*regexp.Regexp{".": compileNumberPattern(`\.`, ","), ",": compileNumberPattern(",", `\.`)}

// compileNumberPattern admits ungrouped digits, or groups with one kind of separator: of three, or as in India, 12,34,567.
// A dash can stand for a fraction of zero, as in 12,-.
func compileNumberPattern(decimalSeparator, groupSeparator string) *regexp.Regexp {
	wholePattern := `\d+|[1-9]\d?(?:` + groupSeparator + `\d\d)+` + groupSeparator + `\d{3}`
	for _, separator := range []string{groupSeparator, `[ \x{a0}\x{2009}\x{202f}]`, `['’]`} {
		wholePattern += `|[1-9]\d{0,2}(?:` + separator + `\d{3})+`
	}
	return regexp.MustCompile(`^(` + wholePattern + `)(?:` + decimalSeparator + `(?:(\d+)|[-–]{1,2}))?$`)
}

// Validate checks the range of each field.
func (f AmountFormat) Validate() error {
	if f.Decimals < 0 || f.Decimals > maxDecimals {
		return fmt.Errorf("decimals is %d, expected 0 to %d", f.Decimals, maxDecimals)
	}
	if f.DecimalSeparator != "" && numberPatterns[f.DecimalSeparator] == nil {
		return fmt.Errorf(`decimal separator is %q, expected "." or ","`, f.DecimalSeparator)
	}
	return nil
}

// ParseAmount returns text in minor units, at least 1. It never rounds. Errors wrap protocol.ErrInvalidAmount.
func (f AmountFormat) ParseAmount(text string) (uint64, error) {
	amount, err := f.parseNumber(text)
	if err == nil && amount == 0 {
		err = errOutOfRange
	}
	if err != nil {
		return 0, fmt.Errorf("%w %.40q: %w", protocol.ErrInvalidAmount, text, err)
	}
	return amount, nil
}

// parseNumber is ParseAmount, but admits 0.
func (f AmountFormat) parseNumber(text string) (uint64, error) {
	whole, fraction, err := f.splitNumber(text)
	if err != nil {
		return 0, f.explainInvalidNumber(text, err)
	}
	if !f.isMajorUnit() && fraction != "" && (fraction != "0" || !f.isConfirmed) {
		return 0, fmt.Errorf("it has decimals, but %w", errMinorUnits)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > f.Decimals {
		return 0, fmt.Errorf("%s has more than %d decimals; round it", text, f.Decimals)
	}
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", f.Decimals-len(fraction)), 10, 63)
	if err != nil {
		return 0, errOutOfRange
	}
	return amount, nil
}

// explainInvalidNumber returns the specific reason why splitNumber refused text, or else err.
func (f AmountFormat) explainInvalidNumber(text string, err error) error {
	_, _, undeclaredErr := AmountFormat{}.splitNumber(text)
	switch {
	case text == "":
		return errors.New("the cell is empty")
	case negativePattern.MatchString(text):
		return errors.New("expected a positive number")
	case exponentPattern.MatchString(text):
		return errors.New("a spreadsheet has rounded it to scientific notation; give the cell a number format")
	case undeclaredErr == nil:
		return fmt.Errorf("expected the decimal separator %q", f.DecimalSeparator)
	}
	return err
}

func isDigits(text string) bool { return text != "" && keepDigits(text) == text }

func keepDigits(text string) string {
	return strings.Map(func(character rune) rune {
		if character < '0' || character > '9' {
			return -1
		}
		return character
	}, text)
}

// splitNumber returns the digits before and after the decimal separator.
func (f AmountFormat) splitNumber(text string) (whole, fraction string, err error) {
	if isDigits(text) {
		return text, "", nil
	}
	// The most common form needs no pattern: a fraction of other than 3 digits cannot be a group.
	if index := strings.IndexAny(text, cmp.Or(f.DecimalSeparator, ".,")); index >= 0 {
		if whole, fraction := text[:index], text[index+1:]; isDigits(whole) && isDigits(fraction) && len(fraction) != 3 {
			return whole, fraction, nil
		}
	}
	for separator, pattern := range numberPatterns {
		match := pattern.FindStringSubmatch(text)
		if match == nil || (f.DecimalSeparator != "" && f.DecimalSeparator != separator) {
			continue
		}
		if whole != "" && fraction != match[2] {
			if f.ambiguousSeparator == "" {
				return "", "", ErrAmbiguousNumber
			}
			return AmountFormat{DecimalSeparator: f.ambiguousSeparator}.splitNumber(text)
		}
		whole, fraction = keepDigits(match[1]), match[2]
	}
	if whole == "" {
		return "", "", errNotNumber
	}
	return whole, fraction, nil
}
