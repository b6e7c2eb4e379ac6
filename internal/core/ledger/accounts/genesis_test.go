package accounts

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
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

func TestGenesisEqualsATableThatLinksAndMigratesItsAccountsLater(t *testing.T) {
	for _, count := range []int{0, 1, recordstore.RecordsPerPage - 1, merkle.GroupLength, 40_000} {
		allocations := generateAllocations(count)
		expected, err := AllocateAccounts(3, nil, 1)
		require.NoError(t, err)
		expected.BeginBlock(nil)
		for _, allocation := range allocations {
			expected.ModifyRecord(expected.FindOrCreateAccount(&allocation.Address)).Balance = allocation.Balance
		}
		expected.FinishBlock(nil, 1)
		expected.Migration = nil
		expected.PrepareMigration()
		for _, coreCount := range []int{1, 4} {
			actual, err := AllocateAccounts(3, allocations, coreCount)
			require.NoError(t, err)
			require.Equal(t, expected.ComputeTree(), actual.ComputeTree())
			require.Equal(t, expected.Migration.Secret, actual.Migration.Secret)
			require.Equal(t, expected.Migration.inactiveTree.ComputeTree(), actual.Migration.inactiveTree.ComputeTree())
			require.Equal(t, expected.Pages, actual.Pages)
			for index := 0; index < count; index += 301 {
				require.Equal(t, expected.ProveAccount(&allocations[index].Address), actual.ProveAccount(&allocations[index].Address))
			}
		}
	}
}
