package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	benchmarkFirmCount = 75
	// warmUpTransferCount fills the recent keys, so that the measured blocks forget as many keys as they add.
	warmUpTransferCount    = 528_000
	benchmarkTransferCount = 256_000
)

// workload is the traffic of one shard: 60% of transfers have a firm, drawn by a Zipf law, on one side,
// a third leave the shard, and as many credits arrive. Each block's transfers are shuffled, as
// batches from several gateways are, which puts firms' nonces out of order.
type workload struct {
	workloadOptions
	network *ledgertest.Network
	keys    []protocol.PublicKey // Execution verifies no signature, so they need no private halves.
	nonces  [2][]uint64
	random  *rand.Rand
	bodies  [][]byte
}

type workloadOptions struct {
	accountCount, blockSize int
	isKeyed                 bool
	hasOneSender            bool
}

func newWorkload(b *testing.B, options workloadOptions) *workload {
	accountCount, blockSize := options.accountCount, options.blockSize
	w := &workload{
		workloadOptions: options,
		network:         ledgertest.NewNetwork(ledgertest.Options{Stakes: []uint64{1}, Fee: 1}), random: rand.New(rand.NewPCG(1, 2)),
	}
	for index := range accountCount {
		w.keys = append(w.keys, sha256.Sum256(fmt.Append(nil, index)))
	}
	for shard := range protocol.ShardID(2) {
		allocations := make(protocol.Allocations, accountCount)
		initial := &w.network.Genesis.Shards[shard]
		for index, key := range w.keys {
			allocations[index] = protocol.Allocation{Address: protocol.NewAddress(shard, key), Balance: 1e11}
		}
		w.network.Allocations[shard], w.nonces[shard] = allocations, make([]uint64, accountCount)
		initial.AllocationsHash = protocol.HashValue(&allocations)
		initial.Supply = 1 + uint64(accountCount)*1e11
	}
	w.network.ID = w.network.Genesis.ComputeNetworkID()
	source := w.network.NewChain(b, 1)
	for range (warmUpTransferCount + benchmarkTransferCount) / blockSize {
		result := source.AppendTransactions(w.makeTransfers(1, blockSize/3, 1)...)
		slice := protocol.Slice{
			Source:  *source.CertifyTip(),
			Channel: result.Version.BuildChannelTable().ProveChannel(0),
			Entries: result.Outbox[0],
		}
		slice.FirstIndex = slice.Channel.Channel.Outbox.Size - uint64(len(slice.Entries))
		w.bodies = append(w.bodies,
			codec.Encode(&protocol.Body{Slices: []protocol.Slice{slice}, Transactions: w.makeTransfers(0, blockSize, 1.0/3)}))
	}
	return w
}

func (w *workload) makeTransfers(shard protocol.ShardID, count int, crossShardShare float64) []*protocol.Transaction {
	transactions := make([]*protocol.Transaction, count)
	blockPoints := map[int]uint64{}
	for _, position := range w.random.Perm(count) {
		sides := [2]int{w.random.IntN(len(w.keys)), w.random.IntN(len(w.keys))}
		if w.random.Float64() < 0.6 {
			sides[w.random.IntN(2)] = int(math.Pow(benchmarkFirmCount+1, w.random.Float64())) - 1
		}
		destination := shard
		if w.random.Float64() < crossShardShare {
			destination = 1 - shard
		}
		if w.hasOneSender {
			sides[0] = 0
		}
		if _, isKnown := blockPoints[sides[0]]; !isKnown {
			blockPoints[sides[0]] = w.nonces[shard][sides[0]]
		}
		w.nonces[shard][sides[0]]++
		content := protocol.TransactionContent{
			Network: w.network.ID, Sender: w.network.Allocations[shard][sides[0]].Address, Key: w.keys[sides[0]],
			Recipient: w.network.Allocations[destination][sides[1]].Address, Amount: 1 + w.random.Uint64N(100_000),
			Nonce: w.nonces[shard][sides[0]], ValidUntil: w.network.Genesis.Time.Add(time.Hour),
		}
		if w.isKeyed {
			content.PaymentKey, _ = protocol.HashPaymentKey(content.Sender, fmt.Sprint(content.Nonce))
			content.Nonce, content.KeyPoint, content.HasMaxFee, content.MaxFee = 0, blockPoints[sides[0]], true, 1
		}
		transactions[position] = content.AttachSignature(protocol.Signature{})
	}
	return transactions
}

// variant is one way to execute the same transfers.
type variant struct {
	name       string
	isVersion1 bool
	workload   *workload
	state      *ledger.State
	elapsed    time.Duration
}

// BenchmarkExecute reports the time to decode and execute a transfer, with a third of a credit: under version 1, and under
// version 2 with a nonce and with a payment key. They take turns by block, so that a busy machine slows them alike.
func BenchmarkExecute(b *testing.B) {
	for _, options := range []workloadOptions{
		{accountCount: 187_500, blockSize: 100}, {accountCount: 187_500, blockSize: 4000},
		{accountCount: 187_500, blockSize: 4000, hasOneSender: true}, {accountCount: 1_875_000, blockSize: 4000},
	} {
		name := fmt.Sprintf("accounts=%d/block=%d/one_sender=%t", options.accountCount, options.blockSize, options.hasOneSender)
		b.Run(name, func(b *testing.B) {
			unkeyed, keyedOptions := newWorkload(b, options), options
			keyedOptions.isKeyed = true
			variants := []*variant{
				{name: "version1", isVersion1: true, workload: unkeyed}, {name: "nonce", workload: unkeyed},
				{name: "key", workload: newWorkload(b, keyedOptions)},
			}
			for b.Loop() {
				for index := range unkeyed.bodies {
					for _, v := range variants {
						v.executeBlock(b, index)
					}
				}
			}
			b.ReportMetric(0, "ns/op")
			for _, v := range variants {
				b.ReportMetric(float64(v.elapsed)/float64(b.N*benchmarkTransferCount), v.name+"-ns/transfer")
			}
		})
	}
}

func (v *variant) executeBlock(b *testing.B, index int) {
	if index == 0 {
		v.state = v.workload.network.NewState(b, 0)
	}
	var body protocol.Body
	start := time.Now()
	require.NoError(b, codec.Decode(v.workload.bodies[index], &body))
	body.IsVersion1 = v.isVersion1
	if executeBody(b, v.state, &body); index >= warmUpTransferCount/v.workload.blockSize {
		v.elapsed += time.Since(start)
	}
}

func executeBody(t require.TestingT, state *ledger.State, body *protocol.Body) {
	result, err := state.Execute(state.Head().Header.Time+1, body)
	require.NoError(t, err)
	require.Zero(t, len(result.Skipped)+len(result.SkippedSlices))
	state.Commit()
}

// BenchmarkState reports the memory of a state, and the time to build it, to migrate it, to encode it and to restore it.
func BenchmarkState(b *testing.B) {
	for _, accountCount := range []int{187_500, 1_875_000} {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			network := newWorkload(b, workloadOptions{accountCount: accountCount, blockSize: 4000}).network
			baseBytes := measureLiveHeap()
			state := network.NewState(b, 0)
			executeBody(b, state, &protocol.Body{})
			stateBytes := measureLiveHeap() - baseBytes
			b.Run("genesis", func(b *testing.B) {
				for b.Loop() {
					network.NewState(b, 0)
				}
				b.ReportMetric(float64(stateBytes)/float64(accountCount), "live-B/account")
			})
			b.Run("migrate", func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					unmigrated := network.NewState(b, 0)
					b.StartTimer()
					unmigrated.PrepareMigration()
				}
			})
			b.Run("encode", func(b *testing.B) {
				for b.Loop() {
					snapshot := state.Snapshot()
					for index := range snapshot.CountChunks() {
						snapshot.EncodeChunk(index)
					}
					snapshot.Release()
				}
			})
			b.Run("encode and restore", func(b *testing.B) {
				for b.Loop() {
					restoreSnapshot(b, network.Genesis, state.Snapshot())
				}
			})
		})
	}
}

func measureLiveHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}
