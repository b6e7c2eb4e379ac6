package coldstore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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
		for range 2 { // The first step only lists the two segments of other.
			runStep(f)
		}
		require.Len(t, first.names, 3)
		for range 3 {
			runStep(other)
		}
		require.Len(t, first.names, 3, "the archive trails by 16 s, as it did when the node was overtaken")
		other.AdvanceTo(tipHeight)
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
