package coldstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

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
			f.archive.preferredCopy.Store(1)
			f.requireArchivedHistory()
			require.EqualValues(t, 1, f.archive.preferredCopy.Load(), "the second copy must be complete")
		})
	}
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
