package coldstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

func TestReceiptsThatEveryCopyHasLostAreRecomputed(t *testing.T) {
	for name, loseObject := range map[string]func(string) error{
		"missing": os.Remove, "damaged": func(path string) error { return os.Truncate(path, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			f.requireRelease()
			expected := readObjects(t, first)
			for _, store := range []*faultyStore{first, second} {
				for _, lost := range []segment{{Begin: 7, End: 10}, {Begin: 10, End: 13}} {
					require.NoError(t, loseObject(filepath.Join(store.String(), f.archive.receipts.getName(lost))))
				}
			}
			f.restartNode()
			_ = f.runArchiver()
			entry, _ := f.findByID(f.Reference.Results[8].Receipts[0].TransactionID)
			require.Nil(t, entry)
			require.Error(t, f.runArchiver())

			f.Now = f.Now.Add(holeDelay)
			f.requireRelease()
			f.requireArchivedHistory()
			require.Equal(t, expected, readObjects(t, first))
			require.Equal(t, expected, readObjects(t, second))
		})
	}
}

// addAbandonedVersion3Objects writes the objects of another branch, with a block every blockInterval, under the names of format version 3.
func (f *fixture) addAbandonedVersion3Objects(blockInterval time.Duration, stores ...*faultyStore) {
	t := f.t
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	for height := range tipHeight {
		sent := reference.SignTransfer(reference.GetAccount(1), reference.GetAccount(2).Address, 7)
		blockTime := reference.Network.Genesis.Time.Add(time.Duration(height+1) * blockInterval)
		reference.AppendBlockAt(blockTime, protocol.Body{Transactions: []*protocol.Transaction{sent}})
	}
	config, source := f.archive.config, newStore(t)
	config.Copies = []objectstore.Store{source}
	other := f.startNode(reference, tipHeight, config)
	require.NoError(t, other.runArchiver())
	for _, names := range []*catalog{other.archive.blocks, other.archive.receipts} {
		for _, heights := range names.segments {
			_, data := readObjectFile(t, source, names.getName(heights))
			for _, store := range stores {
				require.NoError(t, store.Put(t.Context(), names.formatName(claim{segment: heights}), data))
			}
		}
	}
}

func TestOverlappingVersion3ObjectsOfAnotherBranchAreIgnored(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	f.addAbandonedVersion3Objects(700*time.Millisecond, first, second)
	f.restartNode()
	f.requireRelease()
	f.requireArchivedHistory()
	require.Empty(t, f.archive.receipts.listDoubtful(archivedEnd))
}

// The audit and --abandoned-branch read the archive without an Archiver, which would remove the abandoned names.
func TestBlocksBesideAbandonedVersion3ObjectsAreReadWithoutAnArchiver(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.requireRelease()
	f.addAbandonedVersion3Objects(700*time.Millisecond, first, second)
	for _, result := range f.Reference.Results[1:archivedEnd] {
		block, err := New(t.Context(), f.archive.config).ReadBlock(f.Chain, result.Block.Header.Height)
		require.NoError(t, err)
		require.Equal(t, result.Block.Header, block.Header)
	}
}

func TestAbandonedVersion3ObjectsOfStoredHeightsAreSupersededAtOnce(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.addAbandonedVersion3Objects(time.Second, first, second)
	f.uploadWithoutRelease()
	for range 2 {
		f.requireArchivedHistory()
		f.restartNode()
		f.uploadWithoutRelease()
	}
}

// startGatewayWithoutHistory returns a node that has listed the archive, and has neither checked nor uploaded a segment.
func (f *fixture) startGatewayWithoutHistory() *fixture {
	gateway := f.startNode(f.Reference, tipHeight, f.archive.config)
	gateway.archive.setChain(gateway.Chain)
	require.NoError(f.t, gateway.archive.refreshCatalog(gateway.archive.blocks, 1))
	require.NoError(f.t, gateway.archive.refreshCatalog(gateway.archive.receipts, 1))
	return gateway
}

func TestNewGatewayNeverDeniesAReceiptBecauseOfAnAbandonedVersion3Object(t *testing.T) {
	for _, blockInterval := range []time.Duration{time.Second, 700 * time.Millisecond} { // The same times and bounds, or others.
		t.Run(blockInterval.String(), func(t *testing.T) {
			f, first, second := newDirectoryFixture(t)
			f.addAbandonedVersion3Objects(blockInterval, first, second)
			gateway := f.startGatewayWithoutHistory()
			gateway.archiver.config.Receipts = f
			segments, _ := gateway.archive.receipts.listSegments(tipHeight)
			require.Error(t, gateway.archive.ensureSummary(segments[:3], false))
			_, err := gateway.findByID(f.Reference.Results[1].Receipts[0].TransactionID)
			require.ErrorIs(t, err, ErrUnavailable)

			f.requireRelease() // It supersedes the objects, and deletes the receipts that gateway reads.
			require.NoError(t, gateway.runArchiver())
			gateway.requireArchivedHistory()
			gateway.requireUnknownID()
		})
	}
}

func TestFailedScrubOfAVersion3NameListsItsSuccessors(t *testing.T) {
	f, first, second := newDirectoryFixture(t)
	f.addAbandonedVersion3Objects(700*time.Millisecond, first, second)
	gateway := f.startGatewayWithoutHistory()
	gateway.archiver.config.Receipts = f
	f.requireRelease()
	receipts := gateway.archiver.series[1]
	receipts.listedCopies = gateway.archive.getAllCopies()
	require.Error(t, receipts.scrubSegment(f.Now, receipts.catalog.segments[0]))
	require.NotZero(t, receipts.catalog.findListing(firstSegment).branchCopies)
}
