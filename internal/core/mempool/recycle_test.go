package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// addDistinctBatch returns a body with one new batch of count transactions of kind, and its encoding.
func (f *fixture) addDistinctBatch(t *testing.T, kind protocol.TransactionKind, count int) (*protocol.Block, []byte) {
	var transactions []*protocol.Transaction
	f.lastSalt++
	for index := range count {
		content := protocol.TransactionContent{Kind: kind, Amount: f.lastSalt, Nonce: uint64(index), Payload: make([]byte, index%40)}
		transactions = append(transactions, content.Sign(senderKey))
	}
	body := protocol.Body{BatchIDs: []protocol.Hash{f.addBatch(t, 1, f.lastSalt, transactions...)}, Transactions: transactions}
	expected := codec.Encode(&body)
	var err error
	body.Transactions, err = f.ResolveUnverified(startTime, body.BatchIDs)
	require.NoError(t, err)
	require.Equal(t, listIDs(transactions), listIDs(body.Transactions))
	return &protocol.Block{Body: body}, expected
}

func TestOnlyUnusedBatchesAreOverwritten(t *testing.T) {
	for name, test := range map[string]struct {
		kind                                     protocol.TransactionKind
		isVerified, isConsumed, isHeld, isReused bool
	}{
		"unused":            {protocol.KindTransfer, true, true, false, true},
		"in a held block":   {protocol.KindTransfer, true, true, true, false},
		"in the pool":       {protocol.KindTransfer, true, false, false, false},
		"being verified":    {protocol.KindTransfer, false, true, false, false},
		"with an operation": {protocol.KindCancel, true, true, false, false},
	} {
		f := newFixture()
		block, expected := f.addDistinctBatch(t, test.kind, 60)
		if f.StartVerifiers(startTime); test.isVerified {
			f.verifyAll()
		}
		if test.isConsumed {
			f.Consume(startTime, block.Body.BatchIDs)
		}
		f.RecycleBatches(map[bool][]*protocol.Block{true: {block}}[test.isHeld])
		next, expectedNext := f.addDistinctBatch(t, protocol.KindTransfer, 55)
		require.Equal(t, expectedNext, codec.Encode(&next.Body), name)
		require.Equal(t, test.isReused, next.Body.Transactions[0] == block.Body.Transactions[0], name)
		require.Equal(t, test.isReused, string(expected) != string(codec.Encode(&block.Body)), name)
	}
}
