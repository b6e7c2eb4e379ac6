package checkpoint

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

func TestSecondStateLoadsAPlainCheckpointExactlyIfItsAccountsFit(t *testing.T) {
	const accountCount = MinRecordLimit + 100 // The state tree has three leaves for each account.
	network := ledgertest.NewNetwork(ledgertest.Options{})
	allocations := make(protocol.Allocations, accountCount)
	for index := copy(allocations, network.Allocations[0]); index < accountCount; index++ {
		binary.BigEndian.PutUint64(allocations[index].Address.KeyHash[:], uint64(index))
	}
	network.Allocations[0], network.Genesis.Shards[0].AllocationsHash = allocations, protocol.HashValue(&allocations)
	reference := network.NewChain(t, 0)
	reference.AppendTransactions()

	limitBytes := uint64(reservedMemoryBytes + 2*accountCount*(BytesPerResidentAccount+absentAccountBytes))
	checkpoints := NewStore(Config{
		FS: storetest.NewDisk(), Directory: "data", ScratchDirectory: "scratch", Genesis: network.Genesis, ResidentAccounts: accountCount,
		IsClosed: func() bool { return false }, GetMemoryLimit: func() uint64 { return limitBytes },
		CountAccounts: func() uint64 { return accountCount },
	})
	stored, err := (&Job{Store: checkpoints, ID: 1, Encoder: reference.State.EncodeSnapshot()}).WriteAll()
	require.NoError(t, err)
	state, err := checkpoints.LoadSecondState(stored)
	require.NoError(t, err)
	require.Equal(t, accountCount, state.CountResidentAccounts())
	state.Close()

	limitBytes = reservedMemoryBytes + accountCount*BytesPerLoadedAccount
	_, err = checkpoints.LoadSecondState(stored)
	require.ErrorIs(t, err, ErrMemoryLimit)

	require.NoError(t, checkpoints.config.FS.RemoveAll(checkpoints.GetPath(stored.ID)))
	_, err = checkpoints.LoadSecondState(stored)
	require.ErrorIs(t, err, store.ErrDamaged)
}
