package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	accountCount      = 4
	initialBalance    = 1_000_000
	maxBatchSize      = 3
	inventoryInterval = 500 * time.Millisecond
)

type account struct {
	key       *protocol.PrivateKey
	address   protocol.Address
	lastNonce uint64
}

// gateway stands in for the shard's gateways: it sends batches to the members until a block consumes them.
type gateway struct {
	batches []*pendingBatch
	sent    []*protocol.Transaction
}

type pendingBatch struct {
	id      protocol.Hash
	payload []byte
	sentAt  time.Duration
}

func (s *shard) createAccounts() {
	for range accountCount + 1 {
		key := s.generateKey()
		created := &account{key: key, address: protocol.NewAddress(s.id, key.PublicKey())}
		s.accounts = append(s.accounts, created)
		s.allocations = append(s.allocations, protocol.Allocation{Address: created.address, Balance: initialBalance})
		s.ledger.balances[created.address] = initialBalance
	}
}

// getOwner returns the account that owns all validators and receives the fees. It sends no transfers.
func (s *shard) getOwner() *account { return s.accounts[accountCount] }

func (s *shard) getExpiry() protocol.Timestamp {
	return protocol.NewTimestamp(startTime.Add(time.Hour))
}

func (s *shard) startLoad() {
	s.repeatAtRandom(s.plan.meanBatchGap, func() {
		var transactions []*protocol.Transaction
		for range 1 + s.random.IntN(maxBatchSize) {
			transactions = append(transactions, s.drawTransaction())
		}
		s.submitBatch(transactions...)
	})
}

// drawTransaction returns a transfer, an overdraft, a retry or a reused nonce.
func (s *shard) drawTransaction() *protocol.Transaction {
	sender := s.accounts[s.random.IntN(accountCount)]
	destination := drawElement(s.random, s.shards...)
	content := protocol.TransactionContent{
		Network:    s.networkID,
		Sender:     sender.address,
		Key:        sender.key.PublicKey(),
		Recipient:  drawElement(s.random, destination.accounts...).address,
		Amount:     1 + s.random.Uint64N(1000),
		Nonce:      sender.lastNonce + 1,
		ValidUntil: s.getExpiry(),
	}
	switch kind := s.random.IntN(16); {
	case kind == 0 && len(s.gateway.sent) > 0:
		return drawElement(s.random, s.gateway.sent...)
	case kind == 2 && sender.lastNonce > 0:
		content.Nonce = sender.lastNonce
	case kind == 3:
		content.Amount = 100 * initialBalance
	case kind == 4:
		content.Recipient.KeyHash[0] = uint8(s.random.IntN(256)) // The credit creates the account.
	}
	sender.lastNonce = content.Nonce
	transaction := content.Sign(sender.key)
	s.gateway.sent = append(s.gateway.sent, transaction)
	s.ledger.recordSubmission(s.Now(), transaction)
	return transaction
}

func (s *shard) submitBatch(transactions ...*protocol.Transaction) {
	batch := &mempool.Batch{Salt: s.random.Uint64(), Transactions: transactions}
	pending := &pendingBatch{id: batch.ComputeID(), payload: codec.Encode(batch), sentAt: s.Now()}
	s.gateway.batches = append(s.gateway.batches, pending)
	s.broadcastPayload(pending.payload)
}

func (s *shard) broadcastPayload(payload []byte) {
	for _, id := range s.getCommittee().Directory.NodeKeys {
		for _, member := range s.hostsByID[id] {
			s.sendPayload(member, payload)
		}
	}
}

func (s *shard) sendPayload(member *host, payload []byte) {
	if member.process != nil {
		s.network.deliverMessage(s.follower, member, peer.TopicBatch, payload)
	}
}

func (s *shard) sendInventory() {
	var inventory mempool.Inventory
	for _, batch := range s.gateway.batches[:min(len(s.gateway.batches), mempool.MaxGatewayBatches)] {
		inventory.IDs = append(inventory.IDs, batch.id)
	}
	if len(inventory.IDs) > 0 && s.Now()-s.gateway.batches[0].sentAt >= inventoryInterval {
		s.broadcastPayload(codec.Encode(&inventory))
	}
}

// resendMissing answers member's reply to an inventory.
func (s *shard) resendMissing(member *host, payload []byte) {
	var missing mempool.Inventory
	_ = codec.Decode(payload, &missing) // A malformed reply names no batch.
	for _, batch := range s.gateway.batches {
		if slices.Contains(missing.IDs, batch.id) {
			s.sendPayload(member, batch.payload)
		}
	}
}

func (g *gateway) removeBatches(consumedIDs []protocol.Hash) {
	g.batches = slices.DeleteFunc(g.batches, func(batch *pendingBatch) bool { return slices.Contains(consumedIDs, batch.id) })
}
