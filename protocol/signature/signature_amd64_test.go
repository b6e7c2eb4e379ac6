//go:build !purego

package signature

import "github.com/nalora/nalora/protocol/signature/internal/simd"

func init() {
	if !simd.UsesIFMA {
		return
	}
	runWithEachInstructionSet = func(check func()) {
		defer func() { simd.UsesIFMA = true }()
		check()
		simd.UsesIFMA = false
		check()
	}
}
