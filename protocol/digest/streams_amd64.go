//go:build !purego

package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const (
	shaFeatureBit = 29
	// maxKernelBytes bounds a message in assembly, which cannot be preempted, and so one call to about 100 us.
	maxKernelBytes = 16 << 10
	lengthBytes    = 8 // The length field that ends the padding.
)

var hasSHA = cpu.X86.HasAVX2 && readExtendedFeatures()>>shaFeatureBit&1 == 1

// readExtendedFeatures returns EBX of CPUID leaf 7, which every processor with AVX2 has.
func readExtendedFeatures() uint32

// stream is a padded message in two parts, so that only its end has to be copied.
type stream struct {
	head unsafe.Pointer
	tail [2 * sha256.BlockSize]byte
}

// sumTwoStreams stores the digests of two streams after it has read both. Each has blockCount blocks, of which the last
// tailBlockCount are in its tail. If tailBlockCount is 0, the messages have 64 bytes and no padding.
//
//go:noescape
func sumTwoStreams(digests unsafe.Pointer, first, second *stream, blockCount, tailBlockCount int, constants *constantTable)

// sumPairsInStreams computes a prefix of SumPairs and returns its length.
func sumPairsInStreams[Digest ~[32]byte](digests, children []Digest) (count int) {
	var first, second stream
	for ; hasSHA && len(digests)-count >= 2; count += 2 {
		first.head, second.head = unsafe.Pointer(&children[2*count]), unsafe.Pointer(&children[2*count+2])
		sumTwoStreams(unsafe.Pointer(&digests[count]), &first, &second, 1, 0, &constants)
	}
	return count
}

// sumMessagesInStreams computes a prefix of SumMessages and returns its length.
func sumMessagesInStreams[Digest ~[32]byte](digests []Digest, messages [][]byte) (count int) {
	var first, second stream
	for hasSHA && count < len(messages) {
		message := messages[count]
		blockCount := countPaddedBlocks(len(message))
		switch {
		case len(message) > maxKernelBytes:
			digests[count] = sha256.Sum256(message)
			count++
		case count+1 < len(messages) && countPaddedBlocks(len(messages[count+1])) == blockCount:
			headBlockCount := min(len(message), len(messages[count+1])) / sha256.BlockSize
			first.padMessage(message, headBlockCount, blockCount)
			second.padMessage(messages[count+1], headBlockCount, blockCount)
			sumTwoStreams(unsafe.Pointer(&digests[count]), &first, &second, blockCount, blockCount-headBlockCount, &constants)
			count += 2
		default:
			// The second stream costs less than the bookkeeping of crypto/sha256.
			var twice [2]Digest
			headBlockCount := len(message) / sha256.BlockSize
			first.padMessage(message, headBlockCount, blockCount)
			sumTwoStreams(unsafe.Pointer(&twice), &first, &first, blockCount, blockCount-headBlockCount, &constants)
			digests[count] = twice[0]
			count++
		}
	}
	return count
}

func countPaddedBlocks(messageBytes int) int { return (messageBytes+lengthBytes)/sha256.BlockSize + 1 }

// padMessage sets s to message, which has blockCount blocks with its padding. One or two of them must follow headBlockCount.
func (s *stream) padMessage(message []byte, headBlockCount, blockCount int) {
	s.head = unsafe.Pointer(unsafe.SliceData(message))
	clear(s.tail[:])
	tail := s.tail[:(blockCount-headBlockCount)*sha256.BlockSize]
	tail[copy(tail, message[headBlockCount*sha256.BlockSize:])] = 0x80
	binary.BigEndian.PutUint64(tail[len(tail)-lengthBytes:], 8*uint64(len(message)))
}
