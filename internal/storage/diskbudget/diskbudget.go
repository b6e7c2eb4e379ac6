// Package diskbudget compares the size of a directory with its budget, and forecasts when that is reached.
package diskbudget

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// The budget leaves 1/freeSpaceDivisor of the space that the directory could use.
	freeSpaceDivisor = 20
	// The last 1/reserveDivisor of the budget, up to maxReserveBytes, is for transfers in flight and the next checkpoint.
	reserveDivisor  = 6
	maxReserveBytes = 8 << 30
	// A larger checkpoint adds to the reserve, unless it exceeds 1/maxCheckpointDivisor of the budget. The stored checkpoint, its
	// increments and the blocks since then could otherwise reach the reserve, which would stop the node for good.
	maxCheckpointDivisor = 4

	// Measurements are minPause apart. They take at most 1/pauseFactor of the time, unless maxBytesPerSecond could pass a threshold unseen.
	minPause          = 250 * time.Millisecond
	maxPause          = 10 * time.Second
	pauseFactor       = 20
	maxBytesPerSecond = 128 << 20
	// writeDelay is the time within which a recorded write reaches its file.
	writeDelay = time.Second
	// The growth is measured over minGrowthPeriod to twice maxGrowthPeriod.
	minGrowthPeriod = time.Minute
	maxGrowthPeriod = 10 * time.Minute
)

// Usage is the result of one measurement.
type Usage struct {
	UsedBytes, BudgetBytes uint64
	BytesPerSecond         float64 // The recent growth, or zero.
	CheckpointBytes        uint64  // What the running or the next checkpoint has yet to write.
}

func (u Usage) String() string {
	return fmt.Sprintf("it uses %d of %d MiB", u.UsedBytes>>20, u.BudgetBytes>>20)
}

func (u Usage) getBaseReserveBytes() uint64 {
	return min(u.BudgetBytes/reserveDivisor, maxReserveBytes)
}

// computeReserveBytes returns the base reserve divided by divisor. Half of that remains after the checkpoint.
func (u Usage) computeReserveBytes(divisor uint64) uint64 {
	baseBytes := u.getBaseReserveBytes() / divisor
	if u.CheckpointBytes > u.BudgetBytes/maxCheckpointDivisor {
		return baseBytes
	}
	return max(baseBytes, baseBytes/2+u.CheckpointBytes)
}

func (u Usage) getReserveBytes() uint64 { return u.computeReserveBytes(1) }

// IsReached reports whether only the reserve remains.
func (u Usage) IsReached() bool { return u.UsedBytes+u.getReserveBytes() >= u.BudgetBytes }

// IsExhausted reports whether half of the reserve is used too, apart from the room of a large checkpoint.
func (u Usage) IsExhausted() bool { return u.UsedBytes+u.computeReserveBytes(2) >= u.BudgetBytes }

// ComputeRemainingSeconds returns the time until IsReached holds, which is infinite without growth.
func (u Usage) ComputeRemainingSeconds() float64 {
	if u.IsReached() {
		return 0
	} else if u.BytesPerSecond <= 0 {
		return math.Inf(1)
	}
	return float64(u.BudgetBytes-u.getReserveBytes()-u.UsedBytes) / u.BytesPerSecond
}

type sample struct {
	at        time.Time
	usedBytes uint64
}

// Monitor measures one directory.
type Monitor struct {
	directory    string
	maxBytes     uint64
	older, newer sample
	// checkpointBytes becomes Usage.CheckpointBytes.
	checkpointBytes uint64
	usage           atomic.Pointer[Usage]

	// recordedBytes is the sum of all recorded writes, and measuredBytes that of those that usage includes for certain.
	recordedBytes, measuredBytes atomic.Uint64
	recordedSums                 []sample // The values of recordedBytes above measuredBytes, oldest first.
}

// Open measures directory once. Its budget is what the file system has room for, and at most maxBytes unless that is zero.
func Open(directory string, maxBytes uint64) (*Monitor, error) {
	m := &Monitor{directory: directory, maxBytes: maxBytes}
	return m, m.measureUsage(time.Now())
}

// GetUsage returns the newest measurement. It is safe for concurrent use.
func (m *Monitor) GetUsage() Usage { return *m.usage.Load() }

// IsExhausted applies Usage.IsExhausted to the newest measurement, without the recorded writes. It is safe for concurrent use.
func (m *Monitor) IsExhausted() bool { return m.GetUsage().IsExhausted() }

// RecordWrite makes HasRoom count byteCount until a measurement includes them. A task that writes as fast as the disk
// allows needs it, because it can fill the reserve between two measurements. It is safe for concurrent use.
func (m *Monitor) RecordWrite(byteCount uint64) { m.recordedBytes.Add(byteCount) }

// projectUsage returns the usage after the recorded writes and byteCount more. It counts the newest writes twice for
// about writeDelay. It is safe for concurrent use.
func (m *Monitor) projectUsage(byteCount uint64) Usage {
	measuredBytes := m.measuredBytes.Load() // A measurement stores usage first.
	usage := m.GetUsage()
	usage.UsedBytes += m.recordedBytes.Load() - measuredBytes + byteCount
	return usage
}

// HasRoom reports whether the recorded writes and byteCount more leave the reserve untouched. It is safe for concurrent use.
func (m *Monitor) HasRoom(byteCount uint64) bool { return !m.projectUsage(byteCount).IsReached() }

// HasRoomWithReserve is HasRoom for a write that may use half of the reserve.
func (m *Monitor) HasRoomWithReserve(byteCount uint64) bool {
	return !m.projectUsage(byteCount).IsExhausted()
}

// Run measures until ctx ends. getCheckpointBytes returns Usage.CheckpointBytes.
func (m *Monitor) Run(ctx context.Context, getCheckpointBytes func() uint64) {
	for pause := minPause; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		startedAt := time.Now()
		m.checkpointBytes = getCheckpointBytes()
		_ = m.measureUsage(startedAt) // The previous measurement stays. Writes report a failing disk.
		pause = m.GetUsage().computePause(time.Since(startedAt))
	}
}

// computePause returns the time until the next measurement, after one that took duration. On a busy machine that is mostly a wait for
// a core or the disk, during which the directory grows as fast as ever.
func (u Usage) computePause(duration time.Duration) time.Duration {
	roomBytes := max(u.BudgetBytes-min(u.BudgetBytes, u.UsedBytes+u.getReserveBytes()), u.getBaseReserveBytes()/2)
	fillSeconds := min(float64(roomBytes)/maxBytesPerSecond, maxPause.Seconds())
	return max(minPause, min(pauseFactor*duration, time.Duration(fillSeconds*float64(time.Second))))
}

func (m *Monitor) measureUsage(now time.Time) error {
	recordedBytes := m.recordedBytes.Load()
	usedBytes, err := MeasureDirectory(m.directory)
	disk, diskErr := vfs.Default.GetDiskUsage(m.directory)
	if err := errors.Join(err, diskErr); err != nil {
		return err
	}
	usage := Usage{UsedBytes: usedBytes, BudgetBytes: (usedBytes + disk.AvailBytes) / freeSpaceDivisor * (freeSpaceDivisor - 1)}
	if usage.CheckpointBytes = m.checkpointBytes; m.maxBytes > 0 {
		usage.BudgetBytes = min(usage.BudgetBytes, m.maxBytes)
	}
	if current := (sample{now, usedBytes}); m.older.at.IsZero() {
		m.older, m.newer = current, current
	} else if now.Sub(m.newer.at) >= maxGrowthPeriod {
		m.older, m.newer = m.newer, current
	}
	if period := now.Sub(m.older.at); period >= minGrowthPeriod && usedBytes > m.older.usedBytes {
		usage.BytesPerSecond = float64(usedBytes-m.older.usedBytes) / period.Seconds()
	}
	m.usage.Store(&usage)
	for m.recordedSums = append(m.recordedSums, sample{now, recordedBytes}); now.Sub(m.recordedSums[0].at) >= writeDelay; {
		m.measuredBytes.Store(m.recordedSums[0].usedBytes)
		m.recordedSums = m.recordedSums[1:]
	}
	return nil
}

// MeasureDirectory returns the total size of the files under directory. It skips those that are deleted meanwhile, those with a
// damaged inode, and those of other users, such as lost+found.
func MeasureDirectory(directory string) (byteCount uint64, err error) {
	return measureFiles(os.DirFS(directory))
}

func measureFiles(files fs.FS) (byteCount uint64, err error) {
	err = fs.WalkDir(files, ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var information fs.FileInfo
			if information, err = entry.Info(); err == nil {
				byteCount += uint64(information.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || store.IsUnreadable(err) {
			return nil
		}
		return err
	})
	return byteCount, err
}
