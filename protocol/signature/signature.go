// Package signature verifies Ed25519 signatures under the ZIP-215 validation rules, which make single and batch
// verification accept exactly the same signatures.
//
// It uses AVX-512 IFMA where the processor has it, and curve25519-voi elsewhere or under the purego build tag.
// Setting GODEBUG=cpu.avx512f=off selects the library at run time.
package signature

// Item is one signature to verify.
type Item = struct {
	PublicKey *[32]byte
	Signature *[64]byte
	Message   []byte
}

// findInvalid is replaced at initialization on processors with IFMA.
var findInvalid = findInvalidPortably

// Verify reports whether the signature of item is valid.
func Verify(item Item) bool { return len(findInvalid([]Item{item})) == 0 }

// FindInvalid verifies items as a batch and returns the ascending indexes of the invalid ones. It is
// safe for concurrent use.
func FindInvalid(items []Item) (invalidIndexes []int) {
	if len(items) == 0 {
		return nil
	}
	return findInvalid(items)
}
