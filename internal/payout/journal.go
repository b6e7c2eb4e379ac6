package payout

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// StatusPending is the status of a row that no run has signed.
const StatusPending client.Status = "pending"

const (
	maxStatusBytes  = 128
	maxRecordStates = 4096
	segmentBytes    = 64 << 20
)

var (
	tagRowStates = codec.Tag{Domain: "PJ", Version: 1}
	tagSource    = codec.Tag{Domain: "PS", Version: 1}
)

// RowState is what is known about one row. In a journal it replaces the previous state of its row.
type RowState struct {
	index      uint64
	Nonce      uint64 // 0 until the row is assigned.
	validUntil protocol.Timestamp
	Status     client.Status
	Reason     string
	ID         protocol.Hash
	Fee        uint64
	Time       protocol.Timestamp // Of the block that settled or rejected it.
}

// stateRecord is one record of a journal.
type stateRecord []RowState

func (r *stateRecord) Code(c *codec.Codec) {
	c.Tag(tagRowStates)
	codec.List(c, (*[]RowState)(r), maxRecordStates, (*RowState).codeState)
}

func (s *RowState) codeState(c *codec.Codec) {
	c.Varint(&s.index)
	c.Varint(&s.Nonce)
	s.validUntil.Code(c)
	c.String((*string)(&s.Status), maxStatusBytes)
	c.String(&s.Reason, maxStatusBytes)
	s.ID.Code(c)
	c.Varint(&s.Fee)
	s.Time.Code(c)
}

// sourceRecord binds a file's path, or a batch name, to the payments that were started under it.
type sourceRecord struct {
	contentHash protocol.Hash
}

func (r *sourceRecord) Code(c *codec.Codec) {
	c.Tag(tagSource)
	r.contentHash.Code(c)
}

// Journal is the durable state of one payout. The caller must exclude other processes from its directory.
type Journal struct {
	File   *File
	States []RowState // By row.

	log, sourceLog *store.Segments
	unboundSource  *sourceRecord // Nil once sourceLog holds it.
	changes        stateRecord   // Not yet appended to log.
	isStarted      bool
}

// OpenJournal returns the journal of file in directory, and writes nothing. Files with the same
// payments and batchName share a journal. It refuses other payments under a batchName that has been
// started, or under such a path if batchName is empty.
func OpenJournal(fileSystem vfs.FS, directory string, file *File, batchName string) (*Journal, error) {
	absolutePath, err := filepath.Abs(file.Path)
	if err != nil {
		return nil, err
	}
	buildPath := func(kind, identity string) string {
		digest := sha256.Sum256([]byte(identity))
		return fileSystem.PathJoin(directory, fmt.Sprintf("%s-%x", kind, digest[:16]))
	}
	source := &sourceRecord{file.computeContentHash()}
	journal := &Journal{File: file, States: make([]RowState, len(file.Rows)), unboundSource: source}
	journal.sourceLog, err = store.OpenSegments(fileSystem, buildPath("source", cmp.Or(batchName, "\x00"+absolutePath)), segmentBytes, 0, func(_ store.Position, record []byte) error {
		journal.unboundSource, journal.isStarted = nil, true
		if !bytes.Equal(record, codec.Encode(source)) {
			return fmt.Errorf("%s was already started with other payments; restore that file to finish it, and put only unpaid rows "+
				"in a file with another name; to pay every row of this file as a new payout, pass a new --batch name", cmp.Or(batchName, file.Path))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index := range journal.States {
		journal.States[index] = RowState{index: uint64(index), Status: StatusPending}
	}
	if journal.log, err = store.OpenSegments(fileSystem, buildPath("journal", source.contentHash.String()+batchName), segmentBytes, 0, journal.applyRecord); err != nil {
		return nil, fmt.Errorf("read the journal of %s: %w", file.Path, err)
	}
	return journal, nil
}

func (j *Journal) applyRecord(_ store.Position, record []byte) error {
	var states stateRecord
	if err := codec.Decode(record, &states); err != nil {
		return err
	}
	for _, state := range states {
		if state.index >= uint64(len(j.States)) {
			return fmt.Errorf("a record names row %d of %d", state.index, len(j.States))
		}
		j.States[state.index], j.isStarted = state, true
	}
	return nil
}

// IsStarted reports whether an earlier run began this payout.
func (j *Journal) IsStarted() bool { return j.isStarted }

// setState is durable after the next syncRecords.
func (j *Journal) setState(state RowState) error {
	j.States[state.index] = state
	if j.changes = append(j.changes, state); len(j.changes) < maxRecordStates {
		return nil
	}
	return j.appendChanges()
}

func (j *Journal) appendChanges() (err error) {
	if len(j.changes) > 0 {
		_, err = j.log.Append(&j.changes)
		j.changes = j.changes[:0]
	}
	return err
}

func (j *Journal) syncRecords() error {
	if j.unboundSource != nil {
		_, err := j.sourceLog.Append(j.unboundSource)
		if err := errors.Join(err, j.sourceLog.Sync()); err != nil {
			return err
		}
		j.unboundSource, j.isStarted = nil, true
	}
	return errors.Join(j.appendChanges(), j.log.Sync())
}

// Close syncs and releases the journal.
func (j *Journal) Close() error {
	return errors.Join(j.appendChanges(), j.log.Sync(), j.log.Close(), j.sourceLog.Close())
}
