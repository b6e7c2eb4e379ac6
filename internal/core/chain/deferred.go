package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/pacing"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A validator that cannot execute in time still stores blocks and their finalizations. The chain executes those in steps, between
// which the event loop runs.

const (
	// MaxStoredBlocks bounds the blocks above the tip that ImportCertified and ImportRun accept.
	MaxStoredBlocks = 1 << 14
	// A step takes further finalizations until it has the bytes of its window, or stepBlocksPerCore blocks for each core.
	stepBlocksPerCore = 32
	// stepBytesPerCore bounds that window, because a step holds its decoded blocks and their undo logs in memory.
	stepBytesPerCore = 4 << 20
	// minAheadBytes is the lowest result of GetMaxAheadBytes.
	minAheadBytes = 16 << 20
)

// deferredQueue holds the finalizations whose blocks are stored and not executed yet.
type deferredQueue struct {
	task
	headers []*protocol.CertifiedHeader // In order of height.
	window  pacing.Window
	startedAt, pausedUntil time.Time
	since   time.Time     // When DeferFinalization last found headers empty.
	closing *pendingBlock // The newest closing block that headers has named, or nil.
	// restartHeight is that of the highest block with a restart notice that this process has appended.
	restartHeight uint64
	listeners     []func(now time.Time, batchIDs [][]protocol.Hash)
}

// GetDeferredTip returns the newest finalization that waits for execution, or nil. Every block up to it is stored.
func (c *Chain) GetDeferredTip() *protocol.CertifiedHeader {
	if headers := c.deferred.headers; len(headers) > 0 {
		return headers[len(headers)-1]
	}
	return nil
}

// CountDeferredBytes returns about the size of the blocks up to GetDeferredTip.
func (c *Chain) CountDeferredBytes() uint64 {
	if len(c.deferred.headers) == 0 {
		return 0
	}
	first, last := c.pending[c.deferred.headers[0].Certificate.Vote.HeaderHash], c.pending[c.GetDeferredTip().Certificate.Vote.HeaderHash]
	return last.position - min(first.position, last.position)
}

// GetCoreCount returns Config.CoreCount, or 1.
func (c *Chain) GetCoreCount() int { return max(1, c.config.CoreCount) }

func (c *Chain) getMaxStepBytes() int {
	return min(stepBytesPerCore*c.GetCoreCount(), pacing.MaxWindowBytes)
}

// GetMaxAheadBytes returns the size of the deferred blocks that keep the execution busy while further ones arrive.
func (c *Chain) GetMaxAheadBytes() uint64 { return uint64(max(minAheadBytes, 3*c.getMaxStepBytes())) }

// IsExecutingDeferred reports whether the running commit is that of a deferred finalization.
func (c *Chain) IsExecutingDeferred() bool { return c.deferred.isRunning }

// DeferFinalization is Finalize, but it only appends certificate to the block log. The chain executes and commits the blocks later,
// also after a restart. The finalization of a closing block must precede those of the next epoch.
func (c *Chain) DeferFinalization(now time.Time, certificate *protocol.Certificate) error {
	if isNew, err := c.checkFinalization(certificate, cmp.Or(c.GetDeferredTip(), c.Tip())); !isNew || err != nil {
		return err
	}
	certified, path, err := c.linkFinalization(certificate)
	if err != nil {
		return err
	}
	if _, err := c.store.BlockLog.Append(&blockstore.DeferredRecord{CertifiedHeader: *certified}); err != nil {
		return err
	}
	if len(c.deferred.headers) == 0 {
		c.deferred.since = now
	}
	c.queueFinalization(certified)
	batchIDs := make([][]protocol.Hash, len(path))
	for index, pending := range path {
		batchIDs[index] = pending.batchIDs
	}
	for _, listener := range c.deferred.listeners {
		listener(now, batchIDs)
	}
	c.advanceDeferred(now)
	return nil
}

func (c *Chain) queueFinalization(certified *protocol.CertifiedHeader) {
	if c.deferred.headers = append(c.deferred.headers, certified); certified.Header.IsClosing() {
		c.deferred.closing = c.pending[certified.Certificate.Vote.HeaderHash]
	}
}

// linkFinalization returns certificate with its header, and the stored blocks of one epoch that lead to it from the newest finalization.
func (c *Chain) linkFinalization(certificate *protocol.Certificate) (*protocol.CertifiedHeader, []*pendingBlock, error) {
	base, baseHash := &c.GetCommitted().Header, c.GetCommitted().Hash
	if tip := c.GetDeferredTip(); tip != nil {
		base, baseHash = &tip.Header, tip.Certificate.Vote.HeaderHash
	}
	path, err := c.findPathFrom(baseHash, base.Height, certificate.Vote.HeaderHash)
	switch {
	case err != nil:
		return nil, nil, err
	case len(path) == 0:
		return nil, nil, fmt.Errorf("%w: block %s is already final", ErrConflict, baseHash)
	case path[0].header.Epoch != certificate.Vote.Epoch:
		return nil, nil, fmt.Errorf("%w: the finalization that closes epoch %d is missing", ErrUnavailable, path[0].header.Epoch)
	}
	return &protocol.CertifiedHeader{Header: path[len(path)-1].header, Certificate: *certificate}, path, nil
}

// recoverDeferred repeats the effect of a blockstore.DeferredRecord.
func (c *Chain) recoverDeferred(position store.Position, encoded []byte) error {
	var record blockstore.DeferredRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return fmt.Errorf("read the deferred finalization at position %d: %w", position, err)
	}
	// A scan that continues after damage can mistake the content of a block for records. Sync supplies the finalization again.
	if !c.unlinked.isLogDamaged {
		if certified, _, err := c.linkFinalization(&record.Certificate); err == nil {
			c.queueFinalization(certified)
		}
	}
	return nil
}

// pruneDeferred forgets the finalizations at or below the tip.
func (c *Chain) pruneDeferred() {
	q, height := &c.deferred, c.state.Committed().Header.Height
	for len(q.headers) > 0 && q.headers[0].Header.Height <= height {
		q.headers[0], q.headers = nil, q.headers[1:]
	}
}

// selectStep returns the finalization that the next step applies.
func (c *Chain) selectStep(stepBytes uint64) *protocol.CertifiedHeader {
	selected := c.deferred.headers[0]
	first := c.pending[selected.Certificate.Vote.HeaderHash]
	for _, next := range c.deferred.headers[1:] {
		last := c.pending[next.Certificate.Vote.HeaderHash]
		if selected.Header.IsClosing() || last.position-first.position >= stepBytes ||
			next.Header.Height-first.header.Height >= uint64(stepBlocksPerCore*c.GetCoreCount()) {
			break
		}
		selected = next
	}
	return selected
}

// advanceDeferred starts the next step. It reads and decodes the blocks off the loop, and executes them on it
// unless the execution yields.
func (c *Chain) advanceDeferred(now time.Time) {
	q := &c.deferred
	if len(q.headers) == 0 || !q.isIdle(now) || c.checkPinnedRecords() != nil || c.checkNoForgery() != nil {
		return
	}
	if peer.NoBG && c.isYielding(now) {
		return
	}
	if peer.Has("P") && now.Sub(peer.NeededAt) < busyInterval && now.Before(q.pausedUntil) {
		return
	}
	q.startedAt = now
	peer.T("bgstep yielding=%t n=%d", c.isYielding(now), len(q.headers))
	// The window also shrinks by the waits between two steps, which only larger steps amortize. So a step has a minimum for each core.
	minStepBytes := min(pacing.MinWindowBytes*c.GetCoreCount(), pacing.MaxWindowBytes/2)
	step := c.selectStep(uint64(max(minStepBytes, q.window.Advance(now, pacing.StepInterval, c.getMaxStepBytes()))))
	path, _ := c.findPath(step.Certificate.Vote.HeaderHash) // finalizeNow repeats an error.
	path = path[:min(len(path), 2*stepBlocksPerCore*c.GetCoreCount())]
	path = slices.DeleteFunc(path, func(pending *pendingBlock) bool { return pending.block != nil })
	positions, blocks := make([]store.Position, len(path)), make([]*protocol.Block, len(path))
	for index, pending := range path {
		positions[index] = pending.position
	}
	q.isRunning = true
	c.startJobOn(c.selectExecutor(now), func() error {
		parallel.RunIndexes(c.config.CoreCount, len(positions), func(index int) {
			if block := new(protocol.Block); c.store.BlockLog.Decode(positions[index], block) == nil { // So does loadBlock.
				blocks[index] = block
			}
		})
		return nil
	}, func(now time.Time, _ error) {
		for index, pending := range path {
			pending.block = cmp.Or(pending.block, blocks[index])
		}
		if c.isYielding(now) {
			c.replayOffLoop(now, step)
		} else {
			c.finishDeferredStep(now, step, c.finalizeNow(now, &step.Certificate))
		}
	})
}

func (c *Chain) finishDeferredStep(now time.Time, step *protocol.CertifiedHeader, err error) {
	q := &c.deferred
	if d := now.Sub(q.startedAt); d > 2*pacing.StepInterval {
		q.pausedUntil = now.Add(min(7*d, 4*time.Second))
	}
	peer.T("bgdone %d", now.Sub(q.startedAt).Milliseconds())
	if q.isRunning = false; err != nil {
		q.nextAt = now.Add(retryInterval)
	}
	if err != nil && !errors.Is(err, store.ErrBufferFull) {
		c.config.Logger.Warn("cannot execute the stored blocks; sync will fetch them", "height", step.Header.Height, "error", err)
		q.headers = nil
	}
	c.Maintain(now)
}
