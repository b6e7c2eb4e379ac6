package index

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// keyStride spreads the keys of a test over the buckets of sortEntries.
const keyStride = 1 << 60

func sortByValue(entries []Entry) []Entry {
	return slices.SortedFunc(slices.Values(entries), func(left, right Entry) int { return cmp.Compare(left.Value, right.Value) })
}

func listEntries(t require.TestingT, x *Index, key, first, last uint64) (entries []Entry) {
	require.NoError(t, x.Scan(key, first, last, func(entry Entry) bool {
		entries = append(entries, entry)
		return true
	}))
	return sortByValue(entries)
}

// generateEntries returns entries with few keys and ordinals, whose values count from firstValue.
func generateEntries(firstValue, count int) (entries []Entry) {
	random := rand.New(rand.NewPCG(uint64(firstValue), 0))
	for offset := range count {
		entries = append(entries, Entry{random.Uint64N(4) * keyStride, random.Uint64N(100), uint64(firstValue + offset)})
	}
	return entries
}

func flushEntries(x *Index, entries []Entry, recoveryPoint string) error {
	x.Add(slices.Clone(entries))
	x.Freeze()
	return x.Flush([]byte(recoveryPoint), 0)
}

func TestIndexMatchesModelAcrossFlushesCompactionsAndCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := vfs.NewCrashableMem()
		x, _, err := Open(fileSystem, "index")
		require.NoError(t, err)
		var model []Entry
		var flushedCount int
		var flushedPoint []byte
		var minValue uint64
		addEntries := func(t *rapid.T) {
			added := generateEntries(len(model),
				rapid.SampledFrom([]int{0, 1, 7, pageEntries - 1, pageEntries, pageEntries + 1, 400}).Draw(t, "count"))
			model = append(model, added...)
			x.Add(added)
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": addEntries,
			"flush": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "flushes") {
					x.Freeze()
					flushedCount, flushedPoint = len(model), fmt.Append(nil, len(model))
					addEntries(t)
					minValue += uint64(rapid.IntRange(0, flushedCount-int(minValue)).Draw(t, "deleted") / 4)
					require.NoError(t, x.Flush(flushedPoint, minValue))
				}
			},
			"compact": func(t *rapid.T) { require.NoError(t, x.Compact(context.Background())) },
			"crash": func(t *rapid.T) {
				var point []byte
				fileSystem, model = fileSystem.CrashClone(vfs.CrashCloneCfg{}), model[:flushedCount]
				x, point, err = Open(fileSystem, "index")
				require.NoError(t, err)
				require.Equal(t, flushedPoint, point)
			},
			"": func(t *rapid.T) {
				key := rapid.Uint64Range(0, 4).Draw(t, "key") * keyStride
				first := rapid.Uint64Range(0, 100).Draw(t, "first")
				last := first + rapid.Uint64Range(0, 100).Draw(t, "extent")
				expected := slices.DeleteFunc(slices.Clone(model), func(entry Entry) bool {
					return entry.Key != key || entry.Ordinal < first || entry.Ordinal > last || entry.Value < minValue
				})
				require.True(t, slices.Equal(expected, listEntries(t, x, key, first, last)))
			},
		})
	})
}

func TestCompactionKeepsTheNumberOfRunsLogarithmic(t *testing.T) {
	fileSystem := vfs.NewMem()
	x, _, err := Open(fileSystem, "index")
	require.NoError(t, err)
	for flushIndex := range mergeWidth*mergeWidth + 1 {
		require.NoError(t, flushEntries(x, generateEntries(10*flushIndex, 10), "point"))
	}
	require.NoError(t, x.Compact(t.Context()))
	names, err := fileSystem.List("index")
	require.NoError(t, err)
	require.Len(t, names, 3, "the manifest and two runs")
}

func TestFailureOfEachFileOperationLosesNoFlushedEntry(t *testing.T) {
	for failedOperation, hasFailed := 1, true; hasFailed; failedOperation++ {
		memory, remaining := vfs.NewCrashableMem(), 0
		x, _, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			remaining--
			if remaining == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), "index")
		require.NoError(t, err)
		entries := generateEntries(0, 100*mergeWidth)
		for group := range slices.Chunk(entries[100:], 100) {
			require.NoError(t, flushEntries(x, group, "old"))
		}
		remaining = failedOperation
		flushErr := flushEntries(x, entries[:100], "new")
		compactErr := x.Compact(t.Context())
		hasFailed, remaining = remaining <= 0, 0

		crashed, point, err := Open(memory.CrashClone(vfs.CrashCloneCfg{}), "index")
		require.NoError(t, err, "operation %d", failedOperation)
		durable := entries
		if string(point) == "old" {
			require.Error(t, flushErr)
			durable = entries[100:]
		}
		if flushErr != nil || compactErr != nil {
			require.NoError(t, x.Flush([]byte("new"), 0))
			require.NoError(t, x.Compact(t.Context()))
		}
		hasOtherKey := func(entry Entry) bool { return entry.Key != keyStride }
		require.Equal(t, slices.DeleteFunc(slices.Clone(durable), hasOtherKey), listEntries(t, crashed, keyStride, 0, 100))
		require.Equal(t, slices.DeleteFunc(entries, hasOtherKey), listEntries(t, x, keyStride, 0, 100))
	}
}

func TestDamagedPageIsAnErrorInsteadOfAMiss(t *testing.T) {
	directory := t.TempDir()
	x, _, err := Open(vfs.Default, directory)
	require.NoError(t, err)
	defer x.Close()
	require.NoError(t, flushEntries(x, generateEntries(0, 10), "point"))
	path := x.getPath(&x.files[0].runRecord)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[7] ^= 1
	for _, damaged := range [][]byte{content, content[:100]} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.ErrorIs(t, x.Scan(0, 0, 100, func(Entry) bool { return true }), store.ErrDamaged)
	}
	require.NoError(t, os.Remove(path))
	_, _, err = Open(vfs.Default, directory)
	require.ErrorIs(t, err, store.ErrDamaged)
}

func FuzzManifest(f *testing.F) {
	codectest.Fuzz(f, &manifest{runs: []runRecord{{1, 0, 200, 9}}, recoveryPoint: []byte("point")})
}
