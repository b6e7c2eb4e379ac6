package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func TestOnlyABusyShardReadsAllAccounts(t *testing.T) {
	const accountCount = 40_000
	for blockSize, isBusy := range map[int]bool{10: false, 100: true} {
		w := newWorkload(workloadOptions{accountCount: accountCount, blockSize: blockSize, isUniform: true})
		builder, state := buildCheckpoint(t, w, 0)
		snapshotRecordCount := len(builder.records)
		executeBody(t, state, w.makeBody(t))
		builder.beginRecords(state)
		builder.finishRecords()
		manifest := findLastManifest(builder.records)
		opener, err := ledger.NewCheckpointOpener(w.network.Genesis, &state.Head().Header, manifest, builder.storage)
		require.NoError(t, err)
		for _, record := range builder.records[:snapshotRecordCount] {
			require.NoError(t, opener.AddSummaryRecord(record))
		}
		require.NoError(t, opener.AddIncrementSummary(builder.records[snapshotRecordCount:], 2))
		opened, _, err := opener.Finish(2, false)
		require.NoError(t, err)

		opened.SetResidentLimit(accountCount / 2)
		opened.ReadBusyAccounts(2 * accountCount)
		require.Less(t, opened.CountResidentAccounts(), 100, "the accounts exceed the resident limit")
		opened.SetResidentLimit(2 * accountCount)
		opened.ReadBusyAccounts(accountCount / 2)
		require.Equal(t, isBusy, opened.CountResidentAccounts() >= accountCount, "block size %d", blockSize)
		opened.ReadBusyAccounts(2 * accountCount)
		require.GreaterOrEqual(t, opened.CountResidentAccounts(), accountCount, "a long replay follows")
	}
}

// A damaged key hash hides its account from the index, and a damaged balance leaves it there.
func TestNothingDependsOnADamagedUnverifiedPage(t *testing.T) {
	const balanceOffset = 24 // From the start of an encoded key hash.
	w := newWorkload(workloadOptions{accountCount: 5000, blockSize: 10})
	builder, _ := buildCheckpoint(t, w, 0)
	address := w.network.Allocations[0][3000].Address
	position := bytes.Index(builder.storage.content, address.KeyHash[:])
	require.Positive(t, position)
	for name, useState := range map[string]func(*ledger.State){
		"account": func(state *ledger.State) { state.GetAccount(address) },
		"proof":   func(state *ledger.State) { state.ProveAccount(address) },
		"sum":     func(state *ledger.State) { state.SumHoldings() },
		"transaction": func(state *ledger.State) {
			transaction := *w.makeBody(t).Transactions[0]
			transaction.Sender = address
			_, _ = state.Execute(state.Head().Header.Time+1, &protocol.Body{Transactions: []*protocol.Transaction{&transaction}})
		},
		"snapshot": func(state *ledger.State) {
			snapshot := state.Snapshot()
			for index := range snapshot.CountChunks() {
				snapshot.EncodeChunk(index)
			}
		},
		"preload": func(state *ledger.State) {
			for state.NeedsPreload() {
				preload := state.BeginPreload(1)
				preload.Read()
				preload.Install()
			}
		},
	} {
		for _, offset := range []int{0, balanceOffset} {
			storage := &memoryStorage{content: slices.Clone(builder.storage.content)}
			storage.content[position+offset] ^= 1
			state, err := builder.openStorage(w.network.Genesis, storage, false)
			require.NoError(t, err)
			state.ReadAllAccounts()
			require.GreaterOrEqual(t, state.CountResidentAccounts(), 5000)
			require.ErrorIs(t, ledger.CatchUnreadableState(func() error {
				useState(state)
				return nil
			}), ledger.ErrUnreadableState, "%s with damage at offset %d", name, offset)
			require.Positive(t, storage.failureCount.Load())
		}
	}
}
