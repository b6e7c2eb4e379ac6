package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// CheckpointLoader reads a whole checkpoint into memory. It takes the increments first and then the snapshot, so that it can
// decode and update each span while that is in the processor's cache. Unlike a Restorer, it verifies only the final state.
// Errors in the records wrap ErrInvalidSnapshot.
type CheckpointLoader struct {
	checkpointDecoder
	coreCount int

	increments [][]byte // Their records of accounts, until snapshot is set.
	snapshot   *manifest
	nextChunk  int // The index in snapshot.chunks of the next record.

	store    recordstore.Store
	spans    []pendingSpan
	nextSpan int // The spans below it are in store.
}

// pendingSpan holds the records that write to one span, in order.
type pendingSpan struct {
	chunks      [][]byte
	descriptors []*chunkDescriptor // Of chunks.
	increments  [][]byte
}

// NewCheckpointLoader returns a loader of the state at trustedHeader that uses at most coreCount cores.
func NewCheckpointLoader(genesis *protocol.Genesis, trustedHeader *protocol.Header, coreCount int) (*CheckpointLoader, error) {
	decoder := checkpointDecoder{genesis: genesis, header: *trustedHeader}
	return &CheckpointLoader{checkpointDecoder: decoder, coreCount: coreCount}, validateHeader(genesis, trustedHeader)
}

// AddIncrementRecord retains the next record of the increments. All must precede AddSnapshotRecords.
func (l *CheckpointLoader) AddIncrementRecord(record []byte) error {
	switch {
	case l.newest == nil || hasDomain(record, tagManifest):
		decoded, err := l.decodeManifest(record)
		if err == nil {
			l.setNewestManifest(decoded)
		}
		return l.wrapError(err)
	case hasDomain(record, recentkeys.TagSegment):
		l.addKeySegment(record)
		return nil
	case !hasDomain(record, checkpointio.TagModifiedRecords):
		return nil
	}
	l.increments = append(l.increments, record)
	return nil
}

// beginSnapshot decodes the snapshot's manifest, sizes the state by the newest one, and distributes the increments among the spans.
func (l *CheckpointLoader) beginSnapshot(record []byte) (err error) {
	if l.snapshot, err = l.decodeManifest(record); err != nil {
		return err
	} else if l.newest == nil {
		l.setNewestManifest(l.snapshot)
	}
	size := l.newest.version.CountRecords()
	l.store, l.spans = recordstore.Store{Shard: l.header.Shard, Size: size}, make([]pendingSpan, (size+spanSize-1)/spanSize)
	if frontier, err := l.snapshot.assignChunkOffsets(); err != nil || frontier.CountRecords() > size {
		return errors.Join(fmt.Errorf("its chunks do not fit a state of %d records", size), err)
	}
	for _, increment := range l.increments {
		var modified modifiedRecords
		if err := codec.Decode(increment, &modified); err != nil {
			return err
		} else if modified.span >= uint64(len(l.spans)) {
			return fmt.Errorf("span %d is outside the state of %d records", modified.span, size)
		}
		l.spans[modified.span].increments = append(l.spans[modified.span].increments, increment)
	}
	l.increments = nil
	return nil
}

// AddSnapshotRecords reads the next records of the snapshot, and retains some.
func (l *CheckpointLoader) AddSnapshotRecords(records [][]byte) error {
	endSpan := l.nextSpan
	for _, record := range records {
		switch {
		case l.snapshot == nil:
			if err := l.beginSnapshot(record); err != nil {
				return l.wrapError(err)
			}
		case l.nextChunk < len(l.snapshot.chunks) && !hasDomain(record, checkpointio.TagOrderEntries):
			descriptor := &l.snapshot.chunks[l.nextChunk]
			span := &l.spans[descriptor.firstIndex/spanSize]
			span.chunks, span.descriptors = append(span.chunks, record), append(span.descriptors, descriptor)
			endSpan = (descriptor.firstIndex + 1<<descriptor.level) / spanSize
			l.nextChunk++
		case hasDomain(record, recentkeys.TagSegment):
			l.addKeySegment(record)
		}
	}
	return l.loadSpans(endSpan)
}

// loadSpans loads the spans up to endSpan. They share no page, so they load concurrently. The pages are allocated this late
// so that they reuse the memory of the records that have been decoded.
func (l *CheckpointLoader) loadSpans(endSpan int) error {
	l.store.AllocatePages(min(l.store.Size, endSpan*spanSize))
	firstSpan, errs := l.nextSpan, make([]error, endSpan-l.nextSpan)
	l.nextSpan = endSpan
	parallel.RunIndexes(l.coreCount, len(errs), func(index int) { errs[index] = l.loadSpan(firstSpan + index) })
	return l.wrapError(cmp.Or(errs...))
}

func (l *CheckpointLoader) loadSpan(span int) error {
	pending := l.spans[span]
	l.spans[span] = pendingSpan{}
	for index, record := range pending.chunks {
		if err := codec.Decode(record, &chunk{&l.store, l.snapshot.version.Layout, pending.descriptors[index]}); err != nil {
			return err
		}
	}
	for _, record := range pending.increments {
		if err := codec.Decode(record, &modifiedRecords{store: &l.store}); err != nil {
			return err
		}
	}
	return nil
}

// Finish verifies the state against the trusted header, and returns it. The loader must not be used afterwards.
func (l *CheckpointLoader) Finish() (*State, error) {
	if l.snapshot == nil || l.store.Size == 0 {
		return nil, l.wrapError(errors.New("it has no snapshot"))
	}
	if err := l.loadSpans(len(l.spans)); err != nil {
		return nil, err
	}
	return l.buildState(l.coreCount, func() (*accounts.Table, error) {
		return accounts.NewTable(l.store, l.newest.version.Layout, l.coreCount), nil
	})
}
