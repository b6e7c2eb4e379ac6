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
	// maxStreamBytes bounds a padded message. Copying a longer one would cost more than interleaving saves.
	maxStreamBytes = 512
	lengthBytes    = 8 // The length field that ends the padding.
)

var hasSHA = cpu.X86.HasAVX2 && readExtendedFeatures()>>shaFeatureBit&1 == 1

// readExtendedFeatures returns EBX of CPUID leaf 7, which every processor with AVX2 has.
func readExtendedFeatures() uint32

// sumTwoMessages stores the digests of two messages of blockCount blocks after it has read both. They include
// their padding, unless isPair says that they have 64 bytes.
//
//go:noescape
func sumTwoMessages(digests, first, second unsafe.Pointer, blockCount int, constants *constantTable, isPair bool)

// sumPairsInStreams computes a prefix of SumPairs and returns its length.
func sumPairsInStreams[Digest ~[32]byte](digests, children []Digest) (count int) {
	for ; hasSHA && len(digests)-count >= 2; count += 2 {
		sumTwoMessages(unsafe.Pointer(&digests[count]), unsafe.Pointer(&children[2*count]),
			unsafe.Pointer(&children[2*count+2]), 1, &constants, true)
	}
	return count
}

// sumMessagesInStreams computes a prefix of SumMessages and returns its length.
func sumMessagesInStreams[Digest ~[32]byte](digests []Digest, messages [][]byte) (count int) {
	var padded [2][maxStreamBytes]byte
	for ; hasSHA && len(messages)-count >= 2; count += 2 {
		first, second := messages[count], messages[count+1]
		blockCount := countPaddedBlocks(len(first))
		if blockCount != countPaddedBlocks(len(second)) || blockCount*sha256.BlockSize > maxStreamBytes {
			digests[count], digests[count+1] = sha256.Sum256(first), sha256.Sum256(second)
			continue
		}
		padMessage(padded[0][:blockCount*sha256.BlockSize], first)
		padMessage(padded[1][:blockCount*sha256.BlockSize], second)
		sumTwoMessages(unsafe.Pointer(&digests[count]), unsafe.Pointer(&padded[0]),
			unsafe.Pointer(&padded[1]), blockCount, &constants, false)
	}
	return count
}

func countPaddedBlocks(messageBytes int) int { return (messageBytes+lengthBytes)/sha256.BlockSize + 1 }

func padMessage(padded, message []byte) {
	clear(padded[copy(padded, message):])
	padded[len(message)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-lengthBytes:], 8*uint64(len(message)))
}
