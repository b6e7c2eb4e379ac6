package service

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestWatcherWakesAnIdleFeedOnlyWhenTheShardStallsOrResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watcher, creditedAddress := newAccountWatcher(1), protocol.Address{Shard: 1}
		results := []*ledger.Result{{Receipts: []protocol.Receipt{{Account: creditedAddress}}}}
		watcher.handleCommit(time.Now(), nil, nil)
		idle, stopIdle := watcher.watchAccount(protocol.Address{})
		credited, stopCredited := watcher.watchAccount(creditedAddress)
		for range 10 {
			time.Sleep(stallTimeout - time.Second)
			watcher.handleCommit(time.Now(), results, nil)
		}
		require.Equal(t, []int{0, 1}, []int{len(idle), len(credited)})
		committedAt := time.Now()
		<-idle
		require.Equal(t, stallTimeout, time.Since(committedAt))
		time.Sleep(time.Hour)
		require.Empty(t, idle)
		watcher.handleCommit(time.Now(), nil, nil)
		require.Len(t, idle, 1)
		stopIdle()
		stopCredited()
		require.Empty(t, watcher.signals)
		require.Zero(t, watcher.computeProofInterval())
	})
}

func TestManyFeedsLengthenOnlyTheIntervalsThatClientsPermit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addIdleFeeds(100 * 2 * idleProofsPerCoreSecond)
	for maxIntervalMillis, expected := range map[uint32]uint32{0: 1000, 90_000: 90_000} {
		stream, err := f.StreamEntries(f.ctx,
			&api.StreamEntriesRequest{Token: f.newToken(7), Follow: true, MaxProofIntervalMs: maxIntervalMillis})
		require.NoError(t, err)
		require.True(t, stream.Receive())
		require.Equal(t, expected, stream.Msg().GetProofIntervalMs())
	}
}

// The interval exceeds testTimeout, so each message after the first has another cause.
func TestFeedWithALongIntervalGetsEntriesStallsAndItsExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addIdleFeeds(1000 * idleProofsPerCoreSecond)
	account := f.source.GetAccount(7)
	openFeed := func(token []byte) *api.ServerStream[api.StreamEntriesResponse] {
		stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: token, Follow: true, MaxProofIntervalMs: 1_000_000})
		require.NoError(t, err)
		return stream
	}
	stream := openFeed(f.newToken(7))
	f.receiveEntries(stream, account.Address)
	f.commitTransactions(f.signTransfer(1, 1))
	sequences, final := f.receiveEntries(stream, account.Address)
	require.Equal(t, []any{[]uint64{1}, uint64(1)}, []any{sequences, final.EntryCount})
	f.service.accounts.stallTimer.Reset(0)
	_, final = f.receiveEntries(stream, account.Address)
	require.NotNil(t, final)

	stream = openFeed(codec.Encode(protocol.NewReadToken(protocol.ReadGrant{
		Network: f.network.ID, Address: account.Address, Scope: protocol.ScopeHistory,
		ExpiresAt: protocol.NewTimestamp(time.Now().Add(time.Second)),
	}, account.Key)))
	for stream.Receive() {
	}
	requireRefusal(t, "INVALID_TOKEN", stream.Err())
}

func (f *fixture) addIdleFeeds(count int) {
	f.service.accounts.mutex.Lock()
	defer f.service.accounts.mutex.Unlock()
	f.service.accounts.feedCount += count
}

func TestFullGatewayProvesEachIdleFeedWithinThirteenSeconds(t *testing.T) {
	watcher := newAccountWatcher(1)
	for range 12_500 {
		watcher.watchAccount(protocol.Address{})
	}
	require.Less(t, watcher.computeProofInterval(), 13*time.Second)
}
