package store_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol/codec"
)

type rawValue []byte

func (r rawValue) Code(c *codec.Codec) { c.Fixed(r) }

type storedRecord struct {
	position store.Position
	data     []byte
}

func TestSegmentsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk := storetest.NewDisk()
		var segments *store.Segments
		var records []storedRecord
		var start store.Position // Moves as a checkpoint does; records holds those from it on.
		syncedCount := 0
		reopen := func() {
			var recovered []storedRecord
			var err error
			segments, err = store.OpenSegments(disk, "/data/blocks", 10000, start, func(position store.Position, data []byte) error {
				recovered = append(recovered, storedRecord{position, data})
				return nil
			})
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(recovered), syncedCount)
			require.Equal(t, append([]storedRecord(nil), records[:len(recovered)]...), recovered)
			records = recovered
		}
		reopen()
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				data := buildRecords(1, rapid.IntRange(1, 9000).Draw(t, "size"))[0]
				data[0] = byte(len(records))
				position, err := segments.Append(rawValue(data))
				require.NoError(t, err)
				records = append(records, storedRecord{position, data})
			},
			"sync": func(t *rapid.T) {
				disk.FailAfter(rapid.IntRange(0, 30).Draw(t, "writeCount"))
				if segments.Sync() == nil {
					syncedCount = len(records)
				}
				disk.RemoveLimit()
			},
			"checkpoint": func(t *rapid.T) {
				start, records, syncedCount = segments.GetEnd(), nil, 0
				require.NoError(t, segments.Sync())
				require.NoError(t, segments.RemoveBefore(start))
			},
			"crash": func(t *rapid.T) {
				disk = disk.Crash(rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsyncedPercent"), rapid.Uint64().Draw(t, "seed"))
				reopen()
			},
			"": func(t *rapid.T) {
				positions, expected := []store.Position{}, [][]byte{}
				for _, record := range records {
					positions, expected = append(positions, record.position), append(expected, record.data)
				}
				actual, err := segments.ReadAll(positions)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			},
		})
	})
}

func TestSyncIsOneFsync(t *testing.T) {
	disk := storetest.NewDisk()
	log, _ := openLog(t, disk)
	require.NoError(t, log.Rewrite(nil))
	before := disk.CountSyncs()
	for _, record := range buildRecords(3, 100) {
		require.NoError(t, log.Append(record))
	}
	require.NoError(t, log.Sync())
	require.NoError(t, log.Sync())
	require.Equal(t, before+1, disk.CountSyncs())
}

func TestRecordsAreReadableDuringConcurrentSyncs(t *testing.T) {
	segments, err := store.OpenSegments(storetest.NewDisk(), "/blocks", 2000, 0, nil)
	require.NoError(t, err)
	var group sync.WaitGroup
	for _, record := range buildRecords(4, 100) {
		group.Go(func() {
			for range 200 {
				position, err := segments.Append(rawValue(record))
				assert.NoError(t, err)
				for range 2 {
					data, err := segments.Read(position)
					assert.NoError(t, err)
					assert.Equal(t, record, data)
					assert.NoError(t, segments.Sync())
				}
			}
		})
	}
	group.Wait()
}

func TestReadReportsDamageAndRemoval(t *testing.T) {
	disk := storetest.NewDisk()
	segments, err := store.OpenSegments(disk, "/blocks", 1, 0, nil)
	require.NoError(t, err)
	var positions []store.Position
	for _, record := range buildRecords(3, 100) {
		position, err := segments.Append(rawValue(record))
		require.NoError(t, err)
		require.NoError(t, segments.Sync())
		positions = append(positions, position)
	}
	require.NoError(t, segments.RemoveBefore(positions[1]))
	storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, "/blocks")[0], 50)
	for index, expected := range []error{store.ErrNotFound, store.ErrDamaged, nil} {
		_, err := segments.Read(positions[index])
		require.ErrorIs(t, err, expected)
	}
}

func TestRecoveryContinuesAfterAnyDamagedByte(t *testing.T) {
	disk := storetest.NewDisk()
	segments, err := store.OpenSegments(disk, "/blocks", 100, 0, nil)
	require.NoError(t, err)
	expected := map[store.Position][]byte{}
	for _, record := range buildRecords(8, 20) {
		position, err := segments.Append(rawValue(record))
		require.NoError(t, err)
		require.NoError(t, segments.Sync())
		expected[position] = record
	}
	for _, path := range storetest.ListFiles(t, disk, "/blocks") {
		for offset := range storetest.ReadFile(t, disk, path) {
			damagedDisk := disk.Crash(100, 0)
			storetest.FlipBit(t, damagedDisk, path, offset)
			reopened, err := store.ListSegments(damagedDisk, "/blocks", 100)
			require.NoError(t, err)
			recordCount := 0
			require.NoError(t, reopened.Recover(0, store.Visitor{
				VisitRecord: func(position store.Position, record []byte) error {
					require.Equal(t, expected[position], record)
					recordCount++
					return nil
				},
				VisitDamage: func(damaged store.Range) error {
					if record := expected[damaged.Begin]; record != nil { // Otherwise a marker is damaged.
						recordCount++
						return reopened.Rewrite(damaged.Begin, rawValue(record))
					}
					return nil
				},
			}))
			require.Len(t, expected, recordCount, "byte %d of %s", offset, path)
			for position, record := range expected {
				actual, err := reopened.Read(position)
				require.NoError(t, err)
				require.Equal(t, record, actual)
			}
		}
	}
}
