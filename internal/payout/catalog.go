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

// runRecord states that a run of a batch began to pay.
type runRecord struct {
	batchName string
	time      protocol.Timestamp
}

func (r *runRecord) Code(c *codec.Codec) {
	c.Tag(tagRun)
	c.String(&r.batchName, maxBatchNameBytes)
	r.time.Code(c)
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

func (c *catalog) appendRun(batchName string) error {
	_, err := c.log.Append(&runRecord{batchName, protocol.NewTimestamp(time.Now())})
	return errors.Join(err, c.log.Sync())
}

// listBatchesSince returns the names of the batches that have run since start, the newest first.
func (c *catalog) listBatchesSince(start protocol.Timestamp) (batchNames []string) {
	isListed := map[string]bool{}
	for _, run := range slices.Backward(c.runs) {
		if run.time >= start && !isListed[run.batchName] {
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
			var states stateRecord
			if err := codec.Decode(record, &states); err != nil {
				return err
			}
			for index := range states {
				visitState(&states[index])
			}
			return nil
		})
	if err != nil {
		return nil, fmt.Errorf("read the journal of batch %q: %w", batchName, err)
	}
	return log, nil
}
