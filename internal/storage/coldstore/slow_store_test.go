package coldstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
)

// slowStore delays every request and ignores its context, as a network file system does.
type slowStore struct {
	objectstore.Store
	delay atomic.Int64
}

func newSlowStore(store objectstore.Store, delay time.Duration) *slowStore {
	slow := &slowStore{Store: store}
	slow.delay.Store(int64(delay))
	return slow
}

func (s *slowStore) waitForDelay() { time.Sleep(time.Duration(s.delay.Load())) }

func (s *slowStore) Put(ctx context.Context, name string, data []byte) error {
	s.waitForDelay()
	return s.Store.Put(ctx, name, data)
}

func (s *slowStore) GetSize(ctx context.Context, name string) (int64, error) {
	s.waitForDelay()
	return s.Store.GetSize(ctx, name)
}

func (s *slowStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	s.waitForDelay()
	return s.Store.ReadAt(ctx, name, buffer, offset)
}

func (s *slowStore) List(ctx context.Context, prefix, startAfter string, visit func(string)) error {
	s.waitForDelay()
	return s.Store.List(ctx, prefix, startAfter, visit)
}

func (s *slowStore) ListChildren(ctx context.Context, prefix string, visit func(string)) error {
	s.waitForDelay()
	return s.Store.ListChildren(ctx, prefix, visit)
}

const blockedDelay = 1000 * time.Hour

func runOnSimulatedClock(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	// The shared codecs create their channels at their first use, which must be outside of any synctest bubble.
	_, err := getDecoder().DecodeAll(getEncoder().EncodeAll([]byte{0}, nil), make([]byte, 0, 1))
	require.NoError(t, err)
	synctest.Test(t, test)
}

// runWithSlowStores runs test on a simulated clock, with copyCount stores that have no delay yet.
func runWithSlowStores(t *testing.T, copyCount int, test func(t *testing.T, f *fixture, stores []*slowStore)) {
	runOnSimulatedClock(t, func(t *testing.T) {
		var config Config
		stores := make([]*slowStore, copyCount)
		for index := range stores {
			stores[index] = &slowStore{Store: newStore(t)}
			config.Copies = append(config.Copies, objectstore.NewInterruptible(stores[index]))
		}
		defer time.Sleep(4 * blockedDelay) // The abandoned requests end.
		test(t, newFixture(t, config), stores)
	})
}

func measureTime(run func()) time.Duration {
	startedAt := time.Now()
	run()
	return time.Since(startedAt)
}

func TestSlowStoresAreUsedConcurrently(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
		for _, store := range stores {
			store.delay.Store(int64(time.Second))
		}
		// An upload is a listing, two lookups of the size, a write and two reads. A release is two reads.
		const objectCount, requestsPerObject, otherRequests = 20, 8, 10
		require.LessOrEqual(t, measureTime(f.requireRelease), (objectCount*requestsPerObject+otherRequests)*time.Second)
		f.requireArchivedHistory()
	})
}

func TestBlockedStoreIsReportedAndNothingIsDeleted(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
		stores[1].delay.Store(int64(blockedDelay))
		elapsed := measureTime(func() {
			err := f.runArchiver()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.ErrorContains(t, err, stores[1].String())
		})
		require.Less(t, elapsed, time.Minute)
		require.EqualValues(t, 1, f.GetFirstHeight())
		stores[1].delay.Store(0)
		f.requireRelease()
	})
}

func TestBlockedSpareCopyDoesNotSlowTheOthersAndIsCompletedLater(t *testing.T) {
	runWithSlowStores(t, 3, func(t *testing.T, f *fixture, stores []*slowStore) {
		stores[0].delay.Store(int64(blockedDelay))
		require.Equal(t, requestTimeout, measureTime(func() { require.ErrorContains(t, f.runArchiver(), stores[0].String()) }))
		require.EqualValues(t, archivedEnd, f.GetFirstHeight())

		stores[0].delay.Store(0)
		time.Sleep(2 * suspensionTime)
		f.Now = f.Now.Add(2 * suspensionTime)
		f.requireRelease()
		f.archive.config.Copies = f.archive.config.Copies[:1]
		f.restartNode()
		f.requireRelease()
		f.requireArchivedHistory()
	})
}

func TestReadsLeaveASlowCopy(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow": time.Second, "blocked": blockedDelay} {
		t.Run(name, func(t *testing.T) {
			runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
				f.requireRelease()
				f.restartNode()
				f.requireRelease()
				stores[0].delay.Store(int64(delay))
				require.LessOrEqual(t, measureTime(f.requireArchivedHistory), requestTimeout)
			})
		})
	}
}
