package coldstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
)

const testedConcurrency = 4

// recordingStore records the uploads of segments, each of which takes a second.
type recordingStore struct {
	objectstore.Store
	mutex       sync.Mutex
	names       []string
	refusedName string
}

func (s *recordingStore) Put(ctx context.Context, name string, data []byte) error {
	if name == s.refusedName {
		return syscall.ENOSPC
	} else if !strings.Contains(name, "/probes/") {
		time.Sleep(time.Second)
		s.mutex.Lock()
		s.names = append(s.names, name)
		s.mutex.Unlock()
	}
	return s.Store.Put(ctx, name, data)
}

func runWithRecordingStores(t *testing.T, test func(t *testing.T, f *fixture, first, second *recordingStore)) {
	runOnSimulatedClock(t, func(t *testing.T) {
		first, second := &recordingStore{Store: newStore(t)}, &recordingStore{Store: newStore(t)}
		f := newFixture(t, Config{Copies: []objectstore.Store{first, second}})
		f.archiver.config.ConcurrentSegments = testedConcurrency
		test(t, f, first, second)
	})
}

func TestConcurrentSegmentsOverlapTheRequestsOfSlowStores(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
		for _, store := range stores {
			store.delay.Store(int64(time.Second))
		}
		// Only a lookup of the size and the write are sequential. See TestSlowStoresAreUsedConcurrently for one segment at a time.
		const objectCount, requestsPerObject, otherRequests = 20, 4, 10
		f.archiver.config.ConcurrentSegments = testedConcurrency
		require.LessOrEqual(t, measureTime(f.requireRelease), (objectCount*requestsPerObject+otherRequests)*time.Second)
		f.requireArchivedHistory()
	})
}

func TestConcurrentUploadsAscendAndStopAtAFailedWrite(t *testing.T) {
	runWithRecordingStores(t, func(t *testing.T, f *fixture, first, second *recordingStore) {
		second.refusedName = f.archive.blocks.getName(segment{Begin: 4, End: 7})
		require.ErrorIs(t, f.runArchiver(), syscall.ENOSPC)
		require.EqualValues(t, 4, f.archive.GetReleasedHeight())
		for _, store := range []*recordingStore{first, second} {
			require.NotContains(t, store.names, f.archive.blocks.getName(segment{Begin: 7, End: 10}))
		}
		second.refusedName = ""
		f.requireRelease()
		f.requireArchivedHistory()
		for _, store := range []*recordingStore{first, second} {
			names := slices.DeleteFunc(store.names, func(name string) bool { return !strings.HasPrefix(name, f.archive.blocks.prefix) })
			require.Len(t, names, 10)
			require.IsIncreasing(t, names)
		}
	})
}

func TestConcurrentReleaseStopsAtASegmentWithOneValidCopy(t *testing.T) {
	for begin := uint64(1); begin <= 13; begin += 3 {
		t.Run(fmt.Sprint("height ", begin), func(t *testing.T) {
			f, _, second := newDirectoryFixture(t)
			f.archiver.config.ConcurrentSegments = testedConcurrency
			f.uploadWithoutRelease()
			damagedName := f.archive.receipts.getName(segment{Begin: begin, End: begin + 3})
			path, data := readObjectFile(t, second, damagedName)
			data[len(data)/2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
			second.put = func(name string, data []byte) error {
				if name == damagedName {
					return nil // The store drops the repair.
				}
				return second.Directory.Put(t.Context(), name, data)
			}
			require.ErrorIs(t, f.runArchiver(), errInvalid)
			require.Equal(t, begin, f.archive.GetReleasedHeight())
			require.Empty(t, f.archiver.series[1].releaseChecks)
			second.put = nil
			f.requireRelease()
			f.requireArchivedHistory()
		})
	}
}

func TestFailedUploadIsRetriedWithoutBuildingLaterSegments(t *testing.T) {
	runWithRecordingStores(t, func(t *testing.T, f *fixture, first, second *recordingStore) {
		refused, blocks := segment{Begin: 4, End: 7}, f.archiver.series[0]
		first.refusedName = f.archive.blocks.getName(refused)
		second.refusedName = first.refusedName
		var buildCount atomic.Int32
		blocks.buildFrames = func(heights segment) ([][]byte, error) {
			buildCount.Add(1)
			return f.archiver.buildBlocks(heights)
		}
		for step, expectedCount := range []int32{1, testedConcurrency, 1, 1} {
			_, err := blocks.runStep(f.Now)
			require.Equal(t, step > 0, errors.Is(err, syscall.ENOSPC), "step %d: %v", step, err)
			require.Equal(t, expectedCount, buildCount.Swap(0), "step %d", step)
		}
	})
}

// interruptingStore calls onRequest before each write and read of an object, and fails the request with its error.
type interruptingStore struct {
	objectstore.Store
	onRequest func() error
}

func (s interruptingStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.onRequest(); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s interruptingStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if err := s.onRequest(); err != nil {
		return err
	}
	return s.Store.ReadAt(ctx, name, buffer, offset)
}

// requireReleasedSegments requires each of stores alone to hold every segment that the node may have deleted.
func (f *fixture) requireReleasedSegments(stores ...objectstore.Store) {
	for begin := uint64(1); begin < f.archive.GetReleasedHeight(); begin += 3 {
		for _, store := range stores {
			f.requireSegmentInCopy(store, segment{Begin: begin, End: begin + 3})
		}
	}
}

func TestFailureWithinAConcurrentStepReleasesOnlySegmentsInBothCopies(t *testing.T) {
	for _, failingCount := range []int{1, 2} { // With both copies failing, the node stops as in a crash.
		for requestLimit := int32(2); requestLimit < 100; requestLimit += 13 {
			t.Run(fmt.Sprintf("%d copies from request %d", failingCount, requestLimit), func(t *testing.T) {
				t.Parallel()
				stores := []objectstore.Store{newStore(t), newStore(t)}
				copies := slices.Clone(stores)
				var requestCount atomic.Int32
				for index := range failingCount {
					copies[index] = interruptingStore{stores[index], func() error {
						if requestCount.Add(1) > requestLimit*int32(failingCount) {
							return syscall.ECONNRESET
						}
						return nil
					}}
				}
				f := newFixture(t, Config{Copies: copies})
				f.archiver.config.ConcurrentSegments = testedConcurrency
				for range 6 {
					for _, next := range f.archiver.series {
						_, _ = next.runStep(f.Now)
					}
					f.RunJobs()
				}
				require.ErrorIs(t, f.archiver.GetStatus().Err, syscall.ECONNRESET)
				f.requireReleasedSegments(stores...)

				f.archive.config.Copies = stores
				f.restartNode()
				f.archiver.config.ConcurrentSegments = testedConcurrency
				f.requireRelease()
				f.requireReleasedSegments(stores...)
			})
		}
	}
}

func TestTwoConcurrentArchiversCompleteBothCopies(t *testing.T) {
	t.Parallel()
	identity, err := age.GenerateHybridIdentity() // Each node then writes different bytes.
	require.NoError(t, err)
	stores := []objectstore.Store{newStore(t), newStore(t)}
	f := newFixture(t, Config{Copies: stores, Identity: identity})
	nodes := []*fixture{f, f.startNode(f.Reference, tipHeight, f.archive.config)}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for index, node := range nodes {
		node.archiver.config.ConcurrentSegments, node.archiver.config.NodeKey[0] = testedConcurrency, byte(index)
		tasks.Go(func() { node.archiver.Run(ctx) })
	}
	for _, node := range nodes {
		require.Eventually(t, func() bool { return node.archive.GetReleasedHeight() == archivedEnd }, 2*time.Minute, 10*time.Millisecond)
	}
	cancel()
	tasks.Wait()
	f.requireReleasedSegments(stores...)
}

func TestOvertakenNodeUploadsOnlyAfterTheLagHasGrown(t *testing.T) {
	runWithRecordingStores(t, func(t *testing.T, f *fixture, first, _ *recordingStore) {
		other := f.startNode(f.Reference, 25, f.archive.config)
		other.archiver.config.StandbyDelay, other.archiver.config.ConcurrentSegments = 3*time.Second, 2
		runStep := func(node *fixture) {
			_, err := node.archiver.series[0].runStep(f.Now)
			require.NoError(t, err)
		}
		f.archiver.config.ConcurrentSegments = 1
		runStep(other)
		runStep(f)
		require.Len(t, first.names, 2)
		for range 3 {
			runStep(other)
		}
		require.Len(t, first.names, 2, "the archive trails by 19 s, as it did when the node was overtaken")
		other.AdvanceTo(tipHeight)
		runStep(other)
		require.Len(t, first.names, 3)
		runStep(other)
		require.Len(t, first.names, 5)
	})
}

func TestNodeDoesNotOverwriteAnObjectThatAppearsDuringItsBuild(t *testing.T) {
	runWithRecordingStores(t, func(t *testing.T, f *fixture, first, second *recordingStore) {
		other, blocks := f.startNode(f.Reference, tipHeight, f.archive.config), f.archiver.series[0]
		var otherErr error
		blocks.buildFrames = func(heights segment) ([][]byte, error) {
			if heights == firstSegment {
				_, otherErr = other.archiver.series[0].ensureCopies(heights)
			}
			return f.archiver.buildBlocks(heights)
		}
		_, err := blocks.runStep(f.Now)
		require.NoError(t, err)
		require.NoError(t, otherErr)
		require.True(t, blocks.isStandby)
		for _, store := range []*recordingStore{first, second} {
			require.Equal(t, []string{f.archive.blocks.getName(firstSegment)}, store.names)
		}
	})
}
