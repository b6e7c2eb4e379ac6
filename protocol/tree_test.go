package protocol_test

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
)

// computeNaiveRoot hashes level by level, and promotes an unpaired last node unchanged.
func computeNaiveRoot(nodes []protocol.Hash) protocol.Hash {
	if len(nodes) <= 1 {
		return append(slices.Clone(nodes), protocol.Hash{})[0]
	}
	var parents []protocol.Hash
	for pair := range slices.Chunk(nodes, 2) {
		parent := pair[0]
		if len(pair) == 2 {
			parent = sha256.Sum256(slices.Concat(pair[0][:], pair[1][:]))
		}
		parents = append(parents, parent)
	}
	return computeNaiveRoot(parents)
}

// listProofMutations yields proof with each hash changed, removed and duplicated, and with one appended.
func listProofMutations(proof protocol.Proof) iter.Seq[protocol.Proof] {
	mutations := []protocol.Proof{append(slices.Clone(proof), protocol.Hash{})}
	for index := range proof {
		changed := slices.Clone(proof)
		changed[index][31]++
		mutations = append(mutations, changed, slices.Concat(proof[:index], proof[index+1:]), slices.Concat(proof[:index+1], proof[index:]))
	}
	return slices.Values(mutations)
}

func TestRootMatchesNaiveTree(t *testing.T) {
	leaves := deriveSampleLeaves(130)
	for size := range leaves {
		require.Equal(t, protocol.Tree{Size: uint64(size), Root: computeNaiveRoot(leaves[:size])}, protocol.NewTree(leaves[:size]))
	}
}

func TestAppendSubtreeVisitsEachCompleteNodeOnce(t *testing.T) {
	leaves := deriveSampleLeaves(21)
	var frontier protocol.Frontier
	visited := map[string]bool{}
	for _, leaf := range leaves {
		frontier.AppendSubtree(0, leaf, func(level uint8, index uint64, node protocol.Hash) {
			require.Equal(t, computeNaiveRoot(leaves[index<<level:(index+1)<<level]), node)
			require.False(t, visited[fmt.Sprint(level, index)])
			visited[fmt.Sprint(level, index)] = true
		})
	}
	require.Len(t, visited, 21+10+5+2+1)
}

func TestLeafProofs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := deriveSampleLeaves(rapid.IntRange(1, 70).Draw(t, "size"))
		tree := protocol.NewTree(leaves)
		indexes := rapid.SliceOfNDistinct(rapid.Uint64Max(tree.Size-1), 1, -1, rapid.ID).Draw(t, "indexes")
		slices.Sort(indexes)
		var proved []protocol.Hash
		for _, index := range indexes {
			proved = append(proved, leaves[index])
		}
		proof := proveSampleLeaves(leaves, indexes...)
		require.NoError(t, tree.VerifyLeaves(indexes, proved, proof))
		for mutation := range listProofMutations(proof) {
			require.ErrorIs(t, tree.VerifyLeaves(indexes, proved, mutation), protocol.ErrInvalidProof)
		}
		for mutation := range listProofMutations(proved) {
			require.ErrorIs(t, tree.VerifyLeaves(indexes, mutation, proof), protocol.ErrInvalidProof)
		}
		for position := range indexes {
			for _, offset := range []uint64{1, 1<<64 - 1, tree.Size} {
				moved := slices.Clone(indexes)
				moved[position] += offset
				require.ErrorIs(t, tree.VerifyLeaves(moved, proved, proof), protocol.ErrInvalidProof)
			}
		}
	})
}

func TestLeafProofRejectsDegenerateClaims(t *testing.T) {
	leaves := deriveSampleLeaves(4)
	tree := protocol.NewTree(leaves)
	left, right := computeNaiveRoot(leaves[:2]), computeNaiveRoot(leaves[2:])
	for name, err := range map[string]error{
		"inner node as a leaf": tree.VerifyLeaf(0, left, protocol.Proof{right}),
		"root as a leaf":       tree.VerifyLeaf(0, tree.Root, nil),
		"no leaves":            tree.VerifyLeaves(nil, nil, protocol.Proof{tree.Root}),
		"repeated index":       tree.VerifyLeaves([]uint64{0, 0}, []protocol.Hash{leaves[0], {9}}, proveSampleLeaves(leaves, 0)),
		"empty tree":           protocol.Tree{}.VerifyLeaf(0, protocol.Hash{}, nil),
		"maximum size":         protocol.Tree{Size: 1<<64 - 1}.VerifyLeaf(1<<64-2, protocol.Hash{}, nil),
	} {
		require.ErrorIs(t, err, protocol.ErrInvalidProof, name)
	}
}

func TestPrefixProofs(t *testing.T) {
	leaves := deriveSampleLeaves(20)
	readNode := protocol.NewLeafReader(leaves)
	for size := range uint64(len(leaves)) {
		tree := protocol.NewTree(leaves[:size])
		for prefixSize := range size + 1 {
			prefix := protocol.Frontier{Size: prefixSize, Roots: protocol.ProveRange(0, prefixSize, readNode)}
			require.Equal(t, computeNaiveRoot(leaves[:prefixSize]), prefix.ComputeTree().Root)
			proof := protocol.ProveRange(prefixSize, size, readNode)
			require.NoError(t, prefix.VerifyPrefix(tree, proof))
			for mutation := range listProofMutations(proof) {
				require.ErrorIs(t, prefix.VerifyPrefix(tree, mutation), protocol.ErrInvalidProof)
			}
			prefix.AppendLeaf(protocol.Hash{1})
			require.ErrorIs(t, prefix.VerifyPrefix(tree, protocol.ProveRange(prefix.Size, size, readNode)), protocol.ErrInvalidProof)
		}
	}
}
