package coldstore

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

func TestNodeWithoutOldBlocksPassesALostSegment(t *testing.T) {
	for name, loseObject := range map[string]func(string) error{
		"missing": os.Remove, "damaged": func(path string) error { return os.Truncate(path, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			f.requireRelease()
			for _, store := range []*faultyStore{first, second} {
				require.NoError(t, loseObject(store.String()+"/"+f.archive.blocks.getName(firstSegment)))
			}
			f.restartNode()
			for _, next := range f.archiver.series { // As after a snapshot.
				next.releasedHeight.Store(1)
			}
			_ = f.runArchiver()
			require.Less(t, f.archive.GetReleasedHeight(), firstSegment.End, "a peer may still supply the blocks")
			f.Now = f.Now.Add(holeDelay)
			require.Error(t, f.runArchiver())
			require.EqualValues(t, archivedEnd, f.archive.GetReleasedHeight())
		})
	}
}

func TestBlocksThatNoPeerHasAreRepairedFromTheArchive(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.uploadWithoutRelease()
	require.NoError(t, f.Disk.Remove(storetest.ListFiles(t, f.Disk, f.Config.Directory+"/current/blocks")[0]))
	damaged, err := f.Scrub(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, damaged)
	f.RunJobs()
	f.BeginRepair().MarkMissing()
	f.RunJobs()
	require.Zero(t, f.GetHealth().DamagedRecords)
	_, err = f.ReadBlock(1)
	require.NoError(t, err)
}

// listCountingStore counts the listings of blocks.
type listCountingStore struct {
	objectstore.Store
	listCount atomic.Int64
}

func (s *listCountingStore) List(ctx context.Context, prefix, startAfter string, visit func(string)) error {
	if strings.HasSuffix(prefix, "/blocks/") {
		s.listCount.Add(1)
	}
	return s.Store.List(ctx, prefix, startAfter, visit)
}

func TestAbsentCopyDoesNotRepeatTheListingOfTheOthers(t *testing.T) {
	t.Parallel()
	healthy := &listCountingStore{Store: newStore(t)}
	f := newFixture(t, Config{Copies: []objectstore.Store{healthy, newStore(t), newStore(t).Directory + "/absent"}})
	require.Error(t, f.runArchiver())
	healthy.listCount.Store(0)
	require.Error(t, f.runArchiver())
	require.Zero(t, healthy.listCount.Load())
}

// A gateway at its budget takes no blocks, so a delay in block time would never end.
func TestNodeAtItsBudgetUploadsWithoutADelay(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	isReached, config := false, &f.archiver.config
	config.UploadDelay, config.StandbyDelay, config.IsBudgetReached = time.Hour, time.Hour, func() bool { return isReached }
	for _, next := range f.archiver.series {
		next.isStandby = true
	}
	require.NoError(t, f.runArchiver())
	require.EqualValues(t, 1, f.archiver.GetStatus().ArchivedHeight)
	isReached = true
	f.requireRelease()
}
