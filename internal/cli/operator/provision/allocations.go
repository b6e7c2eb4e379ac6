package provision

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	columnAddress = iota
	columnBalance
	columnCurrency
)

var (
	// identifierHeadingPattern matches the only headings under which numbers cannot be the balances.
	identifierHeadingPattern = regexp.MustCompile(`(?i)(^|[ _])(id|no|nr|number|code|#|name)\.?$`)
	totalLabelPattern        = regexp.MustCompile(`(?i)\b((sub)?totals?|sum|summe|gesamt)\b`)
)

var allocationColumns = []spreadsheet.Column{
	columnAddress: {
		Names: []string{"address"}, IsRequired: true, IsValue: spreadsheet.ResemblesAddress, IsRival: func(string) bool { return true },
	},
	columnBalance: {
		Names: []string{"balance"}, IsRequired: true, IsAmount: true,
		IsRival: func(heading string) bool { return !identifierHeadingPattern.MatchString(heading) },
	},
	columnCurrency: spreadsheet.CurrencyColumn,
}

type allocationReader struct {
	allocations []protocol.Allocations // By shard.
	balances    *spreadsheet.AmountColumn
	currency    *spreadsheet.CurrencyChecker
	search      *spreadsheet.CurrencySearch
	sum         uint64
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
	reader.currency = &spreadsheet.CurrencyChecker{Network: i.Currency}
	table, err := spreadsheet.Open(file, allocationColumns, spreadsheet.Options{})
	if err == nil {
		balanceField := table.GetFieldIndex(columnBalance)
		reader.balances, err = spreadsheet.NewAmountColumn(table, balanceField, spreadsheet.AmountFormat{}, reader.currency)
	}
	if err == nil {
		reader.search, err = reader.currency.StartSearch(table, reader.balances.FieldIndex)
		err = errors.Join(err, table.VisitRows(reader.readRow), reader.search.Finish(),
			table.CheckSplitText(-1), reader.search.CheckMinorUnits())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w\nThe allocations take no flags: expected one table with the columns address and balance, "+
			"in whole minor units", i.Allocations, err)
	}
	if headings := table.ListIgnoredHeadings(reader.balances.FieldIndex); len(headings) > 0 {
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
	case balance == r.sum && row.HasCell(totalLabelPattern.MatchString):
		return errors.New("the row is labelled as a total, and equals the rows above it; remove it")
	case r.firstLines[address] != 0:
		return fmt.Errorf("address %s is already on line %d", address, r.firstLines[address])
	}
	r.firstLines[address], r.sum = row.Line, r.sum+balance
	r.allocations[address.Shard] = append(r.allocations[address.Shard], protocol.Allocation{Address: address, Balance: balance})
	return errors.Join(r.currency.CheckName(row.Cells[columnCurrency]), r.search.CheckRow(row))
}
