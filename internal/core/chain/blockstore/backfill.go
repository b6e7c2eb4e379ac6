package blockstore

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const hashesPerRun = 1 << 14

// HashRun holds consecutive header hashes, and the proof of the rest of a history tree.
type HashRun struct {
	Hashes    []protocol.Hash
	Remainder protocol.Proof
}

// Code implements codec.Value.
func (r *HashRun) Code(c *codec.Codec) {
	codec.List(c, &r.Hashes, hashesPerRun, (*protocol.Hash).Code)
	r.Remainder.Code(c)
}

// ReadHashRun returns header hashes from firstHeight on, proved in the tree of the first treeSize
// hashes.
func (s *Store) ReadHashRun(firstHeight, treeSize uint64) (*HashRun, error) {
	if firstHeight >= treeSize || treeSize > s.GetCommitted().Header.Height+1 {
		return nil, fmt.Errorf("%w: header hashes from height %d to %d", damage.ErrUnavailable, firstHeight, treeSize)
	}
	run, end, history := new(HashRun), min(firstHeight+hashesPerRun, treeSize), s.GetAccumulator(damage.KindHistoryNode)
	var err error
	if run.Hashes, err = history.ReadNodes(0, firstHeight, end); err == nil {
		run.Remainder, err = history.proveRange(end, treeSize)
	}
	return run, err
}

// StoreHashes verifies the result of a peer's ReadHashRun(gap.NextHash, gap.End), and makes it durable.
func (s *Store) StoreHashes(gap Gap, run *HashRun) error {
	if expected := min(gap.End-gap.NextHash, hashesPerRun); uint64(len(run.Hashes)) != expected {
		return fmt.Errorf("%w: %d header hashes, expected %d", protocol.ErrInvalidProof, len(run.Hashes), expected)
	}
	prefix, err := s.GetAccumulator(damage.KindHistoryNode).ReadFrontier(gap.NextHash)
	if err != nil {
		return err
	}
	trusted, err := s.GetAccumulator(damage.KindHistoryNode).ReadFrontier(gap.End)
	if err != nil {
		return err
	}
	extended := prefix.Extend(run.Hashes...)
	if err := extended.VerifyPrefix(trusted.ComputeTree(), run.Remainder); err != nil {
		return err
	}
	for _, hash := range run.Hashes {
		s.GetAccumulator(damage.KindHistoryNode).AppendLeaf(&prefix, hash)
	}
	return s.history.Sync()
}

// LateRunError means that a verified run starts at another height than the expected one.
type LateRunError struct{ Height, expectedHeight uint64 }

func (e *LateRunError) Error() string {
	return fmt.Sprintf("%v: the run starts at height %d, expected %d", damage.ErrUnavailable, e.Height, e.expectedHeight)
}

func (*LateRunError) Unwrap() error { return damage.ErrUnavailable }

// StoreRuns returns the range of heights that it has made durable.
func (s *Store) StoreRuns(gap Gap, runs []Run, maySkipTo func(*protocol.Header) bool) (firstHeight, end uint64, err error) {
	firstHeight, end, err = s.StoreBlocks(gap, &runs[0], maySkipTo)
	for index := 1; err == nil && index < len(runs) && end < gap.End; index++ {
		_, end, err = s.StoreBlocks(Gap{NextBlock: end, End: gap.End}, &runs[index], nil)
	}
	if err != nil {
		return 0, 0, err
	}
	if err := s.BackfillLog.Sync(); err != nil {
		return 0, 0, err
	}
	return firstHeight, end, s.HeightIndex.Sync()
}

// StoreBlocks returns the range of heights that it has written. run must start at gap.NextBlock, or later with a header for which
// maySkipTo, which can be nil, holds.
func (s *Store) StoreBlocks(gap Gap, run *Run, maySkipTo func(*protocol.Header) bool) (firstHeight, end uint64, err error) {
	committee, err := s.ReadCommittee(run.Last.Certified.Header.Epoch)
	if err != nil {
		return 0, 0, err
	}
	blocks, err := run.Verify(s.Network, &committee.Document)
	if err != nil {
		return 0, 0, err
	}
	firstHeight = blocks[0].Header.Height
	maySkip := maySkipTo != nil && maySkipTo(&blocks[0].Header)
	if firstHeight < gap.NextBlock || (firstHeight > gap.NextBlock && !maySkip) {
		return 0, 0, &LateRunError{Height: firstHeight, expectedHeight: gap.NextBlock}
	}
	if firstHeight >= gap.End { // The loop checks no block, but this one justifies giving up the whole gap.
		if err := s.CheckHeaderHash(&blocks[0].Header); err != nil {
			return 0, 0, err
		}
	}
	firstHeight = min(firstHeight, gap.End)
	for index, block := range blocks[:min(uint64(len(blocks)), gap.End-firstHeight)] {
		// A retired quorum can sign any block of its epoch, so the certificate alone is not enough.
		if err := s.CheckHeaderHash(&block.Header); err != nil {
			return 0, 0, err
		}
		record := CommitRecord{Header: block.Header}
		if index == len(blocks)-1 && run.Last.Ancestor == nil {
			record.Certificate = &run.Last.Certified.Certificate
		}
		if err := s.AppendBackfill(RawRecord(run.Blocks[index]), &record); err != nil {
			return 0, 0, err
		}
	}
	return firstHeight, min(firstHeight+uint64(len(blocks)), gap.End), nil
}

// AppendBackfill writes block and its commit record to the backfill log, and points the height index to them.
func (s *Store) AppendBackfill(block codec.Value, record *CommitRecord) (err error) {
	begin := s.BackfillLog.GetEnd()
	defer func() { s.config.Budget.RecordWrite(s.BackfillLog.GetEnd() - begin) }()
	if record.BlockPosition, err = s.BackfillLog.Append(block); err != nil {
		return err
	}
	position, err := s.BackfillLog.Append(record)
	if err == nil {
		s.HeightIndex.Put(record.Header.Height, Location{Position: position, IsBackfilled: true}.EncodeRow())
	}
	return err
}
