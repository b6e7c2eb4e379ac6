package keyindex

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var (
	updateSample = flag.Bool("update-sample", false, "write testdata/version1 again")
	testLayout   = layout{unitKeys: 16, levelRatio: 4, maxBufferedKeys: 100}
)

// history is the keys of an account, in the order of their use.
type history []protocol.PaymentKey

func generateHistory(seed byte, keyCount int) history {
	random, keys := rand.NewChaCha8([32]byte{seed}), make(history, keyCount)
	for index := range keys {
		_, _ = random.Read(keys[index][:])
	}
	return keys
}

// testIndex is an Index with the number of keys that it has fetched.
type testIndex struct {
	*Index
	fetchedCount int
}

func openIndex(directory string) *testIndex {
	opened := &testIndex{Index: New(Config{Directory: directory})}
	opened.layout = testLayout
	return opened
}

// newSource returns a source whose verified state is that of certified, and which supplies the keys of supplied.
func (x *testIndex) newSource(certified, supplied history) Source {
	return Source{
		ReadChain: func() (protocol.KeyChain, error) { return protocol.KeyChain{}.Extend(certified...), nil },
		FetchKeys: func(start, target protocol.KeyChain) (*Builder, error) {
			builder := x.NewBuilder(start, target)
			x.fetchedCount += int(target.Count - start.Count)
			for keys := range slices.Chunk(supplied[start.Count:target.Count], 37) {
				if err := builder.AddKeys(keys); err != nil {
					builder.Discard()
					return nil, err
				}
			}
			return builder, nil
		},
	}
}

func (x *testIndex) updateTo(keys history) error { return x.Update(x.newSource(keys, keys)) }

// requireKeys checks that the index holds exactly the first keyCount of keys.
func (x *testIndex) requireKeys(t require.TestingT, keys history, keyCount int) {
	for step := range 2 * len(keys) { // In the second pass, all pages have filters.
		position := step % len(keys)
		point, isUsed, err := x.FindKey(keys[position])
		if err != nil || point != uint64(keyCount) || isUsed != (position < keyCount) {
			require.Failf(t, "wrong lookup", "key %d of %d: point %d, isUsed %t, error %v", position, keyCount, point, isUsed, err)
		}
	}
}

func writeDirectory(t *testing.T, keys history) (directory string) {
	directory = t.TempDir()
	written := openIndex(directory)
	require.NoError(t, written.updateTo(keys))
	require.NoError(t, written.Close())
	return directory
}

func listNames(t require.TestingT, directory string) (names []string) {
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names
}

func TestIndexInMemoryHoldsExactlyTheCertifiedKeysInFewRuns(t *testing.T) {
	keys, index := generateHistory(1, 1100), openIndex("")
	for _, keyCount := range []int{0, 1, 15, 16, 17, 63, 64, 700, 1023, 1024, 1025} {
		require.NoError(t, index.updateTo(keys[:keyCount]))
		index.requireKeys(t, keys, keyCount)
		index.waitForCompaction()
		index.requireKeys(t, keys, keyCount)
		require.LessOrEqual(t, len(index.runs), 4)
	}
	require.NoError(t, index.updateTo(keys[:5]))
	index.requireKeys(t, keys, 1025)
	require.Equal(t, 1025, index.fetchedCount)
	require.NoError(t, index.Close())
	_, _, err := index.FindKey(keys[0])
	require.ErrorIs(t, err, ErrClosed)
}

func TestKeysThatAreNotHashesAreFound(t *testing.T) {
	for name, buildKey := range map[string]func(number uint64) (high, low uint64){
		"counted":          func(number uint64) (uint64, uint64) { return 0, number + 1 },
		"all on one page":  func(number uint64) (uint64, uint64) { return -number - 1, number + 1 },
		"all on last page": func(number uint64) (uint64, uint64) { return 0x0e217c1e66c88cc3 - number, number },
	} {
		t.Run(name, func(t *testing.T) {
			keys := make(history, 300)
			for index := range keys {
				high, low := buildKey(uint64(index))
				keys[index] = protocol.PaymentKey(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low))
			}
			if name == "all on last page" {
				require.Equal(t, uint64(math.MaxUint64), newEntry(&keys[7]).high)
			}
			for _, keyCount := range []int{pageEntries, 256} {
				opened := &testIndex{Index: New(Config{})}
				require.NoError(t, opened.updateTo(keys[:keyCount]))
				opened.requireKeys(t, keys, keyCount)
			}
		})
	}
}

func TestOldDirectoryOnlyCatchesUp(t *testing.T) {
	keys := generateHistory(1, 1100)
	directory := writeDirectory(t, keys[:341])
	require.Equal(t, []string{"0-256.run", "256-320.run", "320-336.run", "336-341.run"}, listNames(t, directory))
	index := openIndex(directory)
	require.NoError(t, index.updateTo(keys[:1030]))
	index.requireKeys(t, keys, 1030)
	require.Equal(t, 1030-341, index.fetchedCount)
	require.NoError(t, index.Close())
	require.Equal(t, []string{"0-1024.run", "1024-1030.run"}, listNames(t, directory))
}

func TestStateBehindTheDirectoryVerifiesOnlyItsOwnKeys(t *testing.T) {
	keys := generateHistory(1, 341)
	index := openIndex(writeDirectory(t, keys))
	require.NoError(t, index.updateTo(keys[:330]))
	index.requireKeys(t, keys, 330)
	require.Equal(t, 10, index.fetchedCount)
	require.NoError(t, index.Close())
}

func TestKeysCountOnlyIfTheyGiveTheCertifiedHash(t *testing.T) {
	keys, directory := generateHistory(1, 400), t.TempDir()
	index := openIndex(directory)
	require.NoError(t, index.updateTo(keys[:10]))
	for _, position := range []int{10, 150, 399} {
		altered := slices.Clone(keys)
		altered[position][3]++
		require.ErrorIs(t, index.Update(index.newSource(keys, altered)), ErrMismatch)
		index.requireKeys(t, keys, 10)
	}
	source := index.newSource(keys, keys)
	source.FetchKeys = func(start, target protocol.KeyChain) (*Builder, error) {
		builder := index.NewBuilder(start, target)
		require.ErrorIs(t, builder.AddKeys(keys), ErrMismatch, "more keys than the state has")
		return builder, builder.AddKeys(keys[10:399])
	}
	require.ErrorIs(t, index.Update(source), ErrMismatch, "fewer keys than the state has")
	require.NoError(t, index.Close())
	require.Equal(t, []string{"0-10.run"}, listNames(t, directory))
}

func TestFilesOfAnotherHistoryAreNeverUsed(t *testing.T) {
	keys, foreignKeys := generateHistory(1, 400), generateHistory(2, 400)
	for _, foreignCount := range []int{100, 341, 400} {
		for _, isMixed := range []bool{false, true} {
			directory := writeDirectory(t, foreignKeys[:foreignCount])
			if isMixed { // The last files are true, and the first is not.
				own := writeDirectory(t, keys[:341])
				for _, name := range listNames(t, own)[1:] {
					require.NoError(t, os.Rename(filepath.Join(own, name), filepath.Join(directory, name)))
				}
			}
			for range 2 {
				index := openIndex(directory)
				require.NoError(t, index.updateTo(keys[:341]))
				index.requireKeys(t, slices.Concat(keys, foreignKeys), 341)
				require.NoError(t, index.Close())
			}
		}
	}
}

func TestFilesOfAnotherAccountAreNeverUsed(t *testing.T) {
	keys := generateHistory(1, 20)
	index := openIndex(writeDirectory(t, keys))
	index.config.Account.Shard++
	require.NoError(t, index.updateTo(keys))
	require.Equal(t, len(keys), index.fetchedCount)
	require.NoError(t, index.Close())
}

// requireRecovery checks that no used key looks unused in directory, and that the index then becomes whole.
func requireRecovery(t *testing.T, directory string, keys history) *testIndex {
	index := openIndex(directory)
	require.NoError(t, index.updateTo(keys))
	for _, key := range keys {
		_, isUsed, err := index.FindKey(key)
		require.True(t, isUsed || errors.Is(err, ErrDamaged), "error %v", err)
	}
	require.NoError(t, index.updateTo(keys))
	index.requireKeys(t, keys, len(keys))
	require.NoError(t, index.Close())
	return index
}

func TestDamagedFileNeverMakesAUsedKeyLookUnused(t *testing.T) {
	keys := generateHistory(1, 261)
	directory := writeDirectory(t, keys)
	path := filepath.Join(directory, "0-256.run")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged := [][]byte{
		nil, content[:pageBytes], content[:3*pageBytes+5], slices.Concat(content[:pageBytes], make([]byte, len(content)-pageBytes)),
		slices.Concat(content[:pageBytes], content[2*pageBytes:3*pageBytes], content[pageBytes:2*pageBytes], content[3*pageBytes:]),
	}
	foreign, err := os.ReadFile(filepath.Join(writeDirectory(t, generateHistory(2, 256)), "0-256.run"))
	require.NoError(t, err)
	damaged = append(damaged, slices.Concat(content[:pageBytes], foreign[pageBytes:]))
	for _, offset := range []int{0, 30, 60, 90, countOffset, checksumOffset} {
		for _, pageNumber := range []int{0, 1, 4} {
			flipped := slices.Clone(content)
			flipped[pageNumber*pageBytes+offset] ^= 1
			damaged = append(damaged, flipped)
		}
	}
	for _, variant := range damaged {
		require.NoError(t, os.WriteFile(path, variant, 0o600))
		require.GreaterOrEqual(t, requireRecovery(t, directory, keys).fetchedCount, 256)
		repaired, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, repaired)
	}
}

func TestMergeDoesNotCopyDamageAndOnlyTheDamagedRunIsFetchedAgain(t *testing.T) {
	keys := generateHistory(1, 1024)
	directory := writeDirectory(t, keys[:340])
	require.NoError(t, os.Truncate(filepath.Join(directory, "256-320.run"), pageBytes))
	index := openIndex(directory)
	require.NoError(t, index.updateTo(keys))
	index.waitForCompaction()
	require.NoError(t, index.updateTo(keys))
	require.NoError(t, index.Close())
	require.Equal(t, 1024-340+64, index.fetchedCount)
	require.Zero(t, requireRecovery(t, directory, keys).fetchedCount)
}

func TestUnwritableDirectoryIsNamed(t *testing.T) {
	keys, parent := generateHistory(1, 20), filepath.Join(t.TempDir(), "state")
	directory := filepath.Join(parent, "keys")
	requireError := func(err error) {
		require.ErrorIs(t, err, ErrStorage)
		require.ErrorContains(t, err, directory)
	}
	require.NoError(t, os.WriteFile(parent, nil, 0o600))
	index := openIndex(directory)
	requireError(index.updateTo(keys[:5]))
	require.NoError(t, os.Remove(parent))
	require.NoError(t, index.updateTo(keys[:5]))
	index.waitForCompaction()

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "0-10.run", "obstacle"), 0o700))
	require.NoError(t, index.updateTo(keys[:10]))
	index.waitForCompaction()
	requireError(index.updateTo(keys))
	index.requireKeys(t, keys, 10)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "0-10.run")))
	require.NoError(t, index.updateTo(keys))
	require.NoError(t, index.Close())
	require.Zero(t, requireRecovery(t, directory, keys).fetchedCount)
}

func TestOnlyAbandonedTemporaryFilesAreRemoved(t *testing.T) {
	directory, writtenAt := t.TempDir(), time.Now().Add(-2*abandonedAge)
	for _, name := range []string{temporaryPrefix + "active", temporaryPrefix + "abandoned", "notes"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	for _, name := range []string{temporaryPrefix + "abandoned", "notes"} {
		require.NoError(t, os.Chtimes(filepath.Join(directory, name), writtenAt, writtenAt))
	}
	requireRecovery(t, directory, generateHistory(1, 3))
	require.Equal(t, []string{temporaryPrefix + "active", "0-3.run", "notes"}, listNames(t, directory))
}

// Indexes on one directory advance at different times, and are closed or killed, while files are deleted.
func TestSharedDirectoryIsSafeInAnyOrderOfUpdates(t *testing.T) {
	keys := generateHistory(1, 300)
	rapid.Check(t, func(r *rapid.T) {
		directory, keyCount, hasLostFiles := t.TempDir(), 0, false
		indexes, points := []*testIndex{openIndex(directory), openIndex(directory), openIndex(directory)}, make([]int, 3)
		for range 8 {
			keyCount = min(len(keys), keyCount+rapid.IntRange(0, 70).Draw(r, "newKeys"))
			chosen := rapid.IntRange(0, len(indexes)-1).Draw(r, "index")
			switch action := rapid.SampledFrom([]string{"update", "update", "update", "restart", "delete"}).Draw(r, "action"); action {
			case "update":
				require.NoError(r, indexes[chosen].updateTo(keys[:keyCount]))
				indexes[chosen].waitForCompaction()
				points[chosen] = keyCount
			case "restart":
				closeRuns(indexes[chosen].runs)
				indexes[chosen], points[chosen] = openIndex(directory), 0
			case "delete":
				if names := listNames(r, directory); len(names) > 0 {
					hasLostFiles = os.Remove(filepath.Join(directory, rapid.SampledFrom(names).Draw(r, "name"))) == nil
				}
			}
			indexes[chosen].requireKeys(r, keys, points[chosen])
		}
		fresh := openIndex(directory)
		require.NoError(r, fresh.updateTo(keys))
		fresh.requireKeys(r, keys, len(keys))
		require.True(r, hasLostFiles || fresh.fetchedCount <= len(keys)-slices.Max(points), "fetched %d", fresh.fetchedCount)
		for _, index := range append(indexes, fresh) {
			require.NoError(r, index.Close())
		}
	})
}

func TestLookupsUpdatesAndOtherProcessesRunConcurrently(t *testing.T) {
	keys, directory := generateHistory(1, 1100), t.TempDir()
	var tasks sync.WaitGroup
	for _, step := range []int{10, 25, 55} {
		index := openIndex(directory)
		tasks.Go(func() {
			for keyCount := step; keyCount <= len(keys); keyCount += step {
				assert.NoError(t, index.updateTo(keys[:keyCount]))
			}
			assert.NoError(t, index.Close())
		})
		tasks.Go(func() {
			for position := 0; ; position = (position + 7) % len(keys) {
				point, isUsed, err := index.FindKey(keys[position])
				if errors.Is(err, ErrClosed) || !assert.NoError(t, err) || !assert.Equal(t, uint64(position) < point, isUsed) {
					return
				}
			}
		})
	}
	tasks.Wait()
	require.Zero(t, requireRecovery(t, directory, keys).fetchedCount)
}

func TestCommittedSampleOpens(t *testing.T) {
	const sampleDirectory = "testdata/version1"
	keys, directory := generateHistory(1, 70), t.TempDir()
	if *updateSample {
		require.NoError(t, os.RemoveAll(sampleDirectory))
		require.NoError(t, os.CopyFS(sampleDirectory, os.DirFS(writeDirectory(t, keys))))
	}
	require.NoError(t, os.CopyFS(directory, os.DirFS(sampleDirectory)))
	require.Zero(t, requireRecovery(t, directory, keys).fetchedCount)
}

func FuzzRunHeader(f *testing.F) {
	codectest.Fuzz(f, &runHeader{end: protocol.KeyChain{Count: 3, Hash: protocol.Hash{1}}})
}
