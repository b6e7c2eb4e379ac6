package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// portableChunkLengths are tried in turn on a chunk that fails. Long chunks are the cheapest per signature, and
// short ones bound the signatures that an invalid one causes to be verified singly.
var portableChunkLengths = []int{1024, 128, 1}

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func verifyPortably(item Item) bool {
	return ed25519.VerifyWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
}

func findInvalidPortably(items []Item) (invalidIndexes []int) {
	var searchChunks func(first, end, level int)
	searchChunks = func(first, end, level int) {
		for length := portableChunkLengths[level]; first < end; first += length {
			switch chunk := items[first:min(end, first+length)]; {
			case len(chunk) == 1:
				if !verifyPortably(chunk[0]) {
					invalidIndexes = append(invalidIndexes, first)
				}
			case len(chunk) <= portableChunkLengths[level+1] || !verifyBatchPortably(chunk):
				searchChunks(first, first+len(chunk), level+1)
			}
		}
	}
	searchChunks(0, len(items), 0)
	return invalidIndexes
}

// coefficientBytes is the size of the secret factor of each equation in a batch.
const coefficientBytes = 16

// portableBatch is the sum of z*(R + h*A - s*B) over signatures, where each z is random. Unlike the
// library's batch it has one term per distinct key A, which halves the work for a chain of certificates.
type portableBatch struct {
	scalars    []*scalar.Scalar // The first belongs to the base point B.
	points     []*curve.EdwardsPoint
	keyScalars map[[32]byte]*scalar.Scalar
}

func verifyBatchPortably(items []Item) bool {
	batch := portableBatch{
		scalars: []*scalar.Scalar{scalar.New()}, points: []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT},
		keyScalars: map[[32]byte]*scalar.Scalar{},
	}
	coefficients := make([]byte, coefficientBytes*len(items))
	_, _ = rand.Read(coefficients) // It never fails.
	for index, item := range items {
		if !batch.addItem(item, coefficients[coefficientBytes*index:][:coefficientBytes]) {
			return false
		}
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(batch.scalars, batch.points).IsSmallOrder()
}

// addItem reports whether item is well-formed.
func (b *portableBatch) addItem(item Item, randomBytes []byte) bool {
	var response, challenge, product scalar.Scalar
	if _, err := response.SetCanonicalBytes(item.Signature[32:]); err != nil {
		return false
	}
	keyScalar := b.keyScalars[*item.PublicKey]
	if keyScalar == nil {
		keyScalar = scalar.New()
		b.keyScalars[*item.PublicKey] = keyScalar
		if !b.addTerm(keyScalar, *item.PublicKey) {
			return false
		}
	}
	// These conversions fail only for an input of another length.
	var padded [scalar.ScalarSize]byte
	copy(padded[:], randomBytes)
	coefficient, _ := scalar.NewFromBits(padded[:])
	digest := sha512.Sum512(slices.Concat(item.Signature[:32], item.PublicKey[:], item.Message))
	_, _ = challenge.SetBytesModOrderWide(digest[:])

	keyScalar.Add(keyScalar, product.Mul(coefficient, &challenge))
	b.scalars[0].Sub(b.scalars[0], product.Mul(coefficient, &response))
	return b.addTerm(coefficient, [32]byte(item.Signature[:32]))
}

// addTerm reports whether encoded is a point.
func (b *portableBatch) addTerm(factor *scalar.Scalar, encoded curve.CompressedEdwardsY) bool {
	point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
	b.scalars = append(b.scalars, factor)
	b.points = append(b.points, point)
	return err == nil
}
