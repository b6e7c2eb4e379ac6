package diskbudget

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForecastEndsAtTheReserve(t *testing.T) {
	directory := t.TempDir()
	monitor, err := Open(directory, 1200)
	require.NoError(t, err)
	start := monitor.older.at
	measureFile := func(byteCount int, elapsed time.Duration) Usage {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "log"), make([]byte, byteCount), 0o600))
		require.NoError(t, monitor.measureUsage(start.Add(elapsed)))
		return monitor.GetUsage()
	}
	require.Zero(t, measureFile(50, time.Second).BytesPerSecond, "a start is too short for a forecast")
	require.InDelta(t, 900, measureFile(100, 100*time.Second).ComputeRemainingSeconds(), 0.1)
	require.False(t, measureFile(999, time.Hour).IsReached())
	require.True(t, measureFile(1000, time.Hour).IsReached())
	require.False(t, measureFile(1099, time.Hour).IsExhausted())
	require.True(t, measureFile(1100, time.Hour).IsExhausted())
}

func TestBudgetIsLimitedByTheFileSystem(t *testing.T) {
	for _, maxBytes := range []uint64{0, 1 << 62} {
		monitor, err := Open(t.TempDir(), maxBytes)
		require.NoError(t, err)
		require.Positive(t, monitor.GetUsage().BudgetBytes)
		require.Less(t, monitor.GetUsage().BudgetBytes, uint64(1<<62))
	}
}

func TestRecordedWritesCountUntilAMeasurementIncludesThem(t *testing.T) {
	directory := t.TempDir()
	monitor, err := Open(directory, 1200)
	require.NoError(t, err)
	start := monitor.older.at
	requireRoom := func(expected uint64) {
		require.True(t, monitor.HasRoom(expected-1))
		require.False(t, monitor.HasRoom(expected))
		require.True(t, monitor.HasRoomWithReserve(expected+99))
		require.False(t, monitor.HasRoomWithReserve(expected+100))
	}
	monitor.RecordWrite(300)
	requireRoom(700)
	require.NoError(t, monitor.measureUsage(start.Add(minPause)))
	requireRoom(700)
	require.Zero(t, monitor.GetUsage().UsedBytes, "a recorded write must not refuse transfers")

	require.NoError(t, os.WriteFile(filepath.Join(directory, "log"), make([]byte, 250), 0o600))
	monitor.RecordWrite(10)
	require.NoError(t, monitor.measureUsage(start.Add(minPause+writeDelay)))
	requireRoom(740)
}

// damagedEntry is a file whose inode is unreadable.
type damagedEntry struct{ fs.DirEntry }

func (damagedEntry) Info() (fs.FileInfo, error) { return nil, syscall.EIO }

type damagedFS struct{ fstest.MapFS }

func (d damagedFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := d.MapFS.ReadDir(name)
	entries[0] = damagedEntry{entries[0]}
	return entries, err
}

func TestUnreadableInodeIsSkipped(t *testing.T) {
	byteCount, err := measureFiles(damagedFS{fstest.MapFS{"damaged": {Data: make([]byte, 5)}, "intact": {Data: make([]byte, 3)}}})
	require.NoError(t, err)
	require.EqualValues(t, 3, byteCount)
}

func TestSlowMeasurementDoesNotPostponeTheNextPastTheReserve(t *testing.T) {
	require.Equal(t, minPause, Usage{UsedBytes: 420 << 20, BudgetBytes: 512 << 20}.computePause(time.Millisecond))
	require.Less(t, Usage{UsedBytes: 420 << 20, BudgetBytes: 512 << 20}.computePause(time.Second), 2*minPause)
	require.Equal(t, time.Second, Usage{UsedBytes: 512 << 20, BudgetBytes: 768 << 20}.computePause(time.Second))
	require.Equal(t, maxPause, Usage{UsedBytes: 2 << 40, BudgetBytes: 1 << 40}.computePause(time.Second))
	require.Equal(t, 2*time.Second, Usage{BudgetBytes: 1 << 62}.computePause(100*time.Millisecond))
}

func TestReserveHasRoomForALargeCheckpoint(t *testing.T) {
	for checkpointBytes, thresholds := range map[uint64][2]uint64{
		50: {1000, 1100}, 100: {1000, 1050}, 250: {850, 900}, 300: {800, 850}, 301: {1000, 1100},
	} {
		for index, hasCrossed := range []func(Usage) bool{Usage.IsReached, Usage.IsExhausted} {
			usage := Usage{UsedBytes: thresholds[index], BudgetBytes: 1200, CheckpointBytes: checkpointBytes}
			require.True(t, hasCrossed(usage), "%+v", usage)
			usage.UsedBytes--
			require.False(t, hasCrossed(usage), "%+v", usage)
		}
	}
}
