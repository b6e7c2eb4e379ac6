package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol"
)

// Every method in this file is safe off the loop.

// ReadBlock returns the finalized block at height, which is at least 1.
func (c *Chain) ReadBlock(height uint64) (*protocol.Block, error) {
	record, log, err := c.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	block := new(protocol.Block)
	if err := log.Decode(record.blockPosition, block); err != nil {
		return nil, c.checkRead(err)
	}
	return block, nil
}

// ReadHeader returns the finalized header at height.
func (c *Chain) ReadHeader(height uint64) (*protocol.Header, error) {
	if header := &c.GetCommitted().Header; height == header.Height {
		return header, nil
	}
	if height == 0 {
		return &c.manifest.Load().genesisHeader, nil
	}
	record, _, err := c.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	return &record.header, nil
}

// ProveHeader proves the finalized header at height under a certified header of this chain.
func (c *Chain) ProveHeader(height uint64, under *protocol.CertifiedHeader) (proof protocol.HeaderProof, err error) {
	proof.Certified = *under
	if height == under.Header.Height {
		return proof, nil
	}
	if proof.Proof, err = c.ProveHistory(height, under.Header.Height); err == nil {
		proof.Ancestor, err = c.ReadHeader(height)
	}
	return proof, err
}

// ProveHistory proves the hash of the header at height in the History of the header at treeSize. It
// needs no block, so it also serves heights that retention has deleted.
func (c *Chain) ProveHistory(height, treeSize uint64) (protocol.Proof, error) {
	if tipHeight := c.GetCommitted().Header.Height; height >= treeSize || treeSize > tipHeight {
		return nil, fmt.Errorf("%w: header %d in a history of size %d at height %d", ErrUnavailable, height, treeSize, tipHeight)
	}
	isComplete := c.manifest.Load().hasAllHeaderHashes()
	proof, err := c.files.history.proveLeaves(treeSize, []uint64{height})
	return proof, c.checkRowRead(err, isComplete)
}

// ReadEpochChange returns the record that closes epoch.
func (c *Chain) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	record, err := c.readEpochRecord(epoch)
	if err != nil {
		return nil, err
	}
	return &record.change, nil
}

// ReadCommittee returns the committee of epoch.
func (c *Chain) ReadCommittee(epoch uint64) (*protocol.Committee, error) {
	if committee := c.GetCommitted().Committee; epoch == committee.Document.Epoch {
		return committee, nil
	}
	if epoch == 0 {
		return c.config.Genesis.BuildCommittee(c.config.Shard), nil
	}
	change, err := c.ReadEpochChange(epoch - 1)
	if err != nil {
		return nil, err
	}
	return &change.Next, nil
}

// ProveDocuments proves the stake documents of epochs, which must ascend strictly, in the Documents
// tree of treeSize leaves.
func (c *Chain) ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error) {
	if storedSize := c.GetCommitted().Header.Documents.Size; treeSize > storedSize {
		return nil, fmt.Errorf("%w: %d stake documents requested, %d are final", ErrUnavailable, treeSize, storedSize)
	}
	for index, epoch := range epochs {
		if epoch >= treeSize || (index > 0 && epoch <= epochs[index-1]) {
			return nil, fmt.Errorf("epoch %d is out of order or not below the tree size %d", epoch, treeSize)
		}
	}
	proof, err := c.files.documents.proveLeaves(treeSize, epochs)
	return proof, c.checkRowRead(err, true)
}

// GetFirstHeight returns the lowest height that retention has not deleted.
func (c *Chain) GetFirstHeight() uint64 { return c.manifest.Load().firstHeight }

func (c *Chain) readEpochRecord(epoch uint64) (*epochRecord, error) {
	if epoch >= c.GetCommitted().Committee.Document.Epoch {
		return nil, fmt.Errorf("%w: epoch %d has not closed", ErrUnavailable, epoch)
	}
	row, err := c.files.epochIndex.Get(epoch)
	if err != nil {
		return nil, c.checkRowRead(err, true)
	}
	record := new(epochRecord)
	return record, c.checkRead(c.files.epochs.Decode(decodeLocation(row).position, record))
}

// locateCommitRecord returns the row of the height index for height.
func (c *Chain) locateCommitRecord(height uint64) (location, error) {
	// The view is loaded first because a snapshot publishes its gap before its view.
	if height > c.GetCommitted().Header.Height || !c.manifest.Load().hasBlock(height) {
		return location{}, fmt.Errorf("%w: block at height %d", ErrUnavailable, height)
	}
	row, err := c.files.heightIndex.Get(height)
	return decodeLocation(row), c.checkRowRead(err, true)
}

// readCommitRecord returns the commit record of height, and the log that holds it and its block.
func (c *Chain) readCommitRecord(height uint64) (*commitRecord, *store.Segments, error) {
	found, err := c.locateCommitRecord(height)
	if err != nil {
		return nil, nil, err
	}
	log, record := c.files.blocks, new(commitRecord)
	if found.isBackfilled {
		log = c.files.backfill
	}
	return record, log, c.checkRead(log.Decode(found.position, record))
}

// checkRowRead is checkRead for table rows. A missing row is damage if isExpected.
func (c *Chain) checkRowRead(err error, isExpected bool) error {
	if isExpected && errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return c.checkRead(err)
}
