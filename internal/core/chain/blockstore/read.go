package blockstore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ReadHeaderHash returns the hash of the finalized header at height. It needs no block.
func (s *Store) ReadHeaderHash(height uint64) (protocol.Hash, error) {
	if tipHeight := s.GetCommitted().Header.Height; height > tipHeight {
		return protocol.Hash{}, fmt.Errorf("%w: header hash at height %d, the tip is at %d", damage.ErrUnavailable, height, tipHeight)
	}
	return s.ReadNode(damage.KindHistoryNode + damage.RecordID(ComputeNodeRow(0, height)))
}

// CheckHeaderHash fails unless header is finalized. It needs no block.
func (s *Store) CheckHeaderHash(header *protocol.Header) error {
	hash, err := s.ReadHeaderHash(header.Height)
	if err != nil {
		return err
	}
	if hash != protocol.HashValue(header) {
		return fmt.Errorf("%w: height %d", ErrConflict, header.Height)
	}
	return nil
}

// ErrConflict reports a block that does not descend from the newest finalized block.
var ErrConflict = errors.New("block conflicts with the finalized chain")

// ReadBlock returns the finalized block at height, which is at least 1.
func (s *Store) ReadBlock(height uint64) (*protocol.Block, error) {
	_, encoded, err := s.ReadEncodedBlock(height)
	if err != nil {
		return nil, err
	}
	block := new(protocol.Block)
	return block, codec.Decode(encoded, block)
}

// ReadHeader returns the finalized header at height.
func (s *Store) ReadHeader(height uint64) (*protocol.Header, error) {
	if header := &s.GetCommitted().Header; height == header.Height {
		return header, nil
	}
	if height == 0 {
		return &s.GenesisHeader, nil
	}
	record, _, err := s.ReadCommitRecord(height)
	if err != nil {
		return nil, err
	}
	return &record.Header, nil
}

// ProveHeader proves the finalized header at height under a certified header of this chain.
func (s *Store) ProveHeader(height uint64, under *protocol.CertifiedHeader) (proof protocol.HeaderProof, err error) {
	proof.Certified = *under
	if height == under.Header.Height {
		return proof, nil
	}
	if proof.Proof, err = s.ProveHistory(height, under.Header.Height); err == nil {
		proof.Ancestor, err = s.ReadHeader(height)
	}
	return proof, err
}

// ProveHistory proves the hash of the header at height in the History of the header at treeSize. It
// needs no block, so it also serves heights that retention has deleted.
func (s *Store) ProveHistory(height, treeSize uint64) (protocol.Proof, error) {
	if tipHeight := s.GetCommitted().Header.Height; height >= treeSize || treeSize > tipHeight {
		return nil, fmt.Errorf("%w: header %d in a history of size %d at height %d", damage.ErrUnavailable, height, treeSize, tipHeight)
	}
	var err error
	proof := protocol.ProveLeaves(treeSize, []uint64{height}, func(level uint8, index uint64) (node protocol.Hash) {
		if err == nil {
			node, err = s.readHistoryNode(ComputeNodeRow(level, index))
		}
		return node
	})
	return proof, err
}

// ReadEpochChange returns the record that closes epoch.
func (s *Store) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	record, err := s.ReadEpochRecord(epoch)
	if err != nil {
		return nil, err
	}
	return &record.Change, nil
}

// ReadCommittee returns the committee of epoch.
func (s *Store) ReadCommittee(epoch uint64) (*protocol.Committee, error) {
	if committee := s.GetCommitted().Committee; epoch == committee.Document.Epoch {
		return committee, nil
	}
	if epoch == 0 {
		return s.config.Genesis.BuildCommittee(s.config.Shard), nil
	}
	change, err := s.ReadEpochChange(epoch - 1)
	if err != nil {
		return nil, err
	}
	return &change.Next, nil
}

// ProveDocuments proves the stake documents of epochs, which must ascend strictly, in the Documents
// tree of treeSize leaves.
func (s *Store) ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error) {
	if storedSize := s.GetCommitted().Header.Documents.Size; treeSize > storedSize {
		return nil, fmt.Errorf("%w: %d stake documents requested, %d are final", damage.ErrUnavailable, treeSize, storedSize)
	}
	for index, epoch := range epochs {
		if epoch >= treeSize || (index > 0 && epoch <= epochs[index-1]) {
			return nil, fmt.Errorf("epoch %d is out of order or not below the tree size %d", epoch, treeSize)
		}
	}
	return s.GetAccumulator(damage.KindDocumentNode).proveLeaves(treeSize, epochs)
}

// GetFirstHeight returns the lowest height that retention has not deleted.
func (s *Store) GetFirstHeight() uint64 { return s.GetInventory().FirstHeight }

// ReadEpochRecord returns the record that closes epoch.
func (s *Store) ReadEpochRecord(epoch uint64) (*EpochRecord, error) {
	if epoch >= s.GetCommitted().Committee.Document.Epoch {
		return nil, fmt.Errorf("%w: epoch %d has not closed", damage.ErrUnavailable, epoch)
	}
	record := new(EpochRecord)
	row, err := s.epochIndex.Get(epoch)
	if err == nil {
		isExpected := func() bool { return record.Change.Closing.Header.Epoch == epoch }
		err = DecodeRecord(s.EpochLog, DecodeLocation(row).Position, record, isExpected)
	}
	return record, s.Damage.CheckRead(damage.KindEpoch+damage.RecordID(epoch), err)
}

// DecodeRecord reads the record at position into value. If a log has lost its end, another record can have taken
// that position, which isExpected or the decoder detects.
func DecodeRecord(log *store.Segments, position store.Position, value codec.Value, isExpected func() bool) error {
	err := log.Decode(position, value)
	if (err == nil && !isExpected()) || (errors.Is(err, codec.ErrMalformed) && !errors.Is(err, codec.ErrUnsupportedVersion)) {
		return fmt.Errorf("%w: position %d holds another record", store.ErrDamaged, position)
	}
	return err
}

// checkBlockStored fails unless the node must have the block at height.
func (s *Store) checkBlockStored(height uint64) error {
	// The view is loaded first because a snapshot publishes its gap before its view.
	if height > s.GetCommitted().Header.Height || !s.GetInventory().HasBlock(height) {
		return fmt.Errorf("%w: block at height %d", damage.ErrUnavailable, height)
	}
	return nil
}

// checkBlockRead is CheckRead for a block, which retention may have deleted during the read.
func (s *Store) checkBlockRead(height uint64, err error) error {
	if err == nil {
		return nil
	}
	if err := s.checkBlockStored(height); err != nil {
		return err
	}
	return s.Damage.CheckRead(damage.KindBlock+damage.RecordID(height), err)
}

// ReadCommitRecord returns the commit record of height, and the log that holds it and its block.
func (s *Store) ReadCommitRecord(height uint64) (*CommitRecord, *store.Segments, error) {
	if err := s.checkBlockStored(height); err != nil {
		return nil, nil, err
	}
	record, log, err := s.DecodeCommitRecord(height)
	return record, log, s.checkBlockRead(height, err)
}

// DecodeCommitRecord follows the height index. It reports no damage.
func (s *Store) DecodeCommitRecord(height uint64) (*CommitRecord, *store.Segments, error) {
	row, err := s.HeightIndex.Get(height)
	if err != nil {
		return nil, nil, err
	}
	found, record := DecodeLocation(row), new(CommitRecord)
	log := s.GetBlockLog(found)
	return record, log, DecodeRecord(log, found.Position, record, func() bool { return record.Header.Height == height })
}

// ReadEncodedBlock returns the commit record of height, and the encoding of its block.
func (s *Store) ReadEncodedBlock(height uint64) (*CommitRecord, []byte, error) {
	record, log, err := s.ReadCommitRecord(height)
	if err != nil {
		return nil, nil, err
	}
	block, err := ReadBlockOf(record, log)
	return record, block, s.checkBlockRead(height, err)
}

// ReadBlockOf returns the encoded block that record commits.
func ReadBlockOf(record *CommitRecord, log *store.Segments) ([]byte, error) {
	block, err := log.Read(record.BlockPosition)
	if err == nil && !bytes.HasPrefix(block, codec.Encode(&record.Header)) {
		err = fmt.Errorf("%w: position %d holds another block", store.ErrDamaged, record.BlockPosition)
	}
	return block, err
}

// NewPageReader returns the reader of the spilled pages of the outbox for destination.
func (s *Store) NewPageReader(destination protocol.ShardID) outbox.PageReader {
	return func(pageNumber uint64, position store.Position) (*outbox.Page, error) {
		page := new(outbox.Page)
		err := DecodeRecord(s.OutboxLog, position, page, func() bool { return len(page.Entries) == outbox.PageEntries })
		return page, s.Damage.CheckRead(damage.NewPageID(destination, pageNumber), err)
	}
}

// ReadOutboxPage returns a full page that has unacknowledged entries.
func (s *Store) ReadOutboxPage(id damage.RecordID) (*outbox.Page, error) {
	destination, pageNumber := id.SplitPageID()
	if outboxes := s.view.Load().Outboxes; int(destination) < len(outboxes) {
		box, firstIndex := &outboxes[destination], pageNumber<<outbox.PageLevel
		if box.Base.Size <= firstIndex && firstIndex+outbox.PageEntries <= box.GetSize() {
			return box.LoadPage(s.NewPageReader(destination), firstIndex)
		}
	}
	return nil, fmt.Errorf("%s is %w", id, damage.ErrUnavailable)
}
