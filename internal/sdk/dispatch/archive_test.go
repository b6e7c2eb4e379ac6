package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// awaitArchiveAttempt refuses a new transfer until it is in the archive lane.
func (f *fixture) awaitArchiveAttempt() *Attempt {
	f.addTransfer()
	for {
		attempt, _ := f.awaitAttempt()
		if attempt.ReadsArchive {
			return attempt
		}
		attempt.HandleRefusal(f.now, 0, skipped, false)
	}
}

func (f *fixture) settleNewTransfer(t *testing.T) {
	transfer := f.addTransfer()
	for f.awaitAttempt(); transfer.attempt == nil; {
		f.awaitAttempt()
	}
	require.True(t, transfer.attempt.HandleResult(f.now, 0))
}

func TestEndOfAStallResetsTheTimeoutOfTheArchiveLane(t *testing.T) {
	for transferCount := 1; transferCount <= 2; transferCount++ { // Two silent gateways suspend the hedges.
		f := newFixture(&Submissions, newGateways(3, 0), 0)
		for range transferCount {
			f.awaitArchiveAttempt()
		}
		for stallEnd := f.now.Add(2 * time.Minute); f.now.Before(stallEnd); {
			f.awaitAttempt()
		}
		f.settleNewTransfer(t)
		hedge, delay := f.awaitAttempt()
		require.True(t, hedge.ReadsArchive)
		require.LessOrEqual(t, delay, archive.stageTimeouts[StageConnecting], "transferCount %d", transferCount)
	}
}

func TestTimeoutOfASlowArchiveDoublesBesideNewResults(t *testing.T) {
	f := newFixture(&Submissions, newGateways(3, 0), 0)
	f.awaitArchiveAttempt()
	for range 120 {
		f.now = f.now.Add(time.Second)
		f.settleNewTransfer(t)
	}
	require.Greater(t, f.archive.attempts[0].computeTimeout(), 30*time.Second)
}
