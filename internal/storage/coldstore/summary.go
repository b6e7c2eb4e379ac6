package coldstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// A summary holds the lookup hashes of a group of consecutive segments, so that one read tells a search which of them to skip. It is
// derived from their objects, and a search without it reads every segment of the group.
const (
	defaultGroupSegments = 128
	// The first byte of a hash selects a bucket, the second one of its summary frames, and the frame holds the other two.
	framesPerBucket  = 64
	fingerprintBytes = 2
)

// summaryFrame holds the concatenated fingerprints of each segment of a group.
type summaryFrame [][]byte

// Code implements codec.Value.
func (f *summaryFrame) Code(c *codec.Codec) {
	codec.List(c, (*[][]byte)(f), defaultGroupSegments, func(fingerprints *[]byte, c *codec.Codec) {
		c.Bytes(fingerprints, maxObjectBytes)
	})
}

// getSummaryName depends on every segment of group, because nodes with different listings form different groups.
func (a *Archive) getSummaryName(group []segment) string {
	var bounds []byte
	for _, heights := range group {
		bounds = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(bounds, heights.Begin), heights.End)
	}
	return fmt.Sprintf("%ssummaries/%016x-%.16x", a.prefix, group[0].Begin, sha256.Sum256(bounds))
}

func (a *Archive) buildSummary(group []segment) ([]byte, error) {
	bucketsBySegment := make([][][]byte, len(group))
	for index, heights := range group {
		if err := a.readSegment(a.ctx, a.receipts, heights, func(source *object) (err error) {
			bucketsBySegment[index], err = source.readFrames(firstBucketFrame, firstTreeFrame)
			return err
		}); err != nil {
			return nil, err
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
		var frames [framesPerBucket]summaryFrame
		for number := range frames {
			frames[number] = make(summaryFrame, len(group))
		}
		for index, buckets := range bucketsBySegment {
			for suffix := range slices.Chunk(buckets[bucket], suffixBytes) {
				frame := frames[suffix[0]%framesPerBucket]
				frame[index] = append(frame[index], suffix[1:]...)
			}
			buckets[bucket] = nil
		}
		for number := range frames {
			encoded = append(encoded, codec.Encode(&frames[number]))
		}
	}
	return a.encodeObject(encoded)
}

// ensureSummary writes the summary of group to the copies that lack it, or to all if a read of it has found damage.
func (a *Archive) ensureSummary(group []segment, isDamaged bool) (err error) {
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
		err = errors.Join(err, copyErr)
	}
	return err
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
			isCandidate := r.readSummary(first, hashes)
			for index := max(begin, first); index < min(end, first+size); index++ {
				if isCandidate == nil || isCandidate[index-first] {
					byGroup[offset] = append(byGroup[offset], index)
				}
			}
		})
	}
	tasks.Wait()
	return slices.Concat(byGroup...)
}

// readSummary reports for each segment of the group at index first whether it may have one of hashes. Without a summary it returns nil.
func (r *Reader) readSummary(first int, hashes []lookupHash) (isCandidate []bool) {
	size := r.archive.config.GroupSegments
	if first+size > len(r.segments) {
		return nil
	}
	group := r.segments[first:][:size]
	// A summary is optional, so it is not worth waiting for another copy.
	if r.archive.readCopy(r.ctx, objectID{r.archive.rankCopies()[0], r.archive.getSummaryName(group)}, func(source *object) error {
		isCandidate = make([]bool, size)
		for _, hash := range hashes {
			var frame summaryFrame
			if err := source.decodeFrame(hash.getBucket()*framesPerBucket+int(hash[1]%framesPerBucket), &frame); err != nil {
				return err
			} else if len(frame) != size {
				return fmt.Errorf("%w: it covers %d segments, expected %d", errInvalid, len(frame), size)
			}
			for index, fingerprints := range frame {
				for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
					isCandidate[index] = isCandidate[index] || bytes.Equal(fingerprint, hash[2:])
				}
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
