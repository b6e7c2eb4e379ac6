package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
)

// Blocks execute while one goroutine hashes ahead and another encodes a snapshot. Each result is the intact state's, or a failure.
func TestDamageInUnverifiedPagesChangesNoConcurrentResult(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 5000, blockSize: 20, isUniform: true, nonceStride: 2})
	builder, reference := buildCheckpoint(t, w, 2)
	expectedParts := listSnapshotParts(reference.Snapshot())
	var expectedResults []*ledger.Result
	for range 3 {
		result, err := reference.Execute(reference.Head().Header.Time+1, w.makeGrowingBody(t))
		require.NoError(t, err)
		expectedResults = append(expectedResults, result)
	}
	random, failureCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100 {
		storage := &memoryStorage{content: slices.Clone(builder.storage.content)}
		address := w.network.Allocations[0][random.IntN(w.accountCount)].Address
		position := bytes.LastIndex(storage.content, address.KeyHash[:])
		if other := w.network.Allocations[0][random.IntN(w.accountCount)].Address; random.IntN(4) == 0 {
			copy(storage.content[position:], other.KeyHash[:]) // The index then has two records for the other account.
		} else {
			storage.content[position+random.IntN(100)] ^= 1 << random.IntN(8)
		}
		state, err := builder.openStorage(w.network.Genesis, storage, false)
		if err != nil {
			continue
		}
		state.ReadAllAccounts()
		state.SetCoreCount(3)
		snapshot, preload := state.Snapshot(), state.BeginPreload(2)
		var readers sync.WaitGroup
		readers.Go(preload.Read)
		readers.Go(func() {
			_ = ledger.CatchUnreadableState(func() error {
				assert.True(t, slices.EqualFunc(expectedParts, listSnapshotParts(snapshot), bytes.Equal), "damage at %d", position)
				return nil
			})
		})
		err = ledger.CatchUnreadableState(func() error {
			for _, expected := range expectedResults {
				result, err := state.Execute(expected.Version.Header.Time, &expected.Block.Body)
				require.NoError(t, err)
				require.Equal(t, expected.Version.Header, result.Version.Header, "damage at %d", position)
			}
			require.Equal(t, reference.ProveAccount(address), state.ProveAccount(address), "damage at %d", position)
			return nil
		})
		if readers.Wait(); err != nil {
			failureCount++
		}
	}
	assert.Greater(t, failureCount, 50)
}
