package restore_test

import (
	"context"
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
	"github.com/nalora/nalora/protocol"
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

// addForgedSnapshot lets the retired committee of epoch 0 certify a snapshot of another state, whose header names checkpoint as its
// parent. It stays in its epoch, or first signs epoch changes of its own.
func (f *fixture) addForgedSnapshot(checkpoint *restore.Checkpoint, hasEpochChanges bool) (forgedHash protocol.Hash) {
	forger := f.newSibling()
	if hasEpochChanges {
		forger.appendBlocks(3)
		forger.reference.CloseEpoch()
		forger.appendBlocks(6)
		forger.reference.ReplaceMembers(2, 3)
		require.Equal(f.t, f.reference.State.Head().Header.Documents.Size, forger.reference.State.Head().Header.Documents.Size)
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
	return forger.reference.State.Head().Hash
}

// failingStore fails the listings and the reads below prefix, as a timeout does.
type failingStore struct {
	objectstore.Store
	prefix string
}

func (s failingStore) List(ctx context.Context, prefix, startAfter string, visit func(string)) error {
	if strings.Contains(prefix, s.prefix) {
		return context.DeadlineExceeded
	}
	return s.Store.List(ctx, prefix, startAfter, visit)
}

func (s failingStore) GetSize(ctx context.Context, name string) (int64, error) {
	if strings.Contains(name, s.prefix) {
		return 0, context.DeadlineExceeded
	}
	return s.Store.GetSize(ctx, name)
}

func TestCheckpointExcludesALaterSnapshotOfARetiredCommittee(t *testing.T) {
	for _, hasEpochChanges := range []bool{false, true} {
		f := newFixture(t)
		f.archiveHistory()
		removeFiles(t, f.listFiles("/snapshot")...) // The restore would prefer an honest one with a later time.
		checkpoint := &restore.Checkpoint{Height: f.getTipHeight(), Hash: f.reference.State.Head().Hash}
		forgedHash := f.addForgedSnapshot(checkpoint, hasEpochChanges)
		node := f.newNode()
		for range 2 {
			result, err := f.runRestore(node, checkpoint)
			require.ErrorContains(t, err, "its committees do not continue that of the checkpoint", "%+v", result)
			require.Equal(t, forgedHash, node.GetCommitted().Hash)
		}

		// A restore that cannot list or read the snapshot replays the honest blocks, and no forged one.
		first := f.config.Copies[0]
		for _, prefix := range []string{"/snapshot-markers/", "/snapshots/"} {
			f.config.Copies[0] = failingStore{first, prefix}
			node := f.newNode()
			result, err := f.runRestore(node, checkpoint)
			require.NoError(t, err, prefix)
			require.Zero(t, result.SnapshotHeight)
			require.NotEmpty(t, result.Warnings)
			require.Equal(t, checkpoint.Hash, node.LosePower().GetCommitted().Hash)
		}
	}
}

// An archiver repeats a failed upload with a snapshot of its newest block.
func TestRestorePrefersAnHonestSnapshotWithALaterTime(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	removeFiles(t, f.listFiles("/snapshot")...)
	sibling := f.newSibling()
	sibling.reference = f.reference
	source := sibling.newNode()
	source.AdvanceToTip()
	stop := sibling.startArchiver(source, true)
	sibling.waitForFiles("/snapshot-markers/", 1)
	stop()
	f.copyObjects(sibling, "/snapshot")
	checkpoint := &restore.Checkpoint{Height: f.getTipHeight(), Hash: f.reference.State.Head().Hash}
	f.addForgedSnapshot(checkpoint, false)

	node := f.newNode()
	result, err := f.runRestore(node, checkpoint)
	require.NoError(t, err)
	require.Equal(t, checkpoint.Height, result.SnapshotHeight)
	require.Equal(t, checkpoint.Hash, node.LosePower().GetCommitted().Hash)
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
