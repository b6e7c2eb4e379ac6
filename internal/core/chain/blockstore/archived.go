package blockstore

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

// ProveRange returns, in ascending order, the fewest proofs with which a node that has the parent of first can verify the blocks up to
// last, and commit most of them: that of each closing header, the last stored certificate, and that of last. It needs no block.
func (s *Store) ProveRange(first, last *protocol.Header) (proofs []protocol.HeaderProof, _ error) {
	tip, begin := s.Tip(), first.Height
	under := tip
	for epoch := first.Epoch; epoch <= last.Epoch && epoch < tip.Header.Epoch; epoch++ {
		change, err := s.ReadEpochChange(epoch)
		if err != nil {
			return nil, err
		}
		if epoch == last.Epoch {
			under = &change.Closing
		} else {
			proofs, begin = append(proofs, protocol.HeaderProof{Certified: change.Closing}), change.Closing.Header.Height+1
		}
	}
	if under.Header.Height == last.Height {
		return append(proofs, protocol.HeaderProof{Certified: *under}), nil
	}
	for height := last.Height; height >= begin; height-- {
		if record, _, err := s.ReadCommitRecord(height); err == nil && record.Certificate != nil {
			certified := protocol.CertifiedHeader{Header: record.Header, Certificate: *record.Certificate}
			proofs, begin = append(proofs, protocol.HeaderProof{Certified: certified}), height+1
		}
	}
	if begin > last.Height {
		return proofs, nil
	}
	inclusion, err := s.ProveHistory(last.Height, under.Header.Height)
	return append(proofs, protocol.HeaderProof{Certified: *under, Ancestor: last, Proof: inclusion}), err
}

// AncestorReader returns the hashes of consecutive headers that end with hash at height, and has verified that each is the parent of
// the next. It returns at least two.
type AncestorReader func(height uint64, hash protocol.Hash) ([]protocol.Hash, error)

// StoreAncestorHashes durably fills the header hashes of gap, which must be the highest one that lacks any.
func (s *Store) StoreAncestorHashes(gap Gap, readAncestors AncestorReader) (err error) {
	history, tip := s.GetAccumulator(damage.KindHistoryNode), s.GetCommitted()
	height, hash := tip.Header.Height, tip.Hash
	if gap.End < height {
		height = gap.End
		if hash, err = s.ReadHeaderHash(height); err != nil {
			return err
		}
	}
	history.putNode(0, height, hash)
	for syncedHeight := height; height > gap.NextHash; {
		hashes, err := readAncestors(height, hash)
		if err != nil {
			return err
		}
		height, hash = height+1-uint64(len(hashes)), hashes[0]
		for offset, ancestor := range hashes {
			history.putNode(0, height+uint64(offset), ancestor)
		}
		if syncedHeight-height >= hashesPerRun {
			if syncedHeight, err = height, s.history.Sync(); err != nil {
				return err
			}
		}
	}
	return s.computeHistoryNodes(gap)
}

// computeHistoryNodes stores the inner nodes above the stored leaves of gap.
func (s *Store) computeHistoryNodes(gap Gap) error {
	history := s.GetAccumulator(damage.KindHistoryNode)
	prefix, err := history.ReadFrontier(gap.NextHash)
	for err == nil && prefix.Size < gap.End {
		var leaves []protocol.Hash
		if leaves, err = history.ReadNodes(0, prefix.Size, min(prefix.Size+hashesPerRun, gap.End)); err != nil {
			return fmt.Errorf("read the header hashes from height %d: %w", prefix.Size, err)
		}
		for _, leaf := range leaves {
			history.AppendLeaf(&prefix, leaf)
		}
		err = s.history.Sync()
	}
	return err
}
