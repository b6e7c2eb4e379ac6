package blockstore

import (
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// View is the immutable state of the chain at one finalization.
type View struct {
	Version  *ledger.Version
	Tip      *protocol.CertifiedHeader
	Outboxes []outbox.Outbox
}

// Tip returns the newest finalized header, or nil at height 0.
func (s *Store) Tip() *protocol.CertifiedHeader { return s.view.Load().Tip }

// GetCommitted returns the version of the newest finalized block.
func (s *Store) GetCommitted() *ledger.Version { return s.view.Load().Version }

// BuildEpochRecord requires that the tip is a closing block.
func (v *View) BuildEpochRecord() *EpochRecord {
	return &EpochRecord{protocol.EpochChange{Closing: *v.Tip, Next: *v.Version.Committee}, *v.Version.BuildChannelTable()}
}

// GetView returns the newest finalization.
func (s *Store) GetView() *View { return s.view.Load() }

// Publish replaces the View. The files must already hold its blocks, or the Inventory must name them as a gap.
func (s *Store) Publish(next *View) { s.view.Store(next) }
