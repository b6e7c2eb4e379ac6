package provision

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	columnAddress = iota
	columnBalance
	columnCurrency
)

// identifierHeadingPattern matches the only headings under which numbers cannot be the balances.
var identifierHeadingPattern = regexp.MustCompile(`(?i)(^|[ _])(id|no|nr|number|code|#|name)\.?$`)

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
	spools   []*allocationSpool // By shard.
	balances *spreadsheet.AmountColumn
	currency *spreadsheet.CurrencyChecker
	search   *spreadsheet.CurrencySearch
}

// readAllocations returns the accounts of each shard, in the order of the file, and a warning for each part of it that is ignored.
// It keeps the accounts in spoolDirectory.
func (i *Inventory) readAllocations(spoolDirectory string) (_ []*allocationSpool, warnings []string, _ error) {
	file, err := os.Open(i.Allocations)
	if err != nil {
		return nil, nil, fmt.Errorf(`key "allocations": %w`, err)
	}
	defer file.Close()
	reader := &allocationReader{spools: newAllocationSpools(spoolDirectory, len(i.Union.Accounts))}
	reader.currency = &spreadsheet.CurrencyChecker{Network: i.Currency}
	table, err := spreadsheet.OpenStream(file, allocationColumns)
	if err == nil {
		balanceField := table.GetFieldIndex(columnBalance)
		reader.balances, err = spreadsheet.NewAmountColumn(table, balanceField, spreadsheet.AmountFormat{}, reader.currency)
	}
	if err == nil {
		reader.search, err = reader.currency.StartSearch(reader.balances)
		err = errors.Join(err, table.VisitRows(reader.readRow), reader.search.Finish(),
			table.CheckSplitText(-1), reader.search.CheckTitlesWithoutTotal(reader.balances.FieldIndex))
		for _, spool := range reader.spools {
			err = errors.Join(err, spool.flushBuffers(), spool.checkDuplicates())
		}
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
	return reader.spools, warnings, nil
}

func (r *allocationReader) readRow(row spreadsheet.Row) error {
	address, addressErr := protocol.ParseAddress(row.Cells[columnAddress])
	balance, balanceErr := r.balances.ReadAmount(row)
	shardErr := address.Shard.Validate(len(r.spools))
	switch {
	case addressErr != nil:
		return addressErr
	case balanceErr != nil:
		return fmt.Errorf("balance: %w", balanceErr)
	case balance == 0:
		return fmt.Errorf("balance is 0, expected 1 to %d minor units", uint64(protocol.MaxAmount))
	case shardErr != nil:
		return shardErr
	}
	err := r.spools[address.Shard].appendAllocation(&protocol.Allocation{Address: address, Balance: balance}, row.Line)
	return errors.Join(err, r.currency.CheckName(row.Cells[columnCurrency]), r.search.CheckRow(row), r.balances.CheckRowWithoutTotal(row))
}
