package signature

import (
	"crypto/rand"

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

func verifyBatchPortably(items []Item) bool {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(items))
	verifier.ForceNoPublicKeyExpansion()
	for _, item := range items {
		verifier.AddWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
	}
	return verifier.VerifyBatchOnly(rand.Reader)
}
