package audit

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// UnlistedFirm owns every account that a FirmTable lacks, so that the positions add up to zero.
const UnlistedFirm = "(unlisted)"

// firmIndex is 0 for UnlistedFirm.
type firmIndex uint32

// FirmTable assigns accounts to firms. A nil one lists no account.
type FirmTable struct {
	cells     []string // The escaped names, by firmIndex.
	byAccount map[protocol.Address]firmIndex
}

// ReadFirmTable reads a CSV file or a workbook with the columns address and firm.
func ReadFirmTable(input io.Reader, shardCount int) (*FirmTable, error) {
	table := &FirmTable{cells: []string{UnlistedFirm}, byAccount: map[protocol.Address]firmIndex{}}
	indexes := map[string]firmIndex{}
	columns := []spreadsheet.Column{{Names: []string{"address", "account"}, IsRequired: true}, {Names: []string{"firm"}, IsRequired: true}}
	return table, spreadsheet.Read(input, columns, func(row spreadsheet.Row) error {
		address, err := protocol.ParseAddress(row.Cells[0])
		if err = cmp.Or(err, address.Shard.Validate(shardCount)); err != nil {
			return err
		}
		name := row.Cells[1]
		if name == "" || name == UnlistedFirm {
			return fmt.Errorf("the firm is %q, expected a name", name)
		}
		if indexes[name] == 0 {
			indexes[name], table.cells = firmIndex(len(table.cells)), append(table.cells, spreadsheet.EscapeText(name))
		}
		if earlier := table.byAccount[address]; earlier != 0 && earlier != indexes[name] {
			return fmt.Errorf("%s already belongs to the firm %q", address, table.cells[earlier])
		}
		table.byAccount[address] = indexes[name]
		return nil
	})
}

func (t *FirmTable) findFirm(account protocol.Address) firmIndex {
	if t == nil {
		return 0
	}
	return t.byAccount[account]
}

func (t *FirmTable) getCell(firm firmIndex) string {
	if t == nil {
		return ""
	}
	return t.cells[firm]
}

// positionKey names the payments of one day from firm to counterparty.
type positionKey struct {
	day                string
	firm, counterparty firmIndex
}

// total can exceed 64 bits, because money circulates.
type total struct {
	count  uint64
	amount big.Int
}

type totalsByKey map[positionKey]*total

func (t totalsByKey) addAmount(key positionKey, count uint64, amount *big.Int) {
	sum := t[key]
	if sum == nil {
		sum = &total{}
		t[key] = sum
	}
	sum.count += count
	sum.amount.Add(&sum.amount, amount)
}

func (t totalsByKey) getTotal(key positionKey) *total { return cmp.Or(t[key], &total{}) }

// firmTotals sums payments between different firms, and fees, whose keys have no counterparty.
type firmTotals struct {
	payments, fees totalsByKey
	scratch        big.Int
}

func newFirmTotals() *firmTotals { return &firmTotals{payments: totalsByKey{}, fees: totalsByKey{}} }

func (f *firmTotals) addPayment(day string, payer, payee firmIndex, amount uint64) {
	if payer != payee {
		f.payments.addAmount(positionKey{day, payer, payee}, 1, f.scratch.SetUint64(amount))
	}
}

func (f *firmTotals) addFee(day string, payer firmIndex, fee uint64) {
	if fee > 0 {
		f.fees.addAmount(positionKey{day: day, firm: payer}, 1, f.scratch.SetUint64(fee))
	}
}

func (f *firmTotals) addTotals(other *firmTotals) {
	for key, sum := range other.payments {
		f.payments.addAmount(key, sum.count, &sum.amount)
	}
	for key, sum := range other.fees {
		f.fees.addAmount(key, sum.count, &sum.amount)
	}
}

var positionColumns = []string{"sent_count", "sent", "received_count", "received", "net"}

func formatPosition(sent, received *total) []string {
	return []string{
		strconv.FormatUint(sent.count, 10), sent.amount.String(), strconv.FormatUint(received.count, 10), received.amount.String(),
		new(big.Int).Sub(&received.amount, &sent.amount).String(),
	}
}

// writeTable writes a row for each key of tables, by day and then in the order in which the FirmTable names the firms.
func writeTable(output io.Writer, header []string, formatRow func(positionKey) []string, tables ...totalsByKey) error {
	var keys []positionKey
	for _, table := range tables {
		keys = slices.AppendSeq(keys, maps.Keys(table))
	}
	slices.SortFunc(keys, func(a, b positionKey) int {
		return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.firm, b.firm), cmp.Compare(a.counterparty, b.counterparty))
	})
	_, err := io.WriteString(output, spreadsheet.ByteOrderMark)
	rows := csv.NewWriter(output)
	_ = rows.Write(header) // Error reports the first failure.
	for _, key := range slices.Compact(keys) {
		_ = rows.Write(formatRow(key))
	}
	rows.Flush()
	return errors.Join(err, rows.Error())
}

// writePositions writes each firm's position against all others.
func (f *firmTotals) writePositions(output io.Writer, firms *FirmTable) error {
	sent, received := totalsByKey{}, totalsByKey{}
	for key, sum := range f.payments {
		sent.addAmount(positionKey{day: key.day, firm: key.firm}, sum.count, &sum.amount)
		received.addAmount(positionKey{day: key.day, firm: key.counterparty}, sum.count, &sum.amount)
	}
	return writeTable(output, slices.Concat([]string{"day", "firm"}, positionColumns, []string{"fees"}), func(key positionKey) []string {
		return slices.Concat([]string{key.day, firms.getCell(key.firm)}, formatPosition(sent.getTotal(key), received.getTotal(key)),
			[]string{f.fees.getTotal(key).amount.String()})
	}, sent, received, f.fees)
}

// writeBilateral writes each pair of firms from both sides.
func (f *firmTotals) writeBilateral(output io.Writer, firms *FirmTable) error {
	received := make(totalsByKey, len(f.payments))
	for key, sum := range f.payments {
		received[positionKey{key.day, key.counterparty, key.firm}] = sum
	}
	return writeTable(output, slices.Concat([]string{"day", "firm", "counterparty_firm"}, positionColumns), func(key positionKey) []string {
		return slices.Concat([]string{key.day, firms.getCell(key.firm), firms.getCell(key.counterparty)},
			formatPosition(f.payments.getTotal(key), received.getTotal(key)))
	}, f.payments, received)
}
