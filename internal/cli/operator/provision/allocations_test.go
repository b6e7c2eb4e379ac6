package provision_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/protocol"
)

func TestAmbiguousAllocationsAreRefused(t *testing.T) {
	c := newCeremony(t)
	c.inventory = "currency = { code = 'EUR', decimals = 2 }\n" + c.inventory
	first, second := newAddress(0, 1).String(), newAddress(0, 2).String()
	expandAddresses := strings.NewReplacer("@", first, "^", second, "%", newAddress(0, 3).String()).Replace
	writeWorkbook := func(editWorkbook func(*excelize.File) error) string {
		workbook := excelize.NewFile()
		require.NoError(t, workbook.SetSheetRow("Sheet1", "A1", &[]any{"address", "balance"}))
		require.NoError(t, workbook.SetSheetRow("Sheet1", "A2", &[]any{first, 2450000}))
		require.NoError(t, editWorkbook(workbook))
		data, err := workbook.WriteToBuffer()
		require.NoError(t, err)
		return data.String()
	}
	for expectedError, allocations := range map[string]string{
		"€ is a major unit":            expandAddresses("Address,Balance (€)\n@,24500\n"),
		"line 1: EUR is a major unit":  expandAddresses("All amounts in EUR\naddress,balance\n@,24500\n"),
		"line 1 is a row":              expandAddresses("@,\"2,450,000\"\naddress,balance\n^,100000\n"),
		`B ("balance") and C ("firm")`: expandAddresses("address,balance,firm,note\n@,2,450,000\n^,100000\n"),
		"the network's is EUR":         expandAddresses("address,balance,currency\n@,5,USD\n"),
		"two balance columns":          expandAddresses("address,balance,Corrected balance\n@,5,6\n"),
		"two address columns":          expandAddresses("address,balance,New wallet\n@,5,^\n"),
		"labelled as a total":          expandAddresses("name,address,balance\nLi,@,5\nTotal,^,5\n"),
		`line 4: the row is labelled`:  expandAddresses("name,address,balance\nLi,@,7\nAl,^,5\nSous-total,%,5\n"),
		`line 2: the row is labelled`:  expandAddresses("name,address,balance\nGesamtergebnis,%,12\nLi,@,7\nAl,^,5\n"),
		"2,450 is either one amount":   expandAddresses("address,balance,name\n@,2,450\n^,100000,Li\n"),
		`"thousands" can scale`:        expandAddresses("Opening balances, thousands\naddress,balance\n@,2450\n"),
		"is a formula": writeWorkbook(func(workbook *excelize.File) error {
			return errors.Join(workbook.SetSheetRow("Sheet1", "A3", &[]any{second, 2450000}),
				workbook.SetCellFormula("Sheet1", "B3", "SUM(B2)"))
		}),
		"is hidden": writeWorkbook(func(workbook *excelize.File) error {
			return workbook.SetColVisible("Sheet1", "B", false)
		}),
		"both look like the table": writeWorkbook(func(workbook *excelize.File) error {
			_, err := workbook.NewSheet("Late")
			require.NoError(t, err)
			return workbook.SetSheetRow("Late", "A1", &[]any{second, 5})
		}),
		"displays something else": writeWorkbook(func(workbook *excelize.File) error {
			style, err := workbook.NewStyle(&excelize.Style{CustomNumFmt: new("0,")})
			require.NoError(t, err)
			return workbook.SetCellStyle("Sheet1", "B2", "B2", style)
		}),
	} {
		c.allocations = allocations
		_, err := c.generate(t, "output")
		require.ErrorContains(t, err, expectedError)
	}
	c.allocations = expandAddresses("name,address,balance,currency\nLi,@,\"2,450,000\",EUR\n")
	result, err := c.generate(t, "output")
	require.NoError(t, err)
	require.EqualValues(t, 2450000+10+11, result.Shards[0].Supply)
	require.Contains(t, result.Warnings[0], `the columns ["name"]`)
}

func TestLargeAllocationsFileIsStreamed(t *testing.T) {
	const rowCount = 100_000 // The reader holds only the first 4 MiB.
	c, expected := newCeremony(t), make(protocol.Allocations, rowCount)
	var rows strings.Builder
	for index := range expected {
		expected[index].Balance = uint64(1 + index)
		binary.BigEndian.PutUint32(expected[index].Address.KeyHash[:], uint32(index))
		_, _ = fmt.Fprintf(&rows, "%s;%d\r\n", expected[index].Address, expected[index].Balance)
	}
	valid := "\ufeffOpening balances\r\naddress;balance\r\n" + rows.String()
	for expectedError, lastRows := range map[string]string{
		fmt.Sprint("line 100003: address ", expected[7].Address, " is already on line 10"): expected[7].Address.String() + ";5\r\n",
		"line 100003: the row exceeds": `"` + strings.Repeat("x", 17<<20),
	} {
		c.allocations = valid + lastRows
		_, err := c.generate(t, "output")
		require.ErrorContains(t, err, expectedError)
	}
	c.allocations = valid
	result, err := c.generate(t, "output")
	require.NoError(t, err)
	require.Equal(t, protocol.HashValue(&expected), result.Shards[0].AllocationsHash)
	spools, err := filepath.Glob(filepath.Join(c.directory, ".genesis-*"))
	require.NoError(t, err)
	require.Empty(t, spools)
}
