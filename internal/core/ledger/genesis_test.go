package ledger

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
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
	for _, count := range []int{0, 1, recordsPerPage - 1, merkle.GroupLength, 40_000} {
		allocations := generateAllocations(count)
		require.Equal(t, protocol.HashValue(&allocations), hashAllocations(allocations))
		expected, err := allocateAccounts(3, nil, 1)
		require.NoError(t, err)
		expected.beginBlock(nil)
		for _, allocation := range allocations {
			expected.modifyRecord(expected.findOrCreateAccount(&allocation.Address)).balance = allocation.Balance
		}
		expected.finishBlock(nil, 1)
		expected.migration = nil
		expected.prepareMigration()
		for _, coreCount := range []int{1, 4} {
			actual, err := allocateAccounts(3, allocations, coreCount)
			require.NoError(t, err)
			require.Equal(t, expected.computeTree(), actual.computeTree())
			require.Equal(t, expected.migration.secret, actual.migration.secret)
			require.Equal(t, expected.migration.inactiveTree.ComputeTree(), actual.migration.inactiveTree.ComputeTree())
			require.Equal(t, expected.pages, actual.pages)
			for index := 0; index < count; index += 301 {
				require.Equal(t, expected.proveAccount(&allocations[index].Address), actual.proveAccount(&allocations[index].Address))
			}
		}
	}
}
