package lightclient_test

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var chainModes = []protocol.ChainMode{protocol.ChainHops, protocol.ChainStrict}

func TestWakeAtPageBoundaries(t *testing.T) {
	for _, mode := range chainModes {
		t.Run(string(mode), func(t *testing.T) {
			f, page := newFixture(t, ledgertest.Options{}), mode.PageEpochs()
			f.mode = mode
			f.readHonestBalance(t)
			asleep := f.loadCheckpoint()
			for _, epoch := range []uint64{0, 1, page - 1, page, page + 1} {
				f.shards[0].CloseEpochs(int(epoch-f.getTip().Epoch), clienttest.Turnover{Interval: 30, MemberCount: 1, KeyStepEpochs: 32})
				require.NoError(t, f.store.SaveCheckpoint(asleep))
				require.EqualValues(t, initialBalance, f.readHonestBalance(t).Account.Balance)
				require.Equal(t, *f.shards[0].GetDocument(epoch), f.loadCheckpoint().Document)
				require.Equal(t, f.getTip().Height, f.loadCheckpoint().Height)
			}
		})
	}
}

func TestInterruptedWakeResumesFromTheLastPage(t *testing.T) {
	f, page := newFixture(t, ledgertest.Options{}), protocol.ChainStrict.PageEpochs()
	f.mode = protocol.ChainStrict
	f.shards[0].CloseEpochs(int(page)+5, clienttest.Turnover{})
	servePage := func(servedEpoch uint64) lightclient.Provider {
		return &mockProvider{Provider: f.shards[0], fetchChain: func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
			if firstEpoch != servedEpoch {
				return nil, errors.New("connection reset")
			}
			return f.shards[0].FetchChain(t.Context(), f.mode, firstEpoch, lastEpoch)
		}}
	}
	_, err := f.readBalance(t, servePage(0), servePage(0), servePage(0))
	require.ErrorContains(t, err, "connection reset")
	require.Equal(t, page, f.loadCheckpoint().Document.Epoch)

	_, err = f.readBalance(t, servePage(page), servePage(page), servePage(page))
	require.NoError(t, err)
}

func TestWakeTakesTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 290 * time.Millisecond
		f := newFixture(t, ledgertest.Options{})
		f.shards[0].CloseEpochs(100, clienttest.Turnover{KeyStepEpochs: 32})
		distant := &mockProvider{Provider: f.shards[0], roundTrip: roundTrip}
		startedAt := time.Now()
		_, err := f.readBalance(t, distant, distant, distant)
		require.NoError(t, err)
		require.Equal(t, 2*roundTrip, time.Since(startedAt))
		require.EqualValues(t, 1, distant.chainCount.Load())
	})
}

func TestBalanceThatAgesDuringTheCatchUpIsReadAgain(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Until(f.getTip().Time.Time()))
		slow := &mockProvider{Provider: f.shards[0], fetchChain: func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
			time.Sleep(lightclient.DefaultMaxHeaderAge + time.Second)
			f.appendBlockAfter(lightclient.DefaultMaxHeaderAge)
			return f.shards[0].FetchChain(t.Context(), protocol.ChainHops, firstEpoch, lastEpoch)
		}}
		client, err := lightclient.New(lightclient.Config{
			Genesis:   f.network.Genesis,
			Gateways:  newGateways(0, slow),
			Witnesses: lightclient.NoWitnesses,
		})
		require.NoError(t, err)
		balance, err := client.GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.Equal(t, *f.getTip(), balance.Header)
	})
}

func TestBalanceThatAgesAfterItsAttemptIsReadAgain(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Until(f.getTip().Time.Time()))
		wasDescheduled := false
		client, err := lightclient.New(lightclient.Config{
			Genesis:   f.network.Genesis,
			Gateways:  newGateways(0, f.shards[0]),
			Witnesses: lightclient.NoWitnesses,
			Now: func() time.Time {
				now := time.Now()
				caller, _, _, _ := runtime.Caller(1)
				if !wasDescheduled && strings.HasSuffix(runtime.FuncForPC(caller).Name(), ".readBalance") { // The attempt's last check.
					wasDescheduled = true
					time.Sleep(lightclient.DefaultMaxHeaderAge + time.Second)
					f.appendBlockAfter(lightclient.DefaultMaxHeaderAge)
				}
				return now
			},
		})
		require.NoError(t, err)
		balance, err := client.GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(balance.Header.Time.Time()), lightclient.DefaultMaxHeaderAge)
		require.True(t, wasDescheduled)
	})
}

func TestSlowReadLeavesTimeForItsCaller(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Until(f.getTip().Time.Time()))
		const delay = lightclient.DefaultMaxHeaderAge - 100*time.Millisecond
		wasDescheduled := false
		client, err := lightclient.New(lightclient.Config{
			Genesis: f.network.Genesis, Gateways: newGateways(0, f.shards[0]), Witnesses: lightclient.NoWitnesses,
			Now: func() time.Time {
				caller, _, _, _ := runtime.Caller(1)
				if !wasDescheduled && strings.HasSuffix(runtime.FuncForPC(caller).Name(), ".readBalance") {
					wasDescheduled = true
					time.Sleep(delay)
					f.appendBlockAfter(delay)
				}
				return time.Now()
			},
		})
		require.NoError(t, err)
		balance, err := client.GetBalance(t.Context(), f.newToken(f.owner))
		require.NoError(t, err)
		require.Equal(t, *f.getTip(), balance.Header)
	})
}

func TestSlowWitnessesCauseNoFurtherRequests(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		source := &mockProvider{Provider: f.shards[0]}
		queued := &mockProvider{Provider: f.shards[0], roundTrip: lightclient.DefaultHedgeDelay + time.Second}
		_, err := f.readBalance(t, source, queued, queued, queued, queued)
		require.NoError(t, err)
		require.EqualValues(t, 2, source.requestCount.Load(), "the account and the chain")
		require.EqualValues(t, lightclient.DefaultWitnesses+1, queued.requestCount.Load(), "the witnesses and the second read")
	})
}

func TestPeerCommitteeReplacesThePeersChain(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	for _, shard := range f.shards {
		shard.CloseEpochs(3, clienttest.Turnover{Interval: 1, MemberCount: 4})
	}
	f.shards[0].Update(func(chain *ledgertest.Chain) {
		for range 3 {
			chain.ReceiveFrom(f.shards[1].Chain)
		}
	})
	peer := &mockProvider{Provider: f.shards[1]}
	client := f.newClient(t, append(newGateways(0, f.shards[0], f.shards[0], f.shards[0]), newGateways(1, peer)...))
	require.NoError(t, client.AdoptPeerCommittee(t.Context(), 0, 1))
	header, err := client.GetHeader(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 3, header.Epoch)
	require.Zero(t, peer.chainCount.Load())
}

var (
	skewedStakes = []uint64{20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1}
	equalStakes  = []uint64{4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}
	slowTurnover = clienttest.Turnover{Interval: 30, MemberCount: 3, KeyStepEpochs: 32}
)

const sleepEpochs = 548

// encodePages returns the responses that lead from epoch 0 to sleepEpochs, and their total size.
func encodePages(t testing.TB, shard *clienttest.Shard, mode protocol.ChainMode) (pages [][]byte, byteCount int) {
	for epoch := uint64(0); epoch < sleepEpochs; epoch += mode.PageEpochs() {
		chain, err := protocol.BuildChain(shard, shard.GetDocument(epoch), min(sleepEpochs, epoch+mode.PageEpochs()), mode)
		require.NoError(t, err)
		pages = append(pages, codec.Encode(chain))
		byteCount += len(pages[len(pages)-1])
	}
	return pages, byteCount
}

func TestChainSizeAfterEighteenMonths(t *testing.T) {
	shard := newFixture(t, ledgertest.Options{Stakes: equalStakes}).shards[0]
	shard.CloseEpochs(sleepEpochs, slowTurnover)
	_, byteCount := encodePages(t, shard, protocol.ChainHops)
	require.Less(t, byteCount, 100_000)
	_, byteCount = encodePages(t, shard, protocol.ChainStrict)
	require.Less(t, byteCount, 1_000_000)
}

// BenchmarkWake decodes and verifies 548 epochs of a committee of 25.
func BenchmarkWake(b *testing.B) {
	for _, scenario := range []struct {
		name     string
		stakes   []uint64
		turnover clienttest.Turnover
	}{
		{"skewed/12%_per_30", skewedStakes, slowTurnover},
		{"equal/12%_per_30", equalStakes, slowTurnover},
		{"skewed/40%_per_1", skewedStakes, clienttest.Turnover{Interval: 1, MemberCount: 10, KeyStepEpochs: 32}},
		{"equal/40%_per_1", equalStakes, clienttest.Turnover{Interval: 1, MemberCount: 10, KeyStepEpochs: 32}},
	} {
		f := newFixture(b, ledgertest.Options{Stakes: scenario.stakes})
		f.shards[0].CloseEpochs(sleepEpochs, scenario.turnover)
		for _, mode := range chainModes {
			pages, byteCount := encodePages(b, f.shards[0], mode)
			b.Run(fmt.Sprintf("%s/%s", scenario.name, mode), func(b *testing.B) {
				var stepCount int
				for b.Loop() {
					trusted := f.shards[0].GetDocument(0)
					stepCount = 0
					for _, page := range pages {
						var chain protocol.Chain
						err := codec.Decode(page, &chain)
						require.NoError(b, err)
						trusted, _, err = chain.Verify(f.network.ID, trusted, min(sleepEpochs, trusted.Epoch+mode.PageEpochs()), mode)
						require.NoError(b, err)
						stepCount += len(chain.Steps)
					}
				}
				b.ReportMetric(float64(byteCount), "bytes")
				b.ReportMetric(float64(stepCount), "steps")
			})
		}
	}
}
