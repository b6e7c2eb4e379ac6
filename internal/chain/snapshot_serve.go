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

// ServePart encodes a part off the loop and passes it to done. A request for PartHeader takes a
// snapshot of the committed state, so the receiver has few blocks to replay afterwards.
func (c *Chain) ServePart(now time.Time, id PartID, done func(part []byte, err error)) {
	if id.Kind == PartHeader {
		id.Height = c.selectSnapshot(now, id.Height)
	}
	index := slices.IndexFunc(c.served, func(snapshot *servedSnapshot) bool { return snapshot.tip.Header.Height == id.Height })
	if index < 0 {
		done(nil, fmt.Errorf("%w: snapshot at height %d", ErrUnavailable, id.Height))
		return
	}
	snapshot := c.served[index]
	snapshot.usedAt = now
	snapshot.jobCount++
	var part []byte
	c.startJob(func() (err error) {
		part, err = c.encodePart(snapshot, id)
		return err
	}, func(_ time.Time, err error) {
		snapshot.jobCount--
		done(part, err)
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

func (c *Chain) encodePart(snapshot *servedSnapshot, id PartID) ([]byte, error) {
	switch id.Kind {
	case PartHeader:
		return codec.Encode(snapshot.tip), nil
	case PartEpochs:
		var part epochsPart
		for epoch := id.Index; epoch < snapshot.version.Committee.Document.Epoch && len(part) < epochsPerPart; epoch++ {
			record, err := c.readEpochRecord(epoch)
			if err != nil {
				return nil, err
			}
			part = append(part, *record)
		}
		return codec.Encode(&part), nil
	case PartManifest:
		return snapshot.state.EncodeManifest(), nil
	case PartChunks:
		var part chunksPart
		for index := id.Index; index < uint64(snapshot.state.CountChunks()) && len(part) < chunksPerPart; index++ {
			part = append(part, snapshot.state.EncodeChunk(int(index)))
		}
		return codec.Encode(&part), nil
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
