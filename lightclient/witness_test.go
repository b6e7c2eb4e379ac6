package lightclient_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// runAfterSleep runs test on a network in epoch 3, whose committee has changed completely in each epoch.
func runAfterSleep(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		f.shards[0].CloseEpochs(3, clienttest.Turnover{Interval: 1, MemberCount: 4})
		test(t, f)
		time.Sleep(time.Minute) // Catch-ups that the test left running time out.
	})
}

func requireEvidence(t testing.TB, f *fixture, err error) *lightclient.Evidence {
	conflict, isHalted := errors.AsType[*lightclient.ConflictError](err)
	require.True(t, isHalted, "%v", err)
	require.NoError(t, conflict.Evidence.Verify(f.network.ID))
	return conflict.Evidence
}

func TestTooFewWitnessesLeaveAnEpochUnconfirmed(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		_, err := f.readBalance(t, f.shards[0], f.shards[0], newSilentProvider())
		require.ErrorIs(t, err, lightclient.ErrUnconfirmed)
		require.Nil(t, f.loadCheckpoint())
	})
}

func TestGatewaysOfOneOperatorAreOneWitness(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		gateways := newGateways(0, f.shards[0], f.shards[0], f.shards[0], f.shards[0])
		gateways[1].Operator, gateways[3].Operator = gateways[0].Operator, gateways[2].Operator
		_, err := f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
		require.ErrorIs(t, err, lightclient.ErrUnconfirmed)
	})
}

func TestSilentAndFalseWitnessesAreReplaced(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		gateways := newGateways(0, f.shards[0], newSilentProvider(), &mockProvider{Provider: f.shards[0], closingHash: &protocol.Hash{1}})
		// Gateways of other shards follow shard 0 as light clients.
		gateways = append(gateways, newGateways(1, f.shards[0], f.shards[0])...)
		balance, err := f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.EqualValues(t, 3, balance.Header.Epoch)
	})
}

func TestFalseEpochClaimDoesNotBlockHonestGateways(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		view := f.fetchView(t, f.shards[0], f.owner, 0)
		view.Header.Header.Epoch = 1 << 60
		faulty := &mockProvider{Provider: f.shards[0], fetchAccount: func(uint64) (*protocol.AccountView, error) { return view, nil }}
		balance, err := f.readBalance(t, faulty, f.shards[0], f.shards[0])
		require.NoError(t, err)
		require.EqualValues(t, 3, balance.Header.Epoch)
	})
}

func TestForkOfARetiredQuorumHaltsWithEvidence(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		fork := f.newFork(t)
		fork.CloseEpochs(3, clienttest.Turnover{})
		_, err := f.readBalance(t, fork, fork, f.shards[0])
		evidence := requireEvidence(t, f, err)
		require.Zero(t, f.loadCheckpoint().Document.Epoch)

		_, err = f.readBalance(t, f.shards[0], f.shards[0], f.shards[0])
		require.Equal(t, codectest.CloneValue(evidence), requireEvidence(t, f, err), "a restart does not end the halt")

		evidence = codectest.CloneValue(evidence)
		evidence.Second = evidence.First
		require.ErrorContains(t, evidence.Verify(f.network.ID), "do not conflict")
	})
}

func TestLateHeadersOfARetiredQuorumAreRefused(t *testing.T) {
	for name, computeTime := range map[string]func(*fixture) protocol.Timestamp{
		"backdated":           func(f *fixture) protocol.Timestamp { return f.shards[0].GetDocument(0).EndsAt - 1 },
		"fresh closing block": func(f *fixture) protocol.Timestamp { return f.getTip().Time },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterSleep(t, func(t *testing.T, f *fixture) {
				fork := f.newFork(t)
				fork.Update(func(chain *ledgertest.Chain) { chain.AppendBlockAt(computeTime(f), protocol.Body{}) })
				header, err := fork.FetchHeader(t.Context())
				require.NoError(t, err)

				gateways := newGateways(0, fork, f.shards[0], f.shards[0])
				require.Error(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], header), "by a wallet that slept")

				f.store = &memoryStore{}
				f.readHonestBalance(t)
				gateways = newGateways(0, fork)
				require.ErrorIs(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], header), lightclient.ErrRetired)
			})
		})
	}
}

func TestOneHonestWitnessRefutesAnOpenEpoch(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		fork := f.newFork(t)
		header, err := fork.FetchHeader(t.Context())
		require.NoError(t, err)
		gateways := newGateways(0, fork, f.shards[0], fork, fork)
		gateways[3].GetHealth().RecordFailure(time.Now(), nil) // It is asked last.
		require.ErrorIs(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], header), lightclient.ErrRetired)
	})
}

func TestUnprovedClosingDoesNotRefuteAnOpenEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		f.clockOffset = 48 * time.Hour
		header, err := f.shards[0].FetchHeader(t.Context())
		require.NoError(t, err)
		falseWitness := &mockProvider{Provider: f.shards[0], closingHash: &protocol.Hash{1}}
		gateways := newGateways(0, f.shards[0], falseWitness, f.shards[0], f.shards[0])
		gateways[3].GetHealth().RecordFailure(time.Now(), nil) // It is asked last.
		require.NoError(t, f.newClient(t, gateways).VerifyHeader(t.Context(), gateways[0], header))
		time.Sleep(time.Minute)
	})
}

func buildHeaderEvidence(t testing.TB, f *fixture) *lightclient.Evidence {
	f.appendBlockAfter(time.Second)
	gateways := newGateways(0, f.shards[0])
	client := f.newClient(t, gateways)
	require.NoError(t, client.VerifyHeader(t.Context(), gateways[0], f.shards[0].Chain.CertifyTip()))
	return requireEvidence(t, f, client.VerifyHeader(t.Context(), gateways[0], f.newFork(t).Chain.CertifyTip()))
}

func TestTwoHeadersAtOneHeightHaltWithEvidence(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	evidence := buildHeaderEvidence(t, f)
	evidence.Second.Header = f.network.CertifyHeader(&evidence.Second.Header.Header, &evidence.Trusted, 0, 1)
	require.ErrorIs(t, evidence.Verify(f.network.ID), protocol.ErrNoQuorum)
}

func TestFollowerKnowsAnEpochWhenItsFirstHeaderArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{EpochDuration: 5 * time.Second})
		distant := &mockProvider{Provider: f.shards[0], roundTrip: 290 * time.Millisecond}
		gateways := newGateways(0, distant, distant, distant)
		client, err := lightclient.New(lightclient.Config{Genesis: f.network.Genesis, Gateways: gateways})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = client.FollowShard(ctx, 0) }()
		for range 3 {
			time.Sleep(5 * time.Second)
			f.shards[0].CloseEpochs(1, clienttest.Turnover{})
			arrivedAt := time.Now()
			header, _ := f.shards[0].FetchHeader(ctx)
			require.NoError(t, client.VerifyHeader(ctx, gateways[0], header))
			require.Zero(t, time.Since(arrivedAt))
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

// lateWitness is a gateway of another shard. It learns of a closing block later, and holds no request.
type lateWitness struct {
	*clienttest.Shard
	lag time.Duration
}

func (w lateWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if header, _ := w.FetchHeader(ctx); header.Header.Epoch <= epoch || time.Since(header.Header.Time.Time()) < w.lag {
		return protocol.Hash{}, errors.New("status 421")
	}
	return w.Shard.FetchClosingHash(ctx, shard, epoch)
}

func TestWithholdingWitnessDelaysAnEpochOnlyUntilAnotherShardKnowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 200 * time.Millisecond
		f := newFixture(t, ledgertest.Options{EpochDuration: 5 * time.Second})
		gateways := append(newGateways(0, f.shards[0], f.shards[0], newSilentProvider()), newGateways(1, lateWitness{f.shards[0], lag})...)
		client, err := lightclient.New(lightclient.Config{Genesis: f.network.Genesis, Gateways: gateways})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = client.FollowShard(ctx, 0) }()
		time.Sleep(5 * time.Second)
		f.shards[0].CloseEpochs(1, clienttest.Turnover{})
		arrivedAt := time.Now()
		header, _ := f.shards[0].FetchHeader(ctx)
		require.NoError(t, client.VerifyHeader(ctx, gateways[0], header))
		require.Less(t, time.Since(arrivedAt), 2*lag)
		cancel()
		time.Sleep(time.Minute)
	})
}

func FuzzCheckpoint(f *testing.F) {
	network := newFixture(f, ledgertest.Options{})
	buildHeaderEvidence(f, network)
	codectest.Fuzz(f, network.loadCheckpoint())
}
