package chain

import (
	"errors"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Honest signers have verified the transactions of a certified block, so a validator that is behind executes it first, and verifies
// them afterwards. Only a quorum that is beyond the fault model can make that fail.

const (
	// One job verifies blocks until their cost reaches signatureJobCost. A transaction costs 1, and a block signatureBlockCost.
	signatureJobCost   = 4096
	signatureBlockCost = 16
	// Beyond maxUncheckedRanges, the last range also takes the blocks that were verified.
	maxUncheckedRanges = 1024
	// The pause after a job is as long as the job. It is busyPauseFactor times as long if an unchecked block was committed within
	// busyInterval, and at most maxSignaturePause. There is none while a deletion of blocks waits.
	busyPauseFactor   = 7
	busyInterval      = time.Second
	maxSignaturePause = 2 * time.Second
)

// ErrForgery reports a finalized block with a transaction that its key did not sign. The chain then takes no further block.
var ErrForgery = errors.New("a finalized block holds a forged transaction")

// signatureChecker verifies the transactions of the finalized blocks that were imported without that.
type signatureChecker struct {
	task
	heights     store.RangeSet // Of the unchecked blocks.
	firstHeight atomic.Uint64  // The lowest of heights, or 0.
	// delaysDeletion is set once a retention or the archive would have deleted an unchecked block, until none is left.
	delaysDeletion atomic.Bool
	hasNewBlocks   bool // Since the last Maintain.
	extendedAt     time.Time
}

func (s *signatureChecker) setHeights(heights store.RangeSet) {
	s.heights = heights
	if s.firstHeight.Store(heights.FindNextRange(0).Begin); len(heights) == 0 {
		s.delaysDeletion.Store(false)
	}
}

func (s *signatureChecker) addHeight(height uint64) {
	begin := height
	if len(s.heights) >= maxUncheckedRanges {
		begin = min(height, s.heights[len(s.heights)-1].End)
	}
	s.setHeights(s.heights.AddRange(begin, height+1))
	s.hasNewBlocks = true
}

// limitDeletion returns the height up to endHeight below which blocks may be deleted. It is safe off the loop.
func (s *signatureChecker) limitDeletion(endHeight uint64) uint64 {
	if firstHeight := s.firstHeight.Load(); firstHeight != 0 && firstHeight < endHeight {
		s.delaysDeletion.Store(true)
		return firstHeight
	}
	return endHeight
}

// CountUncheckedBlocks returns the number of finalized blocks whose transactions' signatures are not verified yet.
func (c *Chain) CountUncheckedBlocks() uint64 { return c.signatures.heights.CountMembers() }

// checkNoForgery is safe off the loop.
func (c *Chain) checkNoForgery() error {
	if height := c.manifest.Load().forgedHeight; height != 0 {
		return fmt.Errorf("%w at height %d", ErrForgery, height)
	}
	return nil
}

// findReadableUnchecked returns the first unchecked heights that begin with a stored block which is not known to be damaged.
func (c *Chain) findReadableUnchecked() store.Range {
	heights, endHeight := c.signatures.heights, c.GetCommitted().Header.Height+1
	for next := heights.FindNextRange(0); next.End != 0 && next.Begin < endHeight; {
		intactHeight := c.FindIntactHeight(next.Begin)
		if intactHeight == next.Begin {
			return store.Range{Begin: next.Begin, End: min(next.End, endHeight)}
		}
		next = heights.FindNextRange(intactHeight)
	}
	return store.Range{}
}

func (c *Chain) startSignatureCheck(now time.Time) {
	s := &c.signatures
	if s.hasNewBlocks {
		s.hasNewBlocks, s.extendedAt = false, now
	}
	if len(s.heights) == 0 || !s.isIdle(now) || c.checkNoForgery() != nil {
		return
	}
	s.setHeights(s.heights.RemoveRange(0, c.GetFirstHeight())) // A backfill has given them up with the expired blocks above them.
	heights := c.findReadableUnchecked()
	if heights.End == 0 {
		return
	}
	var checkedEnd, forgedHeight uint64
	s.isRunning = true
	c.startJobOn(c.selectExecutor(now), func() (err error) {
		checkedEnd, forgedHeight, err = c.verifyBlocks(heights)
		return err
	}, func(doneAt time.Time, err error) {
		s.isRunning, s.nextAt = false, doneAt.Add(s.computePause(doneAt, doneAt.Sub(now)))
		s.setHeights(s.heights.RemoveRange(heights.Begin, checkedEnd))
		if err != nil {
			s.nextAt = doneAt.Add(retryInterval)
		} else if forgedHeight != 0 {
			c.updateManifest(true, func(next *manifest) { next.forgedHeight = forgedHeight })
			c.config.Logger.Error("a finalized block holds an invalid signature; this node has halted", "height", forgedHeight)
		}
		c.Maintain(doneAt)
	})
}

func (s *signatureChecker) computePause(now time.Time, jobDuration time.Duration) time.Duration {
	switch {
	case s.delaysDeletion.Load():
		return 0
	case now.Sub(s.extendedAt) < busyInterval:
		return min(busyPauseFactor*jobDuration, maxSignaturePause)
	}
	return min(jobDuration, maxSignaturePause)
}

// verifyBlocks verifies the first blocks of heights, and returns the height below which they are valid. It runs off the loop.
func (c *Chain) verifyBlocks(heights store.Range) (checkedEnd, forgedHeight uint64, err error) {
	var transactions []*protocol.Transaction
	var endIndexes []int // In transactions, for each block.
	for height := heights.Begin; height < heights.End && len(transactions)+len(endIndexes)*signatureBlockCost < signatureJobCost; height++ {
		block, err := c.ReadBlock(height)
		if err != nil && len(endIndexes) == 0 {
			return heights.Begin, 0, err
		} else if err != nil {
			break
		}
		transactions = append(transactions, block.Body.Transactions...)
		endIndexes = append(endIndexes, len(transactions))
	}
	if invalidIndexes := protocol.FindInvalidSignatures(transactions); len(invalidIndexes) > 0 {
		forgedHeight = heights.Begin + uint64(sort.SearchInts(endIndexes, invalidIndexes[0]+1))
		return forgedHeight, forgedHeight, nil
	}
	return heights.Begin + uint64(len(endIndexes)), 0, nil
}
