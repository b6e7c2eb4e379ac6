package signature

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	// The order of the base point, computed as (0 - 1) + 1.
	groupOrder = new(big.Int).Add(parseInteger(new(edwards25519.Scalar).Negate(convertScalar(big.NewInt(1))).Bytes()), big.NewInt(1))
)

func parseInteger(littleEndian []byte) *big.Int {
	reversed := slices.Clone(littleEndian)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func encodeInteger(integer *big.Int) []byte {
	encoded := integer.FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	return encoded
}

func convertScalar(integer *big.Int) *edwards25519.Scalar {
	converted, _ := new(edwards25519.Scalar).SetUniformBytes(append(encodeInteger(integer), make([]byte, 32)...))
	return converted
}

func computeChallenge(nonce, key, message []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(nonce, key, message))
	challenge, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	return challenge
}

func newItem(key, nonce, response, message []byte) Item {
	return Item{
		PublicKey: (*[32]byte)(slices.Clone(key)),
		Signature: (*[64]byte)(slices.Concat(nonce, response)),
		Message:   slices.Clone(message),
	}
}

// verifyByDefinition is ZIP-215 written with a third library.
func verifyByDefinition(item Item) bool {
	key, keyErr := new(edwards25519.Point).SetBytes(item.PublicKey[:])
	nonce, nonceErr := new(edwards25519.Point).SetBytes(item.Signature[:32])
	response, responseErr := new(edwards25519.Scalar).SetCanonicalBytes(item.Signature[32:])
	if keyErr != nil || nonceErr != nil || responseErr != nil {
		return false
	}
	challenge := computeChallenge(item.Signature[:32], item.PublicKey[:], item.Message)
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, key, response.Negate(response))
	return sum.MultByCofactor(sum.Add(sum, nonce)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// runWithEachInstructionSet calls check once for each set of kernels that the processor can run.
var runWithEachInstructionSet = func(check func()) { check() }

func attachHints(items []Item) {
	hints := make([]Hint, len(items))
	for index := range items {
		items[index].Hint = &hints[index]
	}
	FillHints(items)
}

// corruptHints replaces some coordinates by other roots of the same point, and some by wrong ones.
func corruptHints(items []Item) {
	random := rand.New(rand.NewPCG(uint64(len(items)), 0))
	var firstRoot Hint
	if len(items) > 0 {
		firstRoot = *items[0].Hint
	}
	for _, item := range items {
		root := item.Hint[32*random.IntN(2):][:32]
		switch random.IntN(12) {
		case 0:
			copy(root, encodeInteger(new(big.Int).Sub(fieldPrime, parseInteger(root))))
		case 1:
			copy(root, encodeInteger(new(big.Int).Add(fieldPrime, parseInteger(root))))
		case 2:
			root[random.IntN(32)] ^= 1 << random.IntN(8)
		case 3:
			copy(root, drawLimbEncoding(random))
		case 4:
			copy(root, firstRoot[:32])
		}
	}
}

// requireAgreement checks all implementations against the definition, with no, correct and corrupted hints,
// and returns the invalid indexes.
func requireAgreement(t testing.TB, items []Item) (invalidIndexes []int) {
	t.Helper()
	for index, item := range items {
		if !verifyByDefinition(item) {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	runWithEachInstructionSet(func() {
		require.Equal(t, invalidIndexes, FindInvalid(items))
		hinted := slices.Clone(items)
		attachHints(hinted)
		require.Equal(t, invalidIndexes, FindInvalid(hinted))
		corruptHints(hinted)
		require.Equal(t, invalidIndexes, FindInvalid(hinted))
	})
	require.Equal(t, invalidIndexes, findInvalidPortably(items))
	return invalidIndexes
}

// listTorsionPoints returns the eight points of small order.
func listTorsionPoints() (points []*edwards25519.Point) {
	for y := int64(2); len(points) < 8; y++ {
		point, err := new(edwards25519.Point).SetBytes(encodeInteger(big.NewInt(y)))
		if err != nil {
			continue
		}
		// Multiplying by the group order leaves the torsion component.
		torsion := new(edwards25519.Point).ScalarMult(convertScalar(new(big.Int).Sub(groupOrder, big.NewInt(1))), point)
		torsion.Add(torsion, point)
		if !slices.ContainsFunc(points, func(other *edwards25519.Point) bool { return other.Equal(torsion) == 1 }) {
			points = append(points, torsion)
		}
	}
	return points
}

// listEdgeEncodings returns, with both sign bits, every y near zero, every unreduced y, and every y of small order.
var listEdgeEncodings = sync.OnceValue(func() (encodings [][]byte) {
	for offset := range int64(19) {
		encodings = append(encodings, encodeInteger(big.NewInt(offset)), encodeInteger(new(big.Int).Add(fieldPrime, big.NewInt(offset))))
	}
	for _, point := range listTorsionPoints() {
		encodings = append(encodings, point.Bytes())
	}
	for _, encoding := range slices.Clone(encodings) {
		encodings = append(encodings, append(slices.Clone(encoding[:31]), encoding[31]^0x80))
	}
	slices.SortFunc(encodings, slices.Compare)
	return slices.CompactFunc(encodings, slices.Equal)
})

var listValidItems = sync.OnceValue(func() (items []Item) {
	source := rand.NewChaCha8([32]byte{1})
	for index := range 2100 {
		items = append(items, signItem(source, uint64(index%3*index), index%400)) // A third share one key.
	}
	return items
})

func TestValidBatchesOfEverySizeAndMessageLength(t *testing.T) {
	items := listValidItems()
	require.Empty(t, requireAgreement(t, items))
	for size := range 130 {
		runWithEachInstructionSet(func() { require.Empty(t, FindInvalid(items[3*size:][:size])) })
	}
	require.True(t, Verify(signItem(rand.NewChaCha8([32]byte{}), 1, 100_000)))
}

func TestSmallOrderAndUnreducedEncodings(t *testing.T) {
	var items, validItems []Item
	for _, key := range listEdgeEncodings() {
		for _, nonce := range listEdgeEncodings() {
			items = append(items, newItem(key, nonce, make([]byte, 32), []byte("edge")))
		}
	}
	invalidIndexes := requireAgreement(t, items)
	for index, item := range items {
		if _, isInvalid := slices.BinarySearch(invalidIndexes, index); !isInvalid {
			validItems = append(validItems, item)
			require.True(t, Verify(item))
		}
	}
	require.Len(t, validItems, 14*14, "ZIP-215 accepts every pair of the 14 encodings of small-order points")
	require.Empty(t, requireAgreement(t, validItems))
}

func TestMixedOrderPointsAreValid(t *testing.T) {
	var items []Item
	for _, keyTorsion := range listTorsionPoints() {
		for _, nonceTorsion := range slices.Repeat(listTorsionPoints(), 2) {
			secret := computeChallenge(nil, nil, []byte{0, byte(len(items) / 2)})
			nonceSecret := computeChallenge(nil, nil, []byte{1, byte(len(items))})
			key := new(edwards25519.Point).ScalarBaseMult(secret)
			nonce := new(edwards25519.Point).ScalarBaseMult(nonceSecret)
			encodedKey := key.Add(key, keyTorsion).Bytes()
			encodedNonce := nonce.Add(nonce, nonceTorsion).Bytes()
			response := new(edwards25519.Scalar).MultiplyAdd(computeChallenge(encodedNonce, encodedKey, nil), secret, nonceSecret)
			items = append(items, newItem(encodedKey, encodedNonce, response.Bytes(), nil))
			require.True(t, Verify(items[len(items)-1]))
		}
	}
	require.Empty(t, requireAgreement(t, items))
	require.Empty(t, requireAgreement(t, items[:40]))
}

func addToResponse(item Item, offset *big.Int) Item {
	return newItem(item.PublicKey[:], item.Signature[:32],
		encodeInteger(new(big.Int).Add(parseInteger(item.Signature[32:]), offset)), item.Message)
}

func TestUnreducedResponseIsInvalid(t *testing.T) {
	for _, size := range []int{1, 20, 200} {
		items := slices.Clone(listValidItems()[:size])
		items[size-1] = addToResponse(items[size-1], groupOrder)
		require.Equal(t, []int{size - 1}, requireAgreement(t, items))
	}
	identity := edwards25519.NewIdentityPoint().Bytes()
	require.Equal(t, []int{0}, requireAgreement(t, []Item{newItem(identity, identity, encodeInteger(groupOrder), nil)}))
}

func TestErrorsThatCancelWithoutCoefficientsAreFound(t *testing.T) {
	for _, size := range []int{8, 24, 200} {
		for _, pair := range [][]int{{0, 1}, {0, size - 8}, {size - 8, size - 7}, {8 % size, 16 % size}} {
			if pair[0] == pair[1] {
				continue
			}
			items := slices.Clone(listValidItems()[:size])
			items[pair[0]], items[pair[1]] = addToResponse(items[pair[0]], big.NewInt(1)), addToResponse(items[pair[1]], big.NewInt(-1))
			require.Equal(t, pair, requireAgreement(t, items))
		}
	}
}

// flipBit inverts one bit of the key, the signature or the message.
func flipBit(item Item, bitIndex int) Item {
	joined := slices.Concat(item.PublicKey[:], item.Signature[:], item.Message)
	joined[bitIndex/8%len(joined)] ^= 1 << (bitIndex % 8)
	return newItem(joined[:32], joined[32:64], joined[64:96], joined[96:])
}

func TestCorruptedItemsAreFoundConcurrently(t *testing.T) {
	runWithEachInstructionSet(func() { checkCorruptedItemsConcurrently(t) })
}

func checkCorruptedItemsConcurrently(t *testing.T) {
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for _, size := range []int{1, 7, 8, 9, 17, 64, 100, 257, 600, 2049} {
				items := slices.Clone(listValidItems()[:size])
				expected := random.Perm(size)[:1+random.IntN(size)%(1+int(seed)*10)]
				for _, index := range expected {
					items[index] = flipBit(items[index], random.IntN(1<<16))
				}
				slices.Sort(expected)
				assert.Equal(t, expected, FindInvalid(items))
				assert.Equal(t, expected, findInvalidPortably(items))
			}
		})
	}
	workers.Wait()
}

// FuzzFindInvalid reads four bytes per edit of a valid batch: an item, an operation and an operand.
func FuzzFindInvalid(f *testing.F) {
	f.Add(uint8(0), []byte{0, 0, 1, 255})
	f.Add(uint8(16), []byte{3, 1, 0, 5, 11, 2, 0, 9})
	f.Add(uint8(150), []byte{99, 3, 0, 0, 7, 0, 2, 255, 8, 4, 0, 1})
	valid, encodings := listValidItems(), listEdgeEncodings()
	f.Fuzz(func(t *testing.T, lastIndex uint8, edits []byte) {
		items := slices.Clone(valid[:int(lastIndex)+1])
		for ; len(edits) >= 4; edits = edits[4:] {
			item := &items[int(edits[0])%len(items)]
			first := encodings[int(edits[2])%len(encodings)]
			second := encodings[int(edits[3])%len(encodings)]
			switch edits[1] % 5 {
			case 0:
				*item = flipBit(*item, int(edits[2])<<8|int(edits[3]))
			case 1:
				*item = newItem(first, item.Signature[:32], item.Signature[32:], item.Message)
			case 2:
				*item = newItem(item.PublicKey[:], first, item.Signature[32:], item.Message)
			case 3:
				*item = newItem(first, second, make([]byte, 32), item.Message)
			default:
				*item = items[int(edits[3])%len(items)]
			}
		}
		requireAgreement(t, items)
	})
}
