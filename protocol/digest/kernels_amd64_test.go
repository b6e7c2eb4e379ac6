//go:build !purego

package digest

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithEachKernel runs test for each combination of the features that the processor has.
func runWithEachKernel(t *testing.T, test func(t *testing.T, random *rand.Rand, data []byte)) {
	defer func(avx512, sha bool) { hasAVX512, hasSHA = avx512, sha }(hasAVX512, hasSHA)
	data := make([]byte, 2*maxKernelBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Never fails.
	// Zero words, set words and end markers inside a message exercise the carries and the padding.
	copy(data[300:], slices.Concat(make([]byte, 200), slices.Repeat([]byte{0xff}, 200), slices.Repeat([]byte{0x80}, 200)))
	for name, features := range map[string][2]bool{
		"lanes and streams": {hasAVX512, hasSHA}, "lanes": {hasAVX512, false}, "streams": {false, hasSHA}, "portable": {},
	} {
		hasAVX512, hasSHA = features[0], features[1]
		t.Run(name, func(t *testing.T) { test(t, rand.New(rand.NewPCG(1, 2)), data) })
	}
}

// drawLength returns a length next to the end of a block, to the last length whose padding fits a block, or to a limit.
func drawLength(random *rand.Rand) int {
	const lastInBlock = sha256.BlockSize - lengthBytes - 1
	blockOffset := sha256.BlockSize * random.IntN(5)
	anchors := []int{blockOffset, blockOffset + lastInBlock, blockOffset + random.IntN(sha256.BlockSize), maxShortBytes}
	if random.IntN(20) == 0 {
		anchors = []int{maxKernelBytes, random.IntN(maxKernelBytes)}
	}
	return max(0, anchors[random.IntN(len(anchors))]+random.IntN(5)-2)
}

func TestKernelsMatchTheStandardLibraryOnMessages(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand, data []byte) {
		for round := range 2000 {
			messages, commonLength := make([][]byte, round%(3*laneCount)), drawLength(random)
			for index := range messages {
				length := []int{commonLength, commonLength + random.IntN(10), drawLength(random)}[random.IntN(1+round%3)]
				messages[index] = data[random.IntN(1000):][:length]
			}
			digests := make([][32]byte, len(messages)+1)
			SumMessages(digests, messages)
			for index, message := range messages {
				require.True(t, sha256.Sum256(message) == digests[index], "round %d, index %d, length %d", round, index, len(message))
			}
			require.Zero(t, digests[len(messages)])
		}
	})
}

func TestKernelsMatchTheStandardLibraryOnPairsInPlace(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand, data []byte) {
		for remainder := range 4 * laneCount {
			count := remainder + []int{0, 1000}[remainder%3/2]
			nodes := make([][32]byte, 2*count+1)
			for index := range nodes {
				nodes[index] = [32]byte(data[random.IntN(1000):])
			}
			expected := slices.Clone(nodes)
			for index := range count {
				expected[index] = sha256.Sum256(slices.Concat(nodes[2*index][:], nodes[2*index+1][:]))
			}
			SumPairs(nodes[:count], nodes)
			require.True(t, slices.Equal(expected, nodes), "%d pairs", count)
		}
	})
}

func TestKernelsMatchTheStandardLibraryOnJobs(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand, data []byte) {
		for round := range 2000 {
			jobs, commonLength := make([]Job, round%(3*laneCount)), drawLength(random)
			digests, expected := make([][32]byte, 2*len(jobs)), make([][32]byte, 2*len(jobs))
			for index := range jobs {
				length := []int{commonLength, commonLength + random.IntN(10), drawLength(random)}[random.IntN(1+round%3)]
				start, target := random.IntN(5), 2*(len(jobs)-1-index)
				buffer := slices.Clone(data[random.IntN(1000):][:start+length+random.IntN(2*blockBytes)])[:start+length]
				expected[target] = sha256.Sum256(buffer[start:])
				jobs[index] = NewJob(AppendPadding(buffer, start)[start:], &digests[target])
			}
			RunJobs(jobs)
			require.True(t, slices.Equal(expected, digests), "round %d", round)
		}
	})
}

func TestChainsPutEachDigestIntoItsSuccessor(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand, data []byte) {
		var chains Chains
		for jobCount := range 300 {
			chains.Reset()
			digests, expected, lastIndexes := make([][32]byte, jobCount), make([][32]byte, jobCount), map[int]int{}
			for index := range jobCount {
				message := slices.Clone(data[random.IntN(1000):][:40+random.IntN(200)])
				padded := AppendPadding(slices.Clone(message), 0)
				require.Equal(t, index, chains.AddJob(NewJob(padded, &digests[index])))
				chain := random.IntN(1 << random.IntN(1+jobCount%12))
				if previousIndex, hasPrevious := lastIndexes[chain]; hasPrevious {
					copy(message[5:], expected[previousIndex][:])
					chains.LinkJobs(previousIndex, (*[32]byte)(padded[5:]))
				}
				expected[index], lastIndexes[chain] = sha256.Sum256(message), index
			}
			chains.RunJobs()
			for index := range jobCount {
				require.True(t, expected[index] == *chains.GetDigest(index), "job %d of %d", index, jobCount)
			}
		}
	})
}
