package accounts

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/protocol"
)

func generateAllocations(count int) protocol.Allocations {
	allocations := make(protocol.Allocations, count)
	for index := range allocations {
		allocations[index].Address.Shard, allocations[index].Balance = 3, uint64(index)
		binary.BigEndian.PutUint64(allocations[index].Address.KeyHash[:], uint64(index+1))
	}
	return allocations
}

// runBlock pushes a block that derives no blind.
func runBlock(table *Table, layout protocol.StateLayout, execute func()) {
	table.RunBlock(layout, 1, func() {
		execute()
		table.FinishBlock(nil, 1)
	})
}

// memoryWriter is a checkpointio.RecordWriter and its storage.
type memoryWriter struct {
	*bytes.Reader
	content []byte
}

func (w *memoryWriter) GetPosition() uint64 { return uint64(len(w.content)) }

func (w *memoryWriter) WriteRecord(record []byte) error {
	w.content = append(w.content, record...)
	return nil
}

func (w *memoryWriter) OpenStorage() (checkpointio.Storage, error) {
	w.Reader = bytes.NewReader(w.content)
	return w, nil
}

func (*memoryWriter) ReportFailure(error) {}

func TestGenesisEqualsATableThatLinksAndMigratesItsAccountsLater(t *testing.T) {
	defer func(size int) { genesisWindowSize = size }(genesisWindowSize)
	genesisWindowSize = 3 * SpanSize
	for _, count := range []int{0, 1, pageLength - 1, SpanSize - 1, genesisWindowSize, 40_000} {
		allocations := generateAllocations(count)
		expected, err := NewGenesisTable(3, protocol.Allocations{}, protocol.LayoutSplit, 1)
		require.NoError(t, err)
		runBlock(expected, protocol.LayoutPlain, func() {
			for _, allocation := range allocations {
				expected.ModifyRecord(expected.FindOrCreateAccount(&allocation.Address)).Balance = allocation.Balance
			}
		})
		resident, err := NewGenesisTable(3, allocations, protocol.LayoutSplit, 4)
		require.NoError(t, err)
		paged, err := WriteGenesisTable(3, allocations, protocol.LayoutSplit, 2, new(memoryWriter))
		require.NoError(t, err)
		require.Less(t, paged.CountResidents(), 2*pageLength)
		paged.SetResidentLimit(1)
		for _, layout := range []protocol.StateLayout{protocol.LayoutPlain, protocol.LayoutSplit, protocol.LayoutPaired} {
			for _, table := range []*Table{expected, resident, paged} {
				if layout == protocol.LayoutPaired {
					table.Rollback(1)
				}
				if layout != protocol.LayoutPlain {
					runBlock(table, layout, func() {})
					require.Equal(t, expected.GetFirstSecret(), table.GetFirstSecret())
				}
				require.Equal(t, expected.ComputeTree(), table.ComputeTree())
				for index := 0; index < count; index += 301 {
					address := allocations[index].Address
					address.KeyHash[19] = byte(index % 2) // Every other address has no account.
					proof := table.ProveAccount(&address)
					require.Equal(t, expected.ProveAccount(&address), proof)
					account, err := proof.Verify(&protocol.Header{Shard: 3, Accounts: table.ComputeTree()}, address)
					require.NoError(t, err)
					require.Equal(t, index%2 == 0, account != nil)
				}
			}
		}
		require.Equal(t, expected.Pages, resident.Pages)
		require.Equal(t, expected.SumBalances(1), paged.SumBalances(3))
	}
}
