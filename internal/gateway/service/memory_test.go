package service

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// measureAllocatedBytes returns the minimum of several runs, because some also index blocks or fill pools.
func measureAllocatedBytes(run func()) uint64 {
	byteCount := uint64(math.MaxUint64)
	for range 8 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		byteCount = min(byteCount, after.TotalAlloc-before.TotalAlloc)
	}
	return byteCount
}

func TestVoidReceiptIsNotDecodedForEachTransaction(t *testing.T) {
	const rangeCount, decodedBytes = 4096, 4096 * 16
	f := newFixture(t)
	var transfers, signed, unsigned []*protocol.Transaction
	for index := range uint64(rangeCount) {
		transfers = append(transfers, f.signTransfer(1, 2*index+2, func(c *content) { c.Amount = 1 }))
	}
	f.commitTransactions(transfers...)
	f.commitTransactions(f.signTransfer(1, 2*rangeCount+protocol.NonceWindow))
	for index := range uint64(examinedPerMessage) {
		signed = append(signed, f.signTransfer(1, 2*index+1))
		unsigned = append(unsigned, signed[index].Sign(f.source.GetAccount(2).Key))
	}
	for expectedRefusal, transactions := range map[string][]*protocol.Transaction{"": signed, "WRONG_KEY": unsigned} {
		require.Less(t, measureAllocatedBytes(func() {
			for _, response := range f.submit(transactions...)() {
				require.Equal(t, expectedRefusal, response.refusal)
			}
		}), uint64(examinedPerMessage*decodedBytes/2), expectedRefusal)
	}
}

func TestMalformedElementsShareTheirRefusal(t *testing.T) {
	f := newFixture(t)
	stream, err := f.Submit(f.ctx, &api.SubmitRequest{Transactions: make([][]byte, api.MaxRequestElements)})
	require.NoError(t, err)
	require.True(t, stream.Receive())
	require.Less(t, len(stream.Msg().GetRefusals()), 100)
}

func TestSeparateProofsAreSentBeforeAllAreBuilt(t *testing.T) {
	f := newFixture(t)
	result := f.commitTransactions(f.signTransfer(1, 1))
	block := &subscription.Block{Height: f.appliedHeight, Receipts: result.Receipts, ReadNode: result.ReceiptTree.ReadNode}
	outcomes := make([]subscription.Outcome, api.MaxRequestElements)
	for index := range outcomes {
		outcomes[index] = subscription.Outcome{Index: uint32(index), Block: block}
	}
	reply := f.service.newReplyStream(len(outcomes), func(_ []*api.Refusal, results []*api.ProvenReceipts) error {
		require.LessOrEqual(t, len(results), examinedPerMessage)
		return nil
	})
	reply.hasSeparateProofs = true
	require.NoError(t, reply.sendOutcomes(f.ctx, outcomes))
	require.Zero(t, reply.unresolvedCount)
}
