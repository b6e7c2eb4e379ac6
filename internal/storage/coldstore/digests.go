package coldstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A gateway keeps digests of the indexes that it has verified against the chain, so that one copy can prove a miss. Those of a complete
// group are in a file of Config.LocalStore: bucketCount for each segment, and then one for each pack of the summary.
const (
	digestBytes       = 16
	storedDigestBytes = digestBytes + crc32.Size
	digestDirectory   = "archive-digests/"
	// cachedIndexCount bounds the verified segments whose group has no file yet.
	cachedIndexCount = 8 * defaultGroupSegments
)

type indexDigest [digestBytes]byte

type bucketDigests [bucketCount]indexDigest

// digestState holds the digests that are not in a file.
type digestState struct {
	segments *lru.Cache[segment, *bucketDigests]
	requests chan []segment // Their misses have needed a slow or failing copy.
}

func newDigestState() digestState {
	segments, _ := lru.New[segment, *bucketDigests](cachedIndexCount) // Fails only for a size below 1.
	return digestState{segments: segments, requests: make(chan []segment, 1)}
}

func computeDigest(frames ...[]byte) indexDigest {
	hash := sha256.New()
	for _, frame := range frames {
		hash.Write(binary.AppendUvarint(nil, uint64(len(frame))))
		hash.Write(frame)
	}
	return indexDigest(hash.Sum(nil))
}

func computeBucketDigests(buckets [][]byte) *bucketDigests {
	digests := new(bucketDigests)
	for index, bucket := range buckets {
		digests[index] = computeDigest(bucket)
	}
	return digests
}

// findGroup returns the complete group of the segment at index, or nil.
func (a *Archive) findGroup(segments []segment, index int) []segment {
	size := a.config.GroupSegments
	if first := index / size * size; first+size <= len(segments) {
		return segments[first:][:size]
	}
	return nil
}

// getDigestName includes the branch, which the name of a summary of format version 3 lacks.
func (a *Archive) getDigestName(group []segment) string {
	last, _ := a.receipts.readBranch(group[len(group)-1])
	return fmt.Sprintf("%s%s-%016x", digestDirectory, path.Base(a.getSummaryName(group)), last.branch)
}

// readDigest returns the digest at position in the file of group, which may be nil.
func (a *Archive) readDigest(group []segment, position int) (stored indexDigest, isKnown bool) {
	if group == nil || a.config.LocalStore == nil {
		return stored, false
	}
	var record [storedDigestBytes]byte
	err := a.config.LocalStore.ReadAt(a.ctx, a.getDigestName(group), record[:], int64(position)*storedDigestBytes)
	return indexDigest(record[:]), err == nil && isDigestIntact(record[:])
}

// appendDigest adds a checksum, because a damaged digest would blame every copy of the archive.
func appendDigest(content []byte, digest indexDigest) []byte {
	return binary.BigEndian.AppendUint32(append(content, digest[:]...), crc32.ChecksumIEEE(digest[:]))
}

func isDigestIntact(record []byte) bool {
	return len(record) == storedDigestBytes && bytes.Equal(record, appendDigest(nil, indexDigest(record)))
}

func (a *Archive) isDigestFileIntact(name string) bool {
	size, err := a.config.LocalStore.GetSize(a.ctx, name)
	if err != nil || size == 0 {
		return false
	}
	content := make([]byte, size)
	isIntact := a.config.LocalStore.ReadAt(a.ctx, name, content, 0) == nil
	for record := range slices.Chunk(content, storedDigestBytes) {
		isIntact = isIntact && isDigestIntact(record)
	}
	return isIntact
}

// verifyBucket fails if records differs from what this node has verified for a bucket of the segment at index.
func (r *Reader) verifyBucket(index, bucket int, records []byte) (isVerified bool, _ error) {
	var expected indexDigest
	digests, isKnown := r.archive.digests.segments.Peek(r.segments[index])
	if isKnown {
		expected = digests[bucket]
	} else {
		position := index%r.archive.config.GroupSegments*bucketCount + bucket
		expected, isKnown = r.archive.readDigest(r.archive.findGroup(r.segments, index), position)
	}
	if isKnown && expected != computeDigest(records) {
		return false, fmt.Errorf("%w: bucket %d does not match its digest", errInvalid, bucket)
	}
	return isKnown, nil
}

// verifySummaryPack fails if frames differ from what this node has computed for a pack of the summary of group.
func (a *Archive) verifySummaryPack(group []segment, number int, frames [][]byte) (isVerified bool, _ error) {
	expected, isKnown := a.readDigest(group, len(group)*bucketCount+number)
	if isKnown && expected != computeDigest(frames...) {
		return false, fmt.Errorf("%w: pack %d does not match its segments", errInvalid, number)
	}
	return isKnown, nil
}

// verifyIndex returns the digests of a segment. Unless they are known, it downloads and verifies one copy.
func (a *Archiver) verifyIndex(heights segment) (digests *bucketDigests, err error) {
	if digests, _ = a.archive.digests.segments.Get(heights); digests != nil {
		return digests, nil
	}
	err = a.archive.readSegment(a.archive.ctx, a.archive.receipts, heights, func(source *object) error {
		loaded, err := source.loadFrames()
		if err == nil {
			digests, err = a.digestReceipts(heights, loaded)
		}
		return err
	})
	return digests, err
}

// saveDigests writes the file of group, unless it exists and is intact.
func (a *Archiver) saveDigests(group []segment) error {
	archive, name := a.archive, a.archive.getDigestName(group)
	if !archive.isDigestFileIntact(name) {
		var content []byte
		for _, heights := range group {
			digests, err := a.verifyIndex(heights)
			if err != nil {
				return err
			}
			for _, bucket := range digests {
				content = appendDigest(content, bucket)
			}
		}
		frames, isVerified, err := archive.buildSummaryFrames(group)
		if err != nil || !isVerified {
			return err
		}
		for pack := range slices.Chunk(frames, framesPerPack) {
			content = appendDigest(content, computeDigest(pack...))
		}
		if err := archive.config.LocalStore.Put(archive.ctx, name, content); err != nil {
			return err
		}
	}
	for _, heights := range group {
		archive.digests.segments.Remove(heights)
	}
	return nil
}

// saveVerifiedGroups saves the digests of each group of which uploads and releases have verified the last segment, and half in all.
func (a *Archiver) saveVerifiedGroups() {
	segments, _ := a.archive.receipts.listSegments(a.config.Chain.GetCommitted().Header.Height)
	cached, size := a.archive.digests.segments, a.archive.config.GroupSegments
	for _, last := range cached.Keys() {
		index, isListed := slices.BinarySearchFunc(segments, last, compareSegments)
		if !isListed || (index+1)%size != 0 || a.archive.config.LocalStore == nil {
			continue
		}
		group := a.archive.findGroup(segments, index)
		if len(slices.DeleteFunc(slices.Clone(group), cached.Contains)) <= size/2 {
			_ = a.saveDigests(group) // The series report a failing store, and the next call retries.
		}
	}
}

// verifyRequestedIndexes obtains the digests of requested. It ignores failures, because the next lookup repeats its request.
func (a *Archiver) verifyRequestedIndexes(requested []segment) {
	segments, _ := a.archive.receipts.listSegments(a.config.Chain.GetCommitted().Header.Height)
	lastGroupNumber := -1
	for _, heights := range requested {
		index, _ := slices.BinarySearchFunc(segments, heights, compareSegments)
		switch group, number := a.archive.findGroup(segments, index), index/a.archive.config.GroupSegments; {
		case group == nil || a.archive.config.LocalStore == nil:
			_, _ = a.verifyIndex(heights)
		case number != lastGroupNumber:
			_, lastGroupNumber = a.saveDigests(group), number
		}
	}
}

// serveDigestRequests runs until ctx ends.
func (a *Archiver) serveDigestRequests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case requested := <-a.archive.digests.requests:
			a.verifyRequestedIndexes(requested)
		}
	}
}
