package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora/nalora/protocol/codec"
)

type rawPayload []byte

func (p rawPayload) Code(c *codec.Codec) { c.Fixed(p) }

func TestUncachedWritesStoreEveryRecord(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	var expected [][]byte
	for range 3 {
		var found [][]byte
		log, err := OpenSegments(vfs.Default, directory, 2<<20, 0, func(_ Position, payload []byte) error {
			found = append(found, payload)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, found)
		log.BypassesCache = true
		for range 24 {
			sizes := [...]int{1, directAlignment - 2*recordHeaderBytes, minDirectBytes + random.IntN(300_000)}
			payload := make([]byte, sizes[random.IntN(len(sizes))])
			_, _ = rand.NewChaCha8([32]byte{byte(len(expected))}).Read(payload)
			position, err := log.Append(rawPayload(payload))
			require.NoError(t, errors.Join(err, log.Sync()))
			stored, err := log.Read(position)
			require.NoError(t, err)
			require.True(t, bytes.Equal(payload, stored))
			expected = append(expected, payload)
		}
		require.NoError(t, log.Close())
	}
}

func TestLargeWritesLeaveFewCachedPages(t *testing.T) {
	const recordBytes, recordCount = 300_001, 40
	directory := t.TempDir()
	var information syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &information))
	if information.Type != unix.EXT4_SUPER_MAGIC && information.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("the temporary directory is on a file system whose direct I/O may use the page cache")
	}
	log, err := OpenSegments(vfs.Default, directory, 1<<30, 0, nil)
	require.NoError(t, err)
	log.BypassesCache = true
	for range recordCount {
		_, err := log.Append(make(rawPayload, recordBytes))
		require.NoError(t, errors.Join(err, log.Sync()))
	}
	require.NoError(t, log.Close())
	file, err := os.Open(log.getPath(0))
	require.NoError(t, err)
	defer file.Close()
	pageCount := recordBytes * recordCount / os.Getpagesize()
	require.Less(t, countCachedPages(t, file, pageCount), pageCount/4)
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWriteBlock writes a record to a log and its mirror, as a validator does before a vote.
func BenchmarkWriteBlock(b *testing.B) {
	for _, kibibytes := range []int{16, 256, 2048} {
		b.Run(strconv.Itoa(kibibytes)+"KiB", func(b *testing.B) {
			directory, payload := b.TempDir(), make(rawPayload, kibibytes<<10)
			log, err := OpenSegments(vfs.Default, filepath.Join(directory, "log"), 16<<20, 0, nil)
			require.NoError(b, err)

			log.BypassesCache = true
			mirror, err := OpenMirror(log, filepath.Join(directory, "mirror"), 32<<20, nil)
			require.NoError(b, err)
			var evictedEnd Position
			writeBlock := func() {
				position, err := log.Append(payload)
				require.NoError(b, errors.Join(err, log.Sync(), mirror.Update()))
				if position >= evictedEnd+10<<20 {
					log.EvictPages(Range{evictedEnd, position - 8<<20})
					evictedEnd = position - 8<<20
					require.NoError(b, log.RemoveBefore(position-min(position, 256<<20)))
				}
			}
			for log.GetEnd() < 80<<20 {
				writeBlock()
			}
			startTime := readCPUTime(b)
			for b.Loop() {
				writeBlock()
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
			require.NoError(b, log.Close())
		})
	}
}
