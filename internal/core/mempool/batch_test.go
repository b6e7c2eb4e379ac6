package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
	"github.com/nalora/nalora/protocol/signature"
)

func computeHints(transactions ...*protocol.Transaction) []signature.Hint {
	hints, items := make([]signature.Hint, len(transactions)), make([]signature.Item, len(transactions))
	for index, transaction := range transactions {
		items[index] = transaction.NewBatchItem()
		items[index].Hint = &hints[index]
	}
	signature.FillHints(items)
	return hints
}

func TestHintsChangeNeitherTheIDNorTheSizeNorTheValidityOfABatch(t *testing.T) {
	for _, expectedState := range []verificationState{stateValid, stateInvalid} {
		batch := &Batch{Salt: 7}
		for nonce := range uint64(100) {
			batch.Transactions = append(batch.Transactions, signTransfer(nonce))
		}
		if expectedState == stateInvalid {
			batch.Transactions[50] = corruptSignature(batch.Transactions[50])
		}
		id, size, correct := batch.ComputeID(), batch.ComputeSize(), computeHints(batch.Transactions...)
		shifted := slices.Concat(correct[1:], correct[:1])
		constant := slices.Repeat([]signature.Hint{{0: 0xff, 63: 0xff}}, len(correct))
		for _, batch.Hints = range [][]signature.Hint{nil, correct, shifted, constant} {
			f, payload := newFixture(), codec.Encode(batch)
			require.NoError(t, f.Add(startTime, peer.ID{1}, payload))
			added := f.entries[id]
			require.Equal(t, size, added.size)
			require.Equal(t, payload, f.getPayload(id), "a fetched batch keeps its hints")
			f.verifyAll()
			require.Equal(t, expectedState, added.state)
		}
	}
}

func TestLimitAppliesToTheUnpackedSize(t *testing.T) {
	transaction := protocol.TransactionContent{Payload: make([]byte, 1000)}.Sign(senderKey)
	fittingCount := (MaxBatchBytes - maxBatchHeaderBytes) / (len(transaction.Bytes()) + protocol.MaxPackingOverhead)
	transactions := slices.Repeat([]*protocol.Transaction{transaction}, fittingCount+1)
	payload, _ := encodeBatch(transactions...)
	require.Less(t, len(payload), MaxBatchBytes)
	require.ErrorIs(t, newFixture().Add(startTime, peer.ID{1}, payload), ErrInvalidBatch)
	newFixture().addBatch(t, 1, 0, transactions[1:]...)
}

// FuzzBatch requires that a member which fetches a batch obtains the same ID and size.
func FuzzBatch(f *testing.F) {
	f.Add(codec.Encode(&Batch{Salt: 1, Transactions: []*protocol.Transaction{signTransfer(1), signTransfer(2)}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if batch, err := decodeBatch(payload, nil); err == nil {
			require.LessOrEqual(t, len(codec.Encode(batch)), batch.ComputeSize())
			fetched := codectest.CloneValue(batch)
			require.Equal(t, batch.ComputeID(), fetched.ComputeID())
			require.Equal(t, batch.ComputeSize(), fetched.ComputeSize())
		}
	})
}
