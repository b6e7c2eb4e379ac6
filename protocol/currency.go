package protocol

import (
	"fmt"
	"strings"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	minCurrencyCodeBytes = 3
	maxCurrencyCodeBytes = 8
	maxCurrencyDecimals  = 18
)

// Currency says how people read an amount. The ledger itself counts minor units. The zero value means that
// the network has named no currency.
type Currency struct {
	Code     string `json:"code" toml:"code"`         // Such as "EUR".
	Decimals uint8  `json:"decimals" toml:"decimals"` // One major unit is 10^Decimals minor units.
}

// IsZero reports whether u names no currency.
func (u Currency) IsZero() bool { return u == Currency{} }

// CodeCurrency codes a currency.
func CodeCurrency(u *Currency, c *codec.Codec) {
	c.String(&u.Code, maxCurrencyCodeBytes)
	c.Uint8(&u.Decimals)
}

// Validate checks a currency that is not zero.
func (u Currency) Validate() error {
	if len(u.Code) < minCurrencyCodeBytes || len(u.Code) > maxCurrencyCodeBytes ||
		strings.ContainsFunc(u.Code, func(letter rune) bool { return letter < 'A' || letter > 'Z' }) {
		return fmt.Errorf("currency code is %.20q, expected %d to %d letters from A to Z",
			u.Code, minCurrencyCodeBytes, maxCurrencyCodeBytes)
	}
	if u.Decimals > maxCurrencyDecimals {
		return fmt.Errorf("currency has %d decimals, expected at most %d", u.Decimals, maxCurrencyDecimals)
	}
	return nil
}

// FormatAmount returns minorUnits as people read it: "25.00 EUR", or without a currency "2500 minor units".
func (u Currency) FormatAmount(minorUnits uint64) string {
	switch {
	case u.IsZero() && minorUnits == 1:
		return "1 minor unit"
	case u.IsZero():
		return fmt.Sprintf("%d minor units", minorUnits)
	case u.Decimals == 0:
		return fmt.Sprintf("%d %s", minorUnits, u.Code)
	}
	digits := fmt.Sprintf("%0*d", int(u.Decimals)+1, minorUnits)
	separatorIndex := len(digits) - int(u.Decimals)
	return digits[:separatorIndex] + "." + digits[separatorIndex:] + " " + u.Code
}
