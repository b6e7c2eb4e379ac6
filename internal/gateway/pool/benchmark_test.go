package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// newBenchmarkBlock returns the receipts of consumed, each followed by two of other gateways' transactions.
func newBenchmarkBlock(random *rand.Rand, consumed *batch) *subscription.Block {
	block := &subscription.Block{}
	for _, entry := range consumed.entries {
		own := entry.transaction
		block.Receipts = append(block.Receipts,
			protocol.Receipt{Kind: protocol.ReceiptDebit, Account: own.Sender, Nonce: own.Nonce, TransactionID: own.ID},
			protocol.Receipt{Kind: protocol.ReceiptDebit, Nonce: random.Uint64()},
			protocol.Receipt{Kind: protocol.ReceiptDebit, Nonce: random.Uint64()})
	}
	return block
}

// BenchmarkBusyPool reports the median time per transaction of each step on the event loop, in a pool that is three quarters
// full. It evicts the processor's caches before each step, as the execution of a block does.
func BenchmarkBusyPool(b *testing.B) {
	const batchSize = mempool.MaxBatchTransactions
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 1))
	durations, evictionBuffer := map[string][]time.Duration{}, make([]byte, 64<<20)
	measureStep := func(unit string, runStep func()) {
		for offset := 0; offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		startedAt := time.Now()
		runStep()
		durations[unit] = append(durations[unit], time.Since(startedAt))
	}
	admitBatch := func() {
		transactions := make([]*protocol.Transaction, batchSize)
		for index := range transactions {
			sender := random.IntN(187_500)
			if random.Float64() < 0.3 {
				sender %= 75
			}
			transactions[index] = newContent(sender, random.Uint64()).AttachSignature(protocol.Signature{})
		}
		measureStep("ns/admit", func() { f.submit(transactions...) })
		measureStep("ns/queue", func() {
			for len(f.unverified) > 0 {
				f.queueVerified(f.takeVerifierJob(), nil)
			}
		})
	}
	for f.slotCount < capacity*3/4 {
		admitBatch()
	}
	for b.Loop() {
		admitBatch()
		measureStep("ns/send", func() { f.sendNewBatch(f.now) })
		f.mailbox.TakeAll()
		block := newBenchmarkBlock(random, f.batches[0])
		measureStep("ns/resolve", func() {
			for index := range block.Receipts {
				if index%PrefetchCount == 0 {
					f.PrefetchReceipts(block.Receipts[index : index+PrefetchCount])
				}
				f.ResolveReceipt(f.now, block, index)
			}
			f.FinishCommit(f.now, []protocol.Hash{f.batches[0].id})
			f.publisher.Publish()
		})
	}
	require.Equal(b, capacity*3/4, f.slotCount)
	b.ReportMetric(0, "ns/op")
	for unit, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[len(samples)/2])/batchSize, unit)
	}
}
