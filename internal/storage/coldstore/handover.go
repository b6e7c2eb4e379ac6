package coldstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// handoverListInterval is how often a retired node lists the archive for the rest of its blocks.
const handoverListInterval = time.Second

// verifyNext verifies the archive's copies of the next blocks that the node still stores, once GetArchivedHeight has asked for that.
// A retired validator never releases its window, because its chain has ended.
func (s *series) verifyNext(now time.Time) (hasProgressed bool, err error) {
	a, source := s.archive, s.config.Chain
	if s.catalog != a.blocks || !a.isVerificationNeeded.Load() || len(a.config.Copies) < RequiredCopies {
		return false, nil
	}
	height, tipHeight := source.FindStoredHeight(max(a.verifiedHeight.Load(), s.releasedHeight.Load())), source.GetCommitted().Header.Height
	if height > tipHeight {
		return false, nil
	}
	if listed, _ := s.findSegment(height); s.hasRequiredCopies(listed.copies) {
		if err = s.verifyIndependentCopies(now, listed.segment); err == nil {
			a.verifiedHeight.Store(listed.End)
		}
		return err == nil, err
	}
	if now.Before(s.handoverListAt) {
		return false, s.handoverErr
	}
	s.handoverListAt, s.handoverErr = now.Add(handoverListInterval), a.refreshCatalog(s.catalog, height)
	var verified copySet
	for _, claimed := range s.catalog.listClaimsAcross(height, tipHeight) {
		for index, store := range a.config.Copies {
			if claimed.copies&^verified&(1<<index) == 0 {
				continue
			}
			if err := s.verifyAcrossTip(index, claimed, tipHeight); err != nil {
				s.handoverErr = errors.Join(s.handoverErr, fmt.Errorf("%s/%s: %w", store, s.catalog.formatName(claimed), err))
			} else {
				verified |= 1 << index
			}
		}
	}
	if verified.countCopies() < RequiredCopies {
		return false, s.handoverErr
	}
	if s.handoverErr = s.checkIndependence(now, verified); s.handoverErr == nil {
		a.verifiedHeight.Store(tipHeight + 1)
	}
	return s.handoverErr == nil, s.handoverErr
}

// verifyAcrossTip verifies one copy of a segment that ends above tipHeight. Its later headers can only be checked against its name.
func (s *series) verifyAcrossTip(copyIndex int, claimed claim, tipHeight uint64) error {
	return s.archive.readObject(s.archive.ctx, objectID{copyIndex, s.catalog.formatName(claimed)}, func(source *object) error {
		headers, err := decodeHeaders(claimed.segment, source)
		if err != nil {
			return err
		} else if claimed.hasBranch && claimed.branch != newBranchID(protocol.HashValue(&headers[len(headers)-1])) {
			return fmt.Errorf("%w: its last header does not match its name", errInvalid)
		} else if err := s.config.Chain.CheckHeaderHash(&headers[tipHeight-claimed.Begin]); err != nil {
			return err
		}
		loaded, err := source.loadFrames()
		if err != nil {
			return err
		}
		return verifyBlocks(headers, loaded)
	})
}
