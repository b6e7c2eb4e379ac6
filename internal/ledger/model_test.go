package ledger_test

import (
	"bytes"
	"maps"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// model is a naive ledger for transfers and key changes. It stores every used nonce, copies itself for
// every block, and rebuilds the state tree from nothing.
type model struct {
	shard        protocol.ShardID
	fee          uint64
	unionAccount protocol.Address
	accounts     []protocol.Account // In creation order. Nonces is derived from usedNonces.
	usedNonces   map[protocol.Address][]uint64
	outboxSize   uint64

	blockTime protocol.Timestamp
	receipts  []protocol.Receipt
}

func newModel(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.Allocations) *model {
	m := &model{
		shard:        shard,
		fee:          genesis.Parameters.Fee,
		unionAccount: genesis.Shards[shard].UnionAccount,
		usedNonces:   map[protocol.Address][]uint64{},
	}
	for _, allocation := range allocations {
		m.accounts = append(m.accounts, protocol.Account{Address: allocation.Address, Balance: allocation.Balance})
	}
	return m
}

func (m *model) findAccount(address protocol.Address) *protocol.Account {
	if index := slices.IndexFunc(m.accounts, func(account protocol.Account) bool { return account.Address == address }); index >= 0 {
		return &m.accounts[index]
	}
	return nil
}

// listUnused returns the nonces from first to last that address has not used.
func (m *model) listUnused(address protocol.Address, first, last uint64) (ranges protocol.NonceRanges) {
	for _, used := range append(slices.Sorted(slices.Values(m.usedNonces[address])), last+1) {
		if end := min(used, last+1); end > first {
			ranges = append(ranges, protocol.NonceRange{First: first, Last: end - 1})
		}
		first = max(first, used+1)
	}
	return ranges
}

func computeWindowStart(highest uint64) uint64 {
	return max(highest, protocol.NonceWindow) - protocol.NonceWindow + 1
}

func (m *model) canExecute(transaction *protocol.Transaction) bool {
	sender := m.findAccount(transaction.Sender)
	if sender == nil || sender.Balance < m.fee ||
		(transaction.Kind == protocol.KindTransfer && (transaction.Amount == 0 || transaction.Amount > protocol.MaxAmount)) {
		return false
	}
	hasKey := sender.HasKey(transaction.Key)
	if transaction.Kind == protocol.KindSetAccountKeys && sender.RecoveryKey != (protocol.PublicKey{}) {
		hasKey = transaction.Key == sender.RecoveryKey
	}
	nonce, highest := transaction.Nonce, sender.Nonces.Highest
	return hasKey && m.blockTime <= transaction.ValidUntil && transaction.ValidUntil <= m.blockTime.Add(protocol.MaxValidity) &&
		nonce >= computeWindowStart(highest) && nonce <= highest+protocol.NonceWindow &&
		!slices.Contains(m.usedNonces[sender.Address], nonce)
}

func (m *model) appendReceipt(receipt protocol.Receipt) {
	if m.findAccount(receipt.Account) == nil {
		m.accounts = append(m.accounts, protocol.Account{Address: receipt.Account})
	}
	account := m.findAccount(receipt.Account)
	receipt.Sequence = account.EntryCount + 1
	receipt.PreviousHash = account.EntryHash
	receipt.Time = m.blockTime
	account.EntryCount, account.EntryHash = receipt.Sequence, protocol.HashValue(&receipt)
	account.Balance += uint64(receipt.ComputeBalanceChange())
	m.receipts = append(m.receipts, receipt)
}

func (m *model) useNonce(sender *protocol.Account, nonce uint64) {
	m.usedNonces[sender.Address] = append(slices.Clip(m.usedNonces[sender.Address]), nonce)
	previousStart := computeWindowStart(sender.Nonces.Highest)
	highest := max(nonce, sender.Nonces.Highest)
	sender.Nonces = protocol.Nonces{Highest: highest, Unused: m.listUnused(sender.Address, computeWindowStart(highest), highest)}
	if voided := m.listUnused(sender.Address, previousStart, computeWindowStart(highest)-1); voided != nil {
		m.appendReceipt(protocol.Receipt{Kind: protocol.ReceiptVoid, Account: sender.Address, Voided: voided})
	}
}

func (m *model) executeTransaction(transaction *protocol.Transaction) {
	sender := m.findAccount(transaction.Sender)
	m.useNonce(sender, transaction.Nonce)
	receipt := protocol.Receipt{
		Kind:          protocol.ReceiptDebit,
		Operation:     transaction.Kind,
		Account:       transaction.Sender,
		TransactionID: transaction.ID,
		Counterparty:  transaction.Recipient,
		Nonce:         transaction.Nonce,
		Amount:        transaction.Amount,
		Fee:           m.fee,
		Reference:     transaction.Payload,
	}
	switch {
	case transaction.Kind == protocol.KindSetAccountKeys:
		payload, _ := transaction.DecodePayload()
		keys := payload.(*protocol.AccountKeys)
		sender.Key, sender.RecoveryKey, receipt.Reference = keys.Key, keys.RecoveryKey, nil
	case sender.Balance < transaction.Amount+m.fee:
		receipt.Kind, receipt.Reason = protocol.ReceiptRejected, protocol.ReasonInsufficientFunds
	case transaction.Recipient.Shard != m.shard:
		receipt.OutboxIndex = m.outboxSize
		m.outboxSize++
	default:
		m.appendReceipt(receipt)
		receipt.Kind = protocol.ReceiptCredit
		receipt.Account = transaction.Recipient
		receipt.Counterparty = transaction.Sender
		receipt.Fee = 0
	}
	m.appendReceipt(receipt)
}

// executeBlock returns the model after a block, and the transactions that executed.
func (m *model) executeBlock(
	blockTime protocol.Timestamp, candidates []*protocol.Transaction,
) (next *model, executed []*protocol.Transaction) {
	next = new(*m)
	next.accounts = slices.Clone(m.accounts)
	next.usedNonces = maps.Clone(m.usedNonces)
	next.blockTime = blockTime
	next.receipts = []protocol.Receipt{}
	for _, transaction := range candidates {
		if next.canExecute(transaction) {
			next.executeTransaction(transaction)
			executed = append(executed, transaction)
		}
	}
	if fees := m.fee * uint64(len(executed)); fees > 0 {
		next.appendReceipt(protocol.Receipt{Kind: protocol.ReceiptFees, Account: m.unionAccount, Amount: fees})
	}
	return next, executed
}

func (m *model) computeTree() protocol.Tree {
	addressHashes, accountHashes := []protocol.Hash{{}}, []protocol.Hash{{}}
	for _, account := range m.accounts {
		addressHashes = append(addressHashes, protocol.HashValue(&account.Address))
		accountHashes = append(accountHashes, account.ComputeHash())
	}
	sorted := append(slices.SortedFunc(slices.Values(addressHashes), func(first, second protocol.Hash) int {
		return bytes.Compare(first[:], second[:])
	}), protocol.Hash{})
	var leaves []protocol.Hash
	for index, addressHash := range addressHashes {
		link := protocol.AccountLink{AddressHash: addressHash, NextHash: sorted[slices.Index(sorted, addressHash)+1]}
		leaves = append(leaves, protocol.HashChildren(protocol.HashValue(&link), accountHashes[index]))
	}
	return protocol.NewTree(leaves)
}
