package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// StoreBlock is ImportCertified for a validator that is short of CPU time, and has checked the body hash of block. It implies
// YieldExecution. Its certificate may still need that validator's vote.
func (c *Chain) StoreBlock(now time.Time, block *protocol.Block, isUnchecked bool) error {
	hash := protocol.HashValue(&block.Header)
	isNew, err := c.checkImport(hash, &block.Header)
	if isNew && err == nil {
		err = c.appendBlock(hash, block, block, isUnchecked)
	}
	if !isNew || err != nil {
		return err
	}
	if c.pending[hash].isStoredOnly = true; c.GetDeferredTip() != nil {
		c.pending[hash].block = nil // The next batches reuse the memory of its transactions.
	}
	c.YieldExecution(now)
	return nil
}

// shouldDefer reports whether Finalize would have to execute pending, and should not do so at once.
func (c *Chain) shouldDefer(pending *pendingBlock) bool {
	return (pending.isStoredOnly && !c.isExecuted(pending)) || (pending.isUnchecked && c.checkPinnedRecords() != nil)
}

func (c *Chain) isExecuted(pending *pendingBlock) bool {
	return slices.ContainsFunc(c.speculative, func(result *ledger.Result) bool { return result.Version.Hash == pending.hash })
}

// OnDeferral registers listener for each deferred finalization. It receives the batches of each newly finalized block, oldest first.
func (c *Chain) OnDeferral(listener func(now time.Time, batchIDs [][]protocol.Hash)) {
	c.deferred.listeners = append(c.deferred.listeners, listener)
}

// GetDeferredSince returns the time since which some finalization has always been waiting for execution. It requires GetDeferredTip.
func (c *Chain) GetDeferredSince() time.Time { return c.deferred.since }

// HasUnexecutedRestart reports whether this process has stored a block above the tip that has a restart notice.
func (c *Chain) HasUnexecutedRestart() bool {
	return c.deferred.restartHeight > c.state.Committed().Header.Height
}

// SetSuccessor records the committee of the epoch after the stored block with closingHash, whose header must commit to it.
func (c *Chain) SetSuccessor(closingHash protocol.Hash, successor *protocol.Committee) error {
	closing := c.pending[closingHash]
	if closing == nil {
		return nil
	}
	document, directory := &successor.Document, &successor.Directory
	if protocol.HashValue(directory) != document.DirectoryHash || len(directory.NodeKeys) != len(document.Members) {
		return fmt.Errorf("%w: the directory does not belong to epoch %d", protocol.ErrInvalidDocument, document.Epoch)
	}
	if err := closing.header.VerifySuccessor(document); err != nil {
		return err
	}
	closing.successor = successor
	return nil
}

// GetStoredCommittee returns the committee that certifies the block after GetDeferredTip, or else after the tip. It is nil while
// only the execution of a closing block, or SetSuccessor, can supply it.
func (c *Chain) GetStoredCommittee() *protocol.Committee {
	committed := c.state.Committed()
	if closing := c.deferred.closing; c.GetDeferredTip() != nil && closing != nil &&
		committed.Header.Height < closing.header.Height && closing.header.Height <= c.GetDeferredTip().Header.Height {
		return closing.successor
	}
	return committed.Committee
}
