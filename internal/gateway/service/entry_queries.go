package service

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
)

// seekQuery selects the entries of account after afterSequence that precede startTime.
type seekQuery struct {
	account       protocol.Address
	afterSequence uint64
	startTime     protocol.Timestamp
}

// countEarlierEntries returns the number of the selected entries. An entry that is not
// stored counts as earlier, so a recent period needs no older history: the receipt store keeps each account's newest expired entry. The
// search fails if it ends next to another missing one, which can be in the period.
func (q seekQuery) countEarlierEntries(reader *receiptstore.Reader, entryCount uint64) (earlierCount int, err error) {
	earlier, later := reader.EstimateSequences(q.account, q.startTime)
	earlierCount = sort.Search(int(entryCount-q.afterSequence), func(offset int) bool {
		sequence := q.afterSequence + 1 + uint64(offset)
		if sequence < earlier || (later != 0 && sequence >= later) {
			return sequence >= earlier
		}
		matches, readErr := reader.ListEntries(q.account, sequence, 1)
		isInPeriod := readErr == nil && matches[0].Receipt.Time >= q.startTime
		if !isInPeriod {
			err = readErr // The last such call is for the entry that precedes the result.
		}
		return isInPeriod
	})
	return earlierCount, err
}

// pageQuery selects the entries of account after afterSequence, up to the first one at or after endTime, unless that is 0.
type pageQuery struct {
	account       protocol.Address
	afterSequence uint64
	endTime       protocol.Timestamp
}

// entryPage is the result of a pageQuery.
type entryPage struct {
	receipts     [][]byte // Without the one in proof.
	proof        []byte   // Nil if the page is one entry whose block has expired.
	lastSequence uint64
	byteCount    int
	hasEnded     bool // The page has reached endTime.
}

// readPage returns 1 to count entries.
func (q pageQuery) readPage(s *Service, reader *receiptstore.Reader, count int) (page entryPage, _ error) {
	reader.SetPageDeadline(time.Now().Add(lookup.ColdPageTime))
	matches, err := reader.ListEntries(q.account, q.afterSequence+1, count)
	if err != nil {
		return page, err
	}
	isAfterPeriod := func(match receiptstore.Match) bool { return q.endTime != 0 && match.Receipt.Time >= q.endTime }
	if last := slices.IndexFunc(matches, isAfterPeriod); last >= 0 {
		matches, page.hasEnded = matches[:last+1], true
	}
	page.lastSequence = q.afterSequence + uint64(len(matches))
	if page.proof, err = s.finder.ProveMatch(reader, matches[len(matches)-1]); err == nil {
		matches, page.byteCount = matches[:len(matches)-1], len(page.proof)
	} else if len(matches) > 1 || !errors.Is(err, receiptstore.ErrExpired) {
		return page, err
	}
	for _, match := range matches {
		// A match aliases its whole chunk, which a page that waits for its client must not keep alive.
		page.receipts, page.byteCount = append(page.receipts, slices.Clone(match.Encoded)), page.byteCount+len(match.Encoded)
	}
	return page, nil
}
