package payout

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxBatchNameBytes = 4096

// opaqueNamePrefix precedes an absolute path that is a batch's whole name. No command-line argument can contain it.
const opaqueNamePrefix = "\x00"

// getJournalName returns the name under which the catalog has the journal of batchName. Versions 1 and 2 used absolute paths
// for journals of the batch that has the path's last element as its name.
func getJournalName(batchName string) string {
	if filepath.IsAbs(batchName) {
		return opaqueNamePrefix + batchName
	}
	return batchName
}

// getBatchName returns the name from which the keys of the rows in the journal journalName are derived.
func getBatchName(journalName string) string {
	if filepath.IsAbs(journalName) {
		return filepath.Base(journalName)
	}
	return strings.TrimPrefix(journalName, opaqueNamePrefix)
}

var tagRun = codec.Tag{Domain: "PS", Version: 1}

type runEvent uint8

const (
	// eventStartWithoutKeys is the only event of version 1: a run began to pay under nonces.
	eventStartWithoutKeys runEvent = iota
	eventStart                     // A run began to pay.
	eventFinish                    // A run reported every row as settled.
	eventImport                    // The ledger has the keys of all the batches above. The record names no batch.
	eventCommit                    // The ledger has the batch's commitment. Only version 3 has this event.
)

// runRecord is one event in the catalog. A program cannot read the events of a later version, so it refuses a directory that has any.
type runRecord struct {
	journalName string
	time        protocol.Timestamp // In an eventCommit, version 4 stores the block time of the commitment.
	event       runEvent
	commitment  commitment // Of an eventCommit.
}

func (r *runRecord) Code(c *codec.Codec) {
	hasEvent := c.ExtensibleTag(tagRun, r.event != eventStartWithoutKeys)
	c.String(&r.journalName, len(opaqueNamePrefix)+maxBatchNameBytes)
	r.time.Code(c)
	if hasEvent {
		if c.Uint8((*uint8)(&r.event)); r.event < eventStart || r.event > eventCommit {
			c.Failf("event is %d, expected %d to %d", r.event, eventStart, eventCommit)
		}
	}
	if r.event == eventCommit {
		c.String(&r.commitment.reference, protocol.MaxReferenceBytes)
		c.Varint(&r.commitment.fee)
	}
}

// catalog is the directory of one account's batches: a log of their runs, and a journal and an index for each.
type catalog struct {
	store journalstore.Store
	log   journalstore.Log
	runs  []runRecord // Oldest first.
}

func openCatalog(store journalstore.Store) (_ *catalog, err error) {
	c := &catalog{store: store}
	c.log, err = store.OpenLog("runs", func(record []byte) error {
		var run runRecord
		err := codec.Decode(record, &run)
		c.runs = append(c.runs, run)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the list of batches: %w", err)
	}
	return c, nil
}

// appendRun durably appends run, with the current time unless it has one.
func (c *catalog) appendRun(run runRecord) error {
	run.time = cmp.Or(run.time, protocol.NewTimestamp(time.Now()))
	c.runs = append(c.runs, run)
	return errors.Join(c.log.Append(&run), c.log.Sync())
}

// needsImport reports whether the catalog has batches of version 1 whose keys the ledger may lack.
func (c *catalog) needsImport() bool {
	return len(c.runs) > 0 && c.runs[len(c.runs)-1].event == eventStartWithoutKeys
}

// findLastRun returns the newest record of journalName that has one of events.
func (c *catalog) findLastRun(journalName string, events ...runEvent) (_ runRecord, isFound bool) {
	for _, run := range slices.Backward(c.runs) {
		if run.journalName == journalName && slices.Contains(events, run.event) {
			return run, true
		}
	}
	return runRecord{}, false
}

// listJournalsSince returns the names of the journals that have run since start, the newest first.
func (c *catalog) listJournalsSince(start protocol.Timestamp) (journalNames []string) {
	isListed := map[string]bool{}
	for _, run := range slices.Backward(c.runs) {
		if run.event != eventImport && run.time >= start && !isListed[run.journalName] {
			isListed[run.journalName] = true
			journalNames = append(journalNames, run.journalName)
		}
	}
	return journalNames
}

func buildLogName(prefix, journalName string) string {
	digest := sha256.Sum256([]byte(journalName))
	return fmt.Sprintf("%s-%x", prefix, digest[:16])
}

// openJournalLog calls visitState for each state in the journal journalName, oldest first.
func (c *catalog) openJournalLog(journalName string, visitState func(*RowState)) (journalstore.Log, error) {
	log, err := c.store.OpenLog(buildLogName("journal", journalName), func(record []byte) error {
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
		return nil, fmt.Errorf("read the journal of batch %q: %w", getBatchName(journalName), err)
	}
	return log, nil
}
