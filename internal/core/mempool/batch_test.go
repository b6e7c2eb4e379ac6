package mempool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

func computeHints(transactions ...*protocol.Transaction) (hints []byte) {
	for _, transaction := range transactions {
		items := []signature.Item{transaction.NewBatchItem()}
		items[0].Hint = new(signature.Hint)
		signature.FillHints(items)
		hints = append(hints, items[0].Hint[:]...)
	}
	return hints
}

func TestHintsChangeNeitherTheIDNorTheCostNorTheValidityOfABatch(t *testing.T) {
	for _, isValid := range []bool{true, false} {
		batch := &Batch{}
		for nonce := range uint64(100) {
			batch.Transactions = append(batch.Transactions, signTransfer(nonce))
		}
		expectedState := stateValid
		if !isValid {
			batch.Transactions[50], expectedState = corruptSignature(batch.Transactions[50]), stateInvalid
		}
		id, payloadBytes, correct := batch.ComputeID(), len(codec.Encode(batch)), computeHints(batch.Transactions...)
		shifted := append(bytes.Clone(correct[signature.HintBytes:]), correct[:signature.HintBytes]...)
		for _, batch.Hints = range [][]byte{nil, correct, shifted, bytes.Repeat([]byte{0xff}, len(correct))} {
			f := newFixture()
			require.NoError(t, f.Add(startTime, peer.ID{1}, codec.Encode(batch)))
			added := f.entries[id]
			require.Len(t, added.payload, payloadBytes)
			if batch.Hints != nil {
				require.Equal(t, batch.Hints, added.getHints())
			}
			f.verifyAll()
			require.Equal(t, expectedState, added.state)
		}
	}
}

func TestBatchWithAnotherNumberOfHintsIsMalformed(t *testing.T) {
	for _, hintBytes := range []int{0, signature.HintBytes - 1, signature.HintBytes + 1, 2 * signature.HintBytes} {
		batch := &Batch{Transactions: []*protocol.Transaction{validTransfer}, Hints: make([]byte, hintBytes)}
		require.ErrorIs(t, newFixture().Add(startTime, peer.ID{1}, codec.Encode(batch)), codec.ErrMalformed)
	}
}
