package httpserver

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type mockFilter struct {
	shares atomic.Pointer[map[netip.Prefix]float64]
}

func (f *mockFilter) setPassShares(shares map[netip.Prefix]float64) error {
	f.shares.Store(&shares)
	return nil
}

func (f *mockFilter) getPassShare(network netip.Prefix) float64 {
	if shares := f.shares.Load(); shares != nil && (*shares)[network] > 0 {
		return (*shares)[network]
	}
	return 1
}

func TestPassShareLeavesOneRefusalPerAcceptedConnectionUntilTheOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 100 // Per interval.
		filter, network := &mockFilter{}, netip.MustParsePrefix("192.0.2.1/32")
		limiter := &synLimiter{filter: filter}
		offerConnections := func(offeredCount, intervalCount int) (passedCount int) {
			for range intervalCount {
				passedCount = int(float64(offeredCount) * filter.getPassShare(network))
				for index := range passedCount {
					limiter.recordConnection(network, index*capacity%passedCount >= capacity)
				}
				time.Sleep(synLimitInterval)
				synctest.Wait()
			}
			return passedCount
		}
		offerConnections(2*capacity, 10)
		require.Equal(t, 2*capacity, offerConnections(2*capacity, 1), "a moderate overload gets refusals")
		require.InEpsilon(t, 2*capacity, offerConnections(100*capacity, 5), 0.05)
		require.Equal(t, capacity, offerConnections(capacity, 9))
		require.Empty(t, limiter.sources)
	})
}

func TestNumberOfLimitedSourcesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := &mockFilter{}
		limiter := &synLimiter{filter: filter}
		for index := range 100 * 256 {
			limiter.recordConnection(netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 32), true)
		}
		time.Sleep(synLimitInterval)
		synctest.Wait()
		require.Len(t, *filter.shares.Load(), maxLimitedSources)
		time.Sleep(3 * synLimitInterval)
		require.Empty(t, *filter.shares.Load())
	})
}
