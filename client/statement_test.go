package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestStatementWaitsForEndOfPeriod(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
		period := client.Period{End: time.Now().Add(2900 * time.Millisecond)}
		statements := make(chan *client.Statement, 1)
		go func() {
			statement, _ := account.ReadStatement(t.Context(), period, func(*protocol.Receipt) error { return nil })
			statements <- statement
		}()
		times := payEachSecond(t, n, account, 4)
		require.True(t, times[2].Before(period.End) && times[3].After(period.End))
		statement := <-statements
		require.NotNil(t, statement)
		require.EqualValues(t, 3, statement.EntryCount)
		require.True(t, statement.CompleteUntil.Equal(period.End))
	})
}

func TestStatementFailsUnlessPeriodEnds(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
		times := payEachSecond(t, n, account, 2)
		_, err := readAmounts(t, account, client.Period{End: time.Now().Add(time.Hour)})
		require.ErrorIs(t, err, client.ErrPeriodNotEnded, "the end is in the future")

		n.shards[0].isStalled.Store(true)
		_, err = readAmounts(t, account, client.Period{End: time.Now().Add(time.Second)})
		require.ErrorIs(t, err, client.ErrPeriodNotEnded, "the shard is stalled")
		amounts, err := readAmounts(t, account, client.Period{End: times[1]})
		require.NoError(t, err, "this period ended before the stall")
		require.Equal(t, []uint64{1}, amounts)
	})
}

func TestStatementArrivesOverALinkSlowerThanTheEntryTimeout(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		wallet.link.Delay = 2500 * time.Millisecond
		account := openAccount(wallet.openClient(), n.GetAccount(0, 1))
		statement, err := account.ReadStatement(t.Context(), client.Period{}, func(*protocol.Receipt) error { return nil })
		require.NoError(t, err)
		require.EqualValues(t, 1, statement.EntryCount)
	})
}
