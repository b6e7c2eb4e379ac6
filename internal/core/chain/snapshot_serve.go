package chain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// A download joins a snapshot younger than snapshotReuseAge instead of taking a new one.
	snapshotReuseAge    = time.Second
	snapshotIdleTimeout = 15 * time.Second
	// maxSnapshotAge bounds the time for which a download keeps acknowledged outbox pages on disk.
	maxSnapshotAge = time.Hour

	// accountBytes is the typical size of an account in a snapshot.
	accountBytes = 112
)

// servedSnapshot is a copy of the committed state that other nodes are downloading.
type servedSnapshot struct {
	*blockstore.View
	id                uint64
	state             *ledger.Snapshot
	createdAt, usedAt time.Time
	jobCount          int           // The jobs that are reading state.
	chunkCount        atomic.Uint64 // Zero until a job has computed it.
	firstChunk        uint64        // The chunks below it have been released.
	spill             spill
	// isEnded means that another state has replaced the one that it reads. Until its jobs finish, checkpointIDs are not deleted.
	isEnded       bool
	checkpointIDs []uint64
	// requests holds the newest request of each peer that uses the snapshot. A peer uses at most one.
	requests map[peer.ID]PartRequest
}

// getFirstChunk returns the lowest chunk that a download can still need at request.
func getFirstChunk(request PartRequest) uint64 {
	switch {
	case request.Kind < PartChunk:
		return 0
	case request.Kind == PartChunk:
		return request.Index
	}
	return math.MaxInt32
}

func (s *servedSnapshot) canServe(request PartRequest) bool {
	return !s.isEnded && (request.Kind == PartHeader || request.Height == s.Tip.Header.Height) && getFirstChunk(request) >= s.firstChunk
}

// releaseServedChunks frees the records that all requesters have received, or that are spilled. No job may be running.
func (s *servedSnapshot) releaseServedChunks() {
	if len(s.spill.positions) > 0 {
		s.state.ReleaseChunksBefore(int(s.spill.getEndChunk()))
	}
	if s.spill.isStarted {
		return
	}
	lowest := uint64(math.MaxInt32)
	for _, request := range s.requests {
		lowest = min(lowest, getFirstChunk(request))
	}
	if lowest > s.firstChunk {
		s.firstChunk = lowest
		s.state.ReleaseChunksBefore(int(lowest))
	}
}

// EstimateSnapshotBytes returns the approximate size of a snapshot of the committed state. It omits the recent
// payment keys, which are a small fraction of the blocks that added them. It is safe off the loop.
func (c *Chain) EstimateSnapshotBytes() uint64 {
	committed := c.GetCommitted()
	byteCount := committed.CountAccounts() * accountBytes
	for index := range committed.Channels {
		byteCount += committed.Channels[index].CountBacklog() * outbox.EntryBytes
	}
	return byteCount
}

// ServeParts encodes the requested parts off the loop and passes them to done. A request for PartHeader takes
// a snapshot of the committed state, so the receiver has few blocks to replay afterwards, and gives up the
// requester's earlier snapshot. An interchangeable part needs no earlier request if its height is served or committed.
func (c *Chain) ServeParts(now time.Time, requester peer.ID, request PartRequest, done func(now time.Time, parts PartList, err error)) {
	var joined *servedSnapshot
	if request.IsInterchangeable() {
		if joined = c.findSnapshot(request); joined == nil && request.Height == c.GetCommitted().Header.Height {
			joined = c.selectSnapshot(now, request.Height)
		}
	}
	snapshot := joined
	for _, served := range c.served {
		// The response to a repeated request may be on its way, so the requester must keep that snapshot.
		if previous, isUsed := served.requests[requester]; joined == nil && isUsed && (request.Kind != PartHeader || request == previous) {
			snapshot = served
		} else {
			delete(served.requests, requester)
		}
	}
	if snapshot == nil && request.Kind == PartHeader {
		snapshot = c.selectSnapshot(now, request.Height)
	}
	if snapshot == nil || !snapshot.canServe(request) {
		done(now, nil, fmt.Errorf("%w: snapshot at height %d", ErrUnavailable, request.Height))
		return
	}
	snapshot.requests[requester], snapshot.usedAt = request, now
	request.Height = snapshot.Tip.Header.Height
	snapshot.jobCount++
	c.expireSnapshots(now)
	var parts PartList
	spilled := snapshot.spill
	c.startJob(func() (err error) {
		parts, err = c.encodeParts(snapshot, &spilled, request)
		return err
	}, func(now time.Time, err error) {
		snapshot.jobCount--
		c.expireSnapshots(now)
		done(now, parts, err)
	})
}

// MayTakeSnapshot reports whether serving request may take a new snapshot.
func (c *Chain) MayTakeSnapshot(request PartRequest) bool {
	return request.Kind == PartHeader || (request.Height == c.GetCommitted().Header.Height && c.findSnapshot(request) == nil)
}

// HasServedChunk reports whether first and the part that is distance parts later are chunks of a snapshot that is being served.
func (c *Chain) HasServedChunk(first PartID, distance int) bool {
	snapshot := c.findSnapshot(PartRequest{PartID: first})
	return first.Kind == PartChunk && snapshot != nil && first.Index+uint64(distance) < snapshot.chunkCount.Load()
}

// findSnapshot returns a served snapshot that has the requested part, or nil.
func (c *Chain) findSnapshot(request PartRequest) *servedSnapshot {
	if index := slices.IndexFunc(c.served, func(served *servedSnapshot) bool { return served.canServe(request) }); index >= 0 {
		return c.served[index]
	}
	return nil
}

// selectSnapshot returns a recent snapshot at or above minHeight, or nil.
func (c *Chain) selectSnapshot(now time.Time, minHeight uint64) *servedSnapshot {
	current := c.store.GetView()
	if current.Tip == nil || current.Tip.Header.Height < minHeight {
		return nil
	}
	if count := len(c.served); count > 0 {
		newest := c.served[count-1]
		isRecent := newest.Tip == current.Tip || now.Sub(newest.createdAt) < snapshotReuseAge
		if isRecent && !newest.isEnded && newest.Tip.Header.Height >= minHeight && newest.firstChunk == 0 {
			return newest
		}
	}
	if c.offLoop.isRunning {
		return nil
	}
	taken := &servedSnapshot{
		View: current, id: c.reserveID(), state: c.state.Snapshot(), createdAt: now, requests: map[peer.ID]PartRequest{},
	}
	c.served = append(c.served, taken)
	return taken
}

// endServedSnapshots must precede the replacement of the state, whose absent pages are in a checkpoint that then becomes garbage.
func (c *Chain) endServedSnapshots(now time.Time) {
	for _, snapshot := range c.served {
		snapshot.isEnded = true
		clear(snapshot.requests)
		if paged := c.accounts; paged != nil {
			snapshot.checkpointIDs = append(snapshot.checkpointIDs, paged.ID)
		}
	}
	c.expireSnapshots(now)
}

// expireSnapshots also applies Limits.PinnedRecords. Above half of it the snapshots free what they have served, and so can no
// longer be joined, and spill the rest. Above all of it the one with saved records that has been idle longest ends.
func (c *Chain) expireSnapshots(now time.Time) {
	for _, snapshot := range c.served {
		if snapshot.jobCount == 0 && (snapshot.spill.isStarted || c.countServedRecords() > c.getServedLimit()/2) {
			snapshot.releaseServedChunks()
		}
	}
	if c.countServedRecords() > c.getServedLimit() {
		holdsNothing := func(snapshot *servedSnapshot) bool { return snapshot.state.CountSavedRecords() == 0 }
		holders := slices.DeleteFunc(slices.Clone(c.served), holdsNothing)
		clear(slices.MinFunc(holders, func(first, second *servedSnapshot) int { return first.usedAt.Compare(second.usedAt) }).requests)
	}
	c.served = slices.DeleteFunc(c.served, func(snapshot *servedSnapshot) bool {
		isUnused := len(snapshot.requests) == 0 || now.Sub(snapshot.usedAt) > snapshotIdleTimeout
		isExpired := snapshot.jobCount == 0 && (isUnused || now.Sub(snapshot.createdAt) > maxSnapshotAge)
		if isExpired {
			c.releaseID(snapshot.id)
			snapshot.state.Release()
			c.deleteSpill(snapshot)
		}
		return isExpired
	})
	c.advanceSpill(now)
}

func (s *servedSnapshot) getLayout() snapshotLayout {
	return snapshotLayout{
		height: s.Tip.Header.Height, finalEpoch: s.Version.Committee.Document.Epoch,
		chunkCount: uint64(s.state.CountChunks()), channels: s.Version.Channels,
	}
}

func (c *Chain) encodeParts(snapshot *servedSnapshot, spilled *spill, request PartRequest) (parts PartList, err error) {
	layout := snapshot.getLayout()
	snapshot.chunkCount.Store(layout.chunkCount)
	var byteCount uint64
	for id, isFound := request.PartID, true; isFound && byteCount < request.MinBytes; {
		// A batch has as many chunks as cannot complete the response before the last of them.
		batch := []PartID{id}
		for id, isFound = layout.findNextPart(id); isFound && batch[0].Kind == PartChunk && id.Kind == PartChunk &&
			byteCount+uint64(len(batch))*ledger.MaxChunkBytes < request.MinBytes; id, isFound = layout.findNextPart(id) {
			batch = append(batch, id)
		}
		encoded, err := c.encodeBatch(snapshot, spilled, batch)
		if err != nil {
			return nil, err
		}
		for _, part := range encoded {
			parts, byteCount = append(parts, part), byteCount+uint64(len(part))
		}
	}
	return parts, nil
}

// encodeBatch leaves one core to the event loop. It moves a panic with ledger.ErrUnreadableState to the caller's goroutine.
func (c *Chain) encodeBatch(snapshot *servedSnapshot, spilled *spill, batch []PartID) (PartList, error) {
	parts, errs, readErrs := make(PartList, len(batch)), make([]error, len(batch)), make([]error, len(batch))
	parallel.RunIndexes(c.config.CoreCount-1, len(batch), func(index int) {
		readErrs[index] = ledger.CatchUnreadableState(func() error {
			parts[index], errs[index] = c.encodePart(snapshot, spilled, batch[index])
			return nil
		})
	})
	if err := cmp.Or(readErrs...); err != nil {
		panic(err)
	}
	return parts, cmp.Or(errs...)
}

func (c *Chain) encodePart(snapshot *servedSnapshot, spilled *spill, id PartID) ([]byte, error) {
	switch id.Kind {
	case PartHeader:
		return codec.Encode(snapshot.Tip), nil
	case PartEpoch:
		record, err := c.store.ReadEpochRecord(id.Index)
		if err != nil {
			return nil, err
		}
		return codec.Encode(record), nil
	case PartManifest:
		return snapshot.state.EncodeManifest(), nil
	case PartChunk:
		if id.Index >= uint64(snapshot.state.CountChunks()) {
			return nil, fmt.Errorf("%w: chunk %d", ErrUnavailable, id.Index)
		}
		if id.Index >= spilled.firstChunk && id.Index < spilled.getEndChunk() {
			return spilled.writer.Segments.Read(spilled.positions[id.Index-spilled.firstChunk])
		}
		return snapshot.state.EncodeChunk(int(id.Index)), nil
	default:
		return c.encodeOutboxPart(snapshot, id)
	}
}

func (c *Chain) encodeOutboxPart(snapshot *servedSnapshot, id PartID) (encoded []byte, err error) {
	if int(id.Destination) >= len(snapshot.Outboxes) {
		return nil, fmt.Errorf("%w: outbox for shard %d", ErrUnavailable, id.Destination)
	}
	box := &snapshot.Outboxes[id.Destination]
	part := outboxPart{base: box.Base}
	part.entries, part.remainder, err = box.ReadRange(c.store.NewPageReader(id.Destination), id.Index, outboxEntriesPerPart, box.GetSize())
	if err != nil {
		return nil, err
	}
	return codec.Encode(&part), nil
}
