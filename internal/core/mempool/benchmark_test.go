package mempool

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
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
	batch, err := decodeBatch(payload, nil)
	require.NoError(b, err)
	for b.Loop() {
		payload = codec.Append(payload[:0], batch)
	}
	reportTransferTime(b, benchmarkBatchTransactions)
}

func BenchmarkDecodeBatch(b *testing.B) {
	payload := encodeRealisticBatch(rand.New(rand.NewPCG(1, 1)))
	for b.Loop() {
		batch, err := decodeBatch(payload, nil)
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
		batch, err := decodeBatch(payload, nil)
		require.NoError(b, err)
		job = append(job, &entry{transactions: batch.Transactions, hints: batch.Hints})
	}
	for b.Loop() {
		require.Empty(b, New(Config{}).findInvalidSignatures(job, len(job)*benchmarkBatchTransactions))
	}
	reportTransferTime(b, len(job)*benchmarkBatchTransactions)
}

// BenchmarkPassThroughPool admits and consumes batches behind a backlog of 50,000 transfers, without their signature checks.
func BenchmarkPassThroughPool(b *testing.B) {
	batch, err := decodeBatch(encodeRealisticBatch(rand.New(rand.NewPCG(1, 1))), nil)
	require.NoError(b, err)
	for _, shouldRecycle := range []bool{false, true} {
		b.Run(fmt.Sprintf("recycle=%t", shouldRecycle), func(b *testing.B) {
			f, payload := newFixture(), codec.Encode(batch)
			b.ReportAllocs()
			for salt := uint64(0); b.Loop(); salt++ {
				binary.BigEndian.PutUint64(payload[4:], salt)
				require.NoError(b, f.Add(startTime, peer.ID{1}, payload))
				if queued := f.sources[0].entries; len(queued) == 60 {
					queued[0].state = stateValid
					if f.Consume(startTime, []protocol.Hash{queued[0].id}); shouldRecycle {
						f.RecycleBatches(nil)
					}
					f.recycler.retired = nil
				}
			}
			reportTransferTime(b, benchmarkBatchTransactions)
		})
	}
}
