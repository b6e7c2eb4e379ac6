package coldstore

import (
	"cmp"
	"errors"
	"time"

	"github.com/nalora/nalora/protocol"
)

// ErrPageDeadline ends a page that has at least one entry after the time of SetPageDeadline.
var ErrPageDeadline = errors.New("the page has reached its deadline")

// ordering is a property of receipts that ascends within an account.
type ordering uint8

const (
	bySequence ordering = iota
	byKeyNumber
	byTime
)

// getOrdinal returns 0 for a receipt without the property.
func (o ordering) getOrdinal(receipt *protocol.Receipt) uint64 {
	switch {
	case o == bySequence:
		return receipt.Sequence
	case o == byTime:
		return uint64(receipt.Time)
	case receipt.PaymentKey.IsZero():
		return 0
	}
	return receipt.GetKeyNumber()
}

// cursorKey names the last entry of a page.
type cursorKey struct {
	account protocol.Address
	order   ordering
	ordinal uint64
}

// cursor lets the next page begin without a search.
type cursor struct {
	height uint64
	width  int // The number of segments to read at a time.
}

// observation states that newest, of the segment at index, is its account's last entry in the segments below end.
type observation struct {
	newest     *protocol.Receipt
	index, end int
}

// SetPageDeadline lets ListEntries and VisitKeyedEntries end early with ErrPageDeadline.
func (r *Reader) SetPageDeadline(deadline time.Time) { r.pageDeadline = deadline }

// findSegmentIndex returns the index of the first segment in which account has an entry whose ordinal is at least first, or
// len(r.segments).
func (r *Reader) findSegmentIndex(account protocol.Address, order ordering, first uint64) (int, error) {
	begin, end, hashes := 0, len(r.segments), []lookupHash{hashProperty(&account, propertyEntry, nil)}
	narrowRange := func(observed observation) {
		switch ordinal := order.getOrdinal(observed.newest); {
		case ordinal == first:
			begin, end = observed.index, observed.index
		case ordinal > first:
			end = min(end, observed.index)
		case ordinal > 0:
			begin = max(begin, observed.end)
		}
	}
	for _, observed := range r.observations {
		if observed.newest.Account == account {
			narrowRange(observed)
		}
	}
	for begin < end {
		middle := (begin + end) / 2
		index, entry, err := r.searchBackward(begin, middle+1, hashes, func(source receiptObject) (*Entry, error) {
			return source.findNewest(account, func(receipt *protocol.Receipt) bool { return order.getOrdinal(receipt) > 0 })
		})
		if err != nil {
			return 0, err
		} else if entry == nil {
			begin = middle + 1
			continue
		}
		observed := observation{entry.Receipt, index, middle + 1}
		if narrowRange(observed); order != byKeyNumber {
			r.observations = append(r.observations, observed)
		}
	}
	return end, nil
}

// EstimateSequences returns the sequence numbers of one entry of account before startTime, and of one that is not,
// as close to it as one search gets. Either is 0 if the search has met no such entry. They are NOT verified.
func (r *Reader) EstimateSequences(account protocol.Address, startTime protocol.Timestamp) (earlier, later uint64, err error) {
	_, err = r.findSegmentIndex(account, byTime, uint64(startTime))
	for _, observed := range r.observations {
		switch newest := observed.newest; {
		case newest.Account != account:
		case newest.Time < startTime:
			earlier = max(earlier, newest.Sequence)
		case later == 0 || newest.Sequence < later:
			later = newest.Sequence
		}
	}
	return earlier, later, err
}

// pageScan visits the entries of account with the consecutive ordinals from next to end-1.
type pageScan struct {
	account   protocol.Address
	order     ordering
	next, end uint64
	visit     func(Entry)
	cursor    // Of the entry before next, if its height is not 0.
}

// findStart returns the index of a segment that does not follow that of the next entry.
func (s *pageScan) findStart(r *Reader) (int, error) {
	for _, ordinal := range []uint64{s.next, s.next - 1} {
		if known, isKnown := r.archive.searches.cursors.Get(cursorKey{s.account, s.order, ordinal}); isKnown {
			s.width = known.width
			return r.findIndexAtHeight(known.height), nil
		}
	}
	if s.next == 1 && s.order == bySequence {
		return 0, nil
	}
	return r.findSegmentIndex(s.account, s.order, s.next)
}

// readSegments returns nil at the end of the page, or at an entry that is missing.
func (s *pageScan) readSegments(r *Reader) error {
	index, err := s.findStart(r)
	hashes, listedCount := []lookupHash{hashProperty(&s.account, propertyEntry, nil)}, r.archive.config.GroupSegments
	for candidates, hasGap := []int(nil), false; err == nil && s.next < s.end && !hasGap; {
		width := int(min(uint64(s.width), s.end-s.next))
		isLate := !r.pageDeadline.IsZero() && time.Now().After(r.pageDeadline)
		switch r.pause(); {
		case isLate && s.height != 0:
			return ErrPageDeadline
		case index < len(r.segments) && (len(candidates) == 0 || (len(candidates) < width && !isLate)):
			candidates = append(candidates, r.listCandidates(index, min(index+listedCount, len(r.segments)), hashes)...)
			index, listedCount = index+listedCount, min(2*listedCount, maxConcurrentProbes*r.archive.config.GroupSegments)
		case len(candidates) == 0:
			return nil
		default:
			width = min(width, len(candidates))
			hasGap, err = s.readRound(r, candidates[:width])
			candidates = candidates[width:]
		}
	}
	return err
}

// readRound reads the segments at indexes concurrently. The next round reads twice as many, unless the page has ended in one of them.
func (s *pageScan) readRound(r *Reader, indexes []int) (hasGap bool, _ error) {
	r.provenTrees.Clear()
	runs, failures := probeSegments(r, indexes, func(source receiptObject) ([]Entry, error) {
		return source.readRun(s.account, s.order, s.next, s.end-1)
	})
	for offset, run := range runs {
		if err := r.skipFailure(indexes[offset], failures[offset]); err != nil {
			return false, err
		} else if failures[offset] != nil {
			continue
		}
		for _, entry := range run {
			if ordinal := s.order.getOrdinal(entry.Receipt); ordinal > s.next {
				return true, nil
			} else if ordinal == s.next {
				s.visit(entry)
				s.next, s.height = s.next+1, entry.Height
			}
		}
		if s.next == s.end {
			s.width = offset + 1
			return false, nil
		}
	}
	s.width = min(2*s.width, maxConcurrentProbes)
	return false, nil
}

// visitByOrdinal visits the entries of account with consecutive ordinals from first on, at most count of them. Only a call that
// visits none has asked every copy.
func (r *Reader) visitByOrdinal(account protocol.Address, order ordering, first uint64, count int, visit func(Entry)) error {
	scan := &pageScan{account: account, order: order, next: first, end: first + uint64(count), cursor: cursor{width: 1}}
	err := r.searchCopies(func() (foundHeight uint64, err error) {
		scan.visit = func(entry Entry) {
			foundHeight = cmp.Or(foundHeight, entry.Height)
			visit(entry)
		}
		err = scan.readSegments(r)
		return foundHeight, err
	})
	if scan.height != 0 {
		r.archive.searches.cursors.Add(cursorKey{account, order, scan.next - 1}, scan.cursor)
	}
	return err
}

// ListEntries returns at most count consecutive entries of account from firstSequence on.
func (r *Reader) ListEntries(account protocol.Address, firstSequence uint64, count int) (entries []Entry, err error) {
	err = r.visitByOrdinal(account, bySequence, firstSequence, count, func(entry Entry) { entries = append(entries, entry) })
	return entries, err
}

// VisitKeyedEntries visits the entries of at most count consecutive payment keys of account from firstNumber on.
func (r *Reader) VisitKeyedEntries(account protocol.Address, firstNumber uint64, count int, visit func(Entry)) error {
	return r.visitByOrdinal(account, byKeyNumber, firstNumber, count, visit)
}
