package mempool

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const benchmarkBatchTransactions = 800

// encodeRealisticBatch returns transfers with a fee limit and a reference. Half have a payment key, and 20 firms send 30% and
// receive 30%.
func encodeRealisticBatch(random *rand.Rand) []byte {
	batch := &Batch{}
	for index := range benchmarkBatchTransactions {
		seed := [32]byte{byte(random.IntN(20))}
		if random.Float64() >= 0.3 {
			seed = [32]byte{1: 1, 2: byte(random.Uint32()), 3: byte(random.Uint32()), 4: byte(random.Uint32())}
		}
		key := protocol.NewPrivateKey(seed)
		content := protocol.TransactionContent{
			Sender: protocol.NewAddress(0, key.PublicKey()), Amount: random.Uint64N(100_000), Nonce: random.Uint64N(1000),
			Payload: make([]byte, 16), HasMaxFee: true, MaxFee: 1,
		}
		if content.Recipient.KeyHash[0] = byte(random.IntN(20)); random.Float64() >= 0.3 {
			content.Recipient = protocol.NewAddress(0, protocol.PublicKey{1, byte(index), byte(index >> 8)})
		}
		if index%2 == 0 {
			content.Nonce, content.PaymentKey, content.KeyPoint = 0, protocol.PaymentKey{1}, content.Nonce
		}
		batch.Transactions = append(batch.Transactions, content.Sign(key))
	}
	batch.Hints = computeHints(batch.Transactions...)
	return codec.Encode(batch)
}

func reportTransferTime(b *testing.B, transactionCount int) {
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*transactionCount), "us/transfer")
}

func BenchmarkEncodeBatch(b *testing.B) {
	payload := encodeRealisticBatch(rand.New(rand.NewPCG(1, 1)))
	batch, err := decodeBatch(payload)
	require.NoError(b, err)
	for b.Loop() {
		payload = codec.Append(payload[:0], batch)
	}
	reportTransferTime(b, benchmarkBatchTransactions)
}

func BenchmarkDecodeBatch(b *testing.B) {
	payload := encodeRealisticBatch(rand.New(rand.NewPCG(1, 1)))
	for b.Loop() {
		batch, err := decodeBatch(payload)
		require.NoError(b, err)
		batch.ComputeID()
	}
	reportTransferTime(b, benchmarkBatchTransactions)
	b.ReportMetric(float64(len(payload))/benchmarkBatchTransactions, "bytes/transfer")
}

func BenchmarkVerifyBatches(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var job []*entry
	for range 3 {
		payload := encodeRealisticBatch(random)
		batch, err := decodeBatch(payload)
		require.NoError(b, err)
		job = append(job, &entry{transactions: batch.Transactions, hints: batch.Hints})
	}
	for b.Loop() {
		require.Empty(b, findInvalidSignatures(job))
	}
	reportTransferTime(b, len(job)*benchmarkBatchTransactions)
}
