package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxServedSnapshots bounds the snapshots for which each block saves the records that it modifies.
	maxServedSnapshots = 2
	// A download joins a snapshot younger than snapshotReuseAge instead of taking a new one.
	snapshotReuseAge = 3 * time.Second
	// An unused snapshot is dropped after snapshotIdleTimeout, or after snapshotEvictionTimeout to make room.
	snapshotIdleTimeout     = 15 * time.Second
	snapshotEvictionTimeout = 2 * time.Second
	// maxSnapshotAge bounds the time for which a download keeps acknowledged outbox pages on disk.
	maxSnapshotAge = time.Hour
)

// servedSnapshot is a copy of the committed state that other nodes are downloading.
type servedSnapshot struct {
	*view
	id                uint64
	state             *ledger.Snapshot
	createdAt, usedAt time.Time
	jobCount          int // The jobs that are reading state.
}

// ServeParts encodes the requested parts off the loop and passes them to done. A request for PartHeader takes
// a snapshot of the committed state, so the receiver has few blocks to replay afterwards.
func (c *Chain) ServeParts(now time.Time, request PartRequest, done func(parts PartList, err error)) {
	if request.Kind == PartHeader {
		request.Height = c.selectSnapshot(now, request.Height)
	}
	index := slices.IndexFunc(c.served, func(snapshot *servedSnapshot) bool { return snapshot.tip.Header.Height == request.Height })
	if index < 0 {
		done(nil, fmt.Errorf("%w: snapshot at height %d", ErrUnavailable, request.Height))
		return
	}
	snapshot := c.served[index]
	snapshot.usedAt = now
	snapshot.jobCount++
	var parts PartList
	c.startJob(func() (err error) {
		parts, err = c.encodeParts(snapshot, request)
		return err
	}, func(_ time.Time, err error) {
		snapshot.jobCount--
		done(parts, err)
	})
}

// selectSnapshot returns the height of a served snapshot at or above minHeight, or zero.
func (c *Chain) selectSnapshot(now time.Time, minHeight uint64) uint64 {
	current := c.view.Load()
	if current.tip == nil || current.tip.Header.Height < minHeight {
		return 0
	}
	if len(c.served) == maxServedSnapshots {
		c.expireSnapshots(now, snapshotEvictionTimeout)
	}
	if count := len(c.served); count > 0 {
		newest := c.served[count-1]
		isReusable := count == maxServedSnapshots || newest.tip == current.tip || now.Sub(newest.createdAt) < snapshotReuseAge
		if height := newest.tip.Header.Height; isReusable && height >= minHeight {
			return height
		} else if count == maxServedSnapshots {
			return 0
		}
	}
	c.served = append(c.served, &servedSnapshot{view: current, id: c.reserveID(), state: c.state.Snapshot(), createdAt: now})
	return current.tip.Header.Height
}

func (c *Chain) expireSnapshots(now time.Time, idleTimeout time.Duration) {
	c.served = slices.DeleteFunc(c.served, func(snapshot *servedSnapshot) bool {
		isExpired := snapshot.jobCount == 0 && (now.Sub(snapshot.usedAt) > idleTimeout || now.Sub(snapshot.createdAt) > maxSnapshotAge)
		if isExpired {
			c.releaseID(snapshot.id)
			snapshot.state.Release()
		}
		return isExpired
	})
}

func (c *Chain) encodeParts(snapshot *servedSnapshot, request PartRequest) (parts PartList, err error) {
	layout := snapshotLayout{
		height: request.Height, finalEpoch: snapshot.version.Committee.Document.Epoch,
		chunkCount: uint64(snapshot.state.CountChunks()), channels: snapshot.version.Channels,
	}
	var byteCount uint64
	for id, isFound := request.PartID, true; isFound && byteCount < request.MinBytes; id, isFound = layout.findNextPart(id) {
		part, err := c.encodePart(snapshot, id)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
		byteCount += uint64(len(part))
	}
	return parts, nil
}

func (c *Chain) encodePart(snapshot *servedSnapshot, id PartID) ([]byte, error) {
	switch id.Kind {
	case PartHeader:
		return codec.Encode(snapshot.tip), nil
	case PartEpoch:
		record, err := c.readEpochRecord(id.Index)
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
		return snapshot.state.EncodeChunk(int(id.Index)), nil
	default:
		return c.encodeOutboxPart(snapshot, id)
	}
}

func (c *Chain) encodeOutboxPart(snapshot *servedSnapshot, id PartID) (encoded []byte, err error) {
	if int(id.Destination) >= len(snapshot.outboxes) {
		return nil, fmt.Errorf("%w: outbox for shard %d", ErrUnavailable, id.Destination)
	}
	box := &snapshot.outboxes[id.Destination]
	part := outboxPart{base: box.base}
	if part.entries, part.remainder, err = box.readRange(c.files.outbox, id.Index, outboxEntriesPerPart, box.getSize()); err != nil {
		return nil, c.checkRead(err)
	}
	return codec.Encode(&part), nil
}
