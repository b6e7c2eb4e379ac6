package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	workloadFirmCount = 75
	workloadBatchSize = 256
)

type workloadOptions struct {
	accountCount, blockSize int
	// crossShardShare of the transfers leave the shard, and as many credits arrive.
	crossShardShare float64
	// senderCount, if not 0, limits the senders to the first accounts.
	senderCount int
	// nonceStride, if not 0, is the distance between a sender's nonces, and no transfer has a payment key.
	nonceStride    uint64
	recentKeyCount uint64
	isUniform      bool // No transfer has a firm.
	canFreeze      bool
	version        protocol.FormatVersion
}

// workload is the traffic of shard 0. 60% of the transfers have a firm, drawn by a Zipf law, on one side, half have a payment key,
// and 1% create their recipient. All pay a fee and have a reference. The batches of a block are shuffled, as those of several
// gateways are, which puts the nonces of firms out of order.
type workload struct {
	workloadOptions
	network           *ledgertest.Network
	source            *ledger.State        // Shard 1.
	keys              []protocol.PublicKey // Execution verifies no signature, so they need no private halves.
	nonces, keyCounts [2][]uint64
	random            *rand.Rand
}

func newWorkload(options workloadOptions) *workload {
	w := &workload{
		workloadOptions: options,
		network:         ledgertest.NewNetwork(ledgertest.Options{Stakes: []uint64{1}, Fee: 1, CanFreeze: options.canFreeze}),
		random:          rand.New(rand.NewPCG(1, 2)),
	}
	balance := uint64(min(1e12, 1e18/w.accountCount))
	for index := range w.accountCount {
		w.keys = append(w.keys, sha256.Sum256(fmt.Append(nil, index)))
	}
	for shard := range protocol.ShardID(2) {
		allocations := make(protocol.Allocations, w.accountCount)
		initial := &w.network.Genesis.Shards[shard]
		for index, key := range w.keys {
			allocations[index] = protocol.Allocation{Address: protocol.NewAddress(shard, key), Balance: balance}
		}
		w.network.Allocations[shard] = allocations
		w.nonces[shard], w.keyCounts[shard] = make([]uint64, w.accountCount), make([]uint64, w.accountCount)
		initial.AllocationsHash = protocol.HashValue(&allocations)
		initial.Supply = 1 + uint64(w.accountCount)*balance
	}
	w.network.Genesis.RecentKeys = options.recentKeyCount
	w.network.ID = w.network.Genesis.ComputeNetworkID()
	return w
}

// makeBody returns the next block, decoded from one buffer.
func (w *workload) makeBody(t require.TestingT) *protocol.Body {
	body := protocol.Body{Transactions: w.makeTransfers(0, w.blockSize, w.crossShardShare), Version: w.version}
	if creditCount := int(w.crossShardShare * float64(w.blockSize)); creditCount > 0 {
		if w.source == nil {
			w.source = w.network.NewState(t, 1)
			w.source.OmitReceipts()
		}
		blockTime := w.source.Head().Header.Time.Add(time.Millisecond)
		debits := &protocol.Body{Transactions: w.makeTransfers(1, creditCount, 1), Version: w.version}
		result, err := w.source.Execute(blockTime, debits)
		require.NoError(t, err)
		w.source.Commit()
		channel := result.Version.BuildChannelTable().ProveChannel(0)
		body.Slices = []protocol.Slice{{
			Source:  *w.network.CertifyHeader(&result.Version.Header, &result.Version.Committee.Document),
			Channel: channel, Entries: result.Outbox[0],
			FirstIndex: channel.Channel.Outbox.Size - uint64(len(result.Outbox[0])),
		}}
	}
	decoded := new(protocol.Body)
	require.NoError(t, codec.Decode(codec.Encode(&body), decoded))
	return decoded
}

// drawFirm returns firm k with a probability that is proportional to 1/(k+1).
func (w *workload) drawFirm() int {
	for {
		if firm := w.random.IntN(workloadFirmCount); w.random.IntN(firm+1) == 0 {
			return firm
		}
	}
}

func (w *workload) makeTransfers(shard protocol.ShardID, count int, crossShardShare float64) []*protocol.Transaction {
	transactions, blockPoints := make([]*protocol.Transaction, count), map[int]uint64{}
	for position := range transactions {
		sides := [2]int{w.random.IntN(len(w.keys)), w.random.IntN(len(w.keys))}
		if w.random.Float64() < 0.6 && !w.isUniform {
			sides[w.random.IntN(2)] = w.drawFirm()
		}
		if w.senderCount > 0 {
			sides[0] = w.random.IntN(w.senderCount)
		}
		sender, destination := sides[0], shard
		if w.random.Float64() < crossShardShare {
			destination = 1 - shard
		}
		content := protocol.TransactionContent{
			Network: w.network.ID, Sender: w.network.Allocations[shard][sender].Address, Key: w.keys[sender],
			Recipient: w.network.Allocations[destination][sides[1]].Address, Amount: 1 + w.random.Uint64N(100_000),
			ValidUntil: w.network.Genesis.Time.Add(time.Hour), Payload: fmt.Appendf(nil, "%016x", w.random.Uint64()),
			HasMaxFee: true, MaxFee: 1,
		}
		if w.random.IntN(100) == 0 {
			content.Recipient = protocol.NewAddress(destination, sha256.Sum256(content.Payload))
		}
		if w.nonceStride == 0 && w.random.IntN(2) == 0 {
			if _, isKnown := blockPoints[sender]; !isKnown {
				blockPoints[sender] = w.keyCounts[shard][sender]
			}
			w.keyCounts[shard][sender]++
			content.PaymentKey, _ = protocol.HashPaymentKey(content.Sender, string(content.Payload))
			content.KeyPoint = blockPoints[sender]
		} else {
			w.nonces[shard][sender] += max(1, w.nonceStride)
			content.Nonce = w.nonces[shard][sender]
		}
		transactions[position] = content.AttachSignature(protocol.Signature{})
	}
	batches := slices.Collect(slices.Chunk(transactions, workloadBatchSize))
	w.random.Shuffle(len(batches), func(first, second int) { batches[first], batches[second] = batches[second], batches[first] })
	return slices.Concat(batches...)
}

// The expected hashes are those of the release faa490a. A header commits to its parent, so each covers all blocks.
func TestLargeBlocksKeepTheirHeadersOnAnyNumberOfCores(t *testing.T) {
	for expected, options := range map[string]workloadOptions{
		"beb8d9d7d12f220968f2cec7069aacc34cfce9d9f38e096ac752ae172e8ea4ce": {
			accountCount: 20_000, blockSize: 3000, crossShardShare: 1.0 / 3, recentKeyCount: 2500,
		},
		"bf0f6e280d53c9e2f17fdc1c1cb059a6f243f786caf0615a1f00dd39ac9fdb24": {
			accountCount: 5000, blockSize: 3000, crossShardShare: 0.9, senderCount: 1, recentKeyCount: 700,
		},
		"c0840be1020f46966a31a5cfa78edcc05636eb012576aa3072e8960683fe82d2": {
			accountCount: 5000, blockSize: 1000, senderCount: 40, nonceStride: 1500,
		},
	} {
		require.Equal(t, executeWorkload(t, options, 1), executeWorkload(t, options, 4), "%+v", options)
		options.version = protocol.Version2
		for _, coreCount := range []int{1, 4} {
			require.Equal(t, expected, executeWorkload(t, options, coreCount).String(), "%+v on %d cores", options, coreCount)
		}
	}
}

// executeWorkload executes 12 blocks as a gateway and as a validator, and returns the hash of the last header.
func executeWorkload(t *testing.T, options workloadOptions, coreCount int) protocol.Hash {
	w := newWorkload(options)
	gateway, validator := w.network.NewState(t, 0), w.network.NewState(t, 0)
	validator.OmitReceipts()
	validator.SetCoreCount(coreCount)
	gateway.SetCoreCount(coreCount)
	for range 12 {
		body := w.makeBody(t)
		_, err := validator.Execute(validator.Head().Header.Time+2, body)
		require.NoError(t, err)
		validator.Rollback()
		executeBody(t, validator, body)
		executeBody(t, gateway, body)
	}
	require.Equal(t, gateway.Head().Hash, validator.Head().Hash)
	return gateway.Head().Hash
}
