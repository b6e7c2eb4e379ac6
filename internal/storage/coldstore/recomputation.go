package coldstore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

var errReceiptsNotStored = errors.New("this gateway does not store the receipts")

// recomputation executes the archived blocks from the genesis, to write receipts that no copy has. It belongs to the series of receipts.
type recomputation struct {
	dueAt time.Time // Zero while nothing is lost.
	state *checkpoint.SecondState
	err   error
	// receipts holds those of each block of heights that state has executed.
	heights  segment
	receipts [][]protocol.Receipt
}

func (r *recomputation) closeState() {
	r.state.Close()
	r.state, r.receipts = nil, nil
}

// findLostReceipts returns the first segment that is damaged in every copy, or that no copy lists although the node has
// released it. Its blocks and all earlier ones are archived.
func (s *series) findLostReceipts() (lost segment, isFound bool) {
	_, coveredBlocks := s.archive.blocks.listSegments(0)
	_, covered := s.catalog.listSegments(0)
	if height := s.releasedHeight.Load(); covered.End < height && s.hasListedReleased() && !s.catalog.hasUnresolvedBelow(height) {
		listed, _ := s.archive.blocks.findSegment(covered.End)
		lost = listed.segment
	}
	for _, failed := range s.failedScrubs {
		if errors.Is(failed.err, errReceiptsNotStored) && (lost.End == 0 || failed.heights.Begin < lost.Begin) {
			lost = failed.heights
		}
	}
	return lost, lost.End != 0 && coveredBlocks.Begin == 1 && lost.End <= coveredBlocks.End
}

// recomputeNext executes a few blocks, or writes the segment that they have completed. It first waits for holeDelay, in which a gateway
// that still stores the receipts can write them.
func (s *series) recomputeNext(now time.Time) (hasProgressed bool) {
	r := &s.recomputation
	lost, isFound := s.findLostReceipts()
	if !isFound {
		r.closeState()
		*r = recomputation{}
		return false
	}
	if r.dueAt = cmp.Or(r.dueAt, now.Add(holeDelay)); now.Before(r.dueAt) {
		return false
	}
	if r.err = ledger.CatchUnreadableState(func() error { return s.executeTowards(lost) }); errors.Is(r.err, ledger.ErrUnreadableState) {
		r.closeState()
	}
	if r.err == nil && uint64(len(r.receipts)) == lost.End-lost.Begin {
		r.err = s.writeRecomputed(now, lost)
	}
	if r.err != nil {
		r.dueAt = now.Add(holeDelay)
	}
	return r.err == nil
}

// executeTowards executes at most the blocks of one segment.
func (s *series) executeTowards(lost segment) (err error) {
	r, source := &s.recomputation, s.config.Chain
	if r.heights != lost {
		r.heights, r.receipts = lost, nil
		if r.state != nil && r.state.Committed().Header.Height >= lost.Begin {
			r.closeState()
		}
	}
	if r.state == nil {
		if r.state, err = source.LoadGenesisState(); err != nil {
			return err
		}
	}
	begin := r.state.Committed().Header.Height + 1
	listed, _ := s.archive.blocks.findSegment(begin)
	blocks, err := s.archive.readBlocks(s.archive.ctx, source, segment{Begin: begin, End: max(begin, min(listed.End, lost.End))})
	for _, block := range blocks {
		result, err := r.state.ReplayStored(block)
		if err != nil {
			return err
		}
		if r.state.Commit(); block.Header.Height >= lost.Begin {
			r.receipts = append(r.receipts, result.Receipts)
		}
		if err := r.state.LimitMemory(); err != nil {
			r.closeState()
			return err
		}
	}
	if len(blocks) == 0 && begin < lost.End {
		return cmp.Or(err, wrapUnavailable(begin, ErrUnavailable))
	}
	return nil
}

// writeRecomputed then checks the next segment, so that one execution serves consecutive losses.
func (s *series) writeRecomputed(now time.Time, lost segment) error {
	verified, err := s.ensureCopies(lost)
	if verified == 0 {
		return err
	}
	s.recordScrub(lost, err)
	if next, isFound := s.findSegment(lost.End); isFound {
		_ = s.scrubSegment(now, next.segment)
	}
	return nil
}

// readOwnReceipts returns the receipts of heights, from the recomputation or from the gateway's store.
func (a *Archiver) readOwnReceipts(heights segment) ([][]protocol.Receipt, error) {
	if r := &a.recomputation; r.heights == heights && uint64(len(r.receipts)) == heights.End-heights.Begin {
		return r.receipts, nil
	}
	receipts, err := a.config.Receipts.ReadBlocks(heights.Begin, heights.End)
	if err != nil {
		return nil, fmt.Errorf("%w, which are %w: %w", errReceiptsNotStored, damage.ErrUnavailable, err)
	}
	return receipts, nil
}
