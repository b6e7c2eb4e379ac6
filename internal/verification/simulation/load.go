package simulation

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	accountCount   = 4
	initialBalance = 1_000_000
	maxBatchSize   = 3
	// One seed in burstRunInterval has bursts of transfers to one other shard, which are large enough for the relay to broadcast them.
	burstRunInterval = 4
	minBurstSize     = 160
)

type account struct {
	key       *protocol.PrivateKey
	address   protocol.Address
	lastNonce uint64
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
	s.startPayers()
	if s.firm != nil {
		s.repeatAtRandom(s.plan.meanBatchGap/2, s.submitFirmTransaction)
	}
	if s.customer != nil {
		s.repeatAtRandom(s.plan.meanBatchGap, s.submitAuthorizationTransactions)
	}
	if s.plan.hasClients {
		s.startClients()
	}
	if s.plan.hasBursts() {
		s.repeatAtRandom(s.plan.faultPeriod/2, s.submitBurst)
	}
	s.repeatAtRandom(s.plan.meanBatchGap, func() {
		var transactions []*protocol.Transaction
		for range 1 + s.random.IntN(maxBatchSize) {
			transactions = append(transactions, s.drawTransaction())
		}
		s.submitBatch(transactions...)
	})
}

func (p *plan) hasBursts() bool { return p.seed%burstRunInterval == 2 && len(p.shards) > 1 }

// getMirrorBytes returns a size that holds several of the run's largest blocks, as the mirror does in production.
func (p *plan) getMirrorBytes() uint64 {
	switch {
	case p.hasFullBlocks:
		return 8 << 20
	case p.hasBursts():
		return 2 << 20
	}
	return 128 << 10
}

func (p *plan) getSegmentBytes() uint64 {
	if p.hasFullBlocks {
		return 4 << 20
	}
	return 16 << 10
}

func (s *shard) submitBurst() {
	s.countEvent("burst")
	sender, destination := s.accounts[s.random.IntN(accountCount)], s.shards[(int(s.id)+1)%len(s.shards)]
	transactions := make([]*protocol.Transaction, minBurstSize+s.random.IntN(minBurstSize))
	for index := range transactions {
		transactions[index] = s.signTransfer(sender, s.drawTransfer(sender, destination))
	}
	s.submitBatch(transactions...)
}

func (s *shard) drawTransfer(sender *account, destination *shard) protocol.TransactionContent {
	return protocol.TransactionContent{
		Network:    s.networkID,
		Sender:     sender.address,
		Key:        sender.key.PublicKey(),
		Recipient:  drawElement(s.random, destination.accounts...).address,
		Amount:     1 + s.random.Uint64N(1000),
		Nonce:      sender.lastNonce + 1,
		ValidUntil: s.getExpiry(),
	}
}

// drawTransaction returns a transfer, an overdraft, a retry or a reused nonce.
func (s *shard) drawTransaction() *protocol.Transaction {
	sender := s.accounts[s.random.IntN(accountCount)]
	content := s.drawTransfer(sender, drawElement(s.random, s.shards...))
	switch kind := s.random.IntN(16); {
	case kind == 0 && len(s.sent) > 0:
		return drawElement(s.random, s.sent...)
	case kind == 1:
		return content.AttachSignature(protocol.Signature{1})
	case kind == 2 && sender.lastNonce > 0:
		content.Nonce = sender.lastNonce
	case kind == 3:
		content.Amount = 100 * initialBalance
	case kind == 4:
		content.Recipient.KeyHash[0] = uint8(s.random.IntN(256)) // The credit creates the account.
	}
	return s.signTransfer(sender, content)
}

func (s *shard) signTransfer(sender *account, content protocol.TransactionContent) *protocol.Transaction {
	sender.lastNonce = content.Nonce
	transaction := content.Sign(sender.key)
	s.sent = append(s.sent, transaction)
	s.ledger.recordSubmission(s.Now(), transaction)
	return transaction
}
