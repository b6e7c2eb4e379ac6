package coldstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// A summary holds the lookup hashes of a group of consecutive segments, so that one read tells a search which of them to skip. It is
// derived from their objects, and a search without it reads every segment of the group.
const (
	defaultGroupSegments = 128
	// The first byte of a hash selects a bucket, the second one of its packs, and the pack holds the other two.
	packsPerBucket = 64
)

// summaryPack holds the sorted fingerprints of each segment of a group.
type summaryPack [][]uint16

// The columns of a summaryPack.
const (
	columnFingerprintCount = iota
	columnFingerprintDistance
)

// codePack needs the pack's length when it decodes.
func (s summaryPack) codePack(p *packer) {
	for index := range s {
		count := uint64(len(s[index]))
		if p.codeInteger(columnFingerprintCount, &count); count > math.MaxUint16+1 {
			p.Failf("a segment has %d fingerprints, the limit is %d", count, math.MaxUint16+1)
			return
		} else if p.isDecoding {
			s[index] = make([]uint16, count)
		}
		var previous uint16
		for offset, fingerprint := range s[index] {
			distance := uint64(fingerprint - previous)
			p.codeInteger(columnFingerprintDistance, &distance)
			previous += uint16(distance)
			s[index][offset] = previous
		}
	}
}

// getSummaryName depends on every segment of group, because nodes with different listings form different groups, and on the
// branch of each whose name has one. It is never a name of format version 3, which could summarize another branch's objects.
func (a *Archive) getSummaryName(group []segment) string {
	var bounds []byte
	for index, heights := range group {
		bounds = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(bounds, heights.Begin), heights.End)
		if found := a.receipts.findListing(heights); found.branchCopies != 0 {
			bounds = binary.BigEndian.AppendUint64(bounds, uint64(found.branch))
		} else if index == len(group)-1 {
			last, _ := a.receipts.readBranch(heights) // Without the header hash, buildSummaryFrames fails.
			bounds = binary.BigEndian.AppendUint64(bounds, uint64(last.branch))
		}
	}
	return fmt.Sprintf("%ssummaries/%016x-%.16x", a.prefix, group[0].Begin, sha256.Sum256(bounds))
}

// buildSummaryFrames also reports whether the digests of every segment were known, against which it has checked their buckets.
func (a *Archive) buildSummaryFrames(group []segment) (_ [][]byte, isVerified bool, _ error) {
	last := group[len(group)-1]
	if _, err := a.receipts.readBranch(last); err != nil {
		return nil, false, err
	}
	reader := a.NewReader(a.ctx, a.receipts.getChain(), last.End-1)
	bucketsBySegment, isVerified := make([][][]byte, len(group)), true
	for index, heights := range group {
		expected, isKnown := a.digests.segments.Get(heights)
		isVerified = isVerified && isKnown
		if err := reader.readReceipts(heights, func(checked receiptObject) (err error) {
			bucketsBySegment[index], err = checked.source.readFrames(firstBucketFrame, firstTreeFrame)
			if err == nil && isKnown && *expected != *computeBucketDigests(bucketsBySegment[index]) {
				err = fmt.Errorf("%w: its indexes have changed since their verification", errInvalid)
			}
			return err
		}); err != nil {
			return nil, false, err
		}
		for bucket, records := range bucketsBySegment[index] { // Dropping the ordinals saves a quarter of the memory.
			suffixes := make([]byte, 0, len(records)/(suffixBytes+1)*suffixBytes)
			visitRecords(records, func(suffix []byte, _ uint64) bool {
				suffixes = append(suffixes, suffix...)
				return true
			})
			bucketsBySegment[index][bucket] = suffixes
		}
	}
	var encoded [][]byte
	for bucket := range bucketCount {
		var packs [packsPerBucket]summaryPack
		for number := range packs {
			packs[number] = make(summaryPack, len(group))
		}
		for index, buckets := range bucketsBySegment {
			for suffix := range slices.Chunk(buckets[bucket], suffixBytes) {
				pack := packs[suffix[0]%packsPerBucket]
				pack[index] = append(pack[index], binary.BigEndian.Uint16(suffix[1:]))
			}
			buckets[bucket] = nil
		}
		for _, pack := range packs {
			for index := range pack {
				slices.Sort(pack[index])
				pack[index] = slices.Compact(pack[index])
			}
			encoded = append(encoded, encodePack(pack.codePack)...)
		}
	}
	return encoded, isVerified, nil
}

func (a *Archive) buildSummary(group []segment) ([]byte, error) {
	frames, _, err := a.buildSummaryFrames(group)
	if err != nil {
		return nil, err
	}
	return a.encodeObject(frames)
}

// ensureSummary writes the summary of group to the copies that lack it, or to all if a read of it has found damage. It succeeds if
// RequiredCopies have it, because a read of another reports the lack.
func (a *Archive) ensureSummary(group []segment, isDamaged bool) error {
	var failures []error
	buildOnce := sync.OnceValues(func() ([]byte, error) { return a.buildSummary(group) })
	for _, store := range a.config.Copies {
		remote := remoteObject{ctx: a.ctx, store: store, name: a.getSummaryName(group)}
		_, copyErr := remote.getSize()
		if isDamaged || needsUpload(copyErr) {
			var data []byte
			if data, copyErr = buildOnce(); copyErr == nil {
				copyErr = remote.uploadAll(data)
			}
		}
		if copyErr != nil {
			failures = append(failures, copyErr)
		}
	}
	if len(a.config.Copies)-len(failures) >= RequiredCopies {
		return nil
	}
	return errors.Join(failures...)
}

// writeSummaries runs until ctx ends. It reports no error, because the series report a failing store.
func (a *Archiver) writeSummaries(ctx context.Context) {
	size, finishedCount := a.archive.config.GroupSegments, 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(a.config.SegmentSpan + a.config.UploadDelay):
		}
		a.saveVerifiedGroups()
		if group := a.archive.unreadableGroup.Swap(nil); group != nil {
			_ = a.archive.ensureSummary(*group, true)
		}
		segments, _ := a.archive.receipts.listSegments(a.config.Chain.GetCommitted().Header.Height)
		for finishedCount+size <= len(segments) && a.archive.ensureSummary(segments[finishedCount:][:size], false) == nil {
			finishedCount += size
		}
	}
}

// listCandidates returns the ascending indexes from begin to end-1 of the segments that may have one of hashes. It reads their groups'
// summaries concurrently.
func (r *Reader) listCandidates(begin, end int, hashes []lookupHash) []int {
	size := r.archive.config.GroupSegments
	byGroup := make([][]int, (end-1)/size-begin/size+1)
	var tasks sync.WaitGroup
	for offset := range byGroup {
		tasks.Go(func() {
			first := (begin/size + offset) * size
			for index := max(begin, first); index < min(end, first+size); index++ {
				if !r.isExcluded(index) {
					byGroup[offset] = append(byGroup[offset], index)
				}
			}
			if len(byGroup[offset]) == 0 {
				return
			}
			if isCandidate := r.readSummary(first, hashes); isCandidate != nil {
				byGroup[offset] = slices.DeleteFunc(byGroup[offset], func(index int) bool { return !isCandidate[index-first] })
			}
		})
	}
	tasks.Wait()
	return slices.Concat(byGroup...)
}

// readSummary reports for each segment of the group at index first whether it may have one of hashes. Without a summary it returns nil.
func (r *Reader) readSummary(first int, hashes []lookupHash) (isCandidate []bool) {
	group := r.archive.findGroup(r.segments, first)
	if group == nil {
		return nil
	}
	// A summary is optional, so it is not worth waiting for another copy.
	if r.archive.readCopy(r.ctx, objectID{r.listCopies()[0], r.archive.getSummaryName(group)}, func(source *object) error {
		isCandidate = make([]bool, len(group))
		isProved := true
		for _, hash := range hashes {
			pack, number, isVerified := make(summaryPack, len(group)), hash.getBucket()*packsPerBucket+int(hash[1]%packsPerBucket), false
			frames, err := source.readPack(0, number)
			if err == nil {
				isVerified, err = r.archive.verifySummaryPack(group, number, frames)
			}
			if err == nil {
				err = decodePack(frames, pack.codePack)
			}
			if err != nil {
				return err
			}
			isProved = isProved && isVerified
			for index, fingerprints := range pack {
				isCandidate[index] = isCandidate[index] || slices.Contains(fingerprints, binary.BigEndian.Uint16(hash[2:]))
			}
		}
		for index := 0; r.absences != nil && index < len(group); index++ {
			if !isCandidate[index] {
				r.recordAbsence(first+index, source, isProved)
			}
		}
		return nil
	}) == nil {
		return isCandidate
	}
	if r.ctx.Err() == nil {
		r.archive.unreadableGroup.Store(&group)
	}
	return nil
}
