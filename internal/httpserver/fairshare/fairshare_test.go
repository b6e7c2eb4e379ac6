package fairshare

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestSource(index int) Source {
	return NewSource(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}))
}

func TestSourceIsAnIPv4AddressOrAnIPv6Site(t *testing.T) {
	parseSource := func(address string) Source { return NewSource(netip.MustParseAddr(address)) }
	require.Equal(t, parseSource("192.0.2.1"), parseSource("::ffff:192.0.2.1"))
	require.NotEqual(t, parseSource("192.0.2.1"), parseSource("192.0.2.2"))
	require.Equal(t, parseSource("2001:db8:1:1::1"), parseSource("2001:db8:1:ffff::2"))
	require.NotEqual(t, parseSource("2001:db8:1::1"), parseSource("2001:db8:2::1"))
}

func TestGreedySourcesGetEqualSharesOfAPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sourceCount, share = 100, 10
		pool := NewPool(sourceCount*share, time.Second)
		var leaseCounts [sourceCount]atomic.Int64
		for index := range sourceCount {
			for pool.NewLease(newTestSource(index), func() { leaseCounts[index].Add(-1) }).Resize(1) {
				leaseCounts[index].Add(1)
			}
			require.EqualValues(t, sourceCount*share, pool.GetUsage())
		}
		synctest.Wait()
		for index := range sourceCount {
			require.EqualValues(t, share, leaseCounts[index].Load())
		}
	})
}

func TestIdleLeaseIsRevokedByItsIdleTimeAndItsSourcesUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100, time.Second)
		acquireLease := func(sourceIndex int, size int64) *Lease {
			lease := pool.NewLease(newTestSource(sourceIndex), func() {})
			require.True(t, lease.Resize(size))
			return lease
		}
		idle, large := acquireLease(1, 10), acquireLease(2, 90)
		idle.SetIdle(true)
		time.Sleep(9 * time.Second)
		require.False(t, large.Resize(91), "the idle lease weighs 90")
		time.Sleep(time.Second)
		require.True(t, large.Resize(91))
		require.False(t, idle.Resize(1), "it has been revoked")
		require.False(t, idle.Release())
		require.True(t, large.Release())
		require.Zero(t, pool.GetUsage())
		require.False(t, pool.HasLease(newTestSource(2)))
	})
}

// runFlood keeps waiterCount turns of source queued until ctx ends, and counts those that ran.
func runFlood(ctx context.Context, queue *Queue, source Source, waiterCount int, cost time.Duration) *atomic.Int64 {
	var turnCount atomic.Int64
	for range waiterCount {
		go func() {
			for ctx.Err() == nil {
				_ = queue.RunInTurn(ctx, source, func() time.Duration {
					time.Sleep(cost)
					turnCount.Add(1)
					return cost
				})
			}
		}()
	}
	return &turnCount
}

func TestSourcesGetEqualTimeInAQueueWhateverTheyRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		queue := NewQueue(1, time.Millisecond)
		few := runFlood(ctx, queue, newTestSource(1), 2, time.Millisecond)
		many := runFlood(ctx, queue, newTestSource(2), 500, time.Millisecond)
		expensive := runFlood(ctx, queue, newTestSource(3), 2, 10*time.Millisecond)
		time.Sleep(4 * time.Second)
		require.InDeltaSlice(t, []int64{1000, 1000, 1000}, []int64{few.Load(), many.Load(), 10 * expensive.Load()}, 20)
		require.NoError(t, queue.RunInTurn(ctx, newTestSource(1), func() time.Duration { return 0 }), "cancelled waiters hold no slot")
	})
}

func TestLightSourceWaitsOnlyForTheNextFreeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sourceCount, cost = 1000, time.Millisecond
		ctx, cancel := context.WithCancel(t.Context())
		queue := NewQueue(1, 8*cost)
		for index := range sourceCount {
			runFlood(ctx, queue, newTestSource(index), 2, cost)
		}
		time.Sleep(20 * sourceCount * cost)
		for range 5 {
			queuedAt := time.Now()
			require.NoError(t, queue.RunInTurn(ctx, newTestSource(sourceCount), func() time.Duration { return cost }))
			require.LessOrEqual(t, time.Since(queuedAt), cost)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestNewSourcesDoNotStarveAKnownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, waiterCount = time.Millisecond, 10
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		queue := NewQueue(1, 8*cost)
		known := runFlood(ctx, queue, newTestSource(0), 2, cost)
		time.Sleep(100 * cost)
		var sourceIndex atomic.Int64
		for range waiterCount {
			go func() {
				for ctx.Err() == nil {
					_ = queue.RunInTurn(ctx, newTestSource(int(sourceIndex.Add(1))), func() time.Duration { time.Sleep(cost); return cost })
				}
			}()
		}
		time.Sleep(2 * time.Second)
		require.Greater(t, known.Load(), int64(100+900/(4*waiterCount)))
	})
}

func TestLongTurnOfOneSourceDoesNotPutNewSourcesBehindTheBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnDuration = time.Millisecond
		queue := NewQueue(2, 10*turnDuration)
		ctx, cancel := context.WithCancel(t.Context())
		runTurn := func(port uint16, cost time.Duration) {
			_ = queue.RunInTurn(ctx, Source{Port: port}, func() time.Duration {
				time.Sleep(turnDuration)
				return cost
			})
		}
		for index := range uint16(300) {
			go func() {
				for ctx.Err() == nil {
					runTurn(index%100, turnDuration)
				}
			}()
		}
		time.Sleep(time.Second + turnDuration/2)
		go runTurn(100, time.Second) // Both turns run at once.
		go runTurn(100, time.Second)
		time.Sleep(time.Second)
		startedAt := time.Now()
		runTurn(101, turnDuration)
		require.LessOrEqual(t, time.Since(startedAt), 2*turnDuration)
		cancel()
		time.Sleep(time.Second)
	})
}
