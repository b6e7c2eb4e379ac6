package chain

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// notarizationState summarizes the notarization records of the block log.
type notarizationState struct {
	highest  *protocol.Certificate // Nil if there is none.
	position store.Position        // Of the record of highest.
	// marker is the position of the newest record without a certificate, or nil.
	marker *store.Position
	// isNextUnchecked is set while Open has just read a blockstore.UncheckedRecord.
	isNextUnchecked bool
}

// isAbove reports whether certificate, which may be nil, is of a later view than view in epoch.
func isAbove(certificate *protocol.Certificate, epoch, view uint64) bool {
	return certificate != nil && (certificate.Vote.Epoch > epoch || (certificate.Vote.Epoch == epoch && certificate.Vote.View > view))
}

func (s *notarizationState) isRaisedBy(certificate *protocol.Certificate) bool {
	return s.highest == nil || isAbove(certificate, s.highest.Vote.Epoch, s.highest.Vote.View)
}

// StoreNotarization appends a verified notarization to the block log, unless one of the same or a later view is stored.
// Its block may be missing. Sync makes it durable.
func (c *Chain) StoreNotarization(notarization *protocol.Certificate) error {
	if !c.notarizations.isRaisedBy(notarization) {
		return nil
	}
	position, err := c.store.BlockLog.Append(&blockstore.NotarizationRecord{Certificate: notarization})
	if err == nil {
		c.notarizations.highest, c.notarizations.position = notarization, position
	}
	return err
}

// GetNotarizationAbove returns the highest stored notarization if it is later than both the tip and view in epoch, or nil.
func (c *Chain) GetNotarizationAbove(epoch, view uint64) *protocol.Certificate {
	if highest := c.notarizations.highest; isAbove(highest, epoch, view) && c.IsAboveTip(highest) {
		return highest
	}
	return nil
}

// IsAboveTip reports whether certificate is of a later view than the tip, and not of a closed epoch.
func (c *Chain) IsAboveTip(certificate *protocol.Certificate) bool {
	tip := c.Tip()
	return certificate.Vote.Epoch >= c.GetCommitted().Committee.Document.Epoch &&
		(tip == nil || isAbove(certificate, tip.Header.Epoch, tip.Certificate.Vote.View))
}

func (c *Chain) recoverNotarization(position store.Position, encoded []byte) error {
	var record blockstore.NotarizationRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return fmt.Errorf("read the notarization record at position %d: %w", position, err)
	}
	state := &c.notarizations
	if record.Certificate == nil {
		state.marker = &position
		return nil
	}
	if !state.isRaisedBy(record.Certificate) {
		return nil
	}
	// A scan that continues after damage can mistake the content of a block for records.
	if !c.unlinked.isLogDamaged || record.Certificate.Verify(c.store.Network, &c.state.Committed().Committee.Document) == nil {
		state.highest, state.position = record.Certificate, position
	}
	return nil
}
