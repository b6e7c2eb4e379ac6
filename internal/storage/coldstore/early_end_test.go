package coldstore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runAtBudget runs an archiver whose budget is reached, with segments of 11 blocks, until neither series makes progress.
func (f *fixture) runAtBudget() {
	f.archiver.config.SegmentSpan, f.archiver.config.IsBudgetReached = 10*time.Second, func() bool { return true }
	for range 3 {
		require.NoError(f.t, f.runArchiver())
	}
}

// requireLinkedBlocks fails if a lookup would have to download the blocks of its segment.
func (f *fixture) requireLinkedBlocks() {
	for _, heights := range f.archive.receipts.segments {
		require.Equal(f.t, RequiredCopies, f.archive.blocks.findListing(heights).getCopies().countCopies(), "%v", heights)
	}
}

func (f *fixture) requireKeysFromEveryPoint() {
	_, covered := f.archive.receipts.listSegments(0)
	for _, result := range f.Reference.Results[1:covered.End] {
		debit := &result.Receipts[0]
		for point := range debit.GetKeyNumber() {
			entry, err := f.archive.NewReader(f.t.Context(), f.Chain, tipHeight).FindByKey(debit.Account, debit.PaymentKey, point)
			require.NoError(f.t, err)
			require.NotNil(f.t, entry)
			f.archive.searches.hitHeights.Purge()
		}
	}
}

func TestGatewayAtItsBudgetEndsItsOpenSegment(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.archiver.config.WindowBytes = 1 << 20
	f.runAtBudget()
	require.EqualValues(t, 23, f.archive.GetReleasedHeight(), "a segment below the size of the window is not the cause")
	f.archiver.config.WindowBytes = 1 << 10
	f.runAtBudget()
	require.EqualValues(t, tipHeight, f.archive.GetReleasedHeight())
	f.requireLinkedBlocks()
	f.requireArchivedHistory()
}

func TestOtherNodesAdoptAnEarlyEnd(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.startNode(f.Reference, 6, f.archive.config).runAtBudget()
	f.runAtBudget()
	expected := []segment{{Begin: 1, End: 6}, {Begin: 6, End: 17}, {Begin: 17, End: 28}, {Begin: 28, End: tipHeight}}
	require.Equal(t, expected, f.archive.blocks.segments)
	require.Equal(t, expected, f.archive.receipts.segments)
	f.requireArchivedHistory()
}

func TestEarlyEndsWithinArchivedSegmentsHideNoReceipt(t *testing.T) {
	for name, hasOtherGateway := range map[string]bool{"validator": false, "gateway": true} {
		t.Run(name, func(t *testing.T) {
			f, _, _ := newDirectoryFixture(t)
			ahead := f.startNode(f.Reference, tipHeight, f.archive.config)
			if ahead.archiver.config.SegmentSpan = 10 * time.Second; !hasOtherGateway {
				ahead.archiver.series = ahead.archiver.series[:1]
			}
			require.NoError(t, ahead.runArchiver())
			lagging := f.startNode(f.Reference, 4, f.archive.config)
			for _, height := range []uint64{4, 7, 9, 16, tipHeight} {
				lagging.AdvanceTo(height)
				lagging.runAtBudget()
				require.Equal(t, height, lagging.archive.GetReleasedHeight())
			}
			f.runAtBudget()
			f.requireLinkedBlocks()
			f.requireArchivedHistory()
			f.requireUnknownID()
			if segments, _ := f.archive.receipts.listSegments(23); hasOtherGateway {
				require.Equal(t, []segment{{Begin: 1, End: 12}, {Begin: 12, End: 23}}, segments)
			}
			f.requireKeysFromEveryPoint()
		})
	}
}

func TestNodesWithRandomLagsAndBudgetsArchiveEverything(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, _, _ := newDirectoryFixture(t)
			random, nodes := rand.New(rand.NewPCG(seed, 0)), make([]*fixture, 3)
			for index := range nodes {
				nodes[index] = f.startNode(f.Reference, 2, f.archive.config)
				nodes[index].archiver.config.SegmentSpan = 10 * time.Second
			}
			nodes[0].archiver.series = nodes[0].archiver.series[:1] // A validator.
			for range 60 {
				node, isReached := nodes[random.IntN(len(nodes))], random.IntN(2) == 0
				if height := node.GetHeight() + random.Uint64N(4); height > node.GetHeight() && height <= tipHeight {
					node.AdvanceTo(height)
				}
				node.archiver.config.IsBudgetReached = func() bool { return isReached }
				_, err := node.archiver.series[random.IntN(len(node.archiver.series))].runStep(node.Now)
				require.NoError(t, err)
				node.RunJobs()
			}
			for _, node := range []*fixture{nodes[1], nodes[2], f} {
				if node.GetHeight() < tipHeight {
					node.AdvanceToTip()
				}
				node.runAtBudget()
				require.EqualValues(t, tipHeight, node.archive.GetReleasedHeight())
			}
			f.requireLinkedBlocks()
			for _, gateway := range []*fixture{nodes[1], nodes[2], f} {
				gateway.requireArchivedHistory()
				gateway.requireUnknownID()
			}
			f.requireKeysFromEveryPoint()
		})
	}
}
