package merkle_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
)

func makeLeaves(first, count int) []protocol.Hash {
	leaves := make([]protocol.Hash, count)
	for index := range leaves {
		binary.BigEndian.PutUint64(leaves[index][:], uint64(first+index))
	}
	return leaves
}

func TestUpdateMatchesARebuiltTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := makeLeaves(0, rapid.IntRange(0, 1500).Draw(t, "size"))
		tree := merkle.NewPagedTree(expected)
		for round := 1; round <= 6; round++ {
			require.Equal(t, protocol.NewTree(expected), tree.ComputeTree())
			require.Equal(t, protocol.NewTree(expected), merkle.ComputeTreeInPlace(slices.Clone(expected)))
			size := rapid.IntRange(0, 1500).Draw(t, "size")
			stride := rapid.OneOf(rapid.IntRange(1, 4), rapid.IntRange(1, 1600)).Draw(t, "stride")
			replacements := makeLeaves(2000*round, size)
			var indexes []uint32
			for index := range size {
				if index >= len(expected) || (index+round)%stride == 0 {
					indexes = append(indexes, uint32(index))
				} else {
					replacements[index] = expected[index]
				}
			}
			tree.Update(size, indexes, rapid.IntRange(1, 5).Draw(t, "coreCount"), func(leaves []protocol.Hash, indexes []uint32) {
				for position, index := range indexes {
					leaves[position] = replacements[index]
				}
			}, nil)
			expected = replacements
			if size > 0 {
				index := rapid.Uint64Range(0, uint64(size-1)).Draw(t, "index")
				proof := protocol.ProveLeaves(tree.Size(), []uint64{index}, tree.ReadNode)
				require.NoError(t, protocol.NewTree(expected).VerifyLeaf(index, expected[index], proof))
				require.Equal(t, proof, merkle.NewTree(slices.Clone(expected)).ProveLeaves(index))
			}
		}
	})
}
