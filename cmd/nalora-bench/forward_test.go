package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// The recipients from 200 on are new accounts, and have nothing but the credit that they forward.
func TestNewAccountsForwardEachCreditOnceItIsVerified(t *testing.T) {
	t.Parallel()
	result, directory := runScenario(t, "load.trace=forwards.csv", "duration=1s", "load.processes=2", "load.phone_share=0.5",
		"load.keyed_share=0.5")
	assert.Equal(t, map[string]int{"settled": 8}, result.Results)
	rows := readCSV(t, filepath.Join(directory, report.HistoryFile))
	for forward, funding := range map[int]int{1: 0, 2: 1, 3: 2, 4: 2, 6: 5, 7: 6} {
		assert.Equal(t, rows[funding][9], rows[forward][7], "row %d is due when row %d is final", forward, funding)
	}
}

func TestGeneratedRetriesPayNothingTwice(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=2s", "load.retry_share=0.5", "load.keyed_share=0.5")
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

func TestGeneratedForwardsSettleBesideALightShard(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=2s", "load.new_account_share=0.3", "load.forward_hops=2", "load.phone_share=0.3",
		"load.processes=2", "load.party_shards=[0]", "network.light_stakes=[1]", "network.light_accounts=20", "require.same_shard_p99=1m")
	assert.Len(t, result.Nodes, 4+1+2*2)
	assert.Positive(t, result.Clients["forward"].CrossShard.Count)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	assert.Len(t, result.Requirements, 3)
}
