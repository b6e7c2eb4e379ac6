package restore_test

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/node/restore"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = 2 * time.Minute

// lockedNode is a restore.Loop that runs the jobs of each callback before it returns.
type lockedNode struct {
	*chaintest.Node
	mutex   sync.Mutex
	archive *coldstore.Archive
}

func (n *lockedNode) Call(_ context.Context, callback func(time.Time)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	callback(n.Now)
	n.RunJobs()
	return nil
}

type fixture struct {
	t         *testing.T
	reference *ledgertest.Chain
	config    coldstore.Config
}

func newFixture(t *testing.T) *fixture {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2}).NewChain(t, 0)
	return &fixture{t: t, reference: reference, config: coldstore.Config{
		Network: reference.Network.ID, Copies: []objectstore.Store{objectstore.Directory(t.TempDir()), objectstore.Directory(t.TempDir())},
	}}
}

func (f *fixture) newNode() *lockedNode {
	archive := coldstore.New(f.t.Context(), f.config)
	limits := chain.Limits{CheckpointBlocks: 4, SnapshotResponseBytes: 2048}
	return &lockedNode{Node: chaintest.NewNode(f.t, f.reference, chain.Config{Archive: archive, Limits: limits}), archive: archive}
}

// appendBlocks appends blocks that pay both shards, one second apart. A segment ends after three of them.
func (f *fixture) appendBlocks(count int) {
	for index := range count {
		recipient := f.reference.Network.GetAccount(protocol.ShardID(index%2), 2).Address
		f.reference.AppendBlockAt(f.reference.State.Head().Header.Time.Add(time.Second), protocol.Body{
			Transactions: []*protocol.Transaction{f.reference.SignTransfer(f.reference.GetAccount(1), recipient, 1)},
		})
	}
}

func (f *fixture) getTipHeight() uint64 { return uint64(len(f.reference.Results) - 1) }

// startArchiver uploads the blocks of source until stop is called.
func (f *fixture) startArchiver(source *lockedNode, hasSnapshots bool) (stop func()) {
	config := coldstore.ArchiverConfig{Chain: source.Chain, SegmentSpan: 2 * time.Second, WindowBytes: 1 << 30}
	if hasSnapshots {
		config.ExportSnapshot = restore.NewExporter(source.Chain, source)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var task sync.WaitGroup
	task.Go(func() { source.archive.NewArchiver(config).Run(ctx) })
	return func() {
		cancel()
		task.Wait()
	}
}

// listFiles returns the files of all copies whose path contains part, in the order of the copies and then of their names.
func (f *fixture) listFiles(part string) (paths []string) {
	for _, store := range f.config.Copies {
		_ = filepath.WalkDir(store.String(), func(path string, entry fs.DirEntry, err error) error { // A staged file can vanish.
			if err == nil && !entry.IsDir() && strings.Contains(path, part) && !strings.HasPrefix(entry.Name(), ".") {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func (f *fixture) waitForFiles(part string, countPerCopy int) {
	require.Eventually(f.t, func() bool { return len(f.listFiles(part)) >= 2*countPerCopy }, waitTimeout, 10*time.Millisecond, part)
}

// archiveHistory uploads 21 blocks in 8 segments, with two epoch changes, and a snapshot at height 10.
func (f *fixture) archiveHistory() {
	f.appendBlocks(3)
	f.reference.CloseEpoch() // Its time ends its segment.
	f.appendBlocks(6)
	source := f.newNode()
	source.AdvanceToTip()
	defer f.startArchiver(source, true)()
	f.waitForFiles("/snapshots/", 1)
	require.Empty(f.t, f.listFiles("/snapshot-markers/"), "the archive lacks the block of the snapshot")
	f.reference.ReplaceMembers(0, 1)
	f.appendBlocks(21 - int(f.getTipHeight()))
	require.NoError(f.t, source.Call(f.t.Context(), func(time.Time) {
		source.AdvanceTo(16)
		source.FinalizeThrough(f.getTipHeight()) // The other blocks have no certificate of their own.
	}))
	f.waitForFiles("/snapshot-markers/", 1)
	f.waitForFiles("-0000000000000016-", 1)
}

func (f *fixture) runRestore(node *lockedNode, checkpoint *restore.Checkpoint) (*restore.Result, error) {
	return restore.Run(f.t.Context(), restore.Config{
		Chain: node.Chain, Loop: node, Archive: node.archive, Logger: slog.New(slog.DiscardHandler), Checkpoint: checkpoint,
	})
}

// requireRestore expects the reference's whole history after a restore and a power loss.
func (f *fixture) requireRestore(node *lockedNode) *restore.Result {
	result, err := f.runRestore(node, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, f.reference.State.Head().Hash, result.Hash)
	restarted := node.LosePower()
	require.Equal(f.t, result.Hash, restarted.GetCommitted().Hash)
	restarted.RequireEpochs()
	for height, expected := range f.reference.Results[:result.Height] {
		proof, err := restarted.ProveHistory(uint64(height), result.Height)
		require.NoError(f.t, err)
		require.NoError(f.t, restarted.GetCommitted().Header.History.VerifyLeaf(uint64(height), expected.Version.Hash, proof))
		block, err := restarted.ReadAnyBlock(uint64(height) + 1)
		require.NoError(f.t, err)
		require.Equal(f.t, f.reference.Results[height+1].Block.Header, block.Header)
	}
	return result
}

func removeFiles(t *testing.T, paths ...string) {
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
}

func TestArchiveRestoresANode(t *testing.T) {
	f := newFixture(t)
	var err error
	f.config.Identity, err = age.GenerateHybridIdentity()
	require.NoError(t, err)
	f.archiveHistory()
	result := f.requireRestore(f.newNode())
	require.EqualValues(t, 10, result.SnapshotHeight)
	require.Empty(t, result.Warnings)

	old := f.newNode()
	old.AdvanceTo(5) // It has the first epoch change.
	require.EqualValues(t, 10, f.requireRestore(old).SnapshotHeight)

	removeFiles(t, f.listFiles("/snapshot-markers/")...)
	require.Zero(t, f.requireRestore(f.newNode()).SnapshotHeight)
}

func TestRestoreUsesTheOtherCopyOfEachObject(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	paths := slices.Concat(f.listFiles("/blocks/"), f.listFiles("/snapshots/"))
	for index, path := range paths {
		if !strings.HasPrefix(path, f.config.Copies[0].String()) {
			continue
		}
		data, err := os.ReadFile(paths[index+1]) // A valid object under the wrong name.
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, data[:len(data)-index%2], 0o600))
	}
	require.EqualValues(t, 10, f.requireRestore(f.newNode()).SnapshotHeight)

	require.NoError(t, os.RemoveAll(f.config.Copies[0].String()))
	require.Contains(t, f.requireRestore(f.newNode()).Warnings[0], "may hold later blocks")
}

func TestRestoreReportsAHoleAndKeepsItsProgress(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	paths := f.listFiles("/blocks/")
	hole := paths[len(paths)/2-2]
	data, err := os.ReadFile(hole)
	require.NoError(t, err)
	removeFiles(t, hole, paths[len(paths)-2])
	node := f.newNode()
	_, err = f.runRestore(node, nil)
	require.ErrorIs(t, err, coldstore.ErrNotListed)
	require.NoError(t, os.WriteFile(hole, data, 0o600))
	require.Zero(t, f.requireRestore(node).SnapshotHeight)
}

// growingStore omits the last segments from its first listing of blocks.
type growingStore struct {
	objectstore.Store
	hasListed bool
}

func (s *growingStore) List(ctx context.Context, prefix, startAfter string, visit func(string)) error {
	var names []string
	err := s.Store.List(ctx, prefix, startAfter, func(name string) { names = append(names, name) })
	if strings.Contains(prefix, "/blocks/") && !s.hasListed {
		names, s.hasListed = names[:len(names)-2], true
	}
	for _, name := range names {
		visit(name)
	}
	return err
}

func TestRestoreFollowsAnArchiveThatGrows(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	f.config.Copies = []objectstore.Store{&growingStore{Store: f.config.Copies[0]}}
	f.requireRestore(f.newNode())
}

func TestRestoreVerifiesCertificatesAndTheCheckpoint(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	for _, height := range []uint64{2, f.getTipHeight()} {
		_, err := f.runRestore(f.newNode(), &restore.Checkpoint{Height: height, Hash: f.reference.Results[height].Version.Hash})
		require.NoError(t, err)
		_, err = f.runRestore(f.newNode(), &restore.Checkpoint{Height: height, Hash: protocol.Hash{1}})
		require.ErrorContains(t, err, "the checkpoint names")
	}
	_, err := f.runRestore(f.newNode(), &restore.Checkpoint{Height: f.getTipHeight() + 1})
	require.ErrorContains(t, err, "does not confirm")

	empty := newFixture(t)
	_, err = empty.runRestore(empty.newNode(), nil)
	require.ErrorContains(t, err, "no certified block")
}

// archiveBranch uploads six blocks, of which the last three pay amount and are finalized from firstView on.
func (f *fixture) archiveBranch(amount, firstView uint64, segmentCount int) {
	f.reference = f.reference.Network.NewChain(f.t, 0)
	source := f.newNode()
	f.appendBlocks(3)
	source.AdvanceToTip()
	for offset := range uint64(3) {
		transfer := f.reference.SignTransfer(f.reference.GetAccount(1), f.reference.GetAccount(2).Address, amount)
		block := f.reference.AppendBlockAt(f.reference.State.Head().Header.Time.Add(time.Second), protocol.Body{
			Transactions: []*protocol.Transaction{transfer},
		}).Block
		vote := f.reference.CertifyTip().Certificate.Vote
		vote.View, vote.ParentView = firstView+offset, firstView+offset-1
		certificate := f.reference.Network.SignVote(vote, &source.GetCommitted().Committee.Document)
		require.NoError(f.t, source.Import(block))
		require.NoError(f.t, source.Finalize(source.Now, &certificate))
	}
	defer f.startArchiver(source, false)()
	f.waitForFiles("/blocks/", segmentCount)
}

func TestRestoreFollowsARestartCeremonyAndRefusesAFork(t *testing.T) {
	f := newFixture(t)
	f.archiveBranch(1, 100, 2)
	abandoned := f.newNode()
	f.requireRestore(abandoned)
	f.archiveBranch(2, 1<<60, 3)
	f.requireRestore(f.newNode())

	f.archiveBranch(3, 1<<60+100, 4)
	_, err := f.runRestore(f.newNode(), nil)
	require.ErrorContains(t, err, "two certified histories")
}
