//go:build !purego

package digest

import (
	"crypto/sha256"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const shaFeatureBit = 29

var hasSHA = cpu.X86.HasAVX2 && readExtendedFeatures()>>shaFeatureBit&1 == 1

// readExtendedFeatures returns EBX of CPUID leaf 7, which every processor with AVX2 has.
func readExtendedFeatures() uint32

// runJobsInTwoStreams runs jobCount jobs, which must be positive, two at a time. It reads both messages before it writes their digests.
//
//go:noescape
func runJobsInTwoStreams(jobs *Job, jobCount int, arePairs bool, constants *constantTable)

// runJobsInStreams runs a prefix of jobs and returns its length.
func runJobsInStreams(jobs []Job, arePairs bool) (count int) {
	for hasSHA && count < len(jobs) {
		jobCount := min(len(jobs)-count, maxGroupCount*laneCount)
		runJobsInTwoStreams(&jobs[count], jobCount, arePairs, &constants)
		count += jobCount
	}
	return count
}

// sumMessagesInStreams computes a prefix of SumMessages and returns its length.
func sumMessagesInStreams[Digest ~[32]byte](digests []Digest, messages [][]byte) (count int) {
	if !hasSHA || len(messages) == 0 {
		return 0
	}
	var storage [2 * (maxShortBytes + maxPaddingBytes)]byte
	var jobs [jobsPerCall]Job
	jobCount, usedBytes := 0, 0
	for index, message := range messages {
		if len(message) > maxShortBytes {
			digests[index] = sha256.Sum256(message)
			continue
		}
		// An even number of jobs needs room for two more messages of this length.
		if jobCount == len(jobs) || usedBytes+(2-jobCount%2)*(len(message)+maxPaddingBytes) > len(storage) {
			runJobsInStreams(jobs[:jobCount], false)
			jobCount, usedBytes = 0, 0
		}
		padded := AppendPadding(storage[usedBytes:][:copy(storage[usedBytes:], message)], 0)
		jobs[jobCount] = NewJob(padded, (*[32]byte)(unsafe.Pointer(&digests[index])))
		jobCount, usedBytes = jobCount+1, usedBytes+len(padded)
	}
	runJobsInStreams(jobs[:jobCount], false)
	return len(messages)
}
