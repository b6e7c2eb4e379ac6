package protocol

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
	"github.com/nalora/nalora/protocol/signature"
)

type packedList struct{ PackedTransactions }

func (l *packedList) Code(c *codec.Codec) { l.CodeWithLimit(c, 1000) }

// drawPackedList returns transactions with every combination of the flags, and hints that depend on their keys.
func drawPackedList(count int) *packedList {
	random, list := rand.New(rand.NewPCG(1, uint64(count))), new(packedList)
	for index := range count {
		content := TransactionContent{
			Key: PublicKey{31: byte(random.IntN(count))}, Recipient: Address{KeyHash: [20]byte{19: byte(random.IntN(count))}},
			Amount: random.Uint64() >> random.IntN(65), Payload: make([]byte, random.IntN(3)*40), HasMaxFee: random.IntN(4) > 0,
			Nonce: random.Uint64() >> random.IntN(65), ValidUntil: Timestamp(random.Int64() >> random.IntN(64)),
		}
		if content.Sender = NewAddress(3, content.Key); random.IntN(3) == 0 {
			content.Sender.KeyHash[19]++
		}
		list.Transactions = append(list.Transactions, content.AttachSignature(Signature{63: byte(index)}))
		list.Hints = append(list.Hints, signature.Hint{0: 1, 31: byte(index), 32: 2, 63: content.Key[31]})
	}
	return list
}

// requireConsistentUnpacking requires that data is malformed, or holds transactions that equal the decoding of their own bytes.
func requireConsistentUnpacking(t *testing.T, data []byte) (unpacked *packedList) {
	unpacked = new(packedList)
	if err := codec.Decode(data, unpacked); err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
		return nil
	}
	require.Len(t, unpacked.Hints, len(unpacked.Transactions))
	for _, transaction := range unpacked.Transactions {
		require.Equal(t, codectest.CloneValue(transaction), transaction)
	}
	require.Equal(t, unpacked.Transactions, codectest.CloneValue(unpacked).Transactions)
	return unpacked
}

func TestUnpackingRestoresTransactionsAndHintsInNewMemory(t *testing.T) {
	for _, count := range []int{1, 2, hashBatchSize, hashBatchSize + 1, 250} {
		list := drawPackedList(count)
		data := codec.Encode(list)
		unpacked := requireConsistentUnpacking(t, data)
		clear(data)
		require.Equal(t, list.Hints, unpacked.Hints)
		for index, transaction := range list.Transactions {
			require.Equal(t, codectest.CloneValue(transaction), unpacked.Transactions[index])
		}
	}
}

func TestUnpackedTransactionsOutliveTheirStorage(t *testing.T) {
	list, unpacked := drawPackedList(250), new(packedList)
	require.NoError(t, codec.Decode(codec.Encode(list), unpacked))
	kept := unpacked.Transactions[7]
	for count := range 20 { // These would reuse freed memory.
		runtime.GC()
		require.NoError(t, codec.Decode(codec.Encode(drawPackedList(240+count)), unpacked))
	}
	require.Equal(t, codectest.CloneValue(list.Transactions[7]), kept)
}

// Under -race, a pointer to a record that exceeds its allocation ends the process.
func TestBytesWithoutTransactionsAreRefused(t *testing.T) {
	const count, byteCount = 0, 8
	require.Error(t, codec.Decode(append([]byte{count, byteCount}, make([]byte, byteCount)...), new(packedList)))
}

func TestPackedSizes(t *testing.T) {
	measure := func(transactions ...*Transaction) int {
		return len((&PackedTransactions{Transactions: transactions}).appendPacked(nil))
	}
	largest := TransactionContent{Payload: make([]byte, MaxPayloadBytes), ValidUntil: 1 << 62}.AttachSignature(Signature{})
	require.Equal(t, len(largest.Bytes())+MaxPackingOverhead, measure(largest))
	transfer := TransactionContent{Sender: NewAddress(0, PublicKey{})}.AttachSignature(Signature{})
	const flagsAndIndexes, length, amountToPayload = 5, 1, 25 - timestampBytes
	require.Equal(t, flagsAndIndexes+length+amountToPayload+len(Signature{})+halfHintBytes, measure(transfer, transfer)-measure(transfer))
}

func TestMutatedPackedTransactionsAreMalformedOrConsistent(t *testing.T) {
	for _, mutation := range codectest.ListMutations(codec.Encode(drawPackedList(5))) {
		requireConsistentUnpacking(t, mutation)
	}
	require.ErrorContains(t, codec.Decode([]byte{0, 0xff, 0xff, 0xff, 0x7f}, new(packedList)), "cannot hold")
}

func FuzzPackedTransactions(f *testing.F) {
	f.Add(codec.Encode(drawPackedList(5)))
	f.Fuzz(func(t *testing.T, data []byte) { requireConsistentUnpacking(t, data) })
}
