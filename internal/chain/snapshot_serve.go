package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxServedSnapshots bounds the copies of the state that downloads keep in memory.
	maxServedSnapshots = 2
	// A download joins a snapshot younger than snapshotReuseAge instead of taking a new one.
	snapshotReuseAge    = 3 * time.Second
	snapshotIdleTimeout = 15 * time.Second
)

// servedSnapshot is a copy of the committed state that other nodes are downloading.
type servedSnapshot struct {
	*view
	id                uint64
	state             *ledger.Snapshot
	createdAt, usedAt time.Time
}

// ServePart encodes a part off the loop and passes it to done. A request for PartHeader takes a
// snapshot of the committed state, so the receiver has few blocks to replay afterwards.
func (c *Chain) ServePart(now time.Time, id PartID, done func(part []byte, err error)) {
	if id.Kind == PartHeader && c.Tip() != nil {
		id.Height = c.selectSnapshot(now).tip.Header.Height
	}
	index := slices.IndexFunc(c.served, func(snapshot *servedSnapshot) bool { return snapshot.tip.Header.Height == id.Height })
	if index < 0 {
		done(nil, fmt.Errorf("%w: snapshot at height %d", ErrUnavailable, id.Height))
		return
	}
	snapshot := c.served[index]
	snapshot.usedAt = now
	var part []byte
	c.startJob(func() (err error) {
		part, err = c.encodePart(snapshot, id)
		return err
	}, func(_ time.Time, err error) { done(part, err) })
}

func (c *Chain) selectSnapshot(now time.Time) *servedSnapshot {
	if count := len(c.served); count > 0 {
		if newest := c.served[count-1]; count == maxServedSnapshots || newest.tip == c.Tip() || now.Sub(newest.createdAt) < snapshotReuseAge {
			return newest
		}
	}
	snapshot := &servedSnapshot{view: c.view.Load(), id: c.reserveID(), state: c.state.Snapshot(), createdAt: now}
	c.served = append(c.served, snapshot)
	return snapshot
}

func (c *Chain) expireSnapshots(now time.Time) {
	c.served = slices.DeleteFunc(c.served, func(snapshot *servedSnapshot) bool {
		isExpired := now.Sub(snapshot.usedAt) > snapshotIdleTimeout
		if isExpired {
			c.releaseID(snapshot.id)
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
