package payout

import (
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

const maxStatusBytes = 128

var (
	tagRowState = codec.Tag{Domain: "PJ", Version: 1}
	tagSource   = codec.Tag{Domain: "PS", Version: 1}
)

// RowState is what is known about one row. A journal record replaces the previous state of its row.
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

// Code implements codec.Value.
func (s *RowState) Code(c *codec.Codec) {
	c.Tag(tagRowState)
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

	log, sourceLog *store.Log
	unboundSource  *sourceRecord // Nil once sourceLog holds it.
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
	var records [][]byte
	if journal.sourceLog, records, err = store.OpenLog(fileSystem, buildPath("source", cmp.Or(batchName, "\x00"+absolutePath))); err != nil {
		return nil, err
	}
	if len(records) > 0 {
		var started sourceRecord
		if journal.unboundSource = nil; codec.Decode(records[0], &started) != nil || started != *source {
			return nil, fmt.Errorf("%s was already started with other payments; restore that file to finish it, and put only unpaid rows "+
				"in a file with another name; to pay every row of this file as a new payout, pass a new --batch name", cmp.Or(batchName, file.Path))
		}
	}
	if journal.log, records, err = store.OpenLog(fileSystem, buildPath("journal", source.contentHash.String()+batchName)); err != nil {
		return nil, err
	}
	for index := range journal.States {
		journal.States[index] = RowState{index: uint64(index), Status: StatusPending}
	}
	for _, record := range records {
		var state RowState
		if err := codec.Decode(record, &state); err != nil || state.index >= uint64(len(file.Rows)) {
			return nil, errors.Join(fmt.Errorf("the journal of %s in %s has an invalid record", file.Path, directory), err)
		}
		journal.States[state.index] = state
	}
	journal.isStarted = len(records) > 0 || journal.unboundSource == nil
	return journal, nil
}

// IsStarted reports whether an earlier run began this payout.
func (j *Journal) IsStarted() bool { return j.isStarted }

// setState is durable after the next syncRecords.
func (j *Journal) setState(state RowState) error {
	j.States[state.index] = state
	return j.log.Append(codec.Encode(&state))
}

func (j *Journal) syncRecords() error {
	if j.unboundSource != nil {
		if err := errors.Join(j.sourceLog.Append(codec.Encode(j.unboundSource)), j.sourceLog.Sync()); err != nil {
			return err
		}
		j.unboundSource, j.isStarted = nil, true
	}
	return j.log.Sync()
}

// Close syncs and releases the journal.
func (j *Journal) Close() error { return errors.Join(j.sourceLog.Close(), j.log.Close()) }
