package coldstore

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

// checksummedStore fails every read of an object in unreadableNames, until it is written again.
type checksummedStore struct {
	*faultyStore
	unreadableNames sync.Map
	ignoresRange    bool
}

func (s *checksummedStore) Put(ctx context.Context, name string, data []byte) error {
	s.unreadableNames.Delete(name)
	return s.faultyStore.Put(ctx, name, data)
}

func (s *checksummedStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if _, isUnreadable := s.unreadableNames.Load(name); isUnreadable {
		return syscall.EIO
	} else if s.ignoresRange && offset > 0 {
		return objectstore.ErrRangeIgnored
	}
	return s.faultyStore.ReadAt(ctx, name, buffer, offset)
}

// startNode returns another node of the network of f, with the blocks of reference up to height and the archive of config.
func (f *fixture) startNode(reference *ledgertest.Chain, height uint64, config Config) *fixture {
	node := chaintest.NewNode(f.t, reference, chain.Config{Limits: f.Config.Limits})
	other := &fixture{Node: node, t: f.t, archive: New(f.t.Context(), config)}
	other.AdvanceTo(height)
	require.NoError(f.t, other.Sync())
	other.restartNode()
	return other
}

// uploadWithoutRelease leaves the node with all its blocks, and without a window.
func (f *fixture) uploadWithoutRelease() {
	f.archiver.config.WindowBytes = 1 << 30
	require.NoError(f.t, f.runArchiver())
	f.archiver.config.WindowBytes = 0
}

// readObjects returns the content of every object in store but the probes, by name.
func readObjects(t *testing.T, store *faultyStore) map[string]string {
	objects := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(store.String()), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(name, "/probes/") {
			_, data := readObjectFile(t, store, name)
			objects[name] = string(data)
		}
		return err
	}))
	return objects
}

func TestUnreadableObjectIsWrittenAgain(t *testing.T) {
	t.Parallel()
	first, second := &checksummedStore{faultyStore: newStore(t)}, &checksummedStore{faultyStore: newStore(t)}
	f := newFixture(t, Config{Copies: []objectstore.Store{first, second}})
	f.uploadWithoutRelease()
	first.unreadableNames.Store(f.archive.blocks.getName(firstSegment), nil)
	first.unreadableNames.Store(f.archive.receipts.getName(firstSegment), nil)
	second.unreadableNames.Store(f.archive.receipts.getName(firstSegment), nil)
	f.requireRelease()
	require.EqualValues(t, 3, f.archiver.GetStatus().RepairedCount)
}

func TestNothingIsDeletedForAStoreThatIgnoresRanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Copies: []objectstore.Store{newStore(t), &checksummedStore{faultyStore: newStore(t), ignoresRange: true}}})
	for range 2 {
		require.ErrorIs(t, f.runArchiver(), objectstore.ErrRangeIgnored)
		require.EqualValues(t, 1, f.GetFirstHeight())
	}
}

func TestTwoOfThreeCopiesSufficeForTheProbe(t *testing.T) {
	t.Parallel()
	full, aliased := newStore(t), newStore(t)
	for expected, copies := range map[string][]objectstore.Store{
		"no space": {full, newStore(t), newStore(t)}, "the same store": {aliased, aliased.Directory + "/.", newStore(t)},
	} {
		full.put = nil
		f := newFixture(t, Config{Copies: copies})
		f.uploadWithoutRelease()
		full.put = func(string, []byte) error { return syscall.ENOSPC }
		require.ErrorContains(t, f.runArchiver(), expected)
		require.EqualValues(t, archivedEnd, f.GetFirstHeight())
	}
}

func TestBranchesShareAnArchiveWithoutReplacingObjects(t *testing.T) {
	for name, isVersion3 := range map[string]bool{"current names": false, "names of version 3": true} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			blockInterval := 700 * time.Millisecond // The segments of the two branches overlap.
			if isVersion3 {
				blockInterval = time.Second
				for _, store := range []*faultyStore{first, second} {
					require.NoError(t, os.CopyFS(filepath.Join(store.String(), f.archive.prefix), os.DirFS("testdata/version3")))
				}
			}
			f.requireRelease()
			f.writeSummaries()
			expected := readObjects(t, first)

			reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
			for height := range tipHeight + 4 {
				sent := reference.SignTransfer(reference.GetAccount(4), reference.GetAccount(5).Address, 7)
				blockTime := reference.Network.Genesis.Time.Add(time.Duration(height+1) * blockInterval)
				reference.AppendBlockAt(blockTime, protocol.Body{Transactions: []*protocol.Transaction{sent}})
			}
			other := f.startNode(reference, tipHeight+4, f.archive.config)
			require.NoError(t, other.runArchiver())
			require.Greater(t, other.GetFirstHeight(), uint64(archivedEnd))
			other.restartNode()
			require.NoError(t, other.runArchiver())
			reader := other.archive.NewReader(t.Context(), other.Chain, tipHeight)
			for _, result := range reference.Results[1:archivedEnd] {
				other.requireLookups(reader, &result.Block.Header, &result.Receipts[0])
			}

			require.Subset(t, readObjects(t, first), expected)
			f.restartNode()
			f.requireRelease()
			f.requireArchivedHistory()
			require.Greater(t, f.archive.blocks.getListedEnd(), uint64(archivedEnd))
		})
	}
}

func TestHoleBelowTheStoredBlocksIsReportedUntilItIsFilled(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	lostName, laterName := f.archive.blocks.getName(segment{Begin: 4, End: 7}), f.archive.blocks.getName(segment{Begin: 10, End: 13})
	_, lost := readObjectFile(t, first, lostName)
	for _, path := range []string{first.String() + "/" + lostName, second.String() + "/" + lostName, second.String() + "/" + laterName} {
		require.NoError(t, os.Remove(path))
	}
	f.restartNode()
	require.ErrorContains(t, f.runArchiver(), "blocks/ at height 4")
	status := f.archiver.GetStatus()
	require.Equal(t, []uint64{4, 4, 4}, []uint64{status.ArchivedHeight, status.CopyHeights[0], status.CopyHeights[1]})
	readObjectFile(t, second, laterName)

	require.NoError(t, first.Put(t.Context(), lostName, lost))
	f.Now = f.Now.Add(time.Hour)
	require.Error(t, f.runArchiver(), "this step only lists the copies")
	f.requireRelease()
	require.EqualValues(t, archivedEnd, f.archiver.GetStatus().CopyHeights[1])
}

func TestRetiredNodeVerifiesTheBlocksThatItsSuccessorsHaveDeleted(t *testing.T) {
	const retiredHeight = 20 // Within the segment from 19 to 21.
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	isCovered := func(copies ...objectstore.Store) bool {
		config := f.archive.config
		config.Copies = copies
		retired, successor := f.startNode(f.Reference, retiredHeight, config), f.GetInventory()
		retired.archiver.config.WindowBytes = 1 << 30
		require.NoError(t, retired.runArchiver())
		require.False(t, retired.IsCoveredBy(successor), "a listing verifies nothing")
		_ = retired.runArchiver()
		return retired.IsCoveredBy(successor)
	}
	require.True(t, isCovered(first, second))
	require.False(t, isCovered(first))
	require.False(t, isCovered(first, first.Directory+"/."))
	require.NoError(t, second.Put(t.Context(), f.archive.blocks.getName(segment{Begin: 19, End: 22}), []byte("damaged")))
	require.False(t, isCovered(first, second))
}

func TestNodeWithoutTheIdentityUploadsNothing(t *testing.T) {
	t.Parallel()
	generateIdentity := func() *age.HybridIdentity {
		identity, err := age.GenerateHybridIdentity()
		require.NoError(t, err)
		return identity
	}
	first, added := newStore(t), newStore(t)
	f := newFixture(t, Config{Copies: []objectstore.Store{first, newStore(t)}, Identity: generateIdentity()})
	f.requireRelease()
	expected := readObjects(t, first)
	for _, identity := range []*age.HybridIdentity{nil, generateIdentity()} {
		config := f.archive.config
		config.Identity, config.Copies = identity, []objectstore.Store{added, first}
		require.ErrorContains(t, f.startNode(f.Reference, tipHeight, config).runArchiver(), "archive.identity")
		require.Equal(t, expected, readObjects(t, first))
		require.Empty(t, readObjects(t, added))
	}
}

func TestGatewayServesOlderReceiptsThatAreUploadedAfterItsStart(t *testing.T) {
	t.Parallel()
	for _, startHeight := range []uint64{1, firstSegment.End} {
		first, second := newStore(t), newStore(t)
		f := newFixture(t, Config{Copies: []objectstore.Store{first, second}})
		f.requireRelease()
		name := f.archive.receipts.getName(firstSegment)
		renameObjects := func(from, to string) {
			for _, store := range []*faultyStore{first, second} {
				require.NoError(t, os.Rename(filepath.Join(store.String(), from), filepath.Join(store.String(), to)))
			}
		}
		renameObjects(name, "pending")
		require.NoError(t, f.SaveArchiveStart("receipts", startHeight))
		f.restartNode()
		require.Equal(t, startHeight > 1, f.runArchiver() == nil)
		renameObjects("pending", name)
		f.Now = f.Now.Add(time.Hour)
		_ = f.runArchiver()
		f.requireRelease()
		f.requireArchivedHistory()
	}
}

func TestOnlyBlocksDeletedBeforeTheFirstArchiveAreNotExpectedInIt(t *testing.T) {
	for name, hadArchive := range map[string]bool{"new stores": true, "first archive": false} {
		t.Run(name, func(t *testing.T) {
			f, _, _ := newDirectoryFixture(t)
			f.requireRelease()
			for _, kind := range []string{"blocks", "receipts"} {
				if !hadArchive { // As if a retention had deleted the blocks.
					require.NoError(t, f.SaveArchiveStart(kind, 0))
				}
			}
			f.archive.config.Copies = []objectstore.Store{newStore(t), newStore(t)}
			for range 2 {
				f.restartNode()
				require.Equal(t, hadArchive, f.runArchiver() != nil)
				oldest, err := f.LoadOldestState()
				require.NoError(t, err)
				require.Equal(t, hadArchive, oldest.Committed().Header.Height == 0, "the audit must not pass over lost objects")
			}
		})
	}
}

func TestAnotherNodesRepairOfAVersion3ObjectIsFound(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	for _, store := range []*faultyStore{first, second} {
		require.NoError(t, os.CopyFS(filepath.Join(store.String(), f.archive.prefix), os.DirFS("testdata/version3")))
	}
	f.requireRelease()
	version3Name := f.archive.blocks.getStoredName(firstSegment, 0)
	_, intact := readObjectFile(t, first, version3Name)
	require.NoError(t, first.Put(t.Context(), f.archive.blocks.getName(firstSegment), intact))
	for _, store := range []*faultyStore{first, second} {
		require.NoError(t, store.Put(t.Context(), version3Name, []byte("damaged")))
	}
	_, err := f.ReadAnyBlock(1)
	require.Error(t, err)
	f.requireRelease()
	f.requireArchivedHistory()
}
