package coldstore

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
)

// provedAbsence stands for a miss that the gateway's digests or its own receipts prove, so that no copy needs to confirm it.
const provedAbsence copySet = math.MaxUint8

// ErrUnconfirmed means that one copy has no matching receipt, and that nothing confirms this now.
var ErrUnconfirmed = errors.New("only one copy of the archive has responded, and its index is not verified")

// SetSearchedHeight states that the caller's own receipts from height on have no match for the next lookup.
func (r *Reader) SetSearchedHeight(height uint64) { r.searchedHeight = height }

// startAbsences prepares the record of the copies that have no match in each segment.
func (r *Reader) startAbsences() {
	r.absences = make([]copySet, len(r.segments))
	for index := len(r.segments) - 1; index >= 0 && r.segments[index].Begin >= r.searchedHeight; index-- {
		r.absences[index] = provedAbsence
	}
}

// recordAbsence notes that source has no match in the segment at index. Calls for different segments can be concurrent.
func (r *Reader) recordAbsence(index int, source *object, isProved bool) {
	if isProved {
		r.absences[index] = provedAbsence
	} else {
		r.absences[index] |= 1 << source.copyIndex
	}
}

// isExcluded reports whether the selected copy need not be searched in the segment at index.
func (r *Reader) isExcluded(index int) bool {
	return r.absences != nil && r.selectedCopy != nil && r.absences[index]&(1<<r.selectedCopy[0]) != 0
}

// isAbsenceConfirmed is false during a search that does not record absences.
func (r *Reader) isAbsenceConfirmed() bool {
	requiredCount := min(RequiredCopies, len(r.archive.config.Copies))
	return r.absences != nil && !slices.ContainsFunc(r.absences, func(copies copySet) bool { return copies.countCopies() < requiredCount })
}

// requestDigests asks the Archiver to verify the newest segments whose miss is not proved, at most as many as a group has.
func (r *Reader) requestDigests() {
	var unproved []segment
	for index := len(r.absences) - 1; index >= 0 && len(unproved) < r.archive.config.GroupSegments; index-- {
		if r.absences[index] != provedAbsence {
			unproved = append(unproved, r.segments[index])
		}
	}
	select {
	case r.archive.digests.requests <- unproved:
	default:
	}
}

// searchCopies repeats a search that has found nothing with each other copy, because a copy can omit entries. It skips a copy that is
// failing, and a slow one if the miss is confirmed. search returns the height of the first entry that it has found, or 0.
func (r *Reader) searchCopies(search func() (foundHeight uint64, err error)) error {
	firstCopy := r.listCopies()[0]
	if foundHeight, err := search(); foundHeight != 0 || err != nil {
		return err
	}
	if len(r.skipped) > 0 {
		return errors.Join(slices.Collect(maps.Values(r.skipped))...)
	}
	defer func() { r.selectedCopy = nil }()
	missCount := 0
	for rank, copyIndex := range r.listCopies() {
		getPenalty := func() time.Duration { return time.Until(time.Unix(0, r.archive.penaltyEnds[copyIndex].Load())) }
		wasDegraded := getPenalty() > -failurePenalty
		switch {
		case rank == 0 && copyIndex == firstCopy && r.absences == nil && !wasDegraded:
			missCount++
			continue
		case wasDegraded && r.isAbsenceConfirmed():
			continue
		case wasDegraded:
			r.requestDigests()
		}
		if getPenalty() > 0 {
			continue
		}
		r.selectedCopy, r.observations = []int{copyIndex}, nil
		if foundHeight, err := search(); foundHeight != 0 { // Otherwise the first answer stands, also after an error.
			r.reportOmission(r.findIndexAtHeight(foundHeight))
			return err
		} else if !wasDegraded && getPenalty() > -failurePenalty {
			r.requestDigests()
		} else if err == nil {
			missCount++
		}
	}
	r.isGapUnconfirmed = r.absences == nil && missCount < min(RequiredCopies, len(r.archive.config.Copies))
	if r.absences != nil && !r.isAbsenceConfirmed() {
		return cmp.Or(r.ctx.Err(), ErrUnconfirmed)
	}
	return r.ctx.Err()
}

// IsGapUnconfirmed reports whether a page was empty while fewer than RequiredCopies responded, so that a copy may have omitted its entries.
func (r *Reader) IsGapUnconfirmed() bool { return r.isGapUnconfirmed }

// reportOmission schedules the repair of the segment at index, and of its summary.
func (r *Reader) reportOmission(index int) {
	r.archive.receipts.reportSuspect(r.segments[index])
	if group := r.archive.findGroup(r.segments, index); group != nil {
		r.archive.unreadableGroup.Store(&group)
	}
	r.archive.objects.Purge() // An altered directory stays valid in the cache after the repair.
}

// findOrExclude returns the verified entry of the first of answers that matches in the segment. If none does, it records the absence.
func (o receiptObject) findOrExclude(answers []query) (*Entry, error) {
	index, _ := slices.BinarySearchFunc(o.segments, o.heights, compareSegments)
	isProved := true
	for _, next := range answers {
		records, err := o.readBucket(next.hash)
		if err != nil {
			return nil, err
		}
		last, recordCount, err := o.searchBucket(records, next)
		if err != nil {
			return nil, err
		} else if last != nil && next.isMatch(last.Receipt) {
			return last, o.verifyEntry(last)
		}
		isVerified, err := o.verifyBucket(index, next.hash.getBucket(), records)
		if err != nil {
			return nil, err
		}
		// The only record with the hash belongs to the verified entry that has it. With two, a copy could supply one entry twice.
		isProved = isProved && isVerified && (recordCount == 0 || (recordCount == 1 && last != nil))
		if isProved && last != nil {
			if err := o.verifyEntry(last); err != nil {
				return nil, err
			}
		}
	}
	o.recordAbsence(index, o.source, isProved)
	return nil, nil
}
