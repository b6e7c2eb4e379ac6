package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	blockBytes  = sha256.BlockSize
	lengthBytes = 8 // The length field that ends the padding.
	// maxPaddingBytes is the end marker, the most zeros and the length field.
	maxPaddingBytes = blockBytes + lengthBytes
)

// Job is a message and the destination of its digest. The kernels read the message in place, and a destination can be a field of a
// later call's message, so a caller that hashes hashes copies nothing.
type Job struct {
	message    *byte
	digest     *[32]byte
	lastOffset int // Of the last block.
}

// NewJob returns a job for RunJobs. padded is a message with the padding of AppendPadding.
func NewJob(padded []byte, digest *[32]byte) Job {
	_ = padded[blockBytes-1]
	return Job{&padded[0], digest, (len(padded) - blockBytes) &^ (blockBytes - 1)}
}

// NewPairJob returns a job for RunPairJobs.
func NewPairJob[Digest ~[32]byte](children *[2]Digest, parent *Digest) Job {
	return Job{message: (*byte)(unsafe.Pointer(children)), digest: (*[32]byte)(unsafe.Pointer(parent))}
}

// AppendPadding completes the blocks of the message that starts at start and ends output.
func AppendPadding(output []byte, start int) []byte {
	length := len(output) - start
	output = slices.Grow(output, maxPaddingBytes)
	*(*[maxPaddingBytes]byte)(output[len(output):cap(output)]) = [maxPaddingBytes]byte{}
	output = append(output, 0x80)[:start+blockBytes*countPaddedBlocks(length)]
	binary.BigEndian.PutUint64(output[len(output)-lengthBytes:], 8*uint64(length))
	return output
}

func countPaddedBlocks(messageBytes int) int { return (messageBytes+lengthBytes)/blockBytes + 1 }

// RunJobs runs results of NewJob. No destination may overlap a message of jobs. It is fastest for messages of similar length.
func RunJobs(jobs []Job) {
	for _, job := range jobs[runJobsInKernels(jobs, false):] {
		padded := unsafe.Slice(job.message, job.lastOffset+blockBytes)
		*job.digest = sha256.Sum256(padded[:binary.BigEndian.Uint64(padded[len(padded)-lengthBytes:])/8])
	}
}

// RunPairJobs runs results of NewPairJob. A destination may overlap the children of its own job and of earlier ones.
func RunPairJobs(jobs []Job) {
	for _, job := range jobs[runJobsInKernels(jobs, true):] {
		*job.digest = sha256.Sum256(unsafe.Slice(job.message, blockBytes))
	}
}
