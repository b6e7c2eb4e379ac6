package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
)

func TestIncrementOmitsTheFieldsThatDoNotChange(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 40_000, blockSize: 100, isUniform: true})
	builder, state := buildCheckpoint(t, w, 0)
	snapshotBytes := builder.GetPosition()
	executeBody(t, state, w.makeBody(t))
	builder.beginRecords(state)
	builder.finishRecords()
	// Two whole records and their page entries would take 370 bytes.
	require.Less(t, int(builder.GetPosition()-snapshotBytes)/w.blockSize, 300)
}

func TestSummaryOfALargeIncrementOpensOnSeveralCores(t *testing.T) {
	// The increment modifies more pages than one record has entries.
	w := newWorkload(workloadOptions{accountCount: 560_000, blockSize: 8000, isUniform: true})
	builder, state := buildCheckpoint(t, w, 0)
	snapshotRecordCount := len(builder.records)
	for range 4 {
		executeBody(t, state, w.makeBody(t))
	}
	builder.beginRecords(state)
	builder.finishRecords()
	opener, err := ledger.NewCheckpointOpener(w.network.Genesis, &state.Head().Header, findLastManifest(builder.records), builder.storage)
	require.NoError(t, err)
	for _, record := range builder.records[:snapshotRecordCount] {
		require.NoError(t, opener.AddSummaryRecord(record))
	}
	require.NoError(t, opener.AddIncrementSummary(builder.records[snapshotRecordCount:], 4))
	_, _, err = opener.Finish(4, true)
	require.NoError(t, err)
}
