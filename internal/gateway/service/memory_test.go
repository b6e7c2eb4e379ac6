package service

import (
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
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

// requireAllocationBelow requires that the minimum of measureAllocatedBytes is below limitBytes. Under the race detector, sync.Pool drops
// a quarter of its values at random, so few runs replace no signature workspace of 5.9 MB. What run always allocates still counts.
func requireAllocationBelow(t *testing.T, limitBytes uint64, run func(), message string) {
	byteCount := measureAllocatedBytes(run)
	for sampleCount := 1; sampleCount < 64 && byteCount >= limitBytes; sampleCount++ {
		byteCount = measureAllocatedBytes(run)
	}
	require.Less(t, byteCount, limitBytes, message)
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
	for index := range uint64(submission.ExaminedPerMessage) {
		signed = append(signed, f.signTransfer(1, 2*index+1))
		unsigned = append(unsigned, signed[index].Sign(f.source.GetAccount(2).Key))
	}
	for expectedRefusal, transactions := range map[string][]*protocol.Transaction{"": signed, "WRONG_KEY": unsigned} {
		requireAllocationBelow(t, submission.ExaminedPerMessage*decodedBytes/2, func() {
			for _, response := range f.submit(transactions...)() {
				require.Equal(t, expectedRefusal, response.refusal)
			}
		}, expectedRefusal)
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
	transfer := f.signTransfer(1, 1)
	ctx := httplimit.WithClient(f.ctx, new(httplimit.Client))
	request, err := f.service.submissions.Submit(ctx, slices.Repeat([][]byte{transfer.Bytes()}, api.MaxRequestElements),
		submission.Options{HasSeparateProofs: true, SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			require.Empty(t, refusals)
			require.LessOrEqual(t, len(results), submission.ExaminedPerMessage)
			return nil
		}})
	require.NoError(t, err)
	defer request.Close()
	f.commitBatches(1)
	require.NoError(t, request.SendOutcomes(f.ctx))
	require.True(t, request.IsDone())
}
