package protocol_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// nonceModel keeps every used nonce above base, where all nonces up to base are used.
type nonceModel struct {
	base, highest uint64
	used          map[uint64]bool
}

func (m *nonceModel) computeWindowStart() uint64 {
	return max(m.base, max(m.highest, protocol.NonceWindow)-protocol.NonceWindow) + 1
}

func (m *nonceModel) isUnused(nonce uint64) bool {
	return nonce >= m.computeWindowStart() && !m.used[nonce]
}

func (m *nonceModel) canUse(nonce uint64) bool {
	return m.isUnused(nonce) && (nonce <= m.highest || nonce-m.highest <= protocol.NonceWindow)
}

// drawNonce prefers the neighbours of used nonces and of both ends of the window.
func (m *nonceModel) drawNonce(t *rapid.T, usedNonces []uint64) uint64 {
	anchor := rapid.OneOf(
		rapid.SampledFrom([]uint64{
			m.highest, m.highest + protocol.NonceWindow, m.computeWindowStart(), m.highest + protocol.NonceWindow/2,
		}),
		rapid.SampledFrom(usedNonces),
	).Draw(t, "anchor")
	return anchor + uint64(rapid.IntRange(-4, 4).Draw(t, "offset"))
}

func TestNoncesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SampledFrom([]uint64{0, math.MaxUint64 - 2*protocol.NonceWindow}).Draw(t, "base")
		nonces := protocol.Nonces{Highest: base}
		model := nonceModel{base: base, highest: base, used: map[uint64]bool{}}
		usedNonces := []uint64{base}
		for range 60 {
			nonce := model.drawNonce(t, usedNonces)
			require.Equal(t, model.isUnused(nonce), nonces.IsUnused(nonce), nonce)
			require.Equal(t, model.canUse(nonce), nonces.CanUse(nonce), nonce)
			if !model.canUse(nonce) {
				continue
			}
			previousStart := model.computeWindowStart()
			model.used[nonce] = true
			model.highest = max(model.highest, nonce)
			usedNonces = append(usedNonces, nonce)
			voided := nonces.Use(nonce)

			// The voided nonces are exactly the unused ones that the window passed.
			uncountedNonces := model.computeWindowStart() - previousStart
			for used := range model.used {
				require.False(t, voided.Contains(used))
				if used >= previousStart && used < model.computeWindowStart() {
					uncountedNonces--
				}
			}
			for _, part := range voided {
				require.True(t, previousStart <= part.First && part.First <= part.Last && part.Last < model.computeWindowStart())
				uncountedNonces -= part.Last - part.First + 1
			}
			require.Zero(t, uncountedNonces)
			require.NoError(t, codec.Decode(codec.Encode(&voided), new(protocol.NonceRanges)))
			require.NoError(t, codec.Decode(codec.Encode(&nonces), &nonces))
		}
	})
}

func TestMostFragmentedWindowDecodes(t *testing.T) {
	var nonces protocol.Nonces
	for nonce := uint64(2); nonce <= protocol.NonceWindow+10; nonce += 2 {
		nonces.Use(nonce)
	}
	var decoded protocol.Nonces
	require.NoError(t, codec.Decode(codec.Encode(&nonces), &decoded))
	require.Len(t, decoded.Unused, protocol.NonceWindow/2)
}
