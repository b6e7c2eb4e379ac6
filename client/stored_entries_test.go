package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestUnreadableEntriesAreNotOmitted(t *testing.T) {
	outage := &gatewayFault{feedRefusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE, "the archive is unreadable")}
	expired := &gatewayFault{expiredCount: 2}
	for name, faults := range map[string][2]*gatewayFault{
		"archive outage":                 {outage, outage},
		"retention and archive outage":   {expired, outage},
		"retention and a paused gateway": {expired, {isPaused: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				account := n.openHost()
				payEachSecond(t, n, account, 4)
				for index, gateway := range n.shards[0].gateways {
					gateway.fault.Store(faults[min(index, 1)])
				}
				require.ErrorContains(t, account.ReadStoredEntries(t.Context(), 0, 4, func(*protocol.Receipt) {}), "history_incomplete")

				time.AfterFunc(time.Second, n.clearFaults)
				var amounts []uint64
				require.NoError(t, account.ReadStoredEntries(t.Context(), 0, 4, func(entry *protocol.Receipt) {
					amounts = append(amounts, entry.Amount)
				}))
				require.ElementsMatch(t, listAmounts(1, 4), amounts)
			})
		})
	}
}
