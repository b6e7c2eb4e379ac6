package coldstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol/codec"
)

func TestCopyThatOmitsEntriesHidesNoneAndIsRepaired(t *testing.T) {
	for name, alterFrames := range map[string]func(frames [][]byte){
		"buckets":   func(frames [][]byte) { clear(frames[firstBucketFrame:firstTreeFrame]) },
		"directory": func(frames [][]byte) { frames[directoryFrame] = codec.Encode(&receiptDirectory{}) },
	} {
		t.Run(name, func(t *testing.T) {
			first := newStore(t)
			f := newFixture(t, Config{Copies: []objectstore.Store{first, newStore(t)}})
			f.requireRelease()
			f.alterObject(first, f.archive.receipts.getName(firstSegment), alterFrames)

			reader, result := f.archive.NewReader(t.Context(), f.Chain, tipHeight), f.Reference.Results[1]
			entries, err := reader.ListEntries(result.Receipts[0].Account, 1, 5)
			require.NoError(t, err)
			require.Len(t, entries, 5)
			entry, err := reader.FindByID(result.Receipts[0].TransactionID)
			require.NotNil(t, entry, "error: %v", err)
			f.requireLookups(reader, &result.Block.Header, &result.Receipts[0])
			require.NoError(t, f.runArchiver())
			f.requireSegmentInCopy(first, firstSegment)
		})
	}
}

func TestSegmentThatEveryCopyHasLostCostsOnlyItsOwnEntries(t *testing.T) {
	stores := []*faultyStore{newStore(t), newStore(t)}
	f := newFixture(t, Config{Copies: []objectstore.Store{stores[0], stores[1]}})
	f.requireRelease()
	lost, _ := f.archive.receipts.findSegment(16)
	for _, store := range stores {
		path, _ := readObjectFile(t, store, f.archive.receipts.getName(lost.segment))
		require.NoError(t, os.Truncate(path, 10))
	}
	newReader := func() *Reader { return f.archive.NewReader(t.Context(), f.Chain, tipHeight) }
	entries, err := newReader().ListEntries(f.Reference.GetAccount(3).Address, 299, 5) // Of the heights 2 and 29.
	require.NoError(t, err)
	require.Len(t, entries, 5)
	entry, err := newReader().FindByID(entries[0].Receipt.TransactionID)
	require.NotNil(t, entry, "error: %v", err)

	missing := &f.Reference.Results[16].Receipts[0]
	_, err = newReader().FindByID(missing.TransactionID)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = newReader().FindByKey(missing.Account, missing.PaymentKey, 1)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = newReader().ListEntries(missing.Account, missing.Sequence, 1)
	require.ErrorIs(t, err, ErrUnavailable)
}
