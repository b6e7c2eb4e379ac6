package lightclient_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// verifyForkWithSlowWitness wakes a wallet after the bonds of its committee were returned. Only one witness is honest.
func (f *forkFixture) verifyForkWithSlowWitness(t *testing.T, roundTrip time.Duration) error {
	const epochCount = protocol.UnbondingEpochs + 2
	f.shards[0].CloseEpochs(epochCount-trueEpochCount, clienttest.Turnover{})
	faulty := evasiveGateway{f.newLongFork(t, epochCount), epochCount}
	return f.verifyTip(t, newGateways(0, faulty, &mockProvider{Provider: f.shards[0], roundTrip: roundTrip}, faulty, faulty))
}

func TestSlowWitnessRefutesAForkOfAnUnbondedCommittee(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Second, 4900 * time.Millisecond} {
		runWithHistory(t, roundTrip.String(), func(t *testing.T, f *forkFixture) {
			requireEvidence(t, f.fixture, f.verifyForkWithSlowWitness(t, roundTrip))
		})
	}
}

// refusingWitness refuses its first hashRefusals requests for a closing hash, and its first chainRefusals for a chain.
type refusingWitness struct {
	lightclient.Provider
	hashRefusals, chainRefusals atomic.Int64
}

func (w *refusingWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if w.hashRefusals.Add(-1) >= 0 {
		return protocol.Hash{}, overloadError{}
	}
	return w.Provider.FetchClosingHash(ctx, shard, epoch)
}

func (w *refusingWitness) FetchChain(ctx context.Context, mode protocol.ChainMode, first, last uint64) (*protocol.Chain, error) {
	if w.chainRefusals.Add(-1) >= 0 {
		return nil, overloadError{}
	}
	return w.Provider.FetchChain(ctx, mode, first, last)
}

func TestOverloadedWitnessRefutesAFork(t *testing.T) {
	for name, refusals := range map[string][2]int64{"hash": {2, 0}, "chain": {0, 2}} {
		runWithHistory(t, name, func(t *testing.T, f *forkFixture) {
			faulty, honest := evasiveGateway{f.newLongFork(t, trueEpochCount), trueEpochCount}, &refusingWitness{Provider: f.shards[0]}
			honest.hashRefusals.Store(refusals[0])
			honest.chainRefusals.Store(refusals[1])
			requireEvidence(t, f.fixture, f.verifyTip(t, newGateways(0, faulty, honest, faulty, faulty)))
		})
	}
}

// recentClosings knows the closing hashes from firstEpoch on. A gateway keeps those of the last four epochs of another shard.
type recentClosings struct {
	lightclient.Provider
	firstEpoch uint64
}

func (r recentClosings) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if epoch < r.firstEpoch {
		return protocol.Hash{}, errors.New("the epoch is too old")
	}
	return r.Provider.FetchClosingHash(ctx, shard, epoch)
}

func TestWalletWakesPastOldPagesWhileAGatewayIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // Catch-ups that the test left running time out.
		f, epochCount := newFixture(t, ledgertest.Options{}), 3*protocol.ChainStrict.PageEpochs()+40
		f.mode = protocol.ChainStrict
		f.shards[0].CloseEpochs(int(epochCount), clienttest.Turnover{})
		foreign := foreignGateway{f.shards[1], recentClosings{f.shards[0], epochCount - 4}}
		gateways := append(askInOrder(newGateways(0, f.shards[0], f.shards[0], newSilentProvider())), newGateways(1, foreign, foreign)...)
		startedAt := time.Now()
		balance, err := f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.Equal(t, *f.getTip(), balance.Header)
		require.Less(t, time.Since(startedAt), 9*time.Second)
	})
}

// The faulty witnesses confirm only the last epoch, so that the wallet skips the confirmation of the earlier pages.
func TestForkInAnyPageIsRefutedAfterEarlierPagesWereSkipped(t *testing.T) {
	epochCount := protocol.ChainHops.PageEpochs() + 20
	for _, commonEpochCount := range []uint64{5, epochCount - 10} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // Catch-ups that the test left running time out.
			f := &forkFixture{fixture: newFixture(t, ledgertest.Options{})}
			fork := clienttest.NewShards(t, f.network)[0]
			for _, shard := range []*clienttest.Shard{f.shards[0], fork} {
				shard.CloseEpochs(int(commonEpochCount), clienttest.Turnover{})
			}
			fork.Update(func(chain *ledgertest.Chain) {
				chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2), f.owner.Address, 500))
			})
			fork.CloseEpochs(int(epochCount-commonEpochCount), clienttest.Turnover{})
			f.shards[0].CloseEpochs(int(epochCount-commonEpochCount), clienttest.Turnover{Interval: 1000, MemberCount: 1})
			faulty := recentClosings{fork, epochCount - 1}
			honest := &mockProvider{Provider: f.shards[0], roundTrip: 2500 * time.Millisecond}
			f.requireNothingTrusted(t, f.verifyTip(t, newGateways(0, fork, honest, faulty, faulty)))
		})
	}
}

func TestWalletWakesWhileThreeOfSixGatewaysAreSilent(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		gateways := slices.Concat(
			askInOrder(newGateways(0, f.shards[0], newSilentProvider(), newSilentProvider())),
			askInOrder(newGateways(1, newSilentProvider(), f.shards[0], f.shards[0])))
		startedAt := time.Now()
		_, err := f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 10*time.Second)
	})
}
