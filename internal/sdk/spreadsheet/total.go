package spreadsheet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// Reading is one field of a table in one format, with the sum of its amounts in the rows that have a value of the table's key column.
type Reading struct {
	AmountColumn
	// Err is that of the first cell without an amount, with its line.
	Err error
	// HasNumbers states that some cell may display a number.
	HasNumbers bool

	sum          uint64
	digest       [sha256.Size]byte // A hash chain over the amounts.
	pending      []byte            // The amounts that digest lacks.
	failureCount int
}

func (r *Reading) addAmount(amount uint64) {
	const chunkBytes = 4096
	r.sum = min(r.sum+amount, protocol.MaxAmount+1)
	if r.pending = binary.LittleEndian.AppendUint64(r.pending, amount); len(r.pending) == chunkBytes {
		r.digest, r.pending = sha256.Sum256(append(r.pending, r.digest[:]...)), r.pending[:0]
	}
}

// HasEqualAmounts reports whether both readings give every row the same amount.
func (r *Reading) HasEqualAmounts(other *Reading) bool {
	return r.digest == other.digest && slices.Equal(r.pending, other.pending)
}

// AddsUpTo reports whether every row has an amount, and their sum is total.
func (r *Reading) AddsUpTo(total uint64) bool { return r.Err == nil && r.sum == total }

// addRow returns a second reading if row is the first whose amount depends on the decimal separator.
func (r *Reading) addRow(row Row) (alternative *Reading) {
	amount, err := r.ReadAmount(row)
	if errors.Is(err, ErrAmbiguousNumber) {
		alternative = new(*r)
		alternative.pending = slices.Clone(r.pending)
		r.Format.ambiguousSeparator, alternative.Format.ambiguousSeparator = ".", ","
		r.addRow(row)
		alternative.addRow(row)
		return alternative
	}
	if r.HasNumbers = r.HasNumbers || err == nil || r.HasNumber(row); err == nil {
		r.addAmount(amount)
	} else if r.failureCount++; r.Err == nil {
		r.Err = fmt.Errorf("line %d: %w", row.Line, err)
	}
	return nil
}

// FindTotalReadings adds up each field that can hold the amounts in each of formats. It returns all those readings, first the
// ones that add up to total, and then the others by their distance from it.
func (t *Table) FindTotalReadings(total uint64, formats []AmountFormat, currency protocol.Currency) (readings []*Reading) {
	keyField, namedField := -1, -1
	for index, column := range t.columns {
		if column.IsValue != nil {
			keyField = t.fieldIndexes[index]
		} else if column.IsChosenByTotal {
			namedField = t.fieldIndexes[index]
		}
	}
	fields := slices.Clone(t.amountFields)
	if index := slices.Index(fields, namedField); index > 0 { // It wins a tie.
		fields[0], fields[index] = namedField, fields[0]
	}
	for _, fieldIndex := range fields {
		for _, format := range formats {
			format = format.WithCurrency(currency)
			format.isConfirmed = true
			readings = append(readings, &Reading{HasNumbers: fieldIndex == namedField, AmountColumn: AmountColumn{
				FieldIndex: fieldIndex, Format: format, table: t, currency: &CurrencyChecker{Network: currency}, isTrial: true,
			}})
		}
	}
	for source := range t.source.readRecords(t.header) {
		if !t.isValue(getCell(source.cells, keyField)) {
			continue
		}
		for _, reading := range readings {
			if reading.failureCount == maxReportedErrors {
				continue
			}
			if alternative := reading.addRow(Row{Line: source.line, record: source}); alternative != nil {
				readings = append(readings, alternative)
			}
		}
	}
	readings = slices.DeleteFunc(readings, func(reading *Reading) bool { return !reading.HasNumbers })
	computeDistance := func(reading *Reading) float64 {
		if reading.AddsUpTo(total) {
			return -1
		}
		// The cells under the heading of the amounts can be formulas without a result.
		if reading.sum == 0 && reading.FieldIndex == namedField && reading.Format.Decimals == formats[0].Decimals {
			return 0
		}
		return math.Abs(math.Log(float64(reading.sum) / float64(total)))
	}
	slices.SortStableFunc(readings, func(a, b *Reading) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
	return readings
}
