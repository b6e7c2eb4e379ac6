// Package journalstore is the storage of payout journals. No payment depends on a journal, so a program can do without one.
package journalstore

import "github.com/nalora/nalora/protocol/codec"

// Log is an append-only list of records.
type Log interface {
	Append(record codec.Value) error
	Sync() error
	Close() error
}

// Store holds the logs of one account.
type Store interface {
	// OpenLog calls visitRecord for each record of the log name, the oldest first. A missing log is empty.
	OpenLog(name string, visitRecord func([]byte) error) (Log, error)
	// String returns the location, for messages.
	String() string
}

// Discard is the Store that keeps nothing.
var Discard Store = discardedLog{}

type discardedLog struct{}

func (l discardedLog) OpenLog(string, func([]byte) error) (Log, error) { return l, nil }
func (discardedLog) Append(codec.Value) error                          { return nil }
func (discardedLog) Sync() error                                       { return nil }
func (discardedLog) Close() error                                      { return nil }
func (discardedLog) String() string                                    { return "memory" }
