// Package simd verifies Ed25519 signatures under ZIP-215, eight lanes at a time, with AVX-512 IFMA or with AVX2 and FMA.
// Only the assembly kernels differ between the two.
//
// A signature (R, s) of a key A with the challenge k is valid if 8(R + kA - sB) is the identity. A batch multiplies
// each equation by a secret coefficient z, drawn from at least 2^128 values, and checks the sum. So a valid
// signature is never refused, and an invalid one is accepted with probability at most 2^-128.
//
// A large batch is one sum, computed with Pippenger's bucket method, in which each lane handles 32 bits of every
// scalar. A small batch, or a large one that failed, is eight sums computed with Straus's method, one per lane. The
// signatures of a lane that failed are then checked without coefficients, eight at a time.
//
// Decoding a point takes a square root. An item's hint replaces it with a check of the curve equation, and the root is computed
// only where that check fails.
//
// All inputs are public, so nothing here runs in constant time. The package is empty on other architectures and
// under the purego build tag.
package simd

//go:generate go run github.com/nalora/nalora/protocol/signature/internal/simdgen kernels_amd64.s
