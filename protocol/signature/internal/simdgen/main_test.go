package main

import (
	"math/big"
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

func TestInexactFloatingPointLimbsAreRefused(t *testing.T) {
	k := avx2{newKernel("test", &avx2Target, new([]uint64))}
	a := element(k.loadVectors(k.declarePointer("source"), limbCount, maxBalancedLimb))
	twice := mapLimbs(func(index int) *value { return k.addFloats(a[index], a[index]) })
	require.Panics(t, func() { k.multiplyBalanced(twice, a) }, "an uncarried sum must not be a factor")
	require.Panics(t, func() { k.addFloats(k.multiplyColumns(a, a)[limbCount-1], twice[0]) }, "the middle column has no room")
	chain := &productChain{high: k.loadFloat(chainOffset), sum: new(big.Int)}
	for index := range maxChainLength {
		k.extendChain(chain, a[index], a[index])
	}
	require.Panics(t, func() { k.extendChain(chain, a[0], a[1]) }, "a longer chain could fall below 2^103")
}
