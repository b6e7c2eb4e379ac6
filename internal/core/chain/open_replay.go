package chain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// backfilledPosition is the position of a pending block that only the backfill log holds. It occurs only during Open.
const backfilledPosition store.Position = math.MaxUint64

// replayLogs repeats the finalizations of the block log from position on. It takes the blocks that a snapshot skipped,
// and repaired ones, from the backfill log.
func (c *Chain) replayLogs(position store.Position) error {
	err := c.store.BlockLog.Recover(position, store.Visitor{
		VisitRecord: c.recoverRecord,
		VisitDamage: func(store.Range) error {
			c.unlinked.isLogDamaged = true
			return nil
		},
	})
	if err == nil {
		err = c.replayBackfill(math.MaxUint64)
	}
	// A backfilled run that continued past its snapshot has no certificate, but the manifest of that snapshot has.
	if point := &c.saved[currentManifest].Load().restart; err == nil && point.certificate != nil {
		_, err = c.replayFinalization(&protocol.CertifiedHeader{Header: point.Header, Certificate: *point.certificate})
	}
	if err == nil {
		err = c.moveBackfilledBlocks()
	}
	if c.findUnlinkedCommit(time.Time{}); c.unlinked.lostHeight.Load() != 0 {
		c.config.Logger.Error("stored data is damaged; fetching the block from peers", "height", c.unlinked.lostHeight.Load())
	}
	return errors.Join(err, c.store.HeightIndex.Close()) // The next read follows the path again.
}

// recoverRecord repeats the effect of one record of the block log.
func (c *Chain) recoverRecord(position store.Position, record []byte) error {
	isUnchecked := c.notarizations.isNextUnchecked
	switch c.notarizations.isNextUnchecked = blockstore.IsUncheckedRecord(record); {
	case c.notarizations.isNextUnchecked:
		c.notarizations.marker = &position
		return codec.Decode(record, new(blockstore.UncheckedRecord))
	case blockstore.IsCommitRecord(record):
		return c.recoverCommit(position, record)
	case blockstore.IsNotarizationRecord(record):
		return c.recoverNotarization(position, record)
	case blockstore.IsDeferredRecord(record):
		return c.recoverDeferred(position, record)
	}
	var header blockstore.HeaderPrefix
	var block *protocol.Block
	err := codec.Decode(record, &header)
	isKept := header.Height > c.state.Committed().Header.Height && (len(c.unlinked.commits) == 0 || len(c.pending) < maxUnlinkedBlocks)
	if err == nil && isKept && len(c.pending) < maxResidentBlocks {
		block = new(protocol.Block)
		err = codec.Decode(record, block)
	}
	if err != nil {
		return fmt.Errorf("read the block at position %d: %w", position, err)
	} else if isKept {
		hash := protocol.HashValue(&header.Header)
		isUnchecked = isUnchecked || (c.pending[hash] != nil && c.pending[hash].isUnchecked) // Finalize has appended it again.
		c.addPending(&pendingBlock{hash: hash, header: header.Header, position: position, block: block, isUnchecked: isUnchecked})
	}
	return c.checkOrigin(&header.Header)
}

func (c *Chain) recoverCommit(position store.Position, encoded []byte) error {
	var record blockstore.CommitRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return fmt.Errorf("read the commit record at position %d: %w", position, err)
	}
	hash := protocol.HashValue(&record.Header)
	pending := c.pending[hash]
	if pending == nil && !c.unlinked.isLogDamaged {
		return nil // The checkpoint covers the block.
	}
	if pending != nil {
		pending.commitPosition = position
		c.store.HeightIndex.Put(record.Header.Height, blockstore.Location{Position: position}.EncodeRow())
	}
	if record.Certificate == nil {
		return nil
	}
	certified := &protocol.CertifiedHeader{Header: record.Header, Certificate: *record.Certificate}
	isFinal, err := c.replayFinalization(certified)
	if err == nil && !isFinal && len(c.unlinked.commits) == 0 {
		if err = c.replayBackfill(record.Header.Height); err == nil {
			isFinal, err = c.replayFinalization(certified)
		}
	}
	if !isFinal && len(c.unlinked.commits) < maxUnlinkedBlocks {
		c.unlinked.commits = append(c.unlinked.commits, certified)
	}
	return err
}

// replayFinalization commits the blocks up to certified, unless one of them or its commit record is missing.
func (c *Chain) replayFinalization(certified *protocol.CertifiedHeader) (isFinal bool, err error) {
	committed, hash := c.state.Committed(), protocol.HashValue(&certified.Header)
	if certified.Header.Height <= committed.Header.Height {
		return true, nil
	}
	path, err := c.findPath(hash)
	if err != nil || certified.Header.Epoch != committed.Committee.Document.Epoch ||
		slices.ContainsFunc(path, func(block *pendingBlock) bool { return block.commitPosition == 0 }) {
		return false, nil
	}
	results, err := c.executeAndCommit(&certified.Certificate, c.state.ReplayStoredRun, nil)
	if err == nil { // No checkpoint is written before Open returns.
		err = c.checkUnwrittenState()
	}
	if c.config.OnReplay != nil {
		for _, result := range results {
			c.config.OnReplay(result)
		}
	}
	return err == nil, err
}

// replayBackfill replays the blocks up to lastHeight that the height index locates in the backfill log. It stops at the
// first height that it cannot read. Blocks after the last certificate stay pending, with backfilledPosition.
func (c *Chain) replayBackfill(lastHeight uint64) error {
	for height := c.state.Committed().Header.Height + 1; height <= lastHeight; height++ {
		row, err := c.store.HeightIndex.Get(height)
		found, record, block := blockstore.DecodeLocation(row), new(blockstore.CommitRecord), new(protocol.Block)
		if err == nil && !found.IsBackfilled {
			continue
		}
		if err == nil {
			isExpected := func() bool { return record.Header.Height == height }
			err = blockstore.DecodeRecord(c.store.BackfillLog, found.Position, record, isExpected)
		}
		hash := protocol.HashValue(&record.Header)
		if err == nil {
			isExpected := func() bool { return protocol.HashValue(&block.Header) == hash }
			err = blockstore.DecodeRecord(c.store.BackfillLog, record.BlockPosition, block, isExpected)
		}
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if c.pending[hash] == nil {
			c.pending[hash] = &pendingBlock{hash: hash, header: block.Header, position: backfilledPosition, block: block}
		}
		c.pending[hash].commitPosition = found.Position
		c.extendBackfill(height+1, false)
		if record.Certificate != nil {
			isFinal, err := c.replayFinalization(&protocol.CertifiedHeader{Header: record.Header, Certificate: *record.Certificate})
			if !isFinal {
				return err
			}
		}
	}
	return nil
}

// moveBackfilledBlocks appends the blocks that replayBackfill has left pending to the block log, like all unfinalized ones.
func (c *Chain) moveBackfilledBlocks() (err error) {
	blocks := slices.DeleteFunc(slices.Collect(maps.Values(c.pending)), func(pending *pendingBlock) bool {
		return pending.position != backfilledPosition
	})
	slices.SortFunc(blocks, func(first, second *pendingBlock) int { return cmp.Compare(first.header.Height, second.header.Height) })
	for _, pending := range blocks {
		if pending.position, err = c.store.BlockLog.Append(pending.block); err != nil {
			return err
		}
	}
	return nil
}
