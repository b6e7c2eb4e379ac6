package store_test

import (
	"encoding/binary"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

const (
	sourcePath, mirrorPath = "/data/blocks", "/signer/blocks"
	mirrorSegmentBytes     = 4000
	mirrorRetainedBytes    = 8000
	maxMirrorRecordBytes   = 1000
)

// separateFS puts the mirror on another file system than its source, with capacityBytes of space.
type separateFS struct {
	vfs.FS
	t             require.TestingT
	capacityBytes int
}

func (separateFS) Link(string, string) error { return syscall.EXDEV }

func (f separateFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.PathDir(path) == mirrorPath && measureMirror(f.t, f.FS) > f.capacityBytes {
		return nil, syscall.ENOSPC
	}
	return f.FS.OpenReadWrite(path, category)
}

func measureMirror(t require.TestingT, fileSystem vfs.FS) (byteCount int) {
	for _, path := range storetest.ListFiles(t, fileSystem, mirrorPath) {
		byteCount += len(storetest.ReadFile(t, fileSystem, path))
	}
	return byteCount
}

// mirroredLog is a Segments whose records are numbered, and its mirror.
type mirroredLog struct {
	*store.Mirror
	t        require.TestingT
	source   *store.Segments
	foundIDs []uint64 // Of the records that opening the mirror has found.
}

func openMirroredLog(t require.TestingT, fileSystem vfs.FS) *mirroredLog {
	source, err := store.OpenSegments(fileSystem, sourcePath, mirrorSegmentBytes, 0, nil)
	require.NoError(t, err)
	log := &mirroredLog{t: t, source: source}
	log.Mirror, err = store.OpenMirror(source, mirrorPath, mirrorRetainedBytes, func(record []byte) {
		log.foundIDs = append(log.foundIDs, binary.BigEndian.Uint64(record))
	})
	require.NoError(t, err)
	return log
}

func (l *mirroredLog) writeRecord(id uint64, byteCount int) store.Position {
	record := make(rawValue, byteCount)
	binary.BigEndian.PutUint64(record, id)
	position, err := l.source.Append(record)
	require.NoError(l.t, err)
	require.NoError(l.t, l.source.Sync())
	return position
}

func TestMirrorKeepsTheNewestRecordsWithinItsBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, isSeparate := storetest.NewDisk(), rapid.Bool().Draw(t, "isSeparate")
		var log *mirroredLog
		var nextID uint64
		var expectedIDs []uint64
		positions := map[uint64]store.Position{}
		restart := func(t *rapid.T, losesSource bool) {
			disk = disk.Crash(rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsyncedPercent"), rapid.Uint64().Draw(t, "seed"))
			if losesSource {
				require.NoError(t, disk.RemoveAll(sourcePath))
				require.NoError(t, store.MakeDirectory(disk, sourcePath))
				clear(positions)
			}
			var fileSystem vfs.FS = disk
			if isSeparate {
				fileSystem = separateFS{disk, t, 1 << 30}
			}
			log = openMirroredLog(t, fileSystem)
			require.Subset(t, log.foundIDs, expectedIDs)
		}
		restart(t, false)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "recordCount") {
					positions[nextID] = log.writeRecord(nextID, rapid.IntRange(8, maxMirrorRecordBytes).Draw(t, "size"))
					nextID++
				}
			},
			"update": func(t *rapid.T) {
				disk.FailAfter(rapid.IntRange(0, 60).Draw(t, "writeCount"))
				err := log.Update()
				disk.RemoveLimit()
				var newestIDs []uint64
				for id, position := range positions {
					if position+mirrorRetainedBytes >= log.source.GetEnd() && (err == nil || slices.Contains(expectedIDs, id)) {
						newestIDs = append(newestIDs, id)
					}
				}
				expectedIDs = newestIDs
			},
			"crash":       func(t *rapid.T) { restart(t, false) },
			"lose source": func(t *rapid.T) { restart(t, true) },
		})
		require.NoError(t, log.Update())
		require.LessOrEqual(t, measureMirror(t, disk), mirrorRetainedBytes+mirrorSegmentBytes+2*maxMirrorRecordBytes)
	})
}

func TestMirrorAddsOneWriteAndOneSync(t *testing.T) {
	disk := storetest.NewDisk()
	log := openMirroredLog(t, disk)
	log.writeRecord(1, 8)
	require.NoError(t, log.Update())
	log.writeRecord(2, 8)
	log.writeRecord(3, 8)
	disk.FailAfter(2)
	require.NoError(t, log.Update())
	require.Equal(t, []uint64{1, 2, 3}, openMirroredLog(t, disk.Crash(0, 0)).foundIDs)
}

func TestMirrorSurvivesTheOverwritingOfItsSource(t *testing.T) {
	disk := storetest.NewDisk()
	log := openMirroredLog(t, disk)
	log.writeRecord(1, 8)
	require.NoError(t, log.Update())
	segment, err := disk.OpenReadWrite(storetest.ListFiles(t, disk, sourcePath)[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = segment.WriteAt(make([]byte, 24), 0)
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, openMirroredLog(t, disk).foundIDs)
}

func TestMirrorOnAFullDiskKeepsThePreviousGeneration(t *testing.T) {
	disk := storetest.NewDisk()
	log := openMirroredLog(t, separateFS{disk, t, mirrorRetainedBytes})
	for id := range uint64(20) {
		log.writeRecord(id, maxMirrorRecordBytes)
	}
	require.NoError(t, log.Update())
	log = openMirroredLog(t, separateFS{disk, t, mirrorRetainedBytes})
	for range 2 {
		require.ErrorIs(t, log.Update(), syscall.ENOSPC)
	}
	restarted := openMirroredLog(t, disk.Crash(0, 0))
	require.Subset(t, restarted.foundIDs, log.foundIDs)
	require.NoError(t, restarted.Update())
}

func TestMirrorKeepsTheRecordsOfADeletedSource(t *testing.T) {
	disk := storetest.NewDisk()
	openMirroredLog(t, disk).writeRecord(1, 8)
	log := openMirroredLog(t, separateFS{disk, t, 1 << 30})
	log.writeRecord(2, 8)
	require.NoError(t, disk.RemoveAll(sourcePath))
	log.writeRecord(3, 8) // The segment is still open.
	require.NoError(t, log.Update())
	require.Equal(t, []uint64{1, 2, 3}, openMirroredLog(t, disk).foundIDs)
}

func TestMirrorSkipsASegmentThatTheSourceLostBeforeItsStart(t *testing.T) {
	disk := storetest.NewDisk()
	log := openMirroredLog(t, disk)
	for id := range uint64(9) {
		log.writeRecord(id, maxMirrorRecordBytes)
	}
	require.NoError(t, disk.Remove(storetest.ListFiles(t, disk, sourcePath)[1]))
	require.NoError(t, openMirroredLog(t, disk).Update())
	require.Equal(t, []uint64{2, 3, 8}, openMirroredLog(t, disk).foundIDs)
}

func TestMirrorContinuesAfterItsOwnDeletion(t *testing.T) {
	disk := storetest.NewDisk()
	log := openMirroredLog(t, disk)
	log.writeRecord(1, 8)
	require.NoError(t, log.Update())
	require.NoError(t, disk.RemoveAll(mirrorPath))
	log.writeRecord(2, 8)
	require.NoError(t, log.Update())
	require.Equal(t, []uint64{2}, openMirroredLog(t, disk.Crash(0, 0)).foundIDs)
}
