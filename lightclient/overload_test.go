package lightclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

type overloadError struct{}

func (overloadError) Error() string                { return "overloaded" }
func (overloadError) GetRetryAfter() time.Duration { return 500 * time.Millisecond }

// busyWitness refuses requests for a closing hash until availableAt.
type busyWitness struct {
	lightclient.Provider
	availableAt  time.Time
	requestCount atomic.Int64
}

func (w *busyWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if w.requestCount.Add(1); time.Now().Before(w.availableAt) {
		return protocol.Hash{}, overloadError{}
	}
	return w.Provider.FetchClosingHash(ctx, shard, epoch)
}

func (f *fixture) proveReceiptAfterEpochChanges() (proof *protocol.ReceiptProof) {
	f.shards[0].CloseEpochs(2, clienttest.Turnover{})
	f.shards[0].Update(func(chain *ledgertest.Chain) {
		result := chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2), f.owner.Address, 500))
		proof = chain.ProveReceipts(result.Version.Header.Height, 0)
	})
	return proof
}

func TestReceiptOutlastsAnOverloadedWitnessAndKeepsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		shard, proof := f.shards[0], f.proveReceiptAfterEpochChanges()
		f.clockOffset = 48 * time.Hour // The epoch of the proof has ended since it arrived.
		source, idle := &mockProvider{Provider: shard}, &busyWitness{Provider: shard}
		busy := &busyWitness{Provider: shard, availableAt: time.Now().Add(time.Minute)}
		gateways := newGateways(0, source, idle, busy)
		require.NoError(t, f.newClient(t, gateways).AwaitReceipts(t.Context(), gateways[0], proof, f.getTip().Time.Time()))
		require.Equal(t, []int64{1, 1}, []int64{source.chainCount.Load(), idle.requestCount.Load()})
		require.Less(t, busy.requestCount.Load(), int64(60))
	})
}

// slowWitness responds to no request for a closing hash before availableAt.
type slowWitness struct {
	lightclient.Provider
	availableAt time.Time
}

func (w *slowWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if !failover.Sleep(ctx, time.Until(w.availableAt)) {
		return protocol.Hash{}, ctx.Err()
	}
	return w.Provider.FetchClosingHash(ctx, shard, epoch)
}

func TestWakeUpOutlastsItsTimeoutsWhileItsCatchUpAdvances(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		var providers []lightclient.Provider
		for range 3 {
			providers = append(providers, &mockProvider{
				Provider: &slowWitness{f.shards[0], time.Now().Add(35 * time.Second)}, roundTrip: 9 * time.Second,
			})
		}
		balance, err := f.readBalance(t, providers...)
		require.NoError(t, err)
		require.Equal(t, *f.getTip(), balance.Header)
	})
}

type searchCounter struct{ atomic.Int64 }

func (c *searchCounter) SearchGateways(context.Context)       { c.Add(1) }
func (*searchCounter) AwaitAnnouncedGateways(context.Context) {}

func TestSlowWitnessesAndSlowGatewaysStartNoSearch(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 2 * time.Second} {
		runAfterSleep(t, func(t *testing.T, f *fixture) {
			provider := &mockProvider{Provider: &slowWitness{f.shards[0], time.Now().Add(8 * time.Second)}, roundTrip: 2 * roundTrip}
			var searches searchCounter
			client, err := lightclient.New(lightclient.Config{
				Genesis: f.network.Genesis, Gateways: newGateways(0, provider, provider, provider), Discovery: &searches,
				Now: f.getTip().Time.Time, IsResponding: func(time.Duration) bool { return roundTrip > 0 },
			})
			require.NoError(t, err)
			_, err = client.GetBalance(t.Context(), f.newToken(f.owner))
			require.NoError(t, err)
			require.Zero(t, searches.Load())
		})
	}
}

func TestReceiptOutlastsWitnessesThatAreSlowerThanTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		shard, proof := f.shards[0], f.proveReceiptAfterEpochChanges()
		source, witness := &mockProvider{Provider: shard}, &slowWitness{shard, time.Now().Add(25 * time.Second)}
		gateways := newGateways(0, source, witness, witness)
		require.NoError(t, f.newClient(t, gateways).AwaitReceipts(t.Context(), gateways[0], proof, f.getTip().Time.Time()))
		require.EqualValues(t, 1, source.chainCount.Load())
	})
}

func TestReceiptFailsIfItsWitnessesStaySilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		proof, gateways := f.proveReceiptAfterEpochChanges(), newGateways(0, f.shards[0], newSilentProvider(), newSilentProvider())
		err := f.newClient(t, gateways).AwaitReceipts(t.Context(), gateways[0], proof, f.getTip().Time.Time())
		require.ErrorIs(t, err, lightclient.ErrUnconfirmed)
	})
}

func TestWalletWakesBehindAnyNumberOfSilentWitnesses(t *testing.T) {
	for _, silentCount := range []int{4, 5, 12} {
		runAfterSleep(t, func(t *testing.T, f *fixture) {
			providers := []lightclient.Provider{f.shards[0]}
			for range silentCount {
				providers = append(providers, newSilentProvider())
			}
			gateways, startedAt := askInOrder(newGateways(0, append(providers, f.shards[0], f.shards[0])...)), time.Now()
			tip, err := f.shards[0].FetchHeader(t.Context())
			require.NoError(t, err)
			require.NoError(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], tip))
			require.Less(t, time.Since(startedAt), 12*time.Second)
		})
	}
}
