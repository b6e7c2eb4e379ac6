package main

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

func TestPhonesSettleEveryWalletTransferThroughAStall(t *testing.T) {
	t.Parallel()
	result, directory := runScenario(t, "load.rate=30", "load.phone_share=1", "load.keyed_share=0.5", "load.reference_bytes=16",
		"network.history_epochs=5", `fault=[{at="1s", duration="1s", type="kill", shards=[1], validators=[0, 2]}]`)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	walletRowCount := 0
	for _, row := range readCSV(t, filepath.Join(directory, report.HistoryFile)) {
		sender, err := strconv.Atoi(row[1])
		require.NoError(t, err)
		if sender >= result.Scenario.Network.Firms {
			walletRowCount++
		}
	}
	assert.Less(t, walletRowCount, result.Submissions)
	assert.Positive(t, result.Phones.CrossShard.Count)
	assert.Equal(t, walletRowCount, result.Phones.SameShard.Count+result.Phones.CrossShard.Count)
}

func TestPhonesSendEveryKindOfATrace(t *testing.T) {
	t.Parallel()
	_, directory := runScenario(t, "load.trace=kinds.csv", "duration=2s", "network.firms=0", "load.phone_share=1", "load.keyed_share=1")
	rows := readCSV(t, filepath.Join(directory, report.HistoryFile))
	var results []string
	for _, row := range rows {
		results = append(results, row[10])
	}
	// The first two rows are simultaneous and share a key, so either can win.
	assert.ElementsMatch(t, []string{"settled", "not_executed"}, results[:2])
	assert.Equal(t, []string{"settled", "settled", "settled", "rejected", "rejected", "refused", "refused", "settled"}, results[2:])
	assert.Equal(t, rows[2][6], rows[4][6], "a retry has the ID of its transfer")
}

// The link's round trip is a lower bound of each step, so a slow machine cannot fail this.
func TestEachKindOfPhonePaysItsOwnRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTripMillis = 200
	result, _ := runScenario(t, "load.rate=40", "duration=4s", "network.firms=0", "network.epoch_duration=24h", "load.phone_share=1",
		"load.keyed_share=1", "load.phone_round_trip=200ms",
		"load.phone_first_contact_share=0.25", "load.phone_browser_share=0.25", "load.phone_blocked_share=0.25")
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	for kind, roundTripCount := range map[string]report.Number{"returning_phone": 1, "browser": 3, "udp_blocked": 3, "first_contact": 4} {
		assert.Greater(t, result.Clients[kind].SameShard.P50, roundTripCount*roundTripMillis, kind)
	}
}
