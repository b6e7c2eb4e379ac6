package statement

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/protocol"
)

func TestWorkbookKeepsEscapeSequencesAndThePaymentKeyHash(t *testing.T) {
	var output bytes.Buffer
	writer, err := newWorkbookWriter(&output, protocol.Currency{})
	require.NoError(t, err)
	defer writer.Close()
	references := []string{"_x0041_x0042_", "_x0041_x0042_x0043_", "_x005F_x0041_", "_x005f_", "__x0041__x0042", "a_b <&>"}
	paymentKey := protocol.PaymentKey{0x12, 0x34}
	for _, reference := range references {
		debit := &protocol.Receipt{Kind: protocol.ReceiptDebit, Reference: []byte(reference), PaymentKey: paymentKey}
		require.NoError(t, writer.writeEntry(debit))
	}
	require.NoError(t, writer.finishStatement(nil))

	workbook, err := excelize.OpenReader(&output)
	require.NoError(t, err)
	defer workbook.Close()
	rows, err := workbook.GetRows(workbook.GetSheetName(0))
	require.NoError(t, err)
	require.Equal(t, CSVHeader, strings.Join(rows[0], ","))
	for index, reference := range references {
		require.Equal(t, reference, rows[index+1][columnReference])
		require.Equal(t, paymentKey.String(), rows[index+1][len(rows[0])-1])
	}
}
