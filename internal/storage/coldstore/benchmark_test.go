package coldstore

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

// traffic describes one segment of shard 0, which has 187,500 accounts. 60% of the transfers have one of 75 firms, drawn by a Zipf law,
// on one side, and half have a payment key. None has a reference.
type traffic struct {
	blockCount, blockTransfers int
	blockInterval              time.Duration
	// With several shards, a third of the transfers leave, and as many arrive in a slice from each shard every sliceInterval.
	shardCount, signerCount int
}

// sliceInterval is the mean time between the blocks that have an entry for one destination, at 35 entries and 55 blocks a second.
const sliceInterval = 38 * time.Millisecond

// trafficBuilder executes transfers with random signatures, which no state verifies.
type trafficBuilder struct {
	traffic
	network *ledgertest.Network
	chains  []*ledgertest.Chain
	keys    []protocol.PublicKey
	nonces  map[protocol.Address]uint64
	source  *rand.ChaCha8
	random  *rand.Rand
}

func newTrafficBuilder(t testing.TB, description traffic) *trafficBuilder {
	stakes := make([]uint64, description.signerCount)
	for index := range stakes {
		stakes[index] = 1
	}
	b := &trafficBuilder{
		traffic: description,
		network: ledgertest.NewNetwork(ledgertest.Options{ShardCount: description.shardCount, Stakes: stakes, Fee: 1}),
		nonces:  map[protocol.Address]uint64{}, source: rand.NewChaCha8([32]byte{}),
	}
	b.random = rand.New(b.source)
	for index := range 187_500 {
		b.keys = append(b.keys, sha256.Sum256(fmt.Append(nil, index)))
	}
	for shard := range protocol.ShardID(b.shardCount) {
		allocations := make(protocol.Allocations, len(b.keys)/min(10, 1+9*int(shard))) // Few accounts of the others take part.
		for index := range allocations {
			allocations[index] = protocol.Allocation{Address: protocol.NewAddress(shard, b.getKey(shard, index)), Balance: 1e11}
		}
		initial := &b.network.Genesis.Shards[shard]
		b.network.Allocations[shard], initial.AllocationsHash = allocations, protocol.HashValue(&allocations)
		initial.Supply = uint64(len(stakes)) + uint64(len(allocations))*1e11
	}
	b.network.ID = b.network.Genesis.ComputeNetworkID()
	for shard := range protocol.ShardID(b.shardCount) {
		b.chains = append(b.chains, b.network.NewChain(t, shard))
	}
	return b
}

func (b *trafficBuilder) getKey(shard protocol.ShardID, index int) protocol.PublicKey {
	key := b.keys[index]
	key[0] += byte(shard)
	return key
}

func (b *trafficBuilder) drawFirm() int {
	for {
		if firm := b.random.IntN(75); b.random.IntN(firm+1) == 0 {
			return firm
		}
	}
}

func (b *trafficBuilder) makeTransfer(from, to protocol.ShardID, now protocol.Timestamp) *protocol.Transaction {
	senders, recipients := b.network.Allocations[from], b.network.Allocations[to]
	sides := [2]int{b.random.IntN(len(senders)), b.random.IntN(len(recipients))}
	if b.random.Float64() < 0.6 {
		sides[b.random.IntN(2)] = b.drawFirm()
	}
	content := protocol.TransactionContent{
		Network: b.network.ID, Sender: senders[sides[0]].Address, Key: b.getKey(from, sides[0]), Recipient: recipients[sides[1]].Address,
		Amount: 1 + b.random.Uint64N(100_000), ValidUntil: now.Add(time.Hour - time.Duration(b.random.IntN(1e8))),
		HasMaxFee: true, MaxFee: 1,
	}
	if b.random.IntN(2) == 0 {
		account, _ := b.chains[from].State.GetAccount(content.Sender)
		_, _ = b.source.Read(content.PaymentKey[:])
		content.KeyPoint = account.PaymentKeys.Count
	} else {
		b.nonces[content.Sender]++
		content.Nonce = b.nonces[content.Sender]
	}
	var signature protocol.Signature
	_, _ = b.source.Read(signature[:])
	return content.AttachSignature(signature)
}

// makeSlice lets source send what it sends to each shard in one sliceInterval. Shard 0 gets all its entries.
func (b *trafficBuilder) makeSlice(source *ledgertest.Chain, now protocol.Timestamp) protocol.Slice {
	var body protocol.Body
	meanCount := float64(b.blockTransfers) / 3 / float64(b.shardCount-1) * float64(sliceInterval) / float64(b.blockInterval)
	for destination := range protocol.ShardID(b.shardCount) {
		for range max(1, int(meanCount+b.random.Float64())) {
			body.Transactions = append(body.Transactions, b.makeTransfer(source.Shard, destination, now))
		}
	}
	source.AppendBlockAt(now, body)
	return source.BuildSlice(0, 0, b.chains[0].State.Head().Channels[source.Shard].Inbox.Size, protocol.MaxBlockCredits)
}

// warmUpBlocks is the number of blocks that first give every account an entry. A previous hash of zeros would compress.
const warmUpBlocks = 6

func (b *trafficBuilder) appendBlocks(t testing.TB) *ledgertest.Chain {
	for allocations := range slices.Chunk(b.network.Allocations[0], len(b.keys)/warmUpBlocks) {
		var body protocol.Body
		for _, allocation := range allocations {
			content := b.makeTransfer(0, 0, b.network.Genesis.Time).TransactionContent
			content.Recipient = allocation.Address
			body.Transactions = append(body.Transactions, content.AttachSignature(protocol.Signature{}))
		}
		b.chains[0].AppendBlock(body)
	}
	for height, sliceCount := 1, 0; height <= b.blockCount+1; height++ {
		elapsed, body := time.Duration(height)*b.blockInterval, protocol.Body{BatchIDs: make([]protocol.Hash, 3)}
		now := b.network.Genesis.Time.Add(elapsed + time.Duration(b.random.IntN(1e7)))
		for index := range body.BatchIDs {
			_, _ = b.source.Read(body.BatchIDs[index][:])
		}
		for ; sliceCount < int(elapsed)*(b.shardCount-1)/int(sliceInterval); sliceCount++ {
			body.Slices = append(body.Slices, b.makeSlice(b.chains[1+sliceCount%(b.shardCount-1)], now))
		}
		for range b.blockTransfers {
			var destination protocol.ShardID
			if b.shardCount > 1 && b.random.IntN(3) == 0 {
				destination = protocol.ShardID(1 + b.random.IntN(b.shardCount-1))
			}
			body.Transactions = append(body.Transactions, b.makeTransfer(0, destination, now))
		}
		result := b.chains[0].AppendBlockAt(now, body)
		require.Empty(t, result.SkippedSlices)
		require.Empty(t, result.Skipped)
	}
	return b.chains[0]
}

// BenchmarkSegment reports the time and the stored bytes per transfer of the objects of a segment, and their growth per day.
func BenchmarkSegment(b *testing.B) {
	saturated := traffic{blockCount: 16, blockTransfers: 4096, blockInterval: 34 * time.Millisecond, shardCount: 1, signerCount: 3}
	b.Run("saturated", func(b *testing.B) { benchmarkSegment(b, saturated) })
	peak := traffic{blockCount: 1024, blockTransfers: 28, blockInterval: 18 * time.Millisecond, shardCount: 16}
	for _, peak.signerCount = range []int{3, 17} {
		b.Run(fmt.Sprintf("peak-%d-signers", peak.signerCount), func(b *testing.B) { benchmarkSegment(b, peak) })
	}
}

func benchmarkSegment(b *testing.B, description traffic) {
	f := &fixture{Node: chaintest.NewNode(b, newTrafficBuilder(b, description).appendBlocks(b), chain.Config{})}
	f.FinalizeThrough(uint64(warmUpBlocks + description.blockCount + 1))
	require.NoError(b, f.Sync())
	newCopy := func() objectstore.Store { return objectstore.NewInterruptible(objectstore.Directory(b.TempDir())) }
	f.archive = New(b.Context(), Config{Copies: []objectstore.Store{newCopy(), newCopy()}})
	heights, transferCount := segment{Begin: warmUpBlocks + 1}, description.blockCount*description.blockTransfers
	heights.End = heights.Begin + uint64(description.blockCount)
	for index, name := range []string{"blocks", "receipts"} {
		runStep := func(b *testing.B, step func(*series)) {
			b.ReportAllocs()
			for b.Loop() {
				s := f.archive.NewArchiver(ArchiverConfig{Chain: f.Chain, Receipts: f}).series[index]
				s.archivedHeight.Store(heights.End)
				step(s)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
		}
		b.Run(name+"/build", func(b *testing.B) {
			var byteCount float64
			runStep(b, func(s *series) {
				require.NoError(b, s.buildObject(heights, func(data []byte) error {
					byteCount = float64(len(data))
					return nil
				}))
			})
			description.reportBytes(b, byteCount)
		})
		verifyCopies := func(s *series) {
			_, err := s.ensureCopies(heights)
			require.NoError(b, err)
		}
		verifyCopies(f.archive.NewArchiver(ArchiverConfig{Chain: f.Chain, Receipts: f}).series[index])
		b.Run(name+"/verify", func(b *testing.B) { runStep(b, verifyCopies) })
	}
	b.Run("summaries", func(b *testing.B) { description.reportBytes(b, measureSummaryBytes(b, f.archive, heights)) })
}

// reportBytes takes the bytes of one segment.
func (t traffic) reportBytes(b *testing.B, byteCount float64) {
	b.ReportMetric(byteCount/float64(t.blockCount*t.blockTransfers), "B/transfer")
	b.ReportMetric(byteCount/1e9*24/t.blockInterval.Hours()/float64(t.blockCount), "GB/day")
}

// measureSummaryBytes returns one segment's share of a summary. The fingerprints of its different packs serve as those
// of different segments.
func measureSummaryBytes(b *testing.B, archive *Archive, heights segment) float64 {
	data, err := archive.buildSummary([]segment{heights})
	require.NoError(b, err)
	summary, err := archive.openObject(memoryReader(data), int64(len(data)))
	require.NoError(b, err)
	var lists summaryPack
	require.NoError(b, summary.visitFrames(0, summary.countFrames(), framesPerPack, maxReadBytes, func(frames [][]byte) error {
		lists = append(lists, nil)
		return decodePack(frames, lists[len(lists)-1:].codePack)
	}))
	var frames [][]byte
	for pack := range slices.Chunk(lists, defaultGroupSegments) {
		frames = append(frames, encodePack(pack.codePack)...)
	}
	data, err = archive.encodeObject(frames)
	require.NoError(b, err)
	return float64(len(data))
}
