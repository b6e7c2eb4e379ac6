package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A validator that cannot execute in time still stores blocks and their finalizations. The chain executes those in steps, between
// which the event loop runs.

const (
	// MaxStoredBlocks bounds the blocks above the tip that ImportCertified and ImportRun accept.
	MaxStoredBlocks = 1 << 14
	// A step takes further finalizations while it has fewer blocks and bytes than these.
	deferredStepBlocks = 32
	deferredStepBytes  = 1 << 20
	// For busyInterval after YieldExecution, a step has only yieldingStepBytes, and is followed by a pause like that of a signature check.
	// An idle event loop ends the pause, unless the step took longStepTime and so has delayed a vote.
	yieldingStepBytes = 1 << 18
	longStepTime      = 100 * time.Millisecond
)

// deferredQueue holds the finalizations whose blocks are stored and not executed yet.
type deferredQueue struct {
	task
	headers     []*protocol.CertifiedHeader // In order of height.
	yieldedAt   time.Time
	pausedUntil time.Time
	wasStepLong bool
	isPartial   bool      // The last step left blocks uncommitted, whose records no checkpoint can free.
	startedAt   time.Time // Of a yielding step, until the first Tick after it.
}

func (q *deferredQueue) isYielding(now time.Time) bool { return now.Sub(q.yieldedAt) < busyInterval }

// updatePause runs in every Tick, because the time that a step's callback receives precedes the execution.
func (c *Chain) updatePause(now time.Time) {
	q := &c.deferred
	if !q.isRunning && !q.startedAt.IsZero() {
		duration := now.Sub(q.startedAt)
		q.pausedUntil, q.startedAt = now.Add(min(busyPauseFactor*duration, maxSignaturePause)), time.Time{}
		q.wasStepLong = duration >= longStepTime
	}
	if !q.isYielding(now) || (!q.wasStepLong && (c.config.HasQueuedInput == nil || !c.config.HasQueuedInput())) {
		q.pausedUntil = time.Time{}
	}
}

// YieldExecution declares that the caller stores and signs new blocks, for which a slow machine must leave it most of the time.
func (c *Chain) YieldExecution(now time.Time) { c.deferred.yieldedAt = now }

// ResumeExecution ends the effect of YieldExecution, because the caller waits for the execution.
func (c *Chain) ResumeExecution() { c.deferred.yieldedAt = time.Time{} }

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

// IsExecutingDeferred reports whether the running commit is that of a deferred finalization.
func (c *Chain) IsExecutingDeferred() bool { return c.deferred.isRunning }

// DeferFinalization is Finalize, but it only appends certificate to the block log. The chain executes and commits the blocks later,
// also after a restart. The finalization of a closing block must precede those of the next epoch.
func (c *Chain) DeferFinalization(now time.Time, certificate *protocol.Certificate) error {
	if isNew, err := c.checkFinalization(certificate, cmp.Or(c.GetDeferredTip(), c.Tip())); !isNew || err != nil {
		return err
	}
	certified, err := c.linkFinalization(certificate)
	if err != nil {
		return err
	}
	if _, err := c.store.BlockLog.Append(&blockstore.DeferredRecord{CertifiedHeader: *certified}); err != nil {
		return err
	}
	c.deferred.headers = append(c.deferred.headers, certified)
	c.advanceDeferred(now)
	return nil
}

// linkFinalization returns certificate with its header, if stored blocks of one epoch lead to that from the newest finalization.
func (c *Chain) linkFinalization(certificate *protocol.Certificate) (*protocol.CertifiedHeader, error) {
	base, baseHash := &c.GetCommitted().Header, c.GetCommitted().Hash
	if tip := c.GetDeferredTip(); tip != nil {
		base, baseHash = &tip.Header, tip.Certificate.Vote.HeaderHash
	}
	path, err := c.findPathFrom(baseHash, base.Height, certificate.Vote.HeaderHash)
	switch {
	case err != nil:
		return nil, err
	case len(path) == 0:
		return nil, fmt.Errorf("%w: block %s is already final", ErrConflict, baseHash)
	case path[0].header.Epoch != certificate.Vote.Epoch:
		return nil, fmt.Errorf("%w: the finalization that closes epoch %d is missing", ErrUnavailable, path[0].header.Epoch)
	}
	return &protocol.CertifiedHeader{Header: path[len(path)-1].header, Certificate: *certificate}, nil
}

// recoverDeferred repeats the effect of a blockstore.DeferredRecord.
func (c *Chain) recoverDeferred(position store.Position, encoded []byte) error {
	var record blockstore.DeferredRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return fmt.Errorf("read the deferred finalization at position %d: %w", position, err)
	}
	// A scan that continues after damage can mistake the content of a block for records. Sync supplies the finalization again.
	if !c.unlinked.isLogDamaged {
		if certified, err := c.linkFinalization(&record.Certificate); err == nil {
			c.deferred.headers = append(c.deferred.headers, certified)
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
func (c *Chain) selectStep(now time.Time) *protocol.CertifiedHeader {
	selected, maxBytes := c.deferred.headers[0], store.Position(deferredStepBytes)
	if c.deferred.isYielding(now) {
		maxBytes = yieldingStepBytes
	}
	first := c.pending[selected.Certificate.Vote.HeaderHash]
	for _, next := range c.deferred.headers[1:] {
		last := c.pending[next.Certificate.Vote.HeaderHash]
		if selected.Header.IsClosing() || last.position-first.position >= maxBytes ||
			next.Header.Height-first.header.Height >= deferredStepBlocks {
			break
		}
		selected = next
	}
	return selected
}

// limitStep returns the next unexecuted blocks of path within yieldingStepBytes, and the last of them unless that ends path. One
// finalization of a sync response covers many blocks.
func (c *Chain) limitStep(path []*pendingBlock) (limited []*pendingBlock, partialEnd *pendingBlock) {
	for index := 0; len(path) > 0 && index < len(c.speculative) && c.speculative[index].Version.Hash == path[0].hash; index++ {
		path = path[1:]
	}
	for index := 1; index < len(path); index++ {
		if path[index].position-path[0].position >= yieldingStepBytes {
			return path[:index], path[index-1]
		}
	}
	return path, nil
}

// advanceDeferred starts the next step. It reads and decodes the blocks off the loop, and executes them on it.
func (c *Chain) advanceDeferred(now time.Time) {
	q := &c.deferred
	if len(q.headers) == 0 || !q.isIdle(now) || !q.startedAt.IsZero() || now.Before(q.pausedUntil) ||
		(!q.isPartial && c.checkPinnedRecords() != nil) || c.checkNoForgery() != nil {
		return
	}
	step := c.selectStep(now)
	path, _ := c.findPath(step.Certificate.Vote.HeaderHash) // finalizeNow repeats an error.
	var partialEnd *pendingBlock
	if q.isYielding(now) {
		path, partialEnd = c.limitStep(path)
	}
	path = slices.DeleteFunc(path[:min(len(path), 2*deferredStepBlocks)], func(pending *pendingBlock) bool { return pending.block != nil })
	positions, blocks := make([]store.Position, len(path)), make([]*protocol.Block, len(path))
	for index, pending := range path {
		positions[index] = pending.position
	}
	if q.isRunning = true; q.isYielding(now) {
		q.startedAt = now
	}
	c.startJob(func() error {
		for index, position := range positions {
			if block := new(protocol.Block); c.store.BlockLog.Decode(position, block) == nil { // So does loadBlock.
				blocks[index] = block
			}
		}
		return nil
	}, func(now time.Time, _ error) {
		for index, pending := range path {
			pending.block = cmp.Or(pending.block, blocks[index])
		}
		var err error
		if partialEnd == nil {
			err = c.finalizeNow(now, &step.Certificate)
		} else if c.pending[partialEnd.hash] != nil {
			err = c.moveHead(partialEnd.hash, c.state.Replay)
		}
		if q.isRunning, q.isPartial = false, partialEnd != nil; err != nil {
			q.nextAt = now.Add(retryInterval)
		}
		if err != nil && !errors.Is(err, store.ErrBufferFull) {
			c.config.Logger.Warn("cannot execute the stored blocks; sync will fetch them", "height", step.Header.Height, "error", err)
			q.headers = nil
		}
		c.Maintain(now)
	})
}
