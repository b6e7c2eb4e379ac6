package cli_test

import (
	"flag"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/devnet"
)

var dataLossTrialCount = flag.Uint64("data-loss-trials", 1, "TestDataLossTrials runs this many seeds")

// TestDataLossTrials kills the validators of a shard under load and deletes all their data directories. The shard must resume
// without an operator, and revert nothing.
func TestDataLossTrials(t *testing.T) {
	t.Setenv(programVariable, "1")
	for index := range *dataLossTrialCount {
		t.Run(strconv.FormatUint(*firstTrialSeed+index, 10), func(t *testing.T) {
			t.Parallel()
			trial := startCeremonyTrial(t, *firstTrialSeed+index)
			stopLoad := trial.startLoad()
			trial.sleepBetween(time.Second, 2*time.Second)
			for _, node := range trial.validators {
				trial.Supervisor.GetProcess(node).Kill()
				trial.sleepBetween(0, 10*time.Millisecond)
			}
			for _, node := range trial.validators {
				require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
			}
			for _, node := range trial.validators {
				trial.startNode(node, devnet.StartOptions{})
			}
			// Each payer has at most one payment in a block that was certified before the loss.
			expectedCount := trial.settledCounts[0].Load() + 2*trialShardCount*trialPayerCount
			trial.waitUntil("the shard settles new payments", func() bool { return trial.settledCounts[0].Load() > expectedCount })
			stopLoad()
			trial.checkNothingIsReverted()
		})
	}
}
