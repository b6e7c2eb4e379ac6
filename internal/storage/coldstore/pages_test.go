package coldstore

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPageEndsAtItsDeadlineAndTheNextOneNeedsNoSearch(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, stores []*slowStore) {
		f.requireRelease()
		for _, store := range stores {
			store.delay.Store(int64(100 * time.Millisecond))
		}
		const pageTime, roundTime = 500 * time.Millisecond, 1500 * time.Millisecond // A round is up to 15 dependent requests.
		account, pageCount := f.Reference.GetAccount(1).Address, 0
		for next := uint64(2); next < archivedEnd; pageCount++ {
			reader, first := f.archive.NewReader(t.Context(), f.Chain, tipHeight), next
			reader.SetPageDeadline(time.Now().Add(pageTime))
			elapsed := measureTime(func() {
				err := reader.VisitKeyedEntries(account, first, int(archivedEnd-first), func(entry Entry) {
					require.Equal(t, next, entry.Receipt.GetKeyNumber())
					next++
				})
				require.Equal(t, next < archivedEnd, errors.Is(err, ErrPageDeadline), "error: %v", err)
			})
			require.Greater(t, next, first)
			require.True(t, pageCount == 0 || elapsed < pageTime+roundTime, "page %d took %s", pageCount, elapsed)
		}
		require.LessOrEqual(t, pageCount, 4, "each round reads twice as many of the 10 segments")
	})
}

func TestEstimatedSequencesEncloseTheStartOfAPeriod(t *testing.T) {
	runWithSlowStores(t, 2, func(t *testing.T, f *fixture, _ []*slowStore) {
		f.requireRelease()
		for _, result := range f.Reference.Results[1:archivedEnd] {
			first := &result.Receipts[0]
			earlier, later, err := f.archive.NewReader(t.Context(), f.Chain, tipHeight).EstimateSequences(first.Account, first.Time-1)
			require.NoError(t, err)
			require.True(t, earlier < first.Sequence && first.Sequence <= later && later-earlier <= 4, "%d, %d", earlier, later)
		}
	})
}
