package lightclient_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestStallProofOfALaterEpochCausesACatchUp(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		gateways := newGateways(0, f.shards[0], f.shards[0], f.shards[0])
		proof := f.shards[0].Chain.ProveStall(f.getTip().Time.Time())
		remaining, err := f.newClient(t, gateways).VerifyStall(t.Context(), gateways[0], proof)
		require.NoError(t, err)
		require.Equal(t, protocol.StallProofLifetime, remaining)
	})
}

func TestStallProofOfARetiredCommitteeIsRejected(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		fork := f.newFork(t)
		gateways := newGateways(0, fork, f.shards[0], f.shards[0])
		_, err := f.newClient(t, gateways).VerifyStall(t.Context(), gateways[0], fork.Chain.ProveStall(f.getTip().Time.Time()))
		require.Error(t, err)
	})
}

func TestStallProofBelowAVerifiedHeightIsRejected(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	proof := f.shards[0].Chain.ProveStall(f.getTip().Time.Time())
	f.appendBlockAfter(time.Second)
	f.readHonestBalance(t)
	gateways := newGateways(0, f.shards[0])
	_, err := f.newClient(t, gateways).VerifyStall(t.Context(), gateways[0], proof)
	require.ErrorIs(t, err, lightclient.ErrBehind)
}

func TestStallPastTheEndOfItsEpochRarelyNeedsWitnesses(t *testing.T) {
	for overdueTime, expectedCount := range map[time.Duration]int64{4 * time.Minute: 0, 6 * time.Minute: 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, ledgertest.Options{})
			now, witness := f.shards[0].GetDocument(0).EndsAt.Time().Add(overdueTime), &mockProvider{Provider: f.shards[0]}
			f.clockOffset = now.Sub(f.getTip().Time.Time())
			gateways := newGateways(0, f.shards[0], witness, witness)
			client := f.newClient(t, gateways)
			for range 3 {
				_, err := client.VerifyStall(t.Context(), gateways[0], f.shards[0].Chain.ProveStall(now))
				require.NoError(t, err)
			}
			require.Equal(t, expectedCount, witness.requestCount.Load())
		})
	}
}
