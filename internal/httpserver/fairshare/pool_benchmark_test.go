package fairshare

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkLeaseOfNewSource takes and releases leases of distinct sources beside 40,000 held ones, as in a gateway's waiting table.
func BenchmarkLeaseOfNewSource(b *testing.B) {
	pool := NewPool(1<<40, time.Second)
	var leaseCount atomic.Uint32
	acquireLease := func() *Lease {
		index := leaseCount.Add(1)
		lease := pool.NewLease(NewSource(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})), nil)
		lease.Resize(2000)
		return lease
	}
	for range 40_000 {
		acquireLease()
	}
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			acquireLease().Release()
		}
	})
}
