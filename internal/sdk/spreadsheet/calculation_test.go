package spreadsheet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

func TestCalculationEndsAtItsTimeout(t *testing.T) {
	const rowCount = 2000
	file := excelize.NewFile()
	require.NoError(t, file.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
	writer, err := file.NewStreamWriter("Sheet1")
	require.NoError(t, err)
	require.NoError(t, writer.SetRow("A1", []any{"key", "result"}))
	for line := 2; line <= rowCount; line++ {
		lookup := excelize.Cell{Formula: fmt.Sprintf("VLOOKUP(A%d,A2:A%d,1,0)", line, rowCount), Value: line}
		require.NoError(t, writer.SetRow(fmt.Sprint("A", line), []any{line, lookup}))
	}
	require.NoError(t, writer.Flush())
	data, err := file.WriteToBuffer()
	require.NoError(t, err)
	table, err := Open(data, []Column{{Names: []string{"result"}, IsRequired: true}}, Options{})
	require.NoError(t, err)
	table.source.sheet.book.calculationTime = calculationTimeout - time.Millisecond
	require.ErrorIs(t, table.VisitRows(func(Row) error { return nil }), ErrCalculationTimeout)
}
