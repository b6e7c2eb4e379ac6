//go:build !purego

package simd

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor can run FindInvalid.
var IsSupported = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// UsesIFMA selects the AVX-512 body of every kernel instead of the AVX2 body. Only tests change it.
var UsesIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW

// Item is one signature to verify.
type Item = struct {
	PublicKey *[32]byte
	Signature *[64]byte
	Message   []byte
	Hint      *[64]byte
}

const (
	// A failed checkSum locates nothing, so it is not tried while invalid signatures keep arriving.
	sumsSkippedAfterFailure = 4
	// maxRetriedItems is the size of the sums into which a larger one is divided after it has failed.
	maxRetriedItems = 2048
	maxPointVectors = 2*maxPippengerItems/laneCount + 1 // R and the key of each item, and the base point.
	maxPoints       = laneCount * maxPointVectors
)

// workspace has no pointers, and only fields of whole cache lines precede a vector, so the allocator aligns every vector.
type workspace struct {
	scalars      scalarGroup
	digests      [hashedItemCount / laneCount][8]vector
	sum, partial point
	powers       [5]elementPairs
	encodings    [maxPointVectors]wordVectors
	roots        [maxPointVectors]wordVectors // The x or -x of each encoding.
	decoded      affinePoint
	points       [2 * maxStrausGroups]affinePoint // Of checkLanes.
	entries      [maxStrausGroups * laneCount * keyTableSize]entry
	buckets      bucketWorkspace
}

// verifier holds the memory of one call of FindInvalid.
type verifier struct {
	*workspace
	source     rand.Source
	random     *rand.Rand // Of source.
	pause      func()     // See signature.FindInvalidWithPauses.
	hashInputs [laneCount][]byte

	keySums  []scalar
	recoded  [(maxStrausGroups + 1) * laneCount]recodedScalar // The scalars of the keys in checkLanes.
	keySlots []keySlot                                        // A hash table with linear probing. Its length is a power of two.
	keySeeds [5]uint64
	itemKeys []int
	// remainingSkipCount is the number of upcoming batches that go straight to checkLanes.
	remainingSkipCount int
	additions          additionSchedule
}

// maxIdleVerifiers allows for calls that were preempted.
var maxIdleVerifiers = runtime.GOMAXPROCS(0) + 2

// idleVerifiers is a stack. A sync.Pool would keep one verifier per processor, and drop them between the collections of a busy node.
var idleVerifiers struct {
	sync.Mutex
	stack []*verifier
}

func takeVerifier() *verifier {
	idleVerifiers.Lock()
	if last := len(idleVerifiers.stack) - 1; last >= 0 {
		defer idleVerifiers.Unlock()
		taken := idleVerifiers.stack[last]
		idleVerifiers.stack = slices.Delete(idleVerifiers.stack, last, last+1)
		return taken
	}
	idleVerifiers.Unlock()
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	return newVerifier(rand.NewChaCha8(seed))
}

func releaseVerifier(v *verifier) {
	v.pause = func() {}
	idleVerifiers.Lock()
	defer idleVerifiers.Unlock()
	if len(idleVerifiers.stack) < maxIdleVerifiers {
		idleVerifiers.stack = append(idleVerifiers.stack, v)
	}
}

func newVerifier(source rand.Source) *verifier {
	v := &verifier{workspace: new(workspace), source: source, random: rand.New(source), pause: func() {}}
	for index := range v.keySeeds {
		v.keySeeds[index] = source.Uint64()
	}
	return v
}

// FindInvalid returns the ascending indexes of the invalid items. It requires IsSupported, and is safe for
// concurrent use. A large batch calls pause every few milliseconds or sooner.
func FindInvalid(items []Item, pause func()) (invalidIndexes []int) {
	v := takeVerifier()
	defer releaseVerifier(v)
	v.pause = pause
	var suspectIndexes []int
	visitChunks(items, maxPippengerItems, func(offset int, chunk []Item) {
		if len(chunk) <= maxRetriedItems || v.remainingSkipCount > 0 || !v.checkSum(chunk) {
			visitChunks(chunk, maxRetriedItems, func(innerOffset int, inner []Item) {
				suspectIndexes = v.appendSuspects(suspectIndexes, offset+innerOffset, inner)
			})
		}
	})
	if len(items) <= laneCount {
		return suspectIndexes
	}
	if len(suspectIndexes) > 0 {
		v.remainingSkipCount = sumsSkippedAfterFailure
	}
	for indexes := range slices.Chunk(suspectIndexes, laneCount) {
		var suspects [laneCount]Item
		for lane, index := range indexes {
			suspects[lane] = items[index]
		}
		failedLanes := v.checkLanes(suspects[:len(indexes)])
		for lane, index := range indexes {
			if failedLanes>>lane&1 == 1 {
				invalidIndexes = append(invalidIndexes, index)
			}
		}
	}
	return invalidIndexes
}

// appendSuspects appends offset plus the index of each of items that shares a lane of checkLanes with an invalid one.
func (v *verifier) appendSuspects(suspectIndexes []int, offset int, items []Item) []int {
	if v.remainingSkipCount > 0 {
		v.remainingSkipCount--
	} else if len(items) >= minPippengerItems && v.checkSum(items) {
		return suspectIndexes
	}
	visitChunks(items, maxStrausGroups*laneCount, func(chunkOffset int, chunk []Item) {
		failedLanes := v.checkLanes(chunk)
		for index := 0; failedLanes != 0 && index < len(chunk); index++ {
			if failedLanes>>(index%laneCount)&1 == 1 {
				suspectIndexes = append(suspectIndexes, offset+chunkOffset+index)
			}
		}
	})
	return suspectIndexes
}

// visitChunks splits items into the fewest chunks of at most maxLength, and makes their lengths similar.
func visitChunks(items []Item, maxLength int, visit func(offset int, chunk []Item)) {
	for offset := 0; offset < len(items); {
		remainingCount := len(items) - offset
		length := min(remainingCount, laneCount*divideUp(divideUp(remainingCount, laneCount), divideUp(remainingCount, maxLength)))
		visit(offset, items[offset:offset+length])
		offset += length
	}
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// weighGroup fills v.scalars for up to eight items, whose coefficients and digests the caller has set. It returns the
// lanes whose s is not canonical.
func (v *verifier) weighGroup(items []Item) (invalidLanes uint8) {
	for lane, item := range items {
		response := parseScalar(item.Signature[32:])
		v.scalars.response.setLane(lane, response)
		if !response.isCanonical() {
			invalidLanes |= 1 << lane
		}
	}
	weighScalars(&v.scalars)
	return invalidLanes
}

var identityPoint = point{{fillVector(1)}, {fillVector(1)}, {fillVector(1)}}

// doubleRepeatedly doubles p count times, and computes T only in the last doubling.
func doubleRepeatedly(p *point, count int) {
	for ; count > 1; count-- {
		doublePointWithoutT(p)
	}
	if count == 1 {
		doublePoint(p)
	}
}

// findNonzeroLanes returns the lanes in which 8p is not the identity, and overwrites p. A multiple of 8 lies in
// the subgroup of prime order, where only the identity has x = 0.
func findNonzeroLanes(p *point) (lanes uint8) {
	doubleRepeatedly(p, 3)
	var mask vector
	maskZeroX(&mask, p)
	for lane, word := range mask {
		if word == 0 {
			lanes |= 1 << lane
		}
	}
	return lanes
}
