package ledger_test

import (
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func listSnapshotParts(snapshot *ledger.Snapshot) [][]byte {
	defer snapshot.Release()
	parts := [][]byte{snapshot.EncodeManifest()}
	for index := range snapshot.CountChunks() {
		parts = append(parts, snapshot.EncodeChunk(index))
	}
	return parts
}

func TestPagedStateEqualsAResidentOne(t *testing.T) {
	for _, options := range []workloadOptions{
		{accountCount: 9000, blockSize: 100, crossShardShare: 0.2, recentKeyCount: 300},
		// The unused nonces of 40 senders split the first span into several chunks.
		{accountCount: 9000, blockSize: 400, senderCount: 40, nonceStride: 2},
	} {
		w := newWorkload(options)
		resident, paged, builder := w.network.NewState(t, 0), w.network.NewState(t, 0), new(checkpointBuilder)
		paged.SetReaderCount(4)
		for round := range 40 {
			// Each checkpoint starts below a speculative block, which is then rolled back and executed again.
			body := w.makeBody(t)
			_, err := paged.Execute(paged.Head().Header.Time+2, body)
			require.NoError(t, err)
			if round%9 == 1 {
				builder.beginSnapshot(paged)
			} else if round%2 == 1 {
				builder.beginRecords(paged)
			}
			expected, actual := resident.Snapshot(), paged.Snapshot()
			paged.SetResidentLimit(1)
			paged.Rollback()
			executeBody(t, resident, body)
			executeBody(t, paged, body)
			require.Equal(t, resident.Head().Hash, paged.Head().Hash)
			paged.SetResidentLimit(1)
			require.Equal(t, listSnapshotParts(expected), listSnapshotParts(actual), "round %d", round)
			for _, allocations := range w.network.Allocations {
				address := allocations[200*round].Address
				address.Shard, address.KeyHash[0] = 0, address.KeyHash[0]+byte(address.Shard) // The second one has no account.
				require.Equal(t, resident.ProveAccount(address), paged.ProveAccount(address))
			}
		}
		builder.beginRecords(paged)
		opened, err := builder.openState(w.network.Genesis, true)
		require.NoError(t, err)
		for _, state := range []*ledger.State{paged, opened} {
			state.SetResidentLimit(1)
			require.Less(t, state.CountResidentAccounts()-state.GetResidentWeight(), 64)
			require.Equal(t, listSnapshotParts(resident.Snapshot()), listSnapshotParts(state.Snapshot()))
			require.Equal(t, resident.SumHoldings(), state.SumHoldings())
		}
	}
}

func TestDamagedStorageGivesNoWrongResponse(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 200, blockSize: 10})
	builder, expected := buildCheckpoint(t, w, 2)
	expectedParts, storage := listSnapshotParts(expected.Snapshot()), builder.storage
	readAccounts := func(state *ledger.State) {
		for _, allocation := range w.network.Allocations[0] {
			expectedAccount, _ := expected.GetAccount(allocation.Address)
			account, _ := state.GetAccount(allocation.Address)
			require.Equal(t, expectedAccount, account)
		}
	}
	readSnapshot := func(state *ledger.State) { require.Equal(t, expectedParts, listSnapshotParts(state.Snapshot())) }
	checkDamage := func(position int, readState func(*ledger.State)) {
		state, err := builder.openState(w.network.Genesis, false)
		require.NoError(t, err)
		storage.content[position] ^= 0x11
		defer func() {
			if failure := recover(); failure != nil {
				require.ErrorIs(t, failure.(error), ledger.ErrUnreadableState)
				_, err := builder.openState(w.network.Genesis, true)
				require.ErrorIs(t, err, ledger.ErrInvalidSnapshot)
			}
			storage.content[position] ^= 0x11
		}()
		readState(state)
	}
	const stride = 67
	for position := 0; position < len(storage.content); position += stride {
		checkDamage(position, readAccounts)
		checkDamage(position, readSnapshot)
	}
	require.Greater(t, int(storage.failureCount.Load()), len(storage.content)/stride/2)
}

// countingStorage counts its reads, and fails those of more than maxReadBytes.
type countingStorage struct {
	*memoryStorage
	readCount, maxReadBytes int
}

func (s *countingStorage) ReadAt(buffer []byte, position int64) (int, error) {
	if s.readCount++; len(buffer) > s.maxReadBytes {
		return 0, io.ErrUnexpectedEOF
	}
	return s.memoryStorage.ReadAt(buffer, position)
}

func TestFirstBlockAfterAStartReadsEachIncrementOnce(t *testing.T) {
	const accountCount, incrementCount, pageCount = 16_000, 40, 500
	w := newWorkload(workloadOptions{accountCount: accountCount, blockSize: 200})
	builder, resident := buildCheckpoint(t, w, incrementCount)
	result, err := resident.Execute(resident.Head().Header.Time+1, w.makeBody(t))
	require.NoError(t, err)
	replayBlock := func(maxReadBytes int) (readCount int) {
		storage := &countingStorage{memoryStorage: builder.storage, maxReadBytes: maxReadBytes}
		state, err := builder.openStorage(w.network.Genesis, storage, false)
		require.NoError(t, err)
		_, err = state.Replay(result.Block)
		require.NoError(t, err)
		return storage.readCount
	}
	readCount := replayBlock(math.MaxInt)
	require.Less(t, readCount, 2*pageCount+4*incrementCount, "a page needs its address and its extent in the snapshot")

	separateCount := replayBlock(5000)
	require.Greater(t, separateCount, readCount+pageCount, "each extent of a merged read that failed is read by itself")
	require.Zero(t, builder.storage.failureCount.Load())
}

func TestReadsOfAnAbsentAccountAreBoundedAfterAnyNumberOfIncrements(t *testing.T) {
	for residentLimit, maxExtentCount := range map[int]int{1: 3, math.MaxInt32: 8} {
		w := newWorkload(workloadOptions{accountCount: 3000, blockSize: 60})
		builder, state := buildCheckpoint(t, w, 0)
		state.SetResidentLimit(residentLimit)
		for range 100 {
			executeBody(t, state, w.makeBody(t))
			builder.beginRecords(state)
		}
		storage := &countingStorage{memoryStorage: builder.storage, maxReadBytes: math.MaxInt}
		opened, err := builder.openStorage(w.network.Genesis, storage, false)
		require.NoError(t, err)
		for _, allocation := range w.network.Allocations[0] {
			storage.readCount = 0
			expected, _ := state.GetAccount(allocation.Address)
			account, _ := opened.GetAccount(allocation.Address)
			require.Equal(t, expected, account)
			require.LessOrEqual(t, storage.readCount, 2+maxExtentCount, "an address is in one block of the order, or at its end")
		}
	}
}

func TestPagedCheckpointOfVersion4ContinuesInVersion5(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 9000, blockSize: 100, version: protocol.Version4})
	builder, resident := buildCheckpoint(t, w, 3)
	w.version = protocol.Version5
	for range 3 { // The first increment holds the new roots of all pages.
		paged, err := builder.openState(w.network.Genesis, true)
		require.NoError(t, err)
		paged.SetResidentLimit(100)
		paged.PrepareMigration()
		require.Less(t, paged.CountResidentAccounts(), 200)
		body := w.makeBody(t)
		executeBody(t, paged, body)
		executeBody(t, resident, body)
		require.Equal(t, listSnapshotParts(resident.Snapshot()), listSnapshotParts(paged.Snapshot()))
		builder.beginRecords(resident)
	}
	require.Equal(t, resident.Head().Hash, builder.loadState(t, w.network.Genesis, 2).Head().Hash)
}
