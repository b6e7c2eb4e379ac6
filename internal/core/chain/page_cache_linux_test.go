package chain_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// evictionRecorder notes the files whose descriptor is taken, which only an eviction does.
type evictionRecorder struct {
	vfs.FS
	isEvicted map[string]bool // By path.
}

type recordedFile struct {
	vfs.File
	recordEviction func()
}

func (r evictionRecorder) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return recordedFile{file, func() { r.isEvicted[path] = true }}, nil
}

func (f recordedFile) Fd() uintptr {
	f.recordEviction()
	return vfs.InvalidFd
}

// A cached page would hide a damaged sector from the next pass.
func TestEachPassOfTheScrubberEvictsEveryFile(t *testing.T) {
	reference := newReference(t)
	for range 20 {
		chaintest.AppendTransfers(reference, 1, 3)
	}
	node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4, ScrubPause: time.Minute}})
	node.AdvanceToTip()
	require.NoError(t, node.Close())
	recorder := evictionRecorder{node.Disk, map[string]bool{}}
	node.Config.FS = recorder
	var err error
	node.Chain, err = chain.Open(node.Config)
	require.NoError(t, err)
	node.RunJobs()
	for range 2 {
		clear(recorder.isEvicted)
		for range 70 {
			node.Now = node.Now.Add(time.Second)
			node.RunJobs()
		}
		paths := storetest.ListFiles(t, node.Disk, dataDirectory)
		require.Greater(t, len(paths), 5, paths)
		for _, path := range paths {
			require.True(t, recorder.isEvicted[path], path)
		}
	}
}
