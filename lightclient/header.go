package lightclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// retirementGrace is how long after the end of its epoch a committee's certificates are accepted without
// asking witnesses whether that committee has retired. It covers clock drift and the epoch change itself.
const retirementGrace = 3 * time.Second

const maxCachedHeaders = 256

func isOverdue(document *protocol.StakeDocument, now time.Time) bool {
	return protocol.NewTimestamp(now).Add(-retirementGrace) > document.EndsAt
}

// requirement is what must be established before a header can be accepted. The zero value is nothing.
type requirement struct {
	epoch       uint64 // If not 0: the document of this epoch must be trusted.
	isOpenEpoch bool   // Witnesses must confirm that the header's epoch has not closed.
	isClosing   bool   // The header must be proved to be the one that closed the epoch before the trusted one.
}

func (s *shardState) verifyHeader(ctx context.Context, source *Gateway, certified *protocol.CertifiedHeader) error {
	return s.verifyHeaderAt(ctx, source, certified, s.config.Now())
}

// verifyHeaderAt ends within three rounds: each one meets the requirement of the round before.
func (s *shardState) verifyHeaderAt(ctx context.Context, source *Gateway, certified *protocol.CertifiedHeader, receivedAt time.Time) error {
	for {
		required, err := s.acceptHeader(certified, receivedAt)
		switch {
		case err != nil || required == requirement{}:
			return err
		case required.isOpenEpoch:
			err = s.confirmOpenEpoch(ctx, source, certified.Header.Epoch)
		case required.isClosing:
			err = s.proveClosing(ctx, source, &certified.Header)
		default:
			err = s.awaitEpoch(ctx, source, required.epoch)
		}
		if err != nil {
			return err
		}
	}
}

// findAccepted returns the header at height that the client has accepted and still holds, or nil. It requires the mutex.
func (s *shardState) findAccepted(height uint64) *protocol.CertifiedHeader {
	for _, certified := range [...]*protocol.CertifiedHeader{s.accepted[height%maxCachedHeaders], s.getCheckpoint().Header} {
		if certified != nil && certified.Header.Height == height {
			return certified
		}
	}
	return nil
}

// acceptHeader verifies signatures under the mutex, so that concurrent responses with one certificate
// cost one verification. A committee that had not retired at receivedAt is believed, however long the catch-up has taken since.
func (s *shardState) acceptHeader(certified *protocol.CertifiedHeader, receivedAt time.Time) (requirement, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findAccepted(certified.Header.Height) == nil {
		s.adoptStoredEvidence()
	}
	header, checkpoint, now := &certified.Header, s.getCheckpoint(), s.config.Now()
	document, cached := &checkpoint.Document, s.findAccepted(header.Height)
	switch {
	case checkpoint.Evidence != nil || (cached != nil && cached.Header == *header):
		return requirement{}, s.checkHalted()
	case header.Shard != s.id || header.Network != s.config.Network:
		return requirement{}, fmt.Errorf("%w: header of shard %d of %s, expected shard %d of %s",
			protocol.ErrInvalidCertificate, header.Shard, header.Network, s.id, s.config.Network)
	case header.Epoch > document.Epoch:
		return requirement{epoch: header.Epoch}, nil
	case checkpoint.Closing == nil && header.Epoch+1 == document.Epoch && header.NextDocumentHash == protocol.HashValue(document) &&
		now.Sub(header.Time.Time()).Abs() > retirementGrace: // A running shard soon has a later header, which is cheaper to verify.
		return requirement{isClosing: true}, nil
	case header.Epoch < document.Epoch:
		// The closing header's parent is often still in transit when the client learns of the new epoch.
		if closing := checkpoint.Closing; closing == nil || (*closing != *header && closing.ParentHash != protocol.HashValue(header)) {
			return requirement{}, fmt.Errorf("%w: epoch %d, the client is at epoch %d", ErrRetired, header.Epoch, document.Epoch)
		}
		s.raiseHeight(header, now)
		return requirement{}, nil
	}
	if err := certified.Verify(s.config.Network, document); err != nil {
		return requirement{}, err
	}
	retained := &protocol.CertifiedHeader{Header: *header, Certificate: certified.Certificate}
	retained.Certificate.Signers = slices.Clone(certified.Certificate.Signers) // It aliases a whole response.
	switch {
	case cached != nil && cached.Header.Epoch == header.Epoch:
		s.haltOnConflict(&Evidence{Trusted: *document, First: Branch{Header: cached}, Second: Branch{Header: retained}})
		return requirement{}, s.checkHalted()
	case isOverdue(document, receivedAt) && header.IsClosing():
		return requirement{epoch: header.Epoch + 1}, nil
	case isOverdue(document, receivedAt) && now.After(s.openUntil):
		return requirement{isOpenEpoch: true}, nil
	}
	s.accepted[header.Height%maxCachedHeaders] = retained
	s.raiseHeight(header, now)
	return requirement{}, nil
}
