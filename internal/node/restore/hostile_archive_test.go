package restore_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/restore"
	"github.com/nalora/nalora/internal/storage/objectstore"
)

// newSibling returns a fixture of the same network with an empty chain and an empty archive.
func (f *fixture) newSibling() *fixture {
	sibling := &fixture{t: f.t, reference: f.reference.Network.NewChain(f.t, 0), config: f.config}
	sibling.config.Copies = []objectstore.Store{objectstore.Directory(f.t.TempDir()), objectstore.Directory(f.t.TempDir())}
	return sibling
}

// copyObjects copies the objects of source whose path contains part to the first copy of f.
func (f *fixture) copyObjects(source *fixture, part string) {
	for _, path := range source.listFiles(part) {
		if name, isFirstCopy := strings.CutPrefix(path, source.config.Copies[0].String()); isFirstCopy {
			data, err := os.ReadFile(path)
			require.NoError(f.t, err)
			target := filepath.Join(f.config.Copies[0].String(), name)
			require.NoError(f.t, os.MkdirAll(filepath.Dir(target), 0o700))
			require.NoError(f.t, os.WriteFile(target, data, 0o600))
		}
	}
}

// The retired committee of epoch 0 certifies a snapshot of another state, whose header names the checkpoint as its parent. It stays in
// its epoch, or first signs epoch changes of its own.
func TestCheckpointExcludesALaterSnapshotOfARetiredCommittee(t *testing.T) {
	for _, hasEpochChanges := range []bool{false, true} {
		f := newFixture(t)
		f.archiveHistory()
		checkpoint := &restore.Checkpoint{Height: f.getTipHeight(), Hash: f.reference.State.Head().Hash}

		forger := f.newSibling()
		if hasEpochChanges {
			forger.appendBlocks(3)
			forger.reference.CloseEpoch()
			forger.appendBlocks(6)
			forger.reference.ReplaceMembers(2, 3)
			require.Equal(t, f.reference.State.Head().Header.Documents.Size, forger.reference.State.Head().Header.Documents.Size)
		}
		forger.appendBlocks(int(checkpoint.Height - forger.getTipHeight()))
		source := forger.newNode()
		source.AdvanceToTip()
		stop := forger.startArchiver(source, false)
		forger.waitForFiles("-0000000000000016-", 1)
		stop()
		forger.reference.State.Head().Hash, source.GetCommitted().Hash = checkpoint.Hash, checkpoint.Hash
		forger.appendBlocks(3)
		source.AdvanceToTip()
		stop = forger.startArchiver(source, true)
		forger.waitForFiles("/snapshot-markers/", 1)
		stop()
		f.copyObjects(forger, "/snapshot")
		f.copyObjects(forger, "/0000000000000016-")
		removeFiles(t, f.listFiles(fmt.Sprintf("%016x-", f.reference.Results[10].Block.Header.Time))...) // The honest snapshot.

		node := f.newNode()
		for range 2 {
			_, err := f.runRestore(node, checkpoint)
			require.ErrorContains(t, err, "its committees do not continue that of the checkpoint")
		}
	}
}

func TestRestoreAcceptsEachCheckpointOfItsChain(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	for height, result := range f.reference.Results {
		_, err := f.runRestore(f.newNode(), &restore.Checkpoint{Height: uint64(height), Hash: result.Version.Hash})
		require.NoError(t, err, height)
	}
}

// interruptedLoop ends the restore at the call of the loop after remainingCount others.
type interruptedLoop struct {
	*lockedNode
	remainingCount int
	cancel         context.CancelFunc
}

func (l *interruptedLoop) Call(ctx context.Context, callback func(time.Time)) error {
	if l.remainingCount--; l.remainingCount < 0 {
		l.cancel()
		return ctx.Err()
	}
	return l.lockedNode.Call(ctx, callback)
}

func TestRestoreIsRepeatedAfterAPowerLossAtEachStep(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	for callCount := 0; ; callCount++ {
		node := f.newNode()
		ctx, cancel := context.WithCancel(t.Context())
		_, err := restore.Run(ctx, restore.Config{
			Chain: node.Chain, Loop: &interruptedLoop{node, callCount, cancel}, Archive: node.archive,
			Logger: slog.New(slog.DiscardHandler),
		})
		cancel()
		require.Empty(t, f.requireRestore(&lockedNode{Node: node.LosePower(), archive: node.archive}).Warnings)
		if err == nil {
			require.Greater(t, callCount, 5)
			return
		}
	}
}

// Each object of the only copy is truncated, or has one flipped bit. The restore may fail, and a repetition with the repaired object
// must succeed.
func TestRestoreWithADamagedObjectKeepsOnlyCertifiedBlocks(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	f.config.Copies = f.config.Copies[:1]
	random := rand.New(rand.NewPCG(1, 2))
	for _, path := range slices.Concat(f.listFiles("/blocks/"), f.listFiles("/snapshots/")) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(data)
		flipped[random.IntN(len(data))] ^= 1 << random.IntN(8)
		for _, damaged := range [][]byte{flipped, data[:random.IntN(len(data))]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			node := f.newNode()
			if result, err := f.runRestore(node, nil); err == nil {
				require.Equal(t, f.getTipHeight(), result.Height, path)
			}
			require.Equal(t, f.reference.Results[node.GetHeight()].Version.Hash, node.GetCommitted().Hash, path)
			require.NoError(t, os.WriteFile(path, data, 0o600))
			f.requireRestore(node)
		}
	}
}
