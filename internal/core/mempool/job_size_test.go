package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// countVerifying returns the number of transactions in running checks.
func (f *fixture) countVerifying() (count int) {
	for _, queued := range f.entries {
		if queued.state == stateVerifying {
			count += len(queued.transactions)
		}
	}
	return count
}

// addVerifiedBacklog has batchCount full batches of gateway 1 verified, in checks that each take duration.
func (f *fixture) addVerifiedBacklog(t *testing.T, batchCount int, duration time.Duration) []protocol.Hash {
	ids := f.addBatches(t, 1, batchCount, MaxBatchTransactions)
	for f.StartVerifiers(startTime); f.countVerifying() > 0; f.StartVerifiers(startTime) {
		f.executor.RunAll(startTime.Add(duration))
	}
	return ids
}

func TestCheckGrowsWithTheBacklogAndTheVerifiersSpeed(t *testing.T) {
	for _, test := range []struct {
		firstDuration time.Duration
		verifierCount int
		expectedSize  int
	}{
		{time.Millisecond, 1, 7 * MaxBatchTransactions},
		{time.Millisecond, 4, 3 * MaxBatchTransactions},
		{maxJobTime / 2, 1, 2 * MaxBatchTransactions},
		{time.Second, 1, MaxBatchTransactions},
	} {
		f := newFixture()
		f.addVerifiedBacklog(t, 1, test.firstDuration)
		f.addBatches(t, 2, 12, MaxBatchTransactions)
		f.config.VerifierCount = test.verifierCount
		f.Tick(startTime)
		require.Equal(t, test.verifierCount*test.expectedSize, f.countVerifying())
		require.LessOrEqual(t, test.expectedSize, signature.MaxSumItems)
	}
}

func TestBatchesAccumulateOnlyWhileVerifiedOnesWaitForAProposal(t *testing.T) {
	for name, trigger := range map[string]func(*fixture, []protocol.Hash){
		"as many arrive": func(f *fixture, _ []protocol.Hash) {
			f.addBatches(t, 1, 1, MaxBatchTransactions)
			f.Tick(startTime)
		},
		"a proposal names the verified ones": func(f *fixture, ids []protocol.Hash) {
			_, err := f.Resolve(startTime, ids)
			require.NoError(t, err)
			f.Tick(startTime)
		},
		"the delay ends": func(f *fixture, _ []protocol.Hash) { f.Tick(startTime.Add(maxVerificationDelay)) },
	} {
		for _, isLeading := range []bool{false, true} {
			f := newFixture()
			f.SetLeading(isLeading)
			ids := f.addVerifiedBacklog(t, 2, time.Millisecond)
			f.addBatches(t, 1, 1, MaxBatchTransactions)
			f.Tick(startTime)
			require.Zero(t, f.countVerifying(), name)
			trigger(f, ids)
			require.NotZero(t, f.countVerifying(), name)
		}
	}
}

func TestLeaderVerifiesAQuietGatewaysBatchAloneBesideABacklog(t *testing.T) {
	f := newFixture()
	f.SetLeading(true)
	f.addVerifiedBacklog(t, 2, time.Millisecond)
	f.addBatches(t, 1, 1, MaxBatchTransactions)
	f.addBatches(t, 2, 1, 3)
	f.Tick(startTime)
	require.Equal(t, 3, f.countVerifying())
}

func TestCheckForAProposalDoesNotGrowByOtherBatches(t *testing.T) {
	f := newFixture()
	f.addVerifiedBacklog(t, 1, time.Millisecond)
	_, err := f.Resolve(startTime, f.addBatches(t, 2, 12, MaxBatchTransactions)[:2])
	require.ErrorIs(t, err, ErrUnverified)
	require.Equal(t, 2*MaxBatchTransactions, f.countVerifying())
}
