package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../../protocol/signature/internal/ifma/kernels_amd64.s")
	require.NoError(t, err)
	require.True(t, string(committed) == generateAssembly(), "run go generate ./protocol/signature/...")
}

func TestLimbOverflowIsRefused(t *testing.T) {
	k := &kernel{name: "test", constants: new([]uint64), loads: map[string]*value{}}
	source := k.declarePointer("source")
	a := k.loadElement(source, 0)
	require.Panics(t, func() { k.multiplyElements(k.addElements(a, a), a) }, "an uncarried sum can exceed 52 bits")
	require.Panics(t, func() { k.concatElements(k.multiplyElements(a, a)) }, "an uncarried product must not be stored")
}
