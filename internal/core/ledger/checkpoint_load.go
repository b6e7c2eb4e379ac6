package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// CheckpointLoader reads a whole checkpoint into memory. It takes the increments first and then the snapshot, so that it can
// decode, update and hash each span while that is in the processor's cache. Unlike a Restorer, it verifies only the final state.
// Errors in the records wrap ErrInvalidSnapshot.
type CheckpointLoader struct {
	checkpointDecoder
	coreCount int

	snapshot  *manifest
	nextChunk int // The index in snapshot.chunks of the next record.

	store    recordstore.Store
	spans    []pendingSpan
	nextSpan int // The spans below it are in store, leaves and prefixes.
	leaves   []protocol.Hash
	prefixes []uint64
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
	var modified modifiedRecords
	if err := codec.Decode(record, &modified); err != nil {
		return l.wrapError(err)
	}
	if modified.span >= uint64(len(l.spans)) {
		return l.wrapError(fmt.Errorf("span %d is outside the state of %d records", modified.span, l.store.Size))
	}
	l.spans[modified.span].increments = append(l.spans[modified.span].increments, record)
	return nil
}

// AddSnapshotRecords reads the next records of the snapshot, and retains some.
func (l *CheckpointLoader) AddSnapshotRecords(records [][]byte) (err error) {
	endSpan := l.nextSpan
	for _, record := range records {
		switch {
		case l.snapshot == nil:
			if l.snapshot, err = l.decodeManifest(record); err != nil {
				return l.wrapError(err)
			} else if l.newest == nil {
				l.setNewestManifest(l.snapshot)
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

// decodeManifest sizes the state by the version of the first manifest that it decodes.
func (l *CheckpointLoader) decodeManifest(record []byte) (*manifest, error) {
	decoded := &manifest{version: Version{Header: l.header}}
	if err := codec.Decode(record, decoded); err != nil {
		return nil, err
	}
	if size := decoded.version.CountRecords(); l.spans == nil {
		l.store = recordstore.Store{Shard: l.header.Shard, IsBlinded: !decoded.version.IsVersion1(), Size: size}
		l.spans, l.leaves, l.prefixes = make([]pendingSpan, (size+spanSize-1)/spanSize), make([]protocol.Hash, size), make([]uint64, size)
	}
	if frontier, err := decoded.placeChunks(); err != nil || frontier.Size > uint64(l.store.Size) {
		return nil, errors.Join(fmt.Errorf("its chunks do not fit a state of %d records", l.store.Size), err)
	}
	return decoded, nil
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
		if err := codec.Decode(record, &chunk{&l.store, pending.descriptors[index]}); err != nil {
			return err
		}
	}
	for _, record := range pending.increments {
		if err := codec.Decode(record, &modifiedRecords{store: &l.store}); err != nil {
			return err
		}
	}
	begin, end := span*spanSize, min(l.store.Size, (span+1)*spanSize)
	l.store.HashRange(l.leaves[begin:end], begin)
	l.store.ComputePrefixes(l.prefixes[begin:end], begin)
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
		return accounts.NewTable(l.store, l.leaves, l.coreCount,
			func() []addressorder.Entry { return addressorder.SortPrefixes(l.prefixes, l.coreCount) }), nil
	})
}
