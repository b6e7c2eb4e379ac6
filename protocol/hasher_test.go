package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestFrontierExtendMatchesSingleAppends(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var frontier, expected protocol.Frontier
		for _, count := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 4).Draw(t, "counts") {
			leaves, previous := make([]protocol.Hash, count), frontier.ComputeTree()
			for index := range leaves {
				leaves[index] = protocol.Hash{byte(index), byte(index >> 8), byte(frontier.Size)}
			}
			extended := frontier.Extend(leaves...)
			require.Equal(t, previous, frontier.ComputeTree())
			for _, leaf := range leaves {
				expected.AppendLeaf(leaf)
			}
			require.Equal(t, expected, extended)
			frontier = extended
		}
	})
}

func TestHashValuesMatchesHashValue(t *testing.T) {
	for _, count := range []int{0, 1, 300, 129} {
		entries, digests := make([]protocol.OutboxEntry, count), make([]protocol.Hash, count)
		for index := range entries {
			entries[index] = protocol.OutboxEntry{Nonce: uint64(index), Reference: make([]byte, index%protocol.MaxReferenceBytes)}
		}
		protocol.HashValues(digests, func(index int, c *codec.Codec) { entries[index].Code(c) })
		for index := range entries {
			require.Equal(t, protocol.HashValue(&entries[index]), digests[index])
		}
	}
}

func TestTransactionsDecodeAlikeInListsAndAlone(t *testing.T) {
	key := protocol.NewPrivateKey([32]byte{1})
	var list transactionList
	for index := range 150 {
		content := protocol.TransactionContent{Sender: protocol.NewAddress(3, key.PublicKey()), Payload: make([]byte, 1+index*index%1500)}
		content.Sender.KeyHash[0] ^= byte(index % 3)
		list = append(list, content.Sign(key))
		require.Equal(t, index%3 == 0, list[index].HasFirstKey())
		var alone protocol.Transaction
		require.NoError(t, codec.Decode(list[index].Bytes(), &alone))
		require.Equal(t, list[index], &alone)
	}
	var decoded transactionList
	require.NoError(t, codec.Decode(codec.Encode(&list), &decoded))
	require.Equal(t, list, decoded)

	var encoded [][]byte
	for _, transaction := range list {
		encoded = append(encoded, transaction.Bytes())
	}
	encoded[7], encoded[149], list[7], list[149] = encoded[7][1:], append(encoded[149], 0), nil, nil
	var failedIndexes []int
	decoded = protocol.DecodeTransactions(encoded, func(index int, err error) {
		require.ErrorIs(t, err, codec.ErrMalformed)
		failedIndexes = append(failedIndexes, index)
	})
	require.Equal(t, list, decoded)
	require.Equal(t, []int{7, 149}, failedIndexes)
}

type transactionList []*protocol.Transaction

func (l *transactionList) Code(c *codec.Codec) {
	protocol.CodeTransactions(c, (*[]*protocol.Transaction)(l), protocol.MaxBlockTransfers)
}
