package coldstore

import (
	"errors"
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
			path, intact := readObjectFile(t, first, f.archive.receipts.getName(firstSegment))
			opened, err := f.archive.openObject(memoryReader(intact), int64(len(intact)))
			require.NoError(t, err)
			frames, err := opened.readFrames(0, opened.countFrames())
			require.NoError(t, err)
			alterFrames(frames)
			altered, err := f.archive.encodeObject(frames)
			require.NoError(t, errors.Join(err, os.WriteFile(path, altered, 0o600)))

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
