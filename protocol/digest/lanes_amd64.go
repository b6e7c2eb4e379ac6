//go:build !purego

package digest

import (
	"crypto/sha256"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 16
	// minLaneCount is the number of messages below which the SHA extensions are faster than a partly filled group.
	minLaneCount = 7
	// maxShortBytes is the length up to which a message stays in its group even if it delays the other lanes.
	maxShortBytes = 1024
	// Assembly cannot be preempted, so one call is limited to maxGroupCount groups of short messages, or to one of maxKernelBytes.
	maxGroupCount  = 64
	maxKernelBytes = 16 << 10
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// sumPairGroups hashes groupCount times 16 consecutive 64-byte messages, and reads each group before
// it writes that group's digests.
//
//go:noescape
func sumPairGroups(digests, messages unsafe.Pointer, groupCount int, constants *constantTable)

// sumMessageGroup hashes the first lengths[i] bytes of each messages[i], and reads no other byte.
// blockCount is the largest number of blocks in a padded message.
//
//go:noescape
func sumMessageGroup(
	digests unsafe.Pointer, messages *[laneCount][]byte, lengths *[laneCount]uint32, blockCount int, constants *constantTable,
)

// sumPairsInLanes computes a prefix of SumPairs and returns its length.
func sumPairsInLanes[Digest ~[32]byte](digests, children []Digest) (count int) {
	if !hasAVX512 {
		return 0
	}
	for len(digests)-count >= laneCount {
		groupCount := min(maxGroupCount, (len(digests)-count)/laneCount)
		sumPairGroups(unsafe.Pointer(&digests[count]), unsafe.Pointer(&children[2*count]), groupCount, &constants)
		count += groupCount * laneCount
	}
	return count
}

// runJobGroups runs groupCount times 16 jobs, and reads each group's messages before it writes that group's digests.
//
//go:noescape
func runJobGroups(jobs *Job, groupCount int, arePairs bool, constants *constantTable)

// runJobsInKernels runs a prefix of jobs and returns its length.
func runJobsInKernels(jobs []Job, arePairs bool) (count int) {
	for hasAVX512 && len(jobs)-count >= laneCount {
		groupCount := min(maxGroupCount, (len(jobs)-count)/laneCount)
		runJobGroups(&jobs[count], groupCount, arePairs, &constants)
		count += groupCount * laneCount
	}
	if hasAVX512 && len(jobs)-count >= minLaneCount {
		var group [laneCount]Job
		for lane := range group {
			group[lane] = jobs[min(count+lane, len(jobs)-1)]
		}
		runJobGroups(&group[0], 1, arePairs, &constants)
		return len(jobs)
	}
	return count + runJobsInStreams(jobs[count:], arePairs)
}

// roundUpJobCount returns the number of jobs that one call runs in about the time of jobCount.
func roundUpJobCount(jobCount int) int {
	if hasAVX512 && jobCount%laneCount >= minLaneCount {
		return jobCount + -jobCount&(laneCount-1)
	}
	return jobCount + jobCount%2
}

// sumMessagesInLanes computes a prefix of SumMessages and returns its length.
func sumMessagesInLanes[Digest ~[32]byte](digests []Digest, messages [][]byte) (count int) {
	if !hasAVX512 {
		return sumMessagesInStreams(digests, messages)
	}
	for ; len(messages)-count >= laneCount; count += laneCount {
		sumGroup((*[laneCount]Digest)(digests[count:]), (*[laneCount][]byte)(messages[count:]))
	}
	if len(messages)-count >= minLaneCount {
		var groupDigests [laneCount]Digest
		var groupMessages [laneCount][]byte
		// Unused lanes repeat a message, because a masked load from a nil pointer is slow.
		for lane := range groupMessages {
			groupMessages[lane] = messages[count][:0]
		}
		copy(groupMessages[:], messages[count:])
		sumGroup(&groupDigests, &groupMessages)
		count += copy(digests[count:], groupDigests[:])
	}
	return count + sumMessagesInStreams(digests[count:], messages[count:])
}

func sumGroup[Digest ~[32]byte](digests *[laneCount]Digest, messages *[laneCount][]byte) {
	var lengths [laneCount]uint32
	maxLength, totalLength := 0, 0
	for lane := range messages {
		length := len(messages[lane])
		lengths[lane], maxLength, totalLength = uint32(length), max(maxLength, length), totalLength+length
	}
	if maxLength <= maxShortBytes || (maxLength <= maxKernelBytes && totalLength >= minLaneCount*maxLength) {
		sumMessageGroup(unsafe.Pointer(digests), messages, &lengths, countPaddedBlocks(maxLength), &constants)
		return
	}
	short := *messages
	for lane, message := range messages {
		if len(message) > maxShortBytes {
			short[lane] = message[:0]
		}
	}
	sumGroup(digests, &short)
	for lane, message := range messages {
		if len(message) > maxShortBytes {
			digests[lane] = sha256.Sum256(message)
		}
	}
}
