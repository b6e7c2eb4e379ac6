package chain

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Every method in this file is safe off the loop.

// ReadBlock returns the finalized block at height, which is at least 1.
func (c *Chain) ReadBlock(height uint64) (*protocol.Block, error) {
	_, encoded, err := c.readEncodedBlock(height)
	if err != nil {
		return nil, err
	}
	block := new(protocol.Block)
	return block, codec.Decode(encoded, block)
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
	return c.getAccumulator(kindHistoryNode).proveLeaves(treeSize, []uint64{height})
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
	return c.getAccumulator(kindDocumentNode).proveLeaves(treeSize, epochs)
}

// GetFirstHeight returns the lowest height that retention has not deleted.
func (c *Chain) GetFirstHeight() uint64 { return c.manifest.Load().firstHeight }

func (c *Chain) readEpochRecord(epoch uint64) (*epochRecord, error) {
	if epoch >= c.GetCommitted().Committee.Document.Epoch {
		return nil, fmt.Errorf("%w: epoch %d has not closed", ErrUnavailable, epoch)
	}
	record := new(epochRecord)
	row, err := c.files.epochIndex.Get(epoch)
	if err == nil {
		isExpected := func() bool { return record.change.Closing.Header.Epoch == epoch }
		err = decodeRecord(c.files.epochs, decodeLocation(row).position, record, isExpected)
	}
	return record, c.checkRead(kindEpoch+RecordID(epoch), err)
}

// decodeRecord reads the record at position into value. If a log has lost its end, another record can have taken
// that position, which isExpected or the decoder detects.
func decodeRecord(log *store.Segments, position store.Position, value codec.Value, isExpected func() bool) error {
	err := log.Decode(position, value)
	if (err == nil && !isExpected()) || (errors.Is(err, codec.ErrMalformed) && !errors.Is(err, codec.ErrUnsupportedVersion)) {
		return fmt.Errorf("%w: position %d holds another record", store.ErrDamaged, position)
	}
	return err
}

// checkBlockStored fails unless the node must have the block at height.
func (c *Chain) checkBlockStored(height uint64) error {
	// The view is loaded first because a snapshot publishes its gap before its view.
	if height > c.GetCommitted().Header.Height || !c.manifest.Load().hasBlock(height) {
		return fmt.Errorf("%w: block at height %d", ErrUnavailable, height)
	}
	return nil
}

// checkBlockRead is checkRead for a block, which retention may have deleted during the read.
func (c *Chain) checkBlockRead(height uint64, err error) error {
	if err == nil {
		return nil
	}
	if err := c.checkBlockStored(height); err != nil {
		return err
	}
	return c.checkRead(kindBlock+RecordID(height), err)
}

// readCommitRecord returns the commit record of height, and the log that holds it and its block.
func (c *Chain) readCommitRecord(height uint64) (*commitRecord, *store.Segments, error) {
	if err := c.checkBlockStored(height); err != nil {
		return nil, nil, err
	}
	record, log, err := c.decodeCommitRecord(height)
	return record, log, c.checkBlockRead(height, err)
}

// decodeCommitRecord follows the height index. It reports no damage.
func (c *Chain) decodeCommitRecord(height uint64) (*commitRecord, *store.Segments, error) {
	row, err := c.files.heightIndex.Get(height)
	if err != nil {
		return nil, nil, err
	}
	found, record := decodeLocation(row), new(commitRecord)
	log := c.files.getBlockLog(found)
	return record, log, decodeRecord(log, found.position, record, func() bool { return record.header.Height == height })
}

func (c *Chain) readEncodedBlock(height uint64) (*commitRecord, []byte, error) {
	record, log, err := c.readCommitRecord(height)
	if err != nil {
		return nil, nil, err
	}
	block, err := readBlockOf(record, log)
	return record, block, c.checkBlockRead(height, err)
}

// readBlockOf returns the encoded block that record commits.
func readBlockOf(record *commitRecord, log *store.Segments) ([]byte, error) {
	block, err := log.Read(record.blockPosition)
	if err == nil && !bytes.HasPrefix(block, codec.Encode(&record.header)) {
		err = fmt.Errorf("%w: position %d holds another block", store.ErrDamaged, record.blockPosition)
	}
	return block, err
}

// newPageReader returns the reader of the spilled pages of the outbox for destination.
func (c *Chain) newPageReader(destination protocol.ShardID) pageReader {
	return func(pageNumber uint64, position store.Position) (*outboxPage, error) {
		page := new(outboxPage)
		err := decodeRecord(c.files.outbox, position, page, func() bool { return len(page.entries) == outboxPageEntries })
		return page, c.checkRead(newPageID(destination, pageNumber), err)
	}
}

// readOutboxPage returns a full page that has unacknowledged entries.
func (c *Chain) readOutboxPage(id RecordID) (*outboxPage, error) {
	destination, pageNumber := id.splitPageID()
	if outboxes := c.published.Load().outboxes; int(destination) < len(outboxes) {
		box, firstIndex := &outboxes[destination], pageNumber<<outboxPageLevel
		if box.base.Size <= firstIndex && firstIndex+outboxPageEntries <= box.getSize() {
			return box.loadPage(c.newPageReader(destination), firstIndex)
		}
	}
	return nil, fmt.Errorf("%s is %w", id, ErrUnavailable)
}
