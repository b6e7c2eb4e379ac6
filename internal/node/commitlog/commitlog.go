// Package commitlog records every block that a node of a test network commits, one JSON object per
// line. The history check compares these logs across nodes and restarts.
package commitlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

const formatVersion = 1

// Entry describes one committed block.
type Entry struct {
	Version          int                `json:"version"`
	ObservedAt       protocol.Timestamp `json:"observed_us"` // The node's clock.
	Height           uint64             `json:"height"`
	Epoch            uint64             `json:"epoch"`
	Hash             protocol.Hash      `json:"hash"`
	Time             protocol.Timestamp `json:"time_us"`
	TransactionCount int                `json:"transactions"`
	// The stake of the block's own finalization. Both are 0 if a descendant's certificate finalized it.
	SignedStake     uint64   `json:"signed_stake,omitempty"`
	TotalStake      uint64   `json:"total_stake,omitempty"`
	HasOwnSignature bool     `json:"has_own_signature,omitempty"`
	Credits         []Credit `json:"credits,omitempty"`
	OutboxSizes     []uint64 `json:"outbox_sizes"` // By peer shard.
	InboxSizes      []uint64 `json:"inbox_sizes"`
	// Committee certifies the next block. It is present in a process's first entry, and when it changes.
	Committee *Committee `json:"committee,omitempty"`
}

// Credit describes one slice that has entries.
type Credit struct {
	Source protocol.ShardID `json:"source"`
	Epoch  uint64           `json:"epoch"` // Of the source's certificate.
	Count  int              `json:"count"`
}

// Committee lists the members of one epoch.
type Committee struct {
	Epoch    uint64               `json:"epoch"`
	NodeKeys []protocol.PublicKey `json:"node_keys"`
	Stakes   []uint64             `json:"stakes"`
}

// Log appends entries to a file. It is not safe for concurrent use.
type Log struct {
	file      *os.File
	nodeKey   protocol.PublicKey
	committee *protocol.Committee // The newest one in the log.
	err       error
}

// Open opens the log of the node with nodeKey for appending.
func Open(path string, nodeKey protocol.PublicKey) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the commit log: %w", err)
	}
	log := &Log{file: file, nodeKey: nodeKey}
	_, log.err = file.WriteString("\n") // Ends a line that a crash tore.
	return log, nil
}

// RecordCommit is a callback for chain.OnCommit. It does not sync, and Close reports a write error.
func (l *Log) RecordCommit(_ time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
	observedAt := protocol.NewTimestamp(time.Now()) // The event loop's time excludes executing these blocks.
	var lines []byte
	for _, result := range results {
		entry := newEntry(result, observedAt)
		previous := l.committee
		if next := result.Version.Committee; previous == nil || previous.Document.Epoch != next.Document.Epoch {
			l.committee = next
			entry.Committee = &Committee{Epoch: next.Document.Epoch, NodeKeys: next.Directory.NodeKeys}
			for _, member := range next.Document.Members {
				entry.Committee.Stakes = append(entry.Committee.Stakes, member.Stake)
			}
		}
		for _, committee := range []*protocol.Committee{previous, l.committee} {
			if entry.Height == tip.Header.Height && committee != nil && committee.Document.Epoch == entry.Epoch {
				l.describeCertificate(entry, &tip.Certificate, committee)
				break
			}
		}
		line, _ := json.Marshal(entry) // Entry has no type that can fail.
		lines = append(append(lines, line...), '\n')
	}
	if _, err := l.file.Write(lines); err != nil {
		l.err = err
	}
}

func newEntry(result *ledger.Result, observedAt protocol.Timestamp) *Entry {
	header, body := &result.Version.Header, &result.Block.Body
	entry := &Entry{
		Version: formatVersion, ObservedAt: observedAt, Height: header.Height, Epoch: header.Epoch,
		Hash: result.Version.Hash, Time: header.Time, TransactionCount: len(body.Transactions),
	}
	for index := range body.Slices {
		if slice := &body.Slices[index]; len(slice.Entries) > 0 {
			entry.Credits = append(entry.Credits, Credit{
				Source: slice.Source.Header.Shard,
				Epoch:  slice.Source.Header.Epoch,
				Count:  len(slice.Entries),
			})
		}
	}
	for index := range result.Version.Channels {
		channel := &result.Version.Channels[index]
		entry.OutboxSizes = append(entry.OutboxSizes, channel.Outbox.Size)
		entry.InboxSizes = append(entry.InboxSizes, channel.Inbox.Size)
	}
	return entry
}

func (l *Log) describeCertificate(entry *Entry, certificate *protocol.Certificate, committee *protocol.Committee) {
	for index, member := range committee.Document.Members {
		entry.TotalStake += member.Stake
		if certificate.HasSigner(index) {
			entry.SignedStake += member.Stake
			entry.HasOwnSignature = entry.HasOwnSignature || committee.Directory.NodeKeys[index] == l.nodeKey
		}
	}
}

// Close closes the file.
func (l *Log) Close() error { return errors.Join(l.err, l.file.Close()) }

// ReadFile returns the entries in the log at path, without those that a crash tore. A missing log is empty.
func ReadFile(path string) ([]Entry, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var entries []Entry
	for line := range bytes.Lines(text) {
		var entry Entry
		if json.Unmarshal(line, &entry) != nil {
			continue
		}
		if entry.Version != formatVersion {
			return nil, fmt.Errorf("commit log %s has version %d, expected %d", path, entry.Version, formatVersion)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
