package store_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
)

// buildNumberedRecord returns up to 200 KiB that depend only on id.
func buildNumberedRecord(id uint64) rawValue {
	random := rand.New(rand.NewPCG(id, 0))
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, id), 1+random.IntN([]int{10, 1000, 25_000}[random.IntN(3)]))
}

// The source, its mirror and the backlog between them all reuse memory, and the mirror reuses files.
func TestMirrorHoldsEveryRecordBesideConcurrentAppendsAndSyncs(t *testing.T) {
	const roundCount, recordsPerRound, segmentBytes, retainedBytes = 40, 6, 1 << 19, 2 << 20
	directory := t.TempDir()
	openMirror := func(sourceName string, visitRecord func([]byte)) (*store.Segments, *store.Mirror) {
		source, err := store.OpenSegments(vfs.Default, filepath.Join(directory, sourceName), segmentBytes, 0, nil)
		require.NoError(t, err)
		mirror, err := store.OpenMirror(source, filepath.Join(directory, "mirror"), retainedBytes, visitRecord)
		require.NoError(t, err)
		return source, mirror
	}
	source, mirror := openMirror("source", nil)
	source.BypassesCache = true
	defer func() { require.NoError(t, source.Close()) }()
	var positions []store.Position
	for round := range roundCount {
		votedCount := uint64(len(positions))
		var jobs sync.WaitGroup
		jobs.Go(func() { assert.NoError(t, mirror.Update()) })
		for range recordsPerRound {
			if round%4 < 2 { // In the other rounds the mirror is ahead of its source.
				jobs.Go(func() { assert.NoError(t, source.Sync()) })
			}
			position, err := source.Append(buildNumberedRecord(uint64(len(positions))))
			assert.NoError(t, err)
			positions = append(positions, position)
		}
		jobs.Wait()
		isMirrored := map[uint64]bool{}
		openMirror("empty", func(record []byte) {
			id := binary.BigEndian.Uint64(record)
			isMirrored[id] = bytes.Equal(record, buildNumberedRecord(id))
		})
		for id := range votedCount {
			require.True(t, isMirrored[id] || positions[id]+retainedBytes < source.GetEnd(), "record %d of %d", id, votedCount)
		}
	}
	require.NoError(t, source.Sync())
	for id, position := range positions {
		record, err := source.Read(position)
		require.NoError(t, err)
		require.True(t, bytes.Equal(buildNumberedRecord(uint64(id)), record), "record %d", id)
	}
}
