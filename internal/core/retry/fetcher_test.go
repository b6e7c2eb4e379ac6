package retry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

var (
	startTime   = time.Unix(1e9, 0)
	testSources = []peer.ID{{1}, {2}, {3}, {4}, {5}}
)

func newTestFetcher(fanout int) *Fetcher { return New(rand.New(rand.NewPCG(1, 0)), fanout) }

func TestPenaltyDoublesUpToItsLimitAndExpires(t *testing.T) {
	var penalties Penalties
	now, source := startTime, peer.ID{1}
	requirePenalty := func(expected time.Duration) {
		penalties.AddPenalty(now, source)
		penalties.AddPenalty(now.Add(expected/2), source)
		now = now.Add(expected)
		require.True(t, penalties.IsIgnored(now.Add(-1), source))
		require.False(t, penalties.IsIgnored(now, source))
	}
	for doublingCount := range 10 {
		requirePenalty(min(minPenalty<<doublingCount, maxPenalty))
	}
	require.False(t, penalties.IsIgnored(startTime, peer.ID{2}))
	now = now.Add(maxPenalty)
	requirePenalty(minPenalty)
}

func TestRequestAsksEverySourceBeforeItRepeatsOne(t *testing.T) {
	fetcher, request, now := newTestFetcher(2), new(Request), startTime
	fetcher.AddPenalty(now, testSources[0])
	var asked []peer.ID
	for _, expectedCount := range []int{1, 2, 2} {
		selected := fetcher.SelectSources(now, request, testSources[3], testSources)
		require.Len(t, selected, expectedCount)
		asked = append(asked, selected...)
		now = request.GetRetryTime(now)
		require.Empty(t, fetcher.SelectSources(now.Add(-1), request, testSources[3], testSources))
	}
	require.ElementsMatch(t, testSources, asked)
	require.Equal(t, testSources[3], asked[0], "the preferred source is first")
	require.Equal(t, testSources[0], asked[4], "the ignored source is last")

	require.Empty(t, fetcher.SelectSources(now, request, peer.ID{}, testSources))
	now = request.GetRetryTime(now)
	require.Equal(t, startTime.Add(2*MinTimeout+MaxTimeout), now)
	require.Len(t, fetcher.SelectSources(now, request, peer.ID{}, testSources), 1)
}

func TestSourceThatTimesOutOrFailsIsAskedLast(t *testing.T) {
	fetcher, request, now := newTestFetcher(1), new(Request), startTime
	fetcher.SelectSources(now, request, testSources[0], nil)
	now = now.Add(MinTimeout)
	fetcher.SelectSources(now, request, testSources[1], nil)
	fetcher.RecordFailure(now, request, testSources[1])
	for _, preferred := range testSources[:2] {
		require.Equal(t, testSources[2:3], fetcher.SelectSources(now, new(Request), preferred, testSources[:3]))
	}
}

func TestRefusalMakesTheNextSourceDueButNotTheSameOne(t *testing.T) {
	fetcher, request := newTestFetcher(1), new(Request)
	for range testSources {
		selected := fetcher.SelectSources(startTime, request, peer.ID{}, testSources)
		require.Len(t, selected, 1)
		request.RecordRefusal(peer.ID{9})
		require.False(t, request.IsDue(startTime), "a source that was not asked cannot refuse")
		request.RecordRefusal(selected[0])
		require.False(t, fetcher.IsIgnored(startTime, selected[0]))
	}
	require.Empty(t, fetcher.SelectSources(startTime, request, peer.ID{}, testSources))
}

func TestTimeoutFollowsTheLinkButNotOneSlowSource(t *testing.T) {
	fetcher, request := newTestFetcher(1), new(Request)
	deliverAfter := func(delay time.Duration, sources []peer.ID) {
		first := fetcher.SelectSources(startTime, request, peer.ID{}, sources)[0]
		fetcher.SelectSources(startTime.Add(delay), request, peer.ID{}, sources)
		fetcher.RecordDelivery(startTime.Add(delay), request, first)
	}
	deliverAfter(3*MinTimeout, testSources[:1])
	require.Equal(t, MinTimeout, fetcher.timeout)
	deliverAfter(3*MinTimeout, testSources)
	require.Equal(t, 6*MinTimeout, fetcher.timeout)
	deliverAfter(time.Hour, testSources)
	require.Equal(t, MaxTimeout, fetcher.timeout)
	deliverAfter(0, testSources)
	require.Equal(t, MinTimeout, fetcher.timeout)
}
