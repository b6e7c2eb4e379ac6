package chain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// Finalize commits the block that certificate names, and its ancestors. The caller has verified the
// certificate. Finalize does nothing if the tip's certificate is for the same or a later view. While a finalization is deferred,
// a block of StoreBlock is not executed, or one of ImportCertified must wait for a checkpoint, it is DeferFinalization.
func (c *Chain) Finalize(now time.Time, certificate *protocol.Certificate) error {
	pending := c.pending[certificate.Vote.HeaderHash]
	if c.GetDeferredTip() != nil || c.offLoop.isRunning || (pending != nil && c.shouldDefer(pending)) {
		return c.DeferFinalization(now, certificate)
	}
	return c.finalizeNow(now, certificate)
}

// checkFinalization reports whether certificate is later than newest, which may be nil, and why it must not be applied.
func (c *Chain) checkFinalization(certificate *protocol.Certificate, newest *protocol.CertifiedHeader) (isNew bool, _ error) {
	vote := &certificate.Vote
	if vote.Kind != protocol.VoteFinalize {
		return false, fmt.Errorf("%w: vote kind %d is not a finalization", protocol.ErrInvalidCertificate, vote.Kind)
	}
	if newest != nil {
		// A closing block can be finalized in several views.
		applied := &newest.Certificate.Vote
		if vote.HeaderHash == applied.HeaderHash || !isAbove(certificate, applied.Epoch, applied.View) {
			return false, nil
		}
	}
	return true, cmp.Or(c.checkNoForgery(), c.checkNotAbandoned(certificate))
}

func (c *Chain) finalizeNow(now time.Time, certificate *protocol.Certificate) error {
	if isNew, err := c.checkFinalization(certificate, c.Tip()); !isNew || err != nil {
		return err
	}
	results, err := c.executeAndCommit(certificate, c.state.ReplayRun, c.appendCommitRecords)
	if err != nil {
		return err
	}
	c.announceCommit(now, results)
	return nil
}

// appendCommitRecords takes the executed blocks that certificate finalizes.
func (c *Chain) appendCommitRecords(path []*pendingBlock, certificate *protocol.Certificate) (err error) {
	for index, previousPosition := 0, c.finalPosition; index < len(path); index++ {
		pending := path[index]
		// Retention needs the blocks in order of height, and this one may precede a parent that was lost and fetched again.
		if pending.position < previousPosition {
			if pending.position, err = c.store.BlockLog.Append(c.speculative[index].Block); err != nil {
				return err
			}
		}
		previousPosition = pending.position
		record := blockstore.CommitRecord{Header: pending.header, BlockPosition: pending.position}
		if index == len(path)-1 {
			record.Certificate = certificate
		}
		if pending.commitPosition, err = c.store.BlockLog.Append(&record); err != nil {
			return err
		}
		c.store.HeightIndex.Put(pending.header.Height, blockstore.Location{Position: pending.commitPosition}.EncodeRow())
	}
	return nil
}

func (c *Chain) announceCommit(now time.Time, results []*ledger.Result) {
	tip := c.Tip()
	for _, listener := range c.listeners {
		listener(now, results, tip)
	}
	c.Maintain(now)
}

// runReplayer is ledger.State.ReplayRun or ledger.State.ReplayStoredRun.
type runReplayer func([]*protocol.Block) ([]*ledger.Result, error)

// executeAndCommit commits the blocks that certificate finalizes, and keeps their executed descendants. It replays those that are not
// executed yet as one run. recordPath, unless it is nil, precedes the commit. After an error nothing is committed.
func (c *Chain) executeAndCommit(
	certificate *protocol.Certificate, replayRun runReplayer, recordPath func([]*pendingBlock, *protocol.Certificate) error,
) (results []*ledger.Result, err error) {
	hash := certificate.Vote.HeaderHash
	path, err := c.findPath(hash)
	if err != nil {
		return nil, err
	} else if len(path) == 0 {
		return nil, fmt.Errorf("%w: block %s is already final", ErrConflict, hash)
	}
	var run []*ledger.Result
	if len(path) > len(c.speculative) || c.speculative[len(path)-1].Version.Hash != hash {
		if run, err = c.replayPending(c.rollBackToPath(path), replayRun); err != nil {
			return nil, err
		}
		c.speculative = append(c.speculative, run...)
	}
	if recordPath != nil {
		err = recordPath(path, certificate)
	}
	if err == nil {
		results, err = c.commitPath(path, certificate)
	}
	if err != nil && len(run) > 1 { // A later finalization must not commit a part of the run.
		c.rollBackToLength(len(path) - len(run))
	}
	return results, err
}

func (c *Chain) loadBlocks(path []*pendingBlock) (_ []*protocol.Block, err error) {
	blocks := make([]*protocol.Block, len(path))
	for index, pending := range path {
		if blocks[index], err = c.loadBlock(pending); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (c *Chain) replayPending(unexecuted []*pendingBlock, replayRun runReplayer) ([]*ledger.Result, error) {
	blocks, err := c.loadBlocks(unexecuted)
	if err != nil {
		return nil, err
	}
	results, err := replayRun(blocks)
	if last := unexecuted[len(unexecuted)-1]; err != nil {
		return nil, fmt.Errorf("replay the blocks up to %s at height %d: %w", last.hash, last.header.Height, err)
	}
	return results, nil
}

// commitPath commits the oldest speculative blocks, updates everything derived from them and
// publishes the new view. After an error nothing is committed.
func (c *Chain) commitPath(path []*pendingBlock, certificate *protocol.Certificate) ([]*ledger.Result, error) {
	results := slices.Clone(c.speculative[:len(path)])
	version := results[len(results)-1].Version
	next := &blockstore.View{
		Version: version, Tip: &protocol.CertifiedHeader{Header: version.Header, Certificate: *certificate},
		Outboxes: slices.Clone(c.store.GetView().Outboxes),
	}
	if version.Header.IsClosing() {
		if err := c.store.StoreEpoch(next.BuildEpochRecord(), &c.documents); err != nil {
			return nil, err
		}
	}
	for index, result := range results {
		c.state.Commit()
		if path[index].isUnchecked {
			c.signatures.addHeight(path[index].header.Height)
		}
		if position := path[index].position; position != backfilledPosition {
			c.finalPosition = position
		}
		c.store.GetAccumulator(damage.KindHistoryNode).AppendLeaf(&c.history, result.Version.Hash)
		for destination, entries := range result.Outbox {
			next.Outboxes[destination].AppendEntries(entries, result.OutboxLeaves[destination])
		}
	}
	for destination := range next.Outboxes {
		next.Outboxes[destination].DropAcknowledged(version.Channels[destination].Acknowledged)
		next.Outboxes[destination].SpillPages(c.store.OutboxLog, c.config.Limits.ResidentOutboxPages)
	}
	c.speculative = slices.Delete(c.speculative, 0, len(path))
	c.prunePending()
	c.store.Publish(next)
	return results, nil
}
