package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

const (
	// warmUpTransferCount fills the recent keys, so that the measured blocks forget as many keys as they add.
	warmUpTransferCount = 1_100_000
	// transferInterval of block time lets the keys of the warm-up exceed their lifetime.
	transferInterval = 25 * time.Microsecond
	// evictionBytes exceeds the level 3 cache of one core.
	evictionBytes = 64 << 20
)

// BenchmarkExecute reports the time to execute a transfer and its share of the credits, as the median of all blocks. A node
// verifies signatures between decoding a large block and executing it, so such a block starts with empty caches.
func BenchmarkExecute(b *testing.B) {
	for _, variant := range []struct {
		name          string
		keepsReceipts bool
		workloadOptions
	}{
		{"local", false, workloadOptions{accountCount: 187_500, blockSize: 8000}},
		{"cross_shard", false, workloadOptions{accountCount: 187_500, blockSize: 8000, crossShardShare: 1.0 / 3}},
		{"gateway", true, workloadOptions{accountCount: 187_500, blockSize: 8000, crossShardShare: 1.0 / 3}},
		{"small_blocks", false, workloadOptions{accountCount: 187_500, blockSize: 100, crossShardShare: 1.0 / 3}},
		{"one_sender", false, workloadOptions{accountCount: 187_500, blockSize: 8000, crossShardShare: 0.9, senderCount: 1}},
		{"many_accounts", false, workloadOptions{accountCount: 1_875_000, blockSize: 8000, crossShardShare: 1.0 / 3}},
		{"national", false, workloadOptions{accountCount: 12_500_000, blockSize: 8000}},
		{"uniform", false, workloadOptions{accountCount: 187_500, blockSize: 8000, isUniform: true}},
		{"uniform_national", false, workloadOptions{accountCount: 12_500_000, blockSize: 8000, isUniform: true}},
		{"dense_nonces", false, workloadOptions{accountCount: 187_500, blockSize: 1000, senderCount: 2000, nonceStride: 1}},
		{"sparse_nonces", false, workloadOptions{accountCount: 187_500, blockSize: 1000, senderCount: 2000, nonceStride: 1024}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			w := newWorkload(variant.workloadOptions)
			state := w.network.NewState(b, 0)
			state.SetCoreCount(runtime.GOMAXPROCS(0))
			if !variant.keepsReceipts {
				state.OmitReceipts()
			}
			for range warmUpTransferCount / w.blockSize {
				executeBodyAfter(b, state, w.makeBody(b), time.Duration(w.blockSize)*transferInterval)
			}
			measureBlocks(b, w, state)
		})
	}
}

func measureBlocks(b *testing.B, w *workload, state *ledger.State) {
	var durations []time.Duration
	var before, after runtime.MemStats
	var allocatedBytes uint64
	evictionBuffer := make([]byte, evictionBytes)
	for b.Loop() {
		body := w.makeBody(b)
		for offset := 0; w.blockSize >= 1000 && offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		runtime.ReadMemStats(&before)
		start := time.Now()
		executeBodyAfter(b, state, body, time.Duration(w.blockSize)*transferInterval)
		durations = append(durations, time.Since(start))
		runtime.ReadMemStats(&after)
		allocatedBytes += after.TotalAlloc - before.TotalAlloc
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(durations[b.N/2])/float64(w.blockSize), "ns/transfer")
	b.ReportMetric(float64(allocatedBytes)/float64(b.N*w.blockSize), "B/transfer")
}

func executeBody(t require.TestingT, state *ledger.State, body *protocol.Body) {
	executeBodyAfter(t, state, body, time.Microsecond)
}

func executeBodyAfter(t require.TestingT, state *ledger.State, body *protocol.Body, interval time.Duration) {
	result, err := state.Execute(state.Head().Header.Time.Add(interval), body)
	require.NoError(t, err)
	require.Zero(t, len(result.Skipped)+len(result.SkippedSlices))
	state.Commit()
}

// BenchmarkState reports the memory of a state, and the time to build it, to migrate it, to encode it and to restore it.
func BenchmarkState(b *testing.B) {
	for _, accountCount := range []int{187_500, 1_875_000} {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			network := newWorkload(workloadOptions{accountCount: accountCount}).network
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

// BenchmarkOrders reports the time to execute one order of protocol.MaxQuorumKeys approvals in a block of the most orders.
func BenchmarkOrders(b *testing.B) {
	const orderCount = protocol.MaxBlockStakingOperations
	chain := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 1 + orderCount}).NewChain(b, 0)
	chain.State.SetCoreCount(runtime.GOMAXPROCS(0))
	var setups, payments protocol.Body
	for index := 1; index <= orderCount; index++ {
		account, quorum := chain.GetAccount(index), protocol.Union{Threshold: protocol.MaxQuorumKeys}
		content := protocol.OrderContent{Network: chain.Network.ID, Account: account.Address, Nonce: 2, ValidUntil: protocol.MaxBlockTime}
		setup, payment := &protocol.Order{OrderContent: content}, &protocol.Order{OrderContent: content}
		payment.SetOperation(protocol.Operation{Kind: protocol.KindTransfer, Amount: 1})
		for number := range protocol.MaxQuorumKeys {
			key := chain.Network.DeriveKey(fmt.Sprint("approver ", index, " ", number))
			quorum.Keys = append(quorum.Keys, key.PublicKey())
			payment.Approve(key)
		}
		setup.Nonce = 1
		setup.SetOperation(protocol.NewSetQuorumOperation(protocol.QuorumSettings{Quorum: quorum}))
		setup.Approve(account.Key)
		setups.Transactions = append(setups.Transactions, chain.SignOperation(chain.GetAccount(0), protocol.NewOrderOperation(setup)))
		payments.Transactions = append(payments.Transactions, chain.SignOperation(chain.GetAccount(0), protocol.NewOrderOperation(payment)))
	}
	chain.AppendBlock(setups)
	for b.Loop() {
		result, err := chain.State.Execute(chain.State.Head().Header.Time+1, &payments)
		require.NoError(b, err)
		require.GreaterOrEqual(b, len(result.Receipts), 3*orderCount)
		chain.State.Rollback()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*orderCount), "µs/order")
}
