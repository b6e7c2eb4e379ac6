package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/restore"
	"github.com/nalora/nalora/protocol"
)

const restartView = 1 << 60

// branch is a history of the fixture's network. All branches have the same first blocks until they pay different amounts.
type branch struct {
	*fixture
	source *lockedNode
	view   uint64 // Of the tip.
}

func (f *fixture) newBranch() *branch {
	sibling := f.newSibling()
	sibling.config = f.config
	return &branch{fixture: sibling, source: sibling.newNode()}
}

func (b *branch) finalizeBlock(block *protocol.Block) {
	vote := b.reference.CertifyTip().Certificate.Vote
	vote.View, vote.ParentView = b.view+1, b.view
	certificate := b.reference.Network.SignVote(vote, &b.source.GetCommitted().Committee.Document)
	require.NoError(b.t, b.source.Import(block))
	require.NoError(b.t, b.source.Finalize(b.source.Now, &certificate))
	b.view++
}

// appendPayments appends count blocks, one second apart.
func (b *branch) appendPayments(count int, amount uint64, notices ...protocol.Notice) *branch {
	for range count {
		transfer := b.reference.SignTransfer(b.reference.GetAccount(1), b.reference.GetAccount(2).Address, amount)
		body := protocol.Body{Transactions: []*protocol.Transaction{transfer}, Notices: notices}
		b.finalizeBlock(b.reference.AppendBlockAt(b.reference.State.Head().Header.Time.Add(time.Second), body).Block)
	}
	return b
}

func (b *branch) closeEpoch() *branch {
	b.finalizeBlock(b.reference.CloseEpoch().Block)
	return b
}

func (b *branch) holdCeremony(view uint64) *branch {
	b.view = view
	return b.appendPayments(1, 1, protocol.Notice{RestartOrderHash: &protocol.Hash{1}, RestartView: view})
}

// uploadSnapshot uploads a snapshot of the tip, and the segments up to one that follows it.
func (b *branch) uploadSnapshot() {
	height := b.getTipHeight()
	defer b.startArchiver(b.source, true)()
	b.waitForFiles("/snapshots/", 1)
	require.NoError(b.t, b.source.Call(b.t.Context(), func(time.Time) { b.appendPayments(4, 1) }))
	b.waitForFiles(fmt.Sprintf("/snapshot-markers/%016x-", b.reference.Results[height].Block.Header.Time), 1)
}

// uploadRestart leaves the archive with the newest ceremony's object, and with the segments whose last block is at lastHeights.
func (b *branch) uploadRestart(lastHeights ...uint64) {
	defer b.startArchiver(b.source, false)()
	b.waitForFiles(fmt.Sprintf("/restarts/%016x-", b.source.GetCommitted().Registry.RestartView), 1)
	for _, height := range lastHeights {
		b.waitForFiles(fmt.Sprintf("-%016x-%x", height+1, b.reference.Results[height].Version.Hash[:8]), 1)
	}
}

func (b *branch) requireTip(node *lockedNode) *restore.Result {
	result, err := b.runRestore(node, nil)
	require.NoError(b.t, err)
	require.Equal(b.t, b.reference.State.Head().Hash, result.Hash)
	return result
}

// The abandoned branch has the only snapshot. The new one has one block, and so no segment.
func TestRestoreSkipsTheBranchThatACeremonyHasAbandoned(t *testing.T) {
	for keptCount := 3; keptCount <= 5; keptCount++ {
		for _, hasLaterEpoch := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d kept blocks, later epoch %t", keptCount, hasLaterEpoch), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t)
				abandoned := f.newBranch().appendPayments(keptCount, 1).appendPayments(3, 2)
				if hasLaterEpoch {
					abandoned.closeEpoch().appendPayments(1, 2)
				}
				abandoned.uploadSnapshot()
				early := f.newNode()
				_, err := f.runRestore(early, nil)
				require.NoError(t, err)

				kept := f.newBranch().appendPayments(keptCount, 1).holdCeremony(restartView)
				kept.uploadRestart()
				require.Empty(t, kept.requireTip(kept.newNode()).Warnings)
				_, err = f.runRestore(early, nil)
				require.ErrorContains(t, err, "a restart ceremony has reverted that block")
			})
		}
	}
}

func TestRestoreVerifiesACeremonyOfALaterEpochWithTheSnapshotsCommittees(t *testing.T) {
	f := newFixture(t)
	f.newBranch().appendPayments(3, 1).closeEpoch().appendPayments(4, 2).uploadSnapshot()
	kept := f.newBranch().appendPayments(3, 1).closeEpoch().holdCeremony(restartView)
	kept.uploadRestart()
	require.Zero(t, kept.requireTip(kept.newNode()).SnapshotHeight)
}

func TestRestoreUsesASnapshotFromBeforeTheCeremony(t *testing.T) {
	f := newFixture(t)
	f.newBranch().appendPayments(4, 1).uploadSnapshot()
	kept := f.newBranch().appendPayments(5, 1).holdCeremony(restartView)
	kept.uploadRestart()
	require.EqualValues(t, 4, kept.requireTip(kept.newNode()).SnapshotHeight)
}

// The branches divide below the order's block, and the abandoned one has a snapshot between the two.
func TestRestoreFollowsTheKeptBranchOfAFork(t *testing.T) {
	f := newFixture(t)
	f.newBranch().appendPayments(3, 1).appendPayments(2, 2).uploadSnapshot()
	kept := f.newBranch().appendPayments(3, 1).appendPayments(6, 3).holdCeremony(restartView)
	kept.uploadRestart(6, 9)
	require.Zero(t, kept.requireTip(kept.newNode()).SnapshotHeight)

	removeFiles(t, f.listFiles(fmt.Sprintf("/%016x-%016x-", 7, 10))...) // Of both branches.
	_, err := f.runRestore(f.newNode(), nil)
	require.ErrorContains(t, err, "does not yet link")
}

func TestRestoreFollowsTheNewerOfTwoCeremonies(t *testing.T) {
	for _, keptCount := range []int{3, 5} { // The second one keeps fewer or more blocks than the first.
		f := newFixture(t)
		f.newBranch().appendPayments(7, 1).uploadSnapshot()
		f.newBranch().appendPayments(4, 1).holdCeremony(restartView).uploadRestart()
		kept := f.newBranch().appendPayments(keptCount, 1).holdCeremony(2 * restartView)
		kept.uploadRestart()
		kept.requireTip(kept.newNode())
	}
}

func TestRestoreStopsIfEveryCopyOfACeremonyIsDamaged(t *testing.T) {
	f := newFixture(t)
	f.newBranch().appendPayments(7, 1).uploadSnapshot()
	kept := f.newBranch().appendPayments(4, 1).holdCeremony(restartView)
	kept.uploadRestart()
	paths := f.listFiles("/restarts/")
	require.NoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	kept.requireTip(kept.newNode())
	require.NoError(t, os.WriteFile(paths[1], []byte("damaged"), 0o600))
	_, err := f.runRestore(f.newNode(), nil)
	require.ErrorContains(t, err, "may have reverted that block")
}

// Each name is valid, and only the first copy has it. Its content is no object, or a valid one of other heights.
func TestRestoreSkipsStrayObjects(t *testing.T) {
	f := newFixture(t)
	f.archiveHistory()
	first := f.listFiles("/blocks/")[0]
	prefix, _, _ := strings.Cut(first, "blocks/")
	valid, err := os.ReadFile(first)
	require.NoError(t, err)
	formatSegment := func(begin, end uint64) string { return fmt.Sprintf("blocks/%012x/%016x-%016x-%016x", 0, begin, end, 7) }
	for _, name := range []string{
		formatSegment(11, 20), formatSegment(1, 500), formatSegment(22, 30), formatSegment(900, 903),
		fmt.Sprintf("blocks/%012x/%016x-%016x", 0, 12, 15),
		fmt.Sprintf("restarts/%016x-%016x-%016x", uint64(restartView), 0, 1),
		fmt.Sprintf("restarts/%016x-%016x-%016x", uint64(restartView), 9, 500),
		fmt.Sprintf("snapshot-markers/%016x-%016x-%016x-%016x-1-1", uint64(1)<<62, 99, 7, 7),
	} {
		for _, content := range [][]byte{[]byte("stray"), valid} {
			path := prefix + name
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, content, 0o600))
			result := f.requireRestore(f.newNode())
			require.EqualValues(t, 10, result.SnapshotHeight, name)
			require.NotEmpty(t, result.Warnings, name)
			removeFiles(t, path)
		}
	}
}
