// Package diskstore keeps payout journals in a directory.
package diskstore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

const segmentBytes = 64 << 20

type directoryStore struct {
	fileSystem vfs.FS
	directory  string
}

// New returns the store in directory, from which the caller must exclude other processes.
func New(fileSystem vfs.FS, directory string) journalstore.Store {
	return directoryStore{fileSystem, directory}
}

func (s directoryStore) String() string { return s.directory }

func (s directoryStore) OpenLog(name string, visitRecord func([]byte) error) (journalstore.Log, error) {
	segments, err := store.OpenSegments(s.fileSystem, s.fileSystem.PathJoin(s.directory, name), segmentBytes, 0,
		func(_ store.Position, record []byte) error { return visitRecord(record) })
	if err != nil {
		return nil, fmt.Errorf("directory %s: %w", s.directory, err)
	}
	return segmentLog{segments}, nil
}

type segmentLog struct{ *store.Segments }

func (l segmentLog) Append(record codec.Value) error {
	_, err := l.Segments.Append(record)
	return err
}
