package signature

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// drawLimbEncoding returns 32 bytes whose 51-bit or 26-bit limbs are extreme.
func drawLimbEncoding(random *rand.Rand) []byte {
	integer, limbBits := new(big.Int), []uint{51, 52, 26, 32}[random.IntN(4)]
	for shift := uint(0); shift < 256; shift += limbBits {
		limb := []uint64{0, 1, 19, 1<<limbBits - 1, 1<<limbBits - 19, 1 << (limbBits - 1), random.Uint64N(1 << limbBits)}[random.IntN(7)]
		integer.Or(integer, new(big.Int).Lsh(new(big.Int).SetUint64(limb), shift))
	}
	return encodeInteger(integer.Mod(integer, new(big.Int).Lsh(big.NewInt(1), 256)))
}

// drawEdgeItem returns a signature with small-order, mixed-order, unreduced or extreme components. It is valid.
func drawEdgeItem(random *rand.Rand, torsion []*edwards25519.Point, smallOrderEncodings [][]byte) Item {
	message := make([]byte, random.IntN(300))
	for index := range message {
		message[index] = byte(random.Uint32())
	}
	drawScalar := func() *edwards25519.Scalar {
		if random.IntN(3) == 0 {
			return convertScalar(new(big.Int).Mod(big.NewInt(random.Int64N(9)-4), groupOrder))
		}
		return convertScalar(parseInteger(drawLimbEncoding(random)))
	}
	encodePoint := func(secret *edwards25519.Scalar) []byte {
		if secret.Equal(edwards25519.NewScalar()) == 1 {
			return smallOrderEncodings[random.IntN(len(smallOrderEncodings))]
		}
		point := new(edwards25519.Point).ScalarBaseMult(secret)
		return point.Add(point, torsion[random.IntN(8)]).Bytes()
	}
	secret, nonceSecret := drawScalar(), drawScalar()
	if random.IntN(3) == 0 { // With a small-order key, s equals the nonce's secret and so takes the extreme values.
		secret = edwards25519.NewScalar()
	}
	key, nonce := encodePoint(secret), encodePoint(nonceSecret)
	response := new(edwards25519.Scalar).MultiplyAdd(computeChallenge(nonce, key, message), secret, nonceSecret)
	return newItem(key, nonce, response.Bytes(), message)
}

func TestImplementationsAgreeOnGeneratedEdgeCases(t *testing.T) {
	random, torsion := rand.New(rand.NewPCG(7, 7)), listTorsionPoints()
	smallOrderEncodings := slices.DeleteFunc(slices.Clone(listEdgeEncodings()), func(encoding []byte) bool {
		point, err := new(edwards25519.Point).SetBytes(encoding)
		return err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) != 1
	})
	// The sizes are on both sides of the limits between the methods, and of their chunks.
	for _, size := range []int{1, 2, 7, 8, 9, 15, 16, 17, 31, 63, 64, 65, 127, 128, 129, 255, 256, 257, 1025, 2049, 4097, 8193} {
		items := make([]Item, size)
		for index := range items {
			items[index] = drawEdgeItem(random, torsion, smallOrderEncodings)
		}
		for range 5 { // Valid batches end the verifier's skip count, so that the next one takes Pippenger's method.
			require.Empty(t, FindInvalid(listValidItems()[:9]))
		}
		require.Empty(t, requireAgreement(t, items))
		for range 1 + random.IntN(8) {
			index := random.IntN(size)
			items[index] = replaceComponent(random, items[index])
			requireAgreement(t, items[index:index+1])
		}
		requireAgreement(t, items)
	}
}

// replaceComponent returns item with an extreme key, R or s.
func replaceComponent(random *rand.Rand, item Item) Item {
	key, nonce, response := item.PublicKey[:], item.Signature[:32], item.Signature[32:]
	switch random.IntN(5) {
	case 0:
		key = drawLimbEncoding(random)
	case 1:
		nonce = drawLimbEncoding(random)
	case 2:
		response = drawLimbEncoding(random)
	case 3:
		unreduced := new(big.Int).Add(parseInteger(response), groupOrder)
		response = encodeInteger(unreduced.SetBit(unreduced, 256, 0))
	default:
		nonce = listEdgeEncodings()[random.IntN(len(listEdgeEncodings()))]
	}
	return newItem(key, nonce, response, item.Message)
}
