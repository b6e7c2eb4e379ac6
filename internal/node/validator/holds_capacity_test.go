//go:build unix

package validator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// openHoldCount is the number of holds that wait for their captures, which come in random order.
const openHoldCount = 50_000

// holdBatchTransactions keeps a batch within mempool.MaxBatchCost.
const holdBatchTransactions = 512

// buildHoldLoad returns keyed holds of random wallets, and for each a smaller final capture by a firm, which a Zipf law selects. A
// capture names the slot of its hold, so all batches have one gateway, and a state executes them beforehand in that order.
func buildHoldLoad(b *testing.B) *capacityLoad {
	network := ledgertest.NewNetwork(ledgertest.Options{
		ShardCount: 1, Stakes: slices.Repeat([]uint64{10}, *capacityMembers), AccountCount: capacityAccounts, Balance: 1e11, Fee: 1,
		Time: protocol.NewTimestamp(time.Now()),
	})
	accounts, keyCounts := make([]ledgertest.Account, capacityAccounts), make([]uint64, capacityAccounts)
	for index := range accounts {
		accounts[index] = network.GetAccount(0, index)
	}
	type openHold struct {
		id   protocol.AuthorizationID
		firm *ledgertest.Account
	}
	var open []openHold
	load, state := &capacityLoad{network: network, gateways: map[protocol.Hash]int{}}, network.NewState(b, 0)
	load.payloads = make([][capacityGateways][][]byte, 1)
	random, validUntil := rand.New(rand.NewPCG(1, 1)), network.Genesis.Time.Add(time.Hour)
	for range *capacityTransfers / holdBatchTransactions {
		contents, firms := make([]protocol.TransactionContent, holdBatchTransactions), []*ledgertest.Account{}
		for position := range contents {
			content, reference := &contents[position], binary.BigEndian.AppendUint64(make([]byte, 8, 16), random.Uint64())
			if position%2 == 1 && len(open) >= openHoldCount-holdBatchTransactions {
				drawn := &open[random.IntN(len(open))]
				capture := protocol.Capture{Authorization: drawn.id, IsFinal: true, Legs: []protocol.CaptureLeg{
					{Recipient: drawn.firm.Address, Amount: 2 + random.Uint64N(50_000), Reference: reference},
				}}
				*content = capture.NewContent(network.ID, 1, 1, validUntil)
				content.Key, *drawn, open = drawn.firm.Key.PublicKey(), open[len(open)-1], open[:len(open)-1]
				continue
			}
			payer, firm := 1+random.IntN(capacityAccounts-1), &accounts[1+random.IntN(1+random.IntN(capacityFirms))]
			*content = protocol.NewAuthorizeOperation(&protocol.AuthorizationTerms{
				CaptureKey: firm.Key.PublicKey(), Amount: 100_000, IsReserved: true, Reference: reference,
				ExpiresAt: validUntil.Add(time.Duration(random.Int64N(int64(7 * 24 * time.Hour)))),
			}).NewContent(network.ID, accounts[payer].Address, 0, validUntil)
			content.Key, content.HasMaxFee, content.MaxFee = accounts[payer].Key.PublicKey(), true, 1
			content.PaymentKey, content.KeyPoint, firms = protocol.PaymentKey(reference), keyCounts[payer], append(firms, firm)
			keyCounts[payer]++
		}
		transactions := make([]*protocol.Transaction, len(contents))
		parallel.RunIndexes(8, len(contents), func(index int) {
			transactions[index] = contents[index].Sign(network.FindKey(contents[index].Key))
		})
		result, err := state.Execute(state.Head().Header.Time+1, &protocol.Body{Transactions: transactions})
		require.NoError(b, err)
		require.Empty(b, result.Skipped)
		state.Commit()
		for index := range result.Receipts {
			if id, isPresent := result.Receipts[index].GetAuthorizationID(); isPresent &&
				result.Receipts[index].Kind == protocol.ReceiptDebit {
				open, firms = append(open, openHold{id, firms[0]}), firms[1:]
			}
		}
		require.Empty(b, firms)
		batch := newHintedBatch(transactions)
		load.payloads[0][0], load.gateways[batch.ComputeID()] = append(load.payloads[0][0], slices.Clone(codec.Encode(batch))), 0
	}
	return load
}

// BenchmarkHoldCapacity is BenchmarkCapacity for holds and captures. Each of them counts as one transfer.
func BenchmarkHoldCapacity(b *testing.B) { measureCapacity(b, buildHoldLoad(b)) }
