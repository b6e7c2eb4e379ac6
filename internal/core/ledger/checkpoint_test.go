package ledger_test

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// memoryStorage is a ledger.Storage.
type memoryStorage struct {
	mutex        sync.RWMutex
	content      []byte
	failureCount atomic.Int64
}

func (s *memoryStorage) ReadAt(buffer []byte, position int64) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return bytes.NewReader(s.content).ReadAt(buffer, position)
}

func (s *memoryStorage) appendRecord(record []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.content = append(s.content, record...)
}

func (s *memoryStorage) ReportFailure(error) { s.failureCount.Add(1) }

// checkpointBuilder holds the records of a checkpoint. It encodes them as late as possible, after further blocks have executed.
type checkpointBuilder struct {
	state        *ledger.State
	records      [][]byte
	storage      *memoryStorage
	table        *ledger.PageTable
	encoder      *ledger.CheckpointEncoder
	changes      *ledger.ChangeSet // Nil if the checkpoint is plain.
	isUnfinished bool
}

// GetPosition, WriteRecord and OpenStorage implement ledger.RecordWriter.
func (b *checkpointBuilder) GetPosition() uint64 { return uint64(len(b.storage.content)) }

func (b *checkpointBuilder) WriteRecord(record []byte) error {
	b.records = append(b.records, append([]byte(nil), record...))
	b.storage.appendRecord(record)
	return nil
}

func (b *checkpointBuilder) OpenStorage() (ledger.Storage, error) { return b.storage, nil }

// encodeRecords stores the remaining records of the encoder. It can run while the state executes.
func (b *checkpointBuilder) encodeRecords() {
	for record := b.encoder.EncodeRecord(b.GetPosition()); record != nil; record = b.encoder.EncodeRecord(b.GetPosition()) {
		_ = b.WriteRecord(record)
	}
}

// finishRecords completes the checkpoint, and lets the state read from it if it is indexed.
func (b *checkpointBuilder) finishRecords() {
	if !b.isUnfinished {
		return
	}
	b.encodeRecords()
	b.isUnfinished = false
	if b.encoder.Release(); b.changes != nil {
		b.state.ExtendPageTable(b.table, b.encoder)
		b.state.UsePageTable(b.table, b.changes)
	}
}

// beginSnapshot starts a new checkpoint at the committed version of state.
func (b *checkpointBuilder) beginSnapshot(state *ledger.State) {
	b.finishRecords()
	b.changes.Release()
	*b = checkpointBuilder{state: state, storage: new(memoryStorage), isUnfinished: true}
	if !state.Committed().SupportsIncrements() {
		b.encoder = state.EncodeSnapshot()
		return
	}
	b.table, b.encoder, b.changes = ledger.NewPageTable(b.storage), state.EncodeIndexedSnapshot(), state.TrackChanges()
}

// beginRecords starts an increment at the committed version of state, or a snapshot if the checkpoint supports none.
func (b *checkpointBuilder) beginRecords(state *ledger.State) {
	if b.finishRecords(); b.changes == nil {
		b.beginSnapshot(state)
		return
	}
	b.encoder = state.EncodeIncrement(b.table, b.changes)
	b.changes.Release()
	b.changes, b.isUnfinished = state.TrackChanges(), true
}

func findLastManifest(records [][]byte) []byte {
	for _, record := range slices.Backward(records) {
		if bytes.HasPrefix(record, []byte("NLM")) {
			return record
		}
	}
	return nil
}

// openState returns the state of an indexed checkpoint, with all its accounts absent.
func (b *checkpointBuilder) openState(genesis *protocol.Genesis, shouldReadAll bool) (*ledger.State, error) {
	return b.openStorage(genesis, b.storage, shouldReadAll)
}

func (b *checkpointBuilder) openStorage(genesis *protocol.Genesis, storage ledger.Storage, shouldReadAll bool) (*ledger.State, error) {
	b.finishRecords()
	opener, err := ledger.NewCheckpointOpener(genesis, &b.encoder.Version().Header, findLastManifest(b.records), storage)
	for index := 0; err == nil && index < len(b.records); index++ {
		err = opener.AddSummaryRecord(b.records[index])
	}
	if err != nil {
		return nil, err
	}
	state, _, err := opener.Finish(2, shouldReadAll)
	return state, err
}

func (b *checkpointBuilder) loadState(t require.TestingT, genesis *protocol.Genesis, coreCount int) *ledger.State {
	b.finishRecords()
	state, err := loadRecords(genesis, &b.encoder.Version().Header, b.records, coreCount)
	require.NoError(t, err)
	return state
}

func loadRecords(genesis *protocol.Genesis, header *protocol.Header, records [][]byte, coreCount int) (*ledger.State, error) {
	loader, err := ledger.NewCheckpointLoader(genesis, header, coreCount)
	if err != nil {
		return nil, err
	}
	snapshotEnd := len(records)
	for index := len(records) - 1; index > 0; index-- {
		if bytes.HasPrefix(records[index], []byte("NLM")) {
			snapshotEnd = index
		}
	}
	for _, record := range records[snapshotEnd:] {
		if err := loader.AddIncrementRecord(record); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(records[:snapshotEnd], 1+2*coreCount) {
		if err := loader.AddSnapshotRecords(batch); err != nil {
			return nil, err
		}
	}
	return loader.Finish()
}

// buildCheckpoint returns a snapshot with incrementCount increments of one block each, and the state at its end.
func buildCheckpoint(t testing.TB, w *workload, incrementCount int) (*checkpointBuilder, *ledger.State) {
	state, builder := w.network.NewState(t, 0), new(checkpointBuilder)
	for range 1 + incrementCount {
		executeBody(t, state, w.makeBody(t))
		builder.beginRecords(state)
	}
	builder.finishRecords()
	return builder, state
}

func TestCheckpointOfSeveralSpansLoadsOnAnyNumberOfCores(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 13_000, blockSize: 600})
	builder, state := buildCheckpoint(t, w, 5)
	result, err := state.Execute(state.Head().Header.Time+1, w.makeBody(t))
	require.NoError(t, err)
	for _, coreCount := range []int{1, 4} {
		_, err := builder.loadState(t, w.network.Genesis, coreCount).Replay(result.Block)
		require.NoError(t, err)
	}
}

func TestAlteredCheckpointIsRefusedOrYieldsTheSameState(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 400, blockSize: 10})
	builder, state := buildCheckpoint(t, w, 2)
	encodeState := func(state *ledger.State) [][]byte {
		encoded := checkpointBuilder{encoder: state.EncodeSnapshot(), storage: new(memoryStorage), isUnfinished: true}
		encoded.finishRecords()
		return encoded.records
	}
	expected, refusedCount := encodeState(state), 0
	// A later increment can overwrite the altered part, which then does no harm.
	checkRecords := func(records [][]byte) {
		if loaded, err := loadRecords(w.network.Genesis, &state.Committed().Header, records, 1); err != nil {
			require.ErrorIs(t, err, ledger.ErrInvalidSnapshot)
			refusedCount++
		} else {
			require.Equal(t, expected, encodeState(loaded))
		}
	}
	for index, record := range builder.records {
		checkRecords(slices.Delete(slices.Clone(builder.records), index, index+1))
		checkRecords(builder.records[:index])
		for offset := 0; offset < len(record); offset += 1 + offset/4 {
			record[offset] ^= 0x11
			checkRecords(builder.records)
			record[offset] ^= 0x11
		}
	}
	require.Greater(t, refusedCount, 10*len(builder.records))
}

// BenchmarkLoadCheckpoint loads 1,875,000 accounts with the increments of 600,000 transfers.
func BenchmarkLoadCheckpoint(b *testing.B) {
	w := newWorkload(workloadOptions{accountCount: 1_875_000, blockSize: 8000})
	builder, _ := buildCheckpoint(b, w, 75)
	for b.Loop() {
		builder.loadState(b, w.network.Genesis, runtime.GOMAXPROCS(0))
	}
}
