package provision

import (
	"errors"
	"fmt"
	"os"

	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	columnAddress = iota
	columnBalance
	columnCurrency
)

var allocationColumns = []spreadsheet.Column{
	columnAddress: {
		Names: []string{"address"}, IsRequired: true, IsValue: spreadsheet.ResemblesAddress, IsRival: func(string) bool { return true },
	},
	columnBalance:  {Names: []string{"balance"}, IsRequired: true, IsAmount: true},
	columnCurrency: spreadsheet.CurrencyColumn,
}

type allocationReader struct {
	allocations []protocol.Allocations // By shard.
	balances    *spreadsheet.AmountColumn
	totals      spreadsheet.TotalDetector
	firstLines  map[protocol.Address]int
}

// readAllocations returns the accounts of each shard, in the order of the file, and a warning for each part of it that is ignored.
func (i *Inventory) readAllocations() (_ []protocol.Allocations, warnings []string, _ error) {
	file, err := os.Open(i.Allocations)
	if err != nil {
		return nil, nil, fmt.Errorf(`key "allocations": %w`, err)
	}
	defer file.Close()
	reader := &allocationReader{allocations: make([]protocol.Allocations, len(i.Union.Accounts)), firstLines: map[protocol.Address]int{}}
	table, err := spreadsheet.Open(file, allocationColumns, spreadsheet.Options{})
	if err == nil {
		reader.balances, err = spreadsheet.NewAmountColumn(table, columnBalance, spreadsheet.AmountFormat{}, i.Currency)
	}
	if err == nil {
		err = errors.Join(reader.balances.DetectOtherCurrencies(table), table.VisitRows(reader.readRow),
			reader.balances.CheckRows(), reader.totals.CheckRows())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w\nThe allocations take no flags: expected one table with the columns address and balance, "+
			"in whole minor units", i.Allocations, err)
	}
	if headings := table.ListIgnoredHeadings(); len(headings) > 0 {
		warnings = append(warnings, fmt.Sprintf("the columns %.40q of %s are ignored", headings, i.Allocations))
	}
	if len(table.IgnoredSheetNames) > 0 {
		warnings = append(warnings, fmt.Sprintf("the sheets %.40q of %s are ignored", table.IgnoredSheetNames, i.Allocations))
	}
	return reader.allocations, warnings, nil
}

func (r *allocationReader) readRow(row spreadsheet.Row) error {
	address, addressErr := protocol.ParseAddress(row.Cells[columnAddress])
	balance, balanceErr := r.balances.ReadAmount(row)
	shardErr := address.Shard.Validate(len(r.allocations))
	switch {
	case addressErr != nil:
		return addressErr
	case balanceErr != nil:
		return fmt.Errorf("balance: %w", balanceErr)
	case balance == 0:
		return fmt.Errorf("balance is 0, expected 1 to %d minor units", uint64(protocol.MaxAmount))
	case shardErr != nil:
		return shardErr
	case r.firstLines[address] != 0:
		return fmt.Errorf("address %s is already on line %d", address, r.firstLines[address])
	}
	r.firstLines[address] = row.Line
	r.allocations[address.Shard] = append(r.allocations[address.Shard], protocol.Allocation{Address: address, Balance: balance})
	return errors.Join(r.balances.CheckCurrency(row.Cells[columnCurrency]), r.totals.AddRow(row, address, balance))
}
