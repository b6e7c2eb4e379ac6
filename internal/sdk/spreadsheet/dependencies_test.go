package spreadsheet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeThatNamesNoInnerCellDependsOnIt(t *testing.T) {
	newFormula := func(text string, index, line int) formula {
		cells := cellRange{firstLine: line, lastLine: line, firstIndex: index, lastIndex: index}
		return formula{text: text, sheetName: "sheet", cells: cells}
	}
	volatile := findDependents([]formula{newFormula("TODAY()", 3, 2)}, func(formula) bool { return true }) // D2
	for text, expected := range map[string]bool{
		"SUM(C2:E2)": true, "SUM(C2:INDEX(E2:E2,1))": true, "SUM(Sheet!C2:Sheet!E2)": true, "SUM(First:Last!D2)": true,
		"SUM(Invoices[[#This Row],[Base]]:Invoices[[#This Row],[Extra]])": true, "SUMIF(C1:C2,5,D1)": true, "SUM([Late])": true,
		"SUM(A2:C2)": false, "SUM(Sheet!A2:C2)": false, `A2&": [x]"`: false, "SUMIF(A1:A9,5,B1:B9)": false, "SUM(Other[[A]:[B]])": false,
		"VLOOKUP(A9,$B$1:$F$5,4,0)": false, "VLOOKUP(A9,$B$1:$F$5,3,0)": true, "VLOOKUP(A9,$D$1:$F$5,3,0)": true,
	} {
		require.Equal(t, expected, volatile.isReadBy(newFormula(text, 9, 9)), text)
	}
}
