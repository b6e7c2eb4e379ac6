package coldstore

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (f *fixture) findByID(id protocol.Hash) (*Entry, error) {
	return f.archive.NewReader(f.t.Context(), f.Chain, tipHeight).FindByID(id)
}

func (f *fixture) requireUnknownID() {
	entry, err := f.findByID(protocol.Hash{1, 2, 3})
	require.NoError(f.t, err)
	require.Nil(f.t, entry)
}

// serveDigestRequest does the work that the last lookup has requested.
func (f *fixture) serveDigestRequest() {
	require.Len(f.t, f.archive.digests.requests, 1)
	f.archiver.verifyRequestedIndexes(<-f.archive.digests.requests)
}

// alterObject replaces the frames of an object in store.
func (f *fixture) alterObject(store *faultyStore, name string, alterFrames func(frames [][]byte)) {
	path, intact := readObjectFile(f.t, store, name)
	opened, err := f.archive.openObject(memoryReader(intact), int64(len(intact)))
	require.NoError(f.t, err)
	frames, err := opened.readFrames(0, opened.countFrames())
	require.NoError(f.t, err)
	alterFrames(frames)
	altered, err := f.archive.encodeObject(frames)
	require.NoError(f.t, errors.Join(err, os.WriteFile(path, altered, 0o600)))
}

func TestSlowCopyDoesNotDelayTheLookupOfAnUnknownID(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
		f.requireRelease()
		f.writeSummaries()
		f.archiver.saveVerifiedGroups()
		stores[1].delay.Store(int64(2 * time.Second))
		require.Zero(t, measureTime(f.requireUnknownID))

		stores[1].delay.Store(0)
		f.restartNode() // It loses the digests of the last segment, which is in no group.
		f.requireRelease()
		stores[1].delay.Store(int64(2 * time.Second))
		require.LessOrEqual(t, measureTime(f.requireUnknownID), 8*time.Second, "the requests for one object")
		f.serveDigestRequest()
		require.Zero(t, measureTime(f.requireUnknownID))
	})
}

func TestAlteredCopyHidesNothingWhileTheOtherFails(t *testing.T) {
	for name, hasDigests := range map[string]bool{"the gateway that has released the segments": true, "a new gateway": false} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			f.requireRelease()
			f.writeSummaries()
			if f.archiver.saveVerifiedGroups(); !hasDigests {
				f.archive.config.LocalStore = newStore(t)
			}
			f.restartNode()
			f.requireRelease()
			require.NoError(t, os.RemoveAll(second.String()))
			segments, _ := f.archive.receipts.listSegments(tipHeight)
			f.alterObject(first, f.archive.receipts.getName(firstSegment), func(frames [][]byte) {
				clear(frames[firstBucketFrame:firstTreeFrame])
			})
			f.alterObject(first, f.archive.getSummaryName(segments[3:6]), func(frames [][]byte) {
				for begin := 0; begin < len(frames); begin += framesPerPack {
					copy(frames[begin:], encodePack(make(summaryPack, 3).codePack))
				}
			})
			for _, height := range []uint64{1, segments[3].Begin} {
				entry, err := f.findByID(f.Reference.Results[height].Receipts[0].TransactionID)
				// Only a gateway with the digests can tell that the copy is damaged.
				isFailure := errors.Is(err, ErrUnconfirmed) || (hasDigests && errors.Is(err, ErrUnavailable))
				require.True(t, entry != nil || isFailure, "height %d has the error %v", height, err)
			}
		})
	}
}

func TestIndexThatContradictsItsDigestInEveryCopyIsRecomputed(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	f.archiver.saveVerifiedGroups()
	for _, store := range []*faultyStore{first, second} {
		f.alterObject(store, f.archive.receipts.getName(firstSegment), func(frames [][]byte) {
			clear(frames[firstBucketFrame:firstTreeFrame])
		})
	}
	f.restartNode()
	f.requireRelease()
	id := f.Reference.Results[1].Receipts[0].TransactionID
	_, err := f.findByID(id)
	require.Error(t, err)
	require.Error(t, f.runArchiver())
	f.Now = f.Now.Add(holeDelay)
	f.requireRelease()
	entry, err := f.findByID(id)
	require.NoError(t, err)
	require.NotNil(t, entry)
}

func TestDamagedDigestsBlameNoCopyAndAreRewritten(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.requireRelease()
	f.archiver.saveVerifiedGroups()
	segments, _ := f.archive.receipts.listSegments(tipHeight)
	path, intact := readObjectFile(t, f.archive.config.LocalStore.(*faultyStore), f.archive.getDigestName(segments[:3]))
	require.NoError(t, os.WriteFile(path, make([]byte, len(intact)), 0o600))
	f.restartNode()
	f.requireRelease()
	f.requireUnknownID()
	f.archiver.verifyRequestedIndexes(segments[:3])
	rewritten, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, intact, rewritten)
}

func TestNewGatewayProvesAMissFromTheOnlyWorkingCopy(t *testing.T) {
	f, _, second := newDirectoryFixture(t)
	f.requireRelease()
	f.writeSummaries()
	f.restartNode()
	f.requireRelease()
	require.NoError(t, os.RemoveAll(second.String()))
	for range 3 { // A request has at most one group's number of segments.
		_, err := f.findByID(protocol.Hash{1, 2, 3})
		require.ErrorIs(t, err, ErrUnconfirmed)
		f.serveDigestRequest()
	}
	f.requireUnknownID()
}

func TestVoidedNonceIsFoundInTheArchive(t *testing.T) {
	t.Parallel()
	reference := buildMixedReference(t)
	f, _, heights := archiveAsOneSegment(t, reference)
	entry, err := f.archive.NewReader(t.Context(), f.Chain, heights.End).FindByNonce(reference.GetAccount(13).Address, 3)
	require.NoError(t, err)
	require.NotNil(t, entry)
	require.True(t, entry.Receipt.Voided.Contains(3))
}

func TestNewStoreGetsTheOldHistoryBesideADeadOne(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	added := newStore(t)
	require.NoError(t, os.RemoveAll(first.String()))
	f.archive.config.Copies = []objectstore.Store{first, second, added}
	f.restartNode()
	require.ErrorContains(t, f.runArchiver(), first.String())
	require.Equal(t, readObjects(t, second), readObjects(t, added))
	require.EqualValues(t, archivedEnd, f.archiver.GetStatus().ArchivedHeight)
}

func TestFailedProbeIsRepeatedWithoutARelease(t *testing.T) {
	t.Parallel()
	full := newStore(t)
	f := newFixture(t, Config{Copies: []objectstore.Store{full, newStore(t), newStore(t)}})
	f.uploadWithoutRelease()
	full.put = func(string, []byte) error { return os.ErrPermission }
	require.ErrorIs(t, f.runArchiver(), os.ErrPermission)
	full.put, f.Now = nil, f.Now.Add(time.Minute)
	f.requireRelease()
}

func TestEmptyPageIsUnconfirmedWhileTheOtherCopyFails(t *testing.T) {
	for name, alteredIndex := range map[string]int{"the first is altered": 0, "the second is altered": 1} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			f.requireRelease()
			stores, account := []*faultyStore{first, second}, f.Reference.GetAccount(1).Address
			reader := f.archive.NewReader(t.Context(), f.Chain, tipHeight)
			entries, err := reader.ListEntries(account, 1000, 1)
			require.NoError(t, err)
			require.Empty(t, entries)
			require.False(t, reader.IsGapUnconfirmed())

			f.alterObject(stores[alteredIndex], f.archive.receipts.getName(firstSegment), func(frames [][]byte) {
				frames[directoryFrame] = codec.Encode(&receiptDirectory{})
			})
			f.restartNode()
			f.requireRelease()
			require.NoError(t, os.RemoveAll(stores[1-alteredIndex].String()))
			for range 2 {
				reader = f.archive.NewReader(t.Context(), f.Chain, tipHeight)
				entries, err = reader.ListEntries(account, 1, 1)
				require.Empty(t, entries)
				require.True(t, err != nil || reader.IsGapUnconfirmed())
			}
		})
	}
}
