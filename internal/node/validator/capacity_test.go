//go:build unix

package validator

import (
	"context"
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/eventloop"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

var (
	capacityMembers      = flag.Int("capacity-members", 1, "validators of each shard, which share the process's cores equally")
	capacityShards       = flag.Int("capacity-shards", 1, "shards of BenchmarkCapacity, between which a third of the transfers cross")
	capacityTransfers    = flag.Int("capacity-transfers", 1_000_000, "transfers of each shard in a run of BenchmarkCapacity")
	capacityZipfExponent = flag.Float64("capacity-zipf-exponent", 1, "of the firms' shares; 3 resembles the union's busiest shard")
	capacityRoundTrip    = flag.Duration("capacity-round-trip", 0, "round trip between the validators of BenchmarkCapacity")
)

const (
	capacityAccounts, capacityFirms, capacityGateways = 187_500, 75, 3
	capacityBatchTransfers                            = 1024
)

// capacityLoad is the signed batches of each gateway. A sender has one gateway.
type capacityLoad struct {
	network  *ledgertest.Network
	payloads [][capacityGateways][][]byte // By shard.
	gateways map[protocol.Hash]int        // By batch ID.
}

// getCapacityLoad returns the traffic of scenarios/realistic-shard.toml, without new accounts.
var getCapacityLoad = sync.OnceValue(func() *capacityLoad {
	network := ledgertest.NewNetwork(ledgertest.Options{
		ShardCount: *capacityShards, Stakes: slices.Repeat([]uint64{10}, *capacityMembers), AccountCount: capacityAccounts, Balance: 1e11,
		Fee: 1, Time: protocol.NewTimestamp(time.Now()),
	})
	load := &capacityLoad{network: network, gateways: map[protocol.Hash]int{}}
	accounts := make([][capacityAccounts]ledgertest.Account, *capacityShards)
	for shard := range accounts {
		for index := range capacityAccounts {
			accounts[shard][index] = network.GetAccount(protocol.ShardID(shard), index)
		}
	}
	for shard := range accounts {
		load.addShard(accounts, shard)
	}
	return load
})

// cumulativeWeights holds the sum of the weights up to each index.
type cumulativeWeights []float64

func (w cumulativeWeights) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(w, random.Float64()*w[len(w)-1])
	return index
}

func computeFirmWeights() (weights cumulativeWeights) {
	sum := 0.0
	for index := range capacityFirms {
		sum += math.Pow(float64(1+index), -*capacityZipfExponent)
		weights = append(weights, sum)
	}
	return weights
}

func (load *capacityLoad) addShard(accountsByShard [][capacityAccounts]ledgertest.Account, shard int) {
	network, accounts, random := load.network, &accountsByShard[shard], rand.New(rand.NewPCG(1, 1+uint64(shard)))
	firmWeights := computeFirmWeights()
	drawAccount := func() int {
		if random.Float64() < 0.3 {
			return 1 + firmWeights.drawIndex(random)
		}
		return 1 + random.IntN(capacityAccounts-1)
	}
	drawRecipient := func() protocol.Address {
		if shardCount := len(accountsByShard); shardCount > 1 && random.IntN(3) == 0 {
			return accountsByShard[(shard+1+random.IntN(shardCount-1))%shardCount][drawAccount()].Address
		}
		return accounts[drawAccount()].Address
	}
	nonces, keyCounts := make([]uint64, capacityAccounts), make([]uint64, capacityAccounts)
	var contents [capacityGateways][]protocol.TransactionContent
	var payloads [capacityGateways][][]byte
	for index := range *capacityTransfers {
		sender := drawAccount()
		content := protocol.TransactionContent{
			Network: network.ID, Sender: accounts[sender].Address, Key: accounts[sender].Key.PublicKey(),
			Recipient: drawRecipient(), ValidUntil: network.Genesis.Time.Add(time.Hour), Payload: make([]byte, 16),
			Amount: 1 + random.Uint64N(100_000), HasMaxFee: true, MaxFee: 1,
		}
		if index%2 == 0 {
			nonces[sender]++
			content.Nonce = nonces[sender]
		} else {
			binary.BigEndian.PutUint64(content.PaymentKey[:], random.Uint64())
			content.KeyPoint = keyCounts[sender]
			keyCounts[sender]++
		}
		contents[sender%capacityGateways] = append(contents[sender%capacityGateways], content)
	}
	var signers sync.WaitGroup
	var mutex sync.Mutex
	for gateway := range contents {
		chunks := slices.Collect(slices.Chunk(contents[gateway], capacityBatchTransfers))
		payloads[gateway] = make([][]byte, len(chunks))
		for index, chunk := range chunks {
			signers.Go(func() {
				batch := signBatch(network, chunk)
				payloads[gateway][index] = slices.Clone(codec.Encode(batch))
				mutex.Lock()
				defer mutex.Unlock()
				load.gateways[batch.ComputeID()] = gateway
			})
		}
	}
	signers.Wait()
	load.payloads = append(load.payloads, payloads)
}

func signBatch(network *ledgertest.Network, contents []protocol.TransactionContent) *mempool.Batch {
	transactions := make([]*protocol.Transaction, len(contents))
	for index, content := range contents {
		transactions[index] = content.Sign(network.FindKey(content.Key))
	}
	return newHintedBatch(transactions)
}

func newHintedBatch(transactions []*protocol.Transaction) *mempool.Batch {
	batch := &mempool.Batch{Transactions: transactions, Hints: make([]signature.Hint, len(transactions))}
	items := make([]signature.Item, len(transactions))
	for index, transaction := range transactions {
		items[index] = transaction.NewBatchItem()
		items[index].Hint = &batch.Hints[index]
	}
	signature.FillHints(items)
	return batch
}

// capacityMember is a validator whose connections are channels. It implements peer.Network and peer.Instances.
type capacityMember struct {
	id      peer.ID
	shard   protocol.ShardID
	loop    *eventloop.Loop
	replica *replica.Replica
	links   map[peer.ID]chan delayedMessage
	// windows has an element for each further batch that a gateway may send to this member.
	windows [capacityGateways]chan struct{}
}

type delayedMessage struct {
	dueAt   time.Time
	topic   peer.Topic
	payload []byte
}

func (m *capacityMember) Send(to peer.ID, topic peer.Topic, payload []byte) {
	select {
	case m.links[to] <- delayedMessage{time.Now().Add(*capacityRoundTrip / 2), topic, payload}:
	default:
	}
}

func (*capacityMember) GetInstanceID() peer.InstanceID                    { return 1 }
func (*capacityMember) IsInstanceConnected(peer.ID, peer.InstanceID) bool { return true }

func getGatewayID(gateway int) peer.ID { return peer.ID{1, byte(gateway)} }

func openCapacityMember(b *testing.B, network *ledgertest.Network, shard protocol.ShardID, index int) *capacityMember {
	directory, nodeKey, logger := b.TempDir(), network.GetNodeKey(shard, index), slog.New(slog.DiscardHandler)
	signerDirectory, random := filepath.Join(directory, "signer"), rand.New(rand.NewPCG(1, uint64(index)))
	require.NoError(b, provision.CreateValidatorSigner(vfs.Default, signerDirectory, nodeKey, network.GetConsensusKey(shard, index)))
	signer, err := keys.LoadSigner(vfs.Default, signerDirectory)
	require.NoError(b, err)
	m := &capacityMember{
		id: nodeKey.PublicKey(), shard: shard, loop: eventloop.New(logger, prometheus.NewRegistry()),
		links: map[peer.ID]chan delayedMessage{},
	}
	var gatewayIDs []peer.ID
	for gateway := range m.windows {
		m.windows[gateway] = make(chan struct{}, *capacityTransfers)
		for range mempool.MaxGatewayTransactions / capacityBatchTransfers {
			m.windows[gateway] <- struct{}{}
		}
		gatewayIDs = append(gatewayIDs, getGatewayID(gateway))
	}
	coreCount := max(1, runtime.GOMAXPROCS(0) / *capacityMembers / len(network.Genesis.Shards))
	m.replica, err = replica.Open(time.Now(), replica.Config{
		Chain: chain.Config{
			FS: vfs.Default, Directory: directory, Genesis: network.Genesis, Executor: m.loop, Logger: logger, CoreCount: coreCount,
			LoadAllocations: func() (protocol.AllocationReader, error) { return network.Allocations[shard], nil },
			Shard:           shard, ShouldOmitReceipts: true,
		},
		Directory: discovery.Config{
			Genesis: network.Genesis, Shard: shard, Key: nodeKey, Address: "127.0.0.1:1", Followers: gatewayIDs, FS: vfs.Default,
			Path: filepath.Join(directory, "directory"), Network: m, Executor: m.loop, Random: random, Logger: logger,
		},
		Signer: signer, SignerDirectory: signerDirectory, ReadCreationTime: readCreationTime, Network: m, Instances: m,
		Compute: m.loop.NewWorkerPool(coreCount), ComputeWorkers: coreCount, Random: random, Logger: logger,
	})
	require.NoError(b, err)
	return m
}

// startMember runs m, its links to members and its gateways until ctx ends.
func (m *capacityMember) startMember(ctx context.Context, tasks *sync.WaitGroup, members []*capacityMember, load *capacityLoad) {
	route := peer.Route{IsKnown: true}
	for _, target := range members {
		link := make(chan delayedMessage, 4096)
		m.links[target.id] = link
		linkRoute := peer.Route{IsKnown: true, IsRelayOnly: target.shard != m.shard}
		tasks.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case message := <-link:
					time.Sleep(time.Until(message.dueAt))
					_ = target.loop.Deliver(ctx, m.id, linkRoute, message.topic, message.payload) // It fails only with ctx.
				}
			}
		})
	}
	m.replica.Chain().OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		for _, result := range results {
			for _, id := range result.Block.Body.BatchIDs {
				m.windows[load.gateways[id]] <- struct{}{}
			}
		}
	})
	for gateway, payloads := range load.payloads[m.shard] {
		tasks.Go(func() {
			for _, payload := range payloads {
				select {
				case <-ctx.Done():
					return
				case <-m.windows[gateway]:
					_ = m.loop.Deliver(ctx, getGatewayID(gateway), route, peer.TopicBatch, payload)
				}
			}
		})
	}
	tasks.Go(func() { m.loop.Run(ctx, m.replica) })
}

// capacitySample is the progress of the first member of each shard, summed.
type capacitySample struct {
	at                        time.Time
	cpuTime                   time.Duration
	transferCount, blockCount int
}

func (s capacitySample) addClocks() capacitySample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	s.at, s.cpuTime = time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	return s
}

// limitHeapHeadroom gives the heap the headroom of a node. The load would otherwise earn it enough never to be collected.
func limitHeapHeadroom(b *testing.B) {
	const headroomBytes = 64 << 20
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	previous := debug.SetGCPercent(int(1 + 100*headroomBytes*uint64(*capacityShards**capacityMembers)/memory.HeapAlloc))
	b.Cleanup(func() { debug.SetGCPercent(previous) })
}

// BenchmarkCapacity saturates real validators, with their signature checks, agreement and fsyncs, from gateways that cost nothing. It
// omits TLS and feeds, and measures from a fifth of the transfers to nine tenths. Run it with -benchtime 1x.
func BenchmarkCapacity(b *testing.B) { measureCapacity(b, getCapacityLoad()) }

func measureCapacity(b *testing.B, load *capacityLoad) {
	var members []*capacityMember
	for index := range *capacityMembers {
		for shard := range load.payloads {
			members = append(members, openCapacityMember(b, load.network, protocol.ShardID(shard), index))
		}
	}
	ctx, stop := context.WithTimeout(b.Context(), 5*time.Minute)
	defer stop()
	var current, first, last capacitySample
	var skippedCount atomic.Int64
	var mutex sync.Mutex
	totalCount := *capacityTransfers * len(load.payloads)
	countTransfers := func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, result := range results {
			current.transferCount, current.blockCount = current.transferCount+len(result.Block.Body.Transactions), current.blockCount+1
			skippedCount.Add(int64(len(result.Skipped)))
		}
		if first.at.IsZero() && current.transferCount >= totalCount/5 {
			first = current.addClocks()
		} else if last.at.IsZero() && current.transferCount >= totalCount*9/10 {
			last = current.addClocks()
			stop()
		}
	}
	for _, member := range members[:len(load.payloads)] {
		member.replica.Chain().OnCommit(countTransfers)
	}
	limitHeapHeadroom(b)
	var tasks sync.WaitGroup
	for _, member := range members {
		member.startMember(ctx, &tasks, members, load)
	}
	tasks.Wait()
	for _, member := range members {
		require.NoError(b, member.replica.Close())
	}
	require.Zero(b, skippedCount.Load())
	require.NotZero(b, last.transferCount, "the run has timed out")
	transferCount := float64(last.transferCount - first.transferCount)
	b.ReportMetric(transferCount/last.at.Sub(first.at).Seconds(), "transfers/s")
	b.ReportMetric(float64((last.cpuTime-first.cpuTime).Microseconds())/transferCount/float64(*capacityMembers), "cpu-us/transfer")
	b.ReportMetric(transferCount/float64(last.blockCount-first.blockCount), "transfers/block")
	b.ReportMetric(0, "ns/op")
}
