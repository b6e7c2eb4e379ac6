package coldstore

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

var shouldUpdateSample = flag.Bool("update-sample", false, "rewrite testdata/version3, which is allowed only before its release")

var firstSegment = segment{Begin: 1, End: 4}

func newDirectoryFixture(t *testing.T) (_ *fixture, first, second *faultyStore) {
	t.Parallel()
	first, second = newStore(t), newStore(t)
	return newFixture(t, Config{Copies: []objectstore.Store{first, second}}), first, second
}

func readObjectFile(t *testing.T, store *faultyStore, name string) (path string, data []byte) {
	path = filepath.Join(store.String(), name)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, data
}

func TestEncryptedHistoryIsServedAfterItsDeletion(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	store := newStore(t)
	f := newFixture(t, Config{Copies: []objectstore.Store{store, newStore(t)}, Identity: identity})
	f.requireRelease()
	f.writeSummaries()
	f.restartNode()
	f.requireRelease()
	f.requireArchivedHistory()
	_, data := readObjectFile(t, store, f.archive.receipts.getName(firstSegment))
	address := f.Reference.GetAccount(1).Address
	require.False(t, bytes.Contains(data, address.KeyHash[:]))
}

func TestNothingIsDeletedWithoutTwoVerifiedCopies(t *testing.T) {
	for name, put := range map[string]func(store objectstore.Store, name string, data []byte) error{
		"full":       func(objectstore.Store, string, []byte) error { return syscall.ENOSPC },
		"discarding": func(objectstore.Store, string, []byte) error { return nil },
		"torn upload": func(store objectstore.Store, name string, data []byte) error {
			return errors.Join(store.Put(t.Context(), name, data[:len(data)/2]), syscall.ECONNRESET)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _, second := newDirectoryFixture(t)
			second.put = func(name string, data []byte) error { return put(second.Directory, name, data) }
			for range 2 {
				require.ErrorContains(t, f.runArchiver(), second.String())
				require.EqualValues(t, 1, f.GetFirstHeight())
				f.restartNode()
			}
			second.put = nil
			f.requireRelease()
			f.archive.penaltyEnds[0].Store(math.MaxInt64)
			f.requireArchivedHistory()
			require.Less(t, f.archive.penaltyEnds[1].Load(), time.Now().UnixNano(), "no read of the second copy may fail")
		})
	}
}

// The window counts only the block log. A gateway that backfill and receipts have filled would otherwise stay stopped for good.
func TestWindowIsReleasedOnceTheBudgetIsReached(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	isBudgetReached := false
	f.archiver.config.WindowBytes, f.archiver.config.IsBudgetReached = 1<<30, func() bool { return isBudgetReached }
	require.NoError(t, f.runArchiver())
	require.EqualValues(t, 1, f.GetFirstHeight())
	isBudgetReached = true
	f.requireRelease()
	f.requireArchivedHistory()
}

func TestOneStoreIsNotTwoCopies(t *testing.T) {
	store := newStore(t)
	single := newFixture(t, Config{Copies: []objectstore.Store{store}})
	require.NoError(t, single.runArchiver())
	require.EqualValues(t, 1, single.GetFirstHeight())
	aliased := newFixture(t, Config{Copies: []objectstore.Store{store, store.Directory + "/."}})
	require.ErrorContains(t, aliased.runArchiver(), "the same store")
	require.EqualValues(t, 1, aliased.GetFirstHeight())
}

func TestFaultyObjectIsNeverServedAndIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, path string, data []byte) error{
		"missing":   func(_ *fixture, path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(_ *fixture, path string, data []byte) error { return os.WriteFile(path, data[:len(data)-1], 0o600) },
		"altered with valid checksums": func(f *fixture, path string, data []byte) error {
			opened, err := f.archive.openObject(bytes.NewReader(data), int64(len(data)))
			require.NoError(f.t, err)
			frames, err := opened.readFrames(0, opened.countFrames())
			require.NoError(f.t, err)
			recipient, altered := f.Reference.GetAccount(2).Address, f.Reference.GetAccount(4).Address
			for index := range frames {
				frames[index] = bytes.ReplaceAll(frames[index], recipient.KeyHash[:], altered.KeyHash[:])
			}
			data, err = f.archive.encodeObject(frames)
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, first, _ := newDirectoryFixture(t)
			f.requireRelease()
			for _, series := range []*catalog{f.archive.blocks, f.archive.receipts} {
				path, intact := readObjectFile(t, first, series.getName(firstSegment))
				require.NoError(t, damage(f, path, intact))
				f.restartNode()
				f.requireRelease()
				f.requireArchivedHistory()
				f.requireRelease()
				_, repaired := readObjectFile(t, first, series.getName(firstSegment))
				require.Equal(t, intact, repaired)
			}
		})
	}
}

func TestObjectsLostBetweenUploadAndReleaseAreWrittenAgain(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.archiver.config.WindowBytes = 1 << 30
	require.NoError(t, f.runArchiver())
	require.EqualValues(t, 1, f.GetFirstHeight())
	for _, store := range []*faultyStore{first, second} {
		path, _ := readObjectFile(t, store, f.archive.receipts.getName(firstSegment))
		require.NoError(t, os.Remove(path))
		path, data := readObjectFile(t, store, f.archive.blocks.getName(firstSegment))
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	f.archiver.config.WindowBytes = 0
	f.requireRelease()
	require.EqualValues(t, 4, f.archiver.GetStatus().RepairedCount)
	f.requireArchivedHistory()
}

func TestSummariesSkipSegmentsAndAreOptional(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	f.writeSummaries()
	first.readNames = make(chan string, 1000)
	entry, err := f.archive.NewReader(t.Context(), f.Chain, tipHeight).FindByID(protocol.Hash{1})
	require.NoError(t, err)
	require.Nil(t, entry)
	close(first.readNames)
	for name := range first.readNames {
		require.True(t, strings.Contains(name, "summaries/") || name == f.archive.receipts.getName(segment{Begin: 28, End: 31}), name)
	}
	first.readNames = nil
	segments, _ := f.archive.receipts.listSegments(tipHeight)
	for _, store := range []*faultyStore{first, second} {
		require.NoError(t, store.Put(t.Context(), f.archive.getSummaryName(segments[:3]), []byte("damaged")))
	}
	f.requireArchivedHistory()
	require.Equal(t, segments[:3], *f.archive.unreadableGroup.Load())
}

// The node loses power at each upload in turn. That upload is lost, torn or complete, and a directory keeps its staging file.
func TestPowerLossDuringAnyUploadLosesNothing(t *testing.T) {
	const uploadCount = 2 * 2 * 10
	for lostUpload := 0; lostUpload < uploadCount; lostUpload += 7 {
		t.Run(fmt.Sprint(lostUpload), func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			var startedCount atomic.Int64
			for _, store := range []*faultyStore{first, second} {
				store.put = func(name string, data []byte) error {
					switch index := int(startedCount.Add(1)) - 1; {
					case index < lostUpload:
						return store.Directory.Put(t.Context(), name, data)
					case index == lostUpload:
						require.NoError(t, store.Directory.Put(t.Context(), path.Dir(name)+"/.staging-1", data[:1]))
						require.NoError(t, store.Directory.Put(t.Context(), name, data[:len(data)*(lostUpload%3)/2]))
					}
					return syscall.EIO
				}
			}
			require.Error(t, f.runArchiver())
			require.Less(t, f.GetFirstHeight(), uint64(archivedEnd))
			first.put, second.put = nil, nil
			f.restartNode()
			f.requireRelease()
			for _, store := range []*faultyStore{first, second} {
				f.archive.config.Copies = []objectstore.Store{store}
				f.restartNode()
				f.requireRelease()
				f.requireArchivedHistory()
			}
		})
	}
}

func TestStoppedStoreKeepsTheDataAndReadsUseTheOther(t *testing.T) {
	f, first, _ := newDirectoryFixture(t)
	renameStore := func(from, to string) { require.NoError(t, os.Rename(first.String()+from, first.String()+to)) }
	f.archiver.config.WindowBytes = 1 << 30
	require.NoError(t, f.runArchiver())
	renameStore("", ".stopped")
	f.archiver.config.WindowBytes = 0
	require.ErrorContains(t, f.runArchiver(), first.String())
	require.EqualValues(t, 1, f.GetFirstHeight(), "both copies were complete, but only one can be verified")
	renameStore(".stopped", "")
	f.requireRelease()
	renameStore("", ".stopped")
	f.restartNode()
	require.ErrorContains(t, f.runArchiver(), first.String())
	f.requireArchivedHistory()
	renameStore(".stopped", "")
}

// Bytes of every frame are altered with valid checksums. The verification must fail, unless the object still reads the same.
func TestAlteredObjectIsRefusedOrReadsTheSame(t *testing.T) {
	f, first, _ := newDirectoryFixture(t)
	f.archiver.config.WindowBytes = 1 << 30
	require.NoError(t, f.runArchiver())
	heights := segment{Begin: 28, End: 31}
	for _, checked := range f.archiver.series {
		frames, err := checked.buildFrames(heights)
		require.NoError(t, err)
		refusedCount := 0
		for _, frame := range frames {
			for offset := 0; offset < len(frame); offset += 1 + offset/64 {
				frame[offset] ^= 1 << (offset % 8)
				data, err := f.archive.encodeObject(frames)
				require.NoError(t, err)
				frame[offset] ^= 1 << (offset % 8)
				if err := (&segmentCheck{series: checked, heights: heights}).verifyData(data); err != nil {
					require.ErrorIs(t, err, errInvalid)
					refusedCount++
					continue
				}
				require.NoError(t, first.Put(t.Context(), checked.catalog.getName(heights), data))
				f.requireSegmentInCopy(first, heights)
			}
		}
		require.Greater(t, refusedCount, 300)
	}
}

func TestOnlyOneNodeBuildsWhileItKeepsUp(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.archiver.config.WindowBytes = 1 << 30
	standby := New(t.Context(), f.archive.config).NewArchiver(ArchiverConfig{
		Chain: f.Chain, WindowBytes: 1 << 30, SegmentSpan: 2 * time.Second, StandbyDelay: 10 * time.Second,
	}).series[0]
	standby.isListed = true
	for range 7 {
		_, err := f.archiver.series[0].runStep(f.Now)
		require.NoError(t, err)
	}
	runStandby := func() {
		for hasProgressed := true; hasProgressed; {
			hasProgressed, _ = standby.runStep(f.Now)
		}
	}
	runStandby()
	require.EqualValues(t, 22, standby.archivedHeight.Load(), "the next segment is 8 s old")
	standby.config.StandbyDelay = 8 * time.Second
	runStandby()
	require.EqualValues(t, archivedEnd, standby.archivedHeight.Load(), "a node that has taken over no longer waits")
	for _, store := range []*faultyStore{first, second} {
		readObjectFile(t, store, f.archive.blocks.getName(segment{Begin: 28, End: 31}))
	}
}

func TestCommittedSampleIsVerifiedAndServed(t *testing.T) {
	const sampleDirectory = "testdata/version3"
	f, first, second := newDirectoryFixture(t)
	if *shouldUpdateSample {
		f.requireRelease()
		f.writeSummaries()
		require.NoError(t, os.RemoveAll(sampleDirectory))
		require.NoError(t, os.CopyFS(sampleDirectory, os.DirFS(filepath.Join(first.String(), f.archive.prefix))))
		require.NoError(t, os.RemoveAll(sampleDirectory+"/probes"))
		return
	}
	for _, store := range []*faultyStore{first, second} {
		require.NoError(t, os.CopyFS(filepath.Join(store.String(), f.archive.prefix), os.DirFS(sampleDirectory)))
		store.put = func(name string, data []byte) error {
			assert.Contains(t, name, "/probes/")
			return store.Directory.Put(t.Context(), name, data)
		}
	}
	f.requireRelease()
	f.requireArchivedHistory()
	require.NotNil(t, f.archive.unreadableGroup.Swap(nil), "a summary of format version 3 can be of another branch")

	segments, _ := f.archive.receipts.listSegments(tipHeight)
	paths, err := filepath.Glob(sampleDirectory + "/summaries/*")
	require.NoError(t, err)
	for index, path := range paths {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, first.Directory.Put(t.Context(), f.archive.getSummaryName(segments[3*index:][:3]), expected))
	}
	f.requireArchivedHistory()
	require.Nil(t, f.archive.unreadableGroup.Load(), "the content of a summary is unchanged")
}

func TestArchiveIsDrainedOnlyOnceEveryCompleteSegmentIsReleased(t *testing.T) {
	f, _, second := newDirectoryFixture(t)
	require.False(t, f.archive.IsDrained())
	second.put = func(string, []byte) error { return syscall.ENOSPC }
	require.Error(t, f.runArchiver())
	require.False(t, f.archive.IsDrained())
	second.put = nil
	f.requireRelease()
	require.True(t, f.archive.IsDrained())
}

func TestLookupPausesBetweenRoundsAndEndsWithItsContext(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.requireRelease()
	for _, lookUp := range []func(*Reader) (any, error){
		func(reader *Reader) (any, error) { return reader.FindByID(protocol.Hash{1}) },
		func(reader *Reader) (any, error) {
			return reader.ListEntries(f.Reference.GetAccount(1).Address, 1, tipHeight)
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		reader, pauseCount := f.archive.NewReader(ctx, f.Chain, tipHeight), 0
		reader.SetPause(func() {
			if pauseCount++; pauseCount == 3 {
				cancel()
			}
		})
		_, err := lookUp(reader)
		require.ErrorIs(t, err, context.Canceled)
		cancel()
	}
}

// A reader completes receipts from transfers that it has not verified against their blocks.
func TestAlteredTransferIsNeitherServedNorMistakenForAbsence(t *testing.T) {
	f, first, _ := newDirectoryFixture(t)
	f.requireRelease()
	result := f.Reference.Results[1]
	sent, debit := result.Block.Body.Transactions[0], &result.Receipts[0]
	path, intact := readObjectFile(t, first, f.archive.blocks.getName(firstSegment))
	for _, field := range [][]byte{sent.Bytes()[len(sent.Bytes())-signatureBytes:], sent.Key[:], sent.PaymentKey[:]} {
		opened, err := f.archive.openObject(memoryReader(intact), int64(len(intact)))
		require.NoError(t, err)
		frames, err := opened.readFrames(0, opened.countFrames())
		require.NoError(t, err)
		dense := frames[len(frames)-1]
		dense[bytes.Index(dense, field)] ^= 1
		altered, err := f.archive.encodeObject(frames)
		require.NoError(t, errors.Join(err, os.WriteFile(path, altered, 0o600)))
		f.restartNode()
		f.requireRelease()
		f.requireLookups(f.archive.NewReader(t.Context(), f.Chain, tipHeight), &result.Block.Header, debit)
		require.Empty(t, f.archive.receipts.suspects, "the receipts are intact")
		f.requireRelease()
		_, repaired := readObjectFile(t, first, f.archive.blocks.getName(firstSegment))
		require.Equal(t, intact, repaired)
	}
}

func TestReceiptsOfABusyAccountDoNotRepeatItsTransfers(t *testing.T) {
	const transferCount, maxBytesPerTransfer = 4096, 20
	reference := ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}).NewChain(t, 0)
	chaintest.AppendTransfers(reference, 1, transferCount)
	result := reference.Results[1]
	require.Len(t, result.Receipts, transferCount)
	data, err := new(Archive).encodeObject(buildReceiptFrames([]*protocol.Block{result.Block}, [][]protocol.Receipt{result.Receipts}))
	require.NoError(t, err)
	require.Less(t, len(data), maxBytesPerTransfer*transferCount)
}
