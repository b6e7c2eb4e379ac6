// Package digest computes SHA-256 digests of many independent messages at once.
package digest

import "crypto/sha256"

// SumPairs sets digests[i] to the hash of children[2*i] followed by children[2*i+1].
// The two slices may start at the same address.
func SumPairs[Digest ~[32]byte](digests, children []Digest) {
	var message [64]byte
	for index := range digests {
		*(*[32]byte)(message[:32]), *(*[32]byte)(message[32:]) = children[2*index], children[2*index+1]
		digests[index] = sha256.Sum256(message[:])
	}
}

// SumMessages sets digests[i] to the hash of messages[i].
func SumMessages[Digest ~[32]byte](digests []Digest, messages [][]byte) {
	for index, message := range messages {
		digests[index] = sha256.Sum256(message)
	}
}
