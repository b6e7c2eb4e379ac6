package blockstore

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

// StoreEpoch stores a verified record, and extends documents by the document that it names.
func (s *Store) StoreEpoch(record *EpochRecord, documents *protocol.Frontier) error {
	err := s.AppendEpochRecord(record)
	if err == nil {
		s.GetAccumulator(damage.KindDocumentNode).AppendLeaf(documents, protocol.HashValue(&record.Change.Next.Document))
	}
	return err
}

// AppendEpochRecord writes a verified record, and points the epoch index to it.
func (s *Store) AppendEpochRecord(record *EpochRecord) error {
	position, err := s.EpochLog.Append(record)
	if err == nil {
		s.epochIndex.Put(record.Change.Closing.Header.Epoch, Location{Position: position}.EncodeRow())
	}
	return err
}

// VerifyRecord checks r against the trusted document of the epoch that it closes.
func (r *EpochRecord) VerifyRecord(s *Store, document *protocol.StakeDocument) error {
	if err := r.Change.Verify(s.Network, document); err != nil {
		return err
	}
	return r.VerifyChannels(len(s.config.Genesis.Shards))
}

// VerifyChannels checks shardCount too, because a channel's hash among the extra leaves gives the same root.
func (r *EpochRecord) VerifyChannels(shardCount int) error {
	if len(r.channels.Channels) != shardCount || r.channels.ComputeTree() != r.Change.Closing.Header.Channels {
		return fmt.Errorf("%w: the channel table does not match the closing header", protocol.ErrInvalidProof)
	}
	return nil
}
