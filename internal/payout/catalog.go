package payout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxBatchNameBytes = 4096
	segmentBytes      = 64 << 20
)

var tagRun = codec.Tag{Domain: "PS", Version: 1}

type runEvent uint8

const (
	// eventStartWithoutKeys is the only event of version 1: a run began to pay under nonces.
	eventStartWithoutKeys runEvent = iota
	eventStart                     // A run began to pay.
	eventFinish                    // A run reported every row as settled.
	eventImport                    // The ledger has the keys of all the batches above. The record names no batch.
)

// runRecord is one event in the catalog. A program that pays under nonces cannot read the events of version 2,
// so it refuses a directory that has any.
type runRecord struct {
	batchName string
	time      protocol.Timestamp
	event     runEvent
}

func (r *runRecord) Code(c *codec.Codec) {
	hasEvent := c.ExtensibleTag(tagRun, r.event != eventStartWithoutKeys)
	c.String(&r.batchName, maxBatchNameBytes)
	r.time.Code(c)
	if hasEvent {
		if c.Uint8((*uint8)(&r.event)); r.event < eventStart || r.event > eventImport {
			c.Failf("event is %d, expected %d to %d", r.event, eventStart, eventImport)
		}
	}
}

// catalog is the directory of one account's batches: a log of their runs, and a journal and an index for each.
type catalog struct {
	fileSystem vfs.FS
	directory  string
	log        *store.Segments
	runs       []runRecord // Oldest first.
}

func openCatalog(fileSystem vfs.FS, directory string) (_ *catalog, err error) {
	c := &catalog{fileSystem: fileSystem, directory: directory}
	c.log, err = store.OpenSegments(fileSystem, fileSystem.PathJoin(directory, "runs"),
		segmentBytes, 0, func(_ store.Position, record []byte) error {
			var run runRecord
			err := codec.Decode(record, &run)
			c.runs = append(c.runs, run)
			return err
		})
	if err != nil {
		return nil, fmt.Errorf("read the list of batches in %s: %w", directory, err)
	}
	return c, nil
}

func (c *catalog) appendEvent(batchName string, event runEvent) error {
	run := runRecord{batchName, protocol.NewTimestamp(time.Now()), event}
	c.runs = append(c.runs, run)
	_, err := c.log.Append(&run)
	return errors.Join(err, c.log.Sync())
}

// needsImport reports whether the catalog has batches of version 1 whose keys the ledger may lack.
func (c *catalog) needsImport() bool {
	return len(c.runs) > 0 && c.runs[len(c.runs)-1].event == eventStartWithoutKeys
}

// findLastEvent returns the newest record of any batch whose name isSelected accepts.
func (c *catalog) findLastEvent(isSelected func(batchName string) bool) (_ runRecord, isFound bool) {
	for _, run := range slices.Backward(c.runs) {
		if isSelected(run.batchName) {
			return run, true
		}
	}
	return runRecord{}, false
}

// listBatchesSince returns the names of the batches that have run since start, the newest first.
func (c *catalog) listBatchesSince(start protocol.Timestamp) (batchNames []string) {
	isListed := map[string]bool{}
	for _, run := range slices.Backward(c.runs) {
		if run.event != eventImport && run.time >= start && !isListed[run.batchName] {
			isListed[run.batchName] = true
			batchNames = append(batchNames, run.batchName)
		}
	}
	return batchNames
}

func (c *catalog) buildPath(prefix, batchName string) string {
	digest := sha256.Sum256([]byte(batchName))
	return c.fileSystem.PathJoin(c.directory, fmt.Sprintf("%s-%x", prefix, digest[:16]))
}

// openJournalLog calls visitState for each state in the journal of batchName, oldest first.
func (c *catalog) openJournalLog(batchName string, visitState func(*RowState)) (*store.Segments, error) {
	log, err := store.OpenSegments(c.fileSystem, c.buildPath("journal", batchName),
		segmentBytes, 0, func(_ store.Position, record []byte) error {
			var decoded stateRecord
			if err := codec.Decode(record, &decoded); err != nil {
				return err
			}
			for index := range decoded.states {
				visitState(decoded.getState(index))
			}
			return nil
		})
	if err != nil {
		return nil, fmt.Errorf("read the journal of batch %q: %w", batchName, err)
	}
	return log, nil
}
