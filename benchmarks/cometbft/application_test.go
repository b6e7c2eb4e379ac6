package main

import (
	"encoding/binary"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// The comparison is fair only if the application does a ledger's work for every transfer.
func TestBlockExecutesOnlyValidTransfers(t *testing.T) {
	publicKeys, transfers := generateWorkload(4)
	app := newApplication(publicKeys)
	forged := slices.Clone(transfers[2])
	forged[amountOffset]++
	app.submitTransfer(transfers[1])
	app.submitTransfer(forged)
	gossip, err := app.ReapTxs(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, [][]byte{transfers[1]}, gossip.Txs)

	block := [][]byte{transfers[1], forged, transfers[3], transfers[3], transfers[2][:transferBytes-1]}
	response, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: block})
	require.NoError(t, err)
	for index, isExecuted := range []bool{true, false, true, false, false} {
		require.Equal(t, isExecuted, response.TxResults[index].IsOK(), "transfer %d of the block", index)
	}
	getBalance := func(key [32]byte) uint64 { return app.ledger.accounts[app.ledger.indexes[key]].balance }
	require.Equal(t, initialBalance-transfers[3].getAmount(), getBalance(transfers[3].getSender()))
	require.Equal(t, initialBalance+transfers[3].getAmount(), getBalance(transfers[3].getRecipient()))
	require.EqualValues(t, initialBalance, getBalance(forged.getSender()))

	_, err = app.Commit(t.Context(), nil)
	require.NoError(t, err)
	const receiptCount, identifier = 1, 1
	require.Equal(t, binary.LittleEndian.AppendUint32([]byte{receiptCount, 0, 0, 0}, identifier), <-app.receipts)
}
