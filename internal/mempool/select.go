package mempool

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// maxProposalBytes bounds the batches of one proposal, so that its block fits one peer message.
const maxProposalBytes = 12 << 20

// ErrUnverified means that every batch is present, and that some signature checks have not finished.
var ErrUnverified = errors.New("batches are not verified yet")

// MissingBatchesError lists the batches that the pool does not have.
type MissingBatchesError struct {
	IDs []protocol.Hash
}

func (e *MissingBatchesError) Error() string {
	return fmt.Sprintf("%d batches are missing", len(e.IDs))
}

// Select returns the IDs of verified batches for a proposal, oldest first and from each source in turn.
// They hold at most transactionLimit transactions, which must be at least MaxBatchTransactions.
func (p *Pool) Select(excludedIDs map[protocol.Hash]bool, transactionLimit int, firstSource uint64) (ids []protocol.Hash) {
	positions := make([]int, len(p.sources))
	transactionCount, byteCount := 0, 0
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for offset := range p.sources {
			index := (firstSource + uint64(offset)) % uint64(len(p.sources))
			entries, position := p.sources[index].entries, &positions[index]
			for *position < len(entries) && excludedIDs[entries[*position].id] {
				*position++
			}
			if *position == len(entries) || !entries[*position].isVerified {
				continue
			}
			next := entries[*position]
			transactionCount += next.transactionCount
			byteCount += len(next.payload)
			if transactionCount > transactionLimit || byteCount > maxProposalBytes || len(ids) == protocol.MaxBlockBatches {
				return ids
			}
			ids = append(ids, next.id)
			hasProgress = true
			*position++
		}
	}
	return ids
}

// CountBatchTransactions returns the number of validly signed transactions in a result of Select.
func (p *Pool) CountBatchTransactions(ids []protocol.Hash) (count int) {
	for _, id := range ids {
		count += len(p.entries[id].transactions)
	}
	return count
}

// Resolve returns the validly signed transactions of the batches with ids, in order. It fails with
// *MissingBatchesError or ErrUnverified if it can succeed later, and starts the missing signature checks.
func (p *Pool) Resolve(ids []protocol.Hash) ([]*protocol.Transaction, error) {
	var missingIDs []protocol.Hash
	transactionCount, byteCount, isVerified := 0, 0, true
	for _, id := range ids {
		named := p.entries[id]
		if named == nil {
			missingIDs = append(missingIDs, id)
			continue
		}
		transactionCount += named.transactionCount
		byteCount += len(named.payload)
		isVerified = isVerified && named.isVerified
	}
	if !isVerified {
		p.StartVerifiers()
	}
	switch {
	case transactionCount > protocol.MaxBlockTransfers || byteCount > maxProposalBytes:
		return nil, fmt.Errorf("batches hold %d transactions in %d bytes, the limits are %d and %d",
			transactionCount, byteCount, protocol.MaxBlockTransfers, maxProposalBytes)
	case len(missingIDs) > 0:
		return nil, &MissingBatchesError{IDs: missingIDs}
	case !isVerified:
		return nil, ErrUnverified
	}
	transactions := make([]*protocol.Transaction, 0, transactionCount)
	for _, id := range ids {
		transactions = append(transactions, p.entries[id].transactions...)
	}
	return transactions, nil
}
