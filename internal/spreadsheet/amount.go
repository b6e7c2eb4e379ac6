package spreadsheet

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/nalora/nalora/protocol"
)

var (
	errAmbiguousNumber = errors.New("ambiguous, because the separator can mark thousands or decimals; pass --decimal-separator")
	errNotNumber       = errors.New("expected a number without a sign, exponent or currency")
)

// maxDecimals keeps one major unit within protocol.MaxAmount.
const maxDecimals = 18

// AmountFormat states how a file writes amounts. The zero value reads whole minor units.
type AmountFormat struct {
	// Decimals is the number of decimal digits of one major unit: with 2, "12.5" is 1250 minor units.
	Decimals int
	// DecimalSeparator is "." or ",". If it is empty, an amount whose value depends on it is refused.
	DecimalSeparator string
}

// numberPatterns match a number for each decimal separator. The submatches are the whole and fractional parts.
var numberPatterns = map[string]*regexp.Regexp{".": compileNumberPattern(`\.`, ","), ",": compileNumberPattern(",", `\.`)}

// compileNumberPattern admits ungrouped digits, or groups of three with one kind of separator.
func compileNumberPattern(decimalSeparator, groupSeparator string) *regexp.Regexp {
	wholePattern := `\d+`
	for _, separator := range []string{groupSeparator, `[ \x{a0}\x{202f}]`, `['’]`} {
		wholePattern += `|[1-9]\d{0,2}(?:` + separator + `\d{3})+`
	}
	return regexp.MustCompile(`^(` + wholePattern + `)(?:` + decimalSeparator + `(\d+))?$`)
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

// ParseAmount returns text in minor units. It never rounds. Errors wrap protocol.ErrInvalidAmount.
func (f AmountFormat) ParseAmount(text string) (uint64, error) {
	whole, fraction, err := f.splitNumber(text)
	if err != nil {
		return 0, fmt.Errorf("%w %.40q: %w", protocol.ErrInvalidAmount, text, err)
	}
	if f.Decimals == 0 && fraction != "" {
		return 0, fmt.Errorf("%w %.40q: amounts are whole minor units; for major units pass --decimals", protocol.ErrInvalidAmount, text)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > f.Decimals {
		return 0, fmt.Errorf("%w %.40q: more than %d decimals", protocol.ErrInvalidAmount, text, f.Decimals)
	}
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", f.Decimals-len(fraction)), 10, 63)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("%w %.40q: expected 1 to %d minor units", protocol.ErrInvalidAmount, text, uint64(protocol.MaxAmount))
	}
	return amount, nil
}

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
	if text != "" && keepDigits(text) == text {
		return text, "", nil
	}
	for separator, pattern := range numberPatterns {
		match := pattern.FindStringSubmatch(text)
		if match == nil || (f.DecimalSeparator != "" && f.DecimalSeparator != separator) {
			continue
		}
		if whole != "" && fraction != match[2] {
			return "", "", errAmbiguousNumber
		}
		whole, fraction = keepDigits(match[1]), match[2]
	}
	if whole == "" {
		return "", "", errNotNumber
	}
	return whole, fraction, nil
}
