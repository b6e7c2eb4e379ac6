package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../simd/kernels_amd64.s")
	require.NoError(t, err)
	require.True(t, string(committed) == generateAssembly(), "run go generate ./protocol/signature/...")
}

func TestLimbOverflowIsRefused(t *testing.T) {
	for _, target := range []*target{&avx512Target, &avx2Target} {
		k := newKernel("test", target, new([]uint64))
		a := k.loadElement(k.declarePointer("source"), 0)
		require.Panics(t, func() { k.multiplyElements(k.multiplyElements(a, a), a) }, "an uncarried product must not be a factor")
		require.Panics(t, func() { k.multiplyAdd(nil, k.add(a[0], a[1]), a[0], false) }, "an uncarried sum can exceed 52 bits")
		require.Panics(t, func() { k.concatElements(k.multiplyElements(a, a)) }, "an uncarried product must not be stored")
	}
}
