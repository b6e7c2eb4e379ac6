package receiptstore

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

func scrubStore(t *testing.T, target *Store) {
	require.NoError(t, target.Scrub(func(int) error { return nil }))
}

func openSmallStore(t *testing.T, fileSystem vfs.FS, firstHeight *uint64) *Store {
	opened, err := Open(Config{
		FS: fileSystem, Directory: "archive", FlushEntries: 1, SegmentBytes: 1, GetFirstHeight: func() uint64 { return *firstHeight },
	})
	require.NoError(t, err)
	return opened
}

// forEachDamage calls check with a store for each file of original that has lost a bit or is gone.
func forEachDamage(t *testing.T, original *storetest.Disk, firstHeight uint64, check func(t *testing.T, path string, target *Store)) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, path := range storetest.ListFiles(t, original, "archive") {
		for _, fault := range []string{"bit", "bit", "bit", "deletion"} {
			t.Run(fault+"/"+path, func(t *testing.T) {
				disk := original.Crash(100, 0)
				if fault == "bit" {
					storetest.FlipBit(t, disk, path, random.IntN(len(storetest.ReadFile(t, disk, path))-8))
				} else {
					require.NoError(t, disk.Remove(path))
				}
				target := openSmallStore(t, disk, &firstHeight)
				scrubStore(t, target)
				check(t, path, target)
				require.Zero(t, target.GetHealth().DamagedRecords)
				require.NoError(t, target.Close())

				target = openSmallStore(t, disk, &firstHeight)
				check(t, "", target)
				scrubStore(t, target)
				require.Zero(t, target.GetHealth(), "the repair is durable")
			})
		}
	}
}

func TestDamageCostsOnlyTheReceiptsOfItsBlock(t *testing.T) {
	source, disk := buildChain(t, 20, 40, 1, 20), storetest.NewDisk()
	original := openSmallStore(t, disk, new(uint64(1)))
	for _, result := range source.Results[1:] {
		addResults(original, result)
		require.NoError(t, original.Sync())
	}
	forEachDamage(t, disk, 1, func(t *testing.T, path string, target *Store) {
		missing := target.ListMissingHeights(1, 4)
		if !strings.Contains(path, "/receipts/") {
			require.Empty(t, missing)
		} else {
			require.EqualValues(t, 1, missing.CountMembers())
			lost := source.Results[missing[0].Begin]
			_, err := target.NewReader(4).FindByID(lost.Receipts[0].TransactionID)
			require.ErrorIs(t, err, ErrIncomplete)
			addResults(target, lost)
		}
		requireResults(t, target.NewReader(4), source.Results...)
	})
}

func TestLookupThatMeetsDamageIsIncompleteAndSchedulesRepair(t *testing.T) {
	source, disk := buildChain(t, 20, 20), storetest.NewDisk()
	target := openSmallStore(t, disk, new(uint64(1)))
	for _, result := range source.Results[1:] {
		addResults(target, result)
		require.NoError(t, target.Sync())
	}
	require.NoError(t, disk.Remove(storetest.ListFiles(t, disk, "archive/receipts")[0]))
	_, err := target.NewReader(2).FindByID(source.Results[1].Receipts[0].TransactionID)
	require.ErrorIs(t, err, ErrIncomplete)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.Equal(t, store.Health{DamagedRecords: 1}, target.GetHealth())
	requireResults(t, target.NewReader(2), source.Results[2])
	scrubStore(t, target)
	addResults(target, source.Results[1])
	require.NoError(t, target.Sync())
	require.Equal(t, store.Health{RepairedRecords: 1}, target.GetHealth())
}

func TestLookupDetectsAFlippedBitWithoutTheScrubber(t *testing.T) {
	blocks := generateKeyedBlocks(100)
	for directory, lookUp := range map[string]func(*Reader) error{
		receiptLogDirectory: func(reader *Reader) error {
			_, err := reader.FindByID(blocks[0][0].TransactionID)
			return err
		},
		keyLogDirectory: func(reader *Reader) error {
			_, err := reader.ListKeys(protocol.Address{}, 0, 1)
			return err
		},
	} {
		disk := storetest.NewDisk()
		target := openStore(t, disk)
		blocks.addHeights(target, 1)
		require.NoError(t, target.Sync())
		storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, "archive/"+directory)[0], 800)
		require.Zero(t, target.GetHealth(), directory)
		err := lookUp(target.NewReader(1))
		require.ErrorIs(t, err, ErrIncomplete, directory)
		require.ErrorIs(t, err, store.ErrDamaged, directory)
		require.Equal(t, store.Health{DamagedRecords: 1}, target.GetHealth(), directory)
	}
}

func TestLostKeysAreRestoredEvenIfTheirReceiptsHaveExpired(t *testing.T) {
	for _, firstHeight := range []uint64{1, 3} {
		blocks, disk := generateKeyedBlocks(10, 10, 10, 10), storetest.NewDisk()
		original := openSmallStore(t, disk, &firstHeight)
		for height := range uint64(4) {
			blocks.addHeights(original, height+1)
			require.NoError(t, original.Sync())
		}
		forEachDamage(t, disk, 1, func(t *testing.T, path string, target *Store) {
			for _, missing := range target.ListMissingHeights(firstHeight, 4) {
				require.True(t, strings.Contains(path, "/receipts/") || (firstHeight > 1 && strings.Contains(path, "/keys/")))
				for height := missing.Begin; height < missing.End; height++ {
					blocks.addHeights(target, height)
				}
			}
			require.NoError(t, target.Sync())
			blocks.requireKeys(t, target)
		})
	}
}

func TestRebuildOfTheKeysWaitsForRoomInTheDiskBudget(t *testing.T) {
	blocks, disk, budget := generateKeyedBlocks(100, 100, 100, 100), storetest.NewDisk(), new(storetest.Budget)
	config := Config{FS: disk, Directory: "archive", FlushEntries: 1, SegmentBytes: 1, Budget: budget}
	target, err := Open(config)
	require.NoError(t, err)
	for height := range uint64(4) {
		blocks.addHeights(target, height+1)
		require.NoError(t, target.Sync())
	}
	measureKeyLog := func() (byteCount int) {
		for _, path := range storetest.ListFiles(t, disk, "archive/keys") {
			byteCount += len(storetest.ReadFile(t, disk, path))
		}
		return byteCount
	}
	require.NoError(t, target.Close())
	storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, "archive/keys")[0], 40)
	storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, "archive/index")[0], 40)
	target, err = Open(config)
	require.NoError(t, err)
	initialBytes := measureKeyLog()
	budget.MaxBytes.Store(uint64(initialBytes / 2))
	require.ErrorIs(t, target.Scrub(func(int) error { return nil }), ErrBudgetExhausted)
	require.NoError(t, target.Sync())
	require.Equal(t, initialBytes, measureKeyLog())
	require.Equal(t, store.Health{DamagedRecords: 1, RepairedRecords: 1}, target.GetHealth(), "the index of receipts must not wait")

	budget.MaxBytes.Store(uint64(2 * initialBytes))
	scrubStore(t, target)
	blocks.requireKeys(t, target)
	require.Zero(t, target.GetHealth().DamagedRecords)
	require.GreaterOrEqual(t, int(budget.RecordedBytes.Load()), measureKeyLog()-initialBytes)
}

func TestRetentionKeepsOnlyTheNewestExpiredEntryOfEachAccount(t *testing.T) {
	source, firstHeight := buildChain(t, 30, 2, 1, 0, 3, 1, 0, 0, 2, 1, 0, 0), uint64(0)
	fileSystem := vfs.NewMem()
	newestExpired := map[protocol.Address]protocol.Receipt{}
	for _, result := range source.Results[1:] {
		target := openSmallStore(t, fileSystem, &firstHeight)
		addResults(target, result)
		firstHeight = max(result.Version.Header.Height, 3) - 2
		require.NoError(t, target.Sync())
		for _, receipt := range source.Results[firstHeight-1].Receipts {
			newestExpired[receipt.Account] = receipt
		}
		reader := target.NewReader(result.Version.Header.Height)
		for account, expected := range newestExpired {
			matches, err := reader.ListEntries(account, expected.Sequence, 1)
			require.NoError(t, err)
			require.True(t, matches[0].IsAnchor())
			require.Equal(t, expected, *matches[0].Receipt)
		}
		require.NoError(t, target.Close())
	}
	superseded := source.Results[1].Receipts[0]
	_, err := openSmallStore(t, fileSystem, &firstHeight).NewReader(12).ListEntries(superseded.Account, superseded.Sequence, 1)
	require.ErrorIs(t, err, ErrIncomplete)
}

// BenchmarkMaintenance reads the receipts of 200,000 transfers at full speed.
func BenchmarkMaintenance(b *testing.B) {
	target, _ := fillStore(b, 50, nil)
	end := target.log.GetEnd()
	for name, run := range map[string]func() error{
		"Scrub": func() error { return target.Scrub(func(int) error { return nil }) },
		"Anchors": func() error {
			_, err := target.keepAnchors(end, math.MaxUint64)
			return errors.Join(err, target.log.Sync())
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(end))
			for b.Loop() {
				require.NoError(b, run())
			}
		})
	}
}

func TestRebuildOfAnIndexWithoutRoomReplacesItInPlace(t *testing.T) {
	blocks := generateKeyedBlocks(100, 100, 100, 100)
	for _, directory := range []string{"archive/" + receiptIndexDirectory, "archive/" + keyIndexDirectory} {
		disk := storetest.NewDisk()
		config := Config{FS: disk, Directory: "archive", FlushEntries: 1, SegmentBytes: 1, Budget: new(storetest.Budget)}
		target, err := Open(config)
		require.NoError(t, err)
		for height := range uint64(4) {
			blocks.addHeights(target, height+1)
			require.NoError(t, target.Sync())
		}
		measureRuns := func() (byteCount int) {
			for _, path := range storetest.ListFiles(t, disk, directory) {
				if strings.HasSuffix(path, ".run") {
					byteCount += len(storetest.ReadFile(t, disk, path))
				}
			}
			return byteCount
		}
		requireContent := func(checked *Store) {
			blocks.requireKeys(t, checked)
			_, err := checked.NewReader(4).FindByKey(blocks[3][0].Account, blocks[3][0].PaymentKey, 0)
			require.NoError(t, err)
		}
		require.NoError(t, target.Close())
		storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, directory)[0], 40)
		target, err = Open(config)
		require.NoError(t, err)
		initialBytes := measureRuns()
		lastBytes := initialBytes
		require.NoError(t, target.Scrub(func(int) error {
			if byteCount := measureRuns(); byteCount != lastBytes {
				lastBytes = byteCount
				require.LessOrEqual(t, byteCount, initialBytes)
				_, err := target.NewReader(4).FindByKey(blocks[3][0].Account, blocks[3][0].PaymentKey, 0)
				require.NotErrorIs(t, err, ErrNotFound)
				requireContent(openSmallStore(t, disk.Crash(100, 0), new(uint64(1))))
			}
			return nil
		}))
		requireContent(target)
		require.Equal(t, store.Health{RepairedRecords: 1}, target.GetHealth())
	}
}

func TestCompactionWaitsForRoomInTheDiskBudget(t *testing.T) {
	blocks, disk, budget := generateKeyedBlocks(1, 1, 1, 1, 1, 1, 1, 1), storetest.NewDisk(), new(storetest.Budget)
	target, err := Open(Config{FS: disk, Directory: "archive", FlushEntries: 1, Budget: budget})
	require.NoError(t, err)
	for height := range uint64(len(blocks)) {
		blocks.addHeights(target, height+1)
		require.NoError(t, target.Sync())
	}
	initialFiles := storetest.ListFiles(t, disk, "archive/index")
	require.NoError(t, target.index.Compact(t.Context()))
	require.Equal(t, initialFiles, storetest.ListFiles(t, disk, "archive/index"))
	budget.MaxBytes.Store(1 << 20)
	require.NoError(t, target.index.Compact(t.Context()))
	require.Less(t, len(storetest.ListFiles(t, disk, "archive/index")), len(initialFiles))
}
