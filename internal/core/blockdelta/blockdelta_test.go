package blockdelta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzDelta(f *testing.F) {
	codectest.Fuzz(f, &Delta{SkippedTransactions: []uint64{1, 300}, TrimmedCounts: []uint64{0}})
}

func TestDeltaRebuildsOnlyTheExecutedBlock(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2})
	source, destination := network.NewChain(t, 1), network.NewChain(t, 0)
	var slices []protocol.Slice
	for range 2 { // Both slices start at the first entry.
		source.AppendTransactions(source.SignTransfer(source.GetAccount(1), destination.GetAccount(1).Address, 1))
		slices = append(slices, source.BuildSlice(0, 0, 0, 10))
	}
	first := destination.SignTransfer(destination.GetAccount(1), destination.GetAccount(2).Address, 1)
	second := destination.SignTransfer(destination.GetAccount(2), destination.GetAccount(1).Address, 1)
	candidates := &protocol.Body{
		BatchIDs: []protocol.Hash{{1}}, Transactions: []*protocol.Transaction{first, first, second, first},
		Slices: []protocol.Slice{slices[0], slices[0], slices[1]},
	}
	encodedCandidates := codec.Encode(candidates)
	executed := destination.AppendBlockAt(source.State.Head().Header.Time.Add(time.Second), *candidates).Block

	delta := Compute(candidates, &executed.Body)
	require.Equal(t, &Delta{SkippedTransactions: []uint64{1, 3}, SkippedSlices: []uint64{1}, TrimmedCounts: []uint64{0, 1}}, delta)
	built, err := delta.BuildBlock(&executed.Header, candidates)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(executed), codec.Encode(built))

	for _, alter := range []func(*Delta){
		func(d *Delta) { d.SkippedTransactions = []uint64{1, 2} },
		func(d *Delta) { d.SkippedTransactions = []uint64{3, 1} },
		func(d *Delta) { d.SkippedTransactions = []uint64{1, 3, 4} },
		func(d *Delta) { d.SkippedNotices = []uint64{0} },
		func(d *Delta) { d.SkippedSlices = nil },
		func(d *Delta) { d.TrimmedCounts = []uint64{0, 0} },
		func(d *Delta) { d.TrimmedCounts = []uint64{0, 3} },
	} {
		altered := *delta
		alter(&altered)
		_, err := altered.BuildBlock(&executed.Header, candidates)
		require.ErrorIs(t, err, protocol.ErrInvalidProof)
	}
	require.Equal(t, encodedCandidates, codec.Encode(candidates))
}
