package ledger_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// model is a naive ledger for transfers, cancellations, imports, key changes and modelControls. It stores every used nonce and payment
// key, copies itself for every block, and rebuilds the state tree from nothing.
type model struct {
	shard        protocol.ShardID
	fee          uint64
	unionAccount protocol.Address
	accounts     []protocol.Account // In creation order. Nonces is derived from usedNonces.
	usedNonces   map[protocol.Address][]uint64
	outboxSize   uint64
	// usedKeys holds every payment key in the order of execution. The last keyCapacity before a block are remembered.
	usedKeys       []modelKey
	keyCapacity    int
	forgottenCount int
	layout         protocol.StateLayout
	secret         protocol.Hash
	blinds         map[int]protocol.Hash // By record index.

	blockTime protocol.Timestamp
	receipts  []protocol.Receipt
	modelControls
	modelAuthorizations
}

type modelKey struct {
	account protocol.Address
	key     protocol.PaymentKey
}

func newModel(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.Allocations) *model {
	m := &model{
		shard:         shard,
		modelControls: modelControls{genesis: genesis},
		fee:           genesis.Parameters.Fee,
		unionAccount:  genesis.Shards[shard].UnionAccount,
		usedNonces:    map[protocol.Address][]uint64{},
		keyCapacity:   int(genesis.RecentKeys), blinds: map[int]protocol.Hash{},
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
	if transaction.UsesAuthorizations() && m.layout != protocol.LayoutSplit {
		return false
	} else if transaction.Kind == protocol.KindCapture {
		return m.canCapture(transaction)
	}
	sender := m.findAccount(transaction.Sender)
	if sender == nil || sender.Balance < m.computeFee(transaction) || m.isBlockedByControls(transaction) ||
		(transaction.HasMaxFee && (m.layout == protocol.LayoutPlain || transaction.MaxFee < m.computeFee(transaction))) ||
		(transaction.Kind.HasReference() && (transaction.Amount == 0 || transaction.Amount > protocol.MaxAmount)) {
		return false
	}
	hasKey := sender.HasKey(transaction.Key)
	if transaction.Kind == protocol.KindSetAccountKeys && sender.RecoveryKey != (protocol.PublicKey{}) {
		hasKey = transaction.Key == sender.RecoveryKey
	}
	return hasKey && m.blockTime <= transaction.ValidUntil && transaction.ValidUntil <= m.blockTime.Add(protocol.MaxValidity) &&
		m.isUnused(sender, transaction)
}

// listKeys returns the payment keys of address among usedKeys.
func listKeys(usedKeys []modelKey, address protocol.Address) (keys []protocol.PaymentKey) {
	for _, used := range usedKeys {
		if used.account == address {
			keys = append(keys, used.key)
		}
	}
	return keys
}

func (m *model) isUnused(sender *protocol.Account, transaction *protocol.Transaction) bool {
	if transaction.PaymentKey.IsZero() {
		nonce, highest := transaction.Nonce, sender.Nonces.Highest
		return nonce >= computeWindowStart(highest) && nonce <= highest+protocol.NonceWindow &&
			!slices.Contains(m.usedNonces[sender.Address], nonce)
	}
	forgottenCount := uint64(len(listKeys(m.usedKeys[:m.forgottenCount], sender.Address)))
	return forgottenCount <= transaction.KeyPoint && transaction.KeyPoint <= sender.PaymentKeys.Count &&
		!slices.Contains(m.usedKeys[m.forgottenCount:], modelKey{sender.Address, transaction.PaymentKey})
}

func (m *model) computeFee(transaction *protocol.Transaction) uint64 {
	if transaction.Kind == protocol.KindCapture {
		return m.fee * uint64(len(decodeCapture(transaction).Legs))
	}
	sender := m.findAccount(transaction.Sender)
	if keyCount := sender.PaymentKeys.Count; transaction.Kind == protocol.KindImport && keyCount < sender.EntryCount-keyCount {
		return 0
	}
	return m.fee
}

func (m *model) createAccount(address protocol.Address) {
	if m.findAccount(address) == nil {
		m.accounts = append(m.accounts, protocol.Account{Address: address})
	}
}

func (m *model) appendReceipt(receipt protocol.Receipt) {
	m.createAccount(receipt.Account)
	account := m.findAccount(receipt.Account)
	receipt.Sequence = account.EntryCount + 1
	receipt.PreviousHash = account.EntryHash
	receipt.Time = m.blockTime
	account.EntryCount, account.EntryHash = receipt.Sequence, protocol.HashValue(&receipt)
	account.Balance += uint64(receipt.ComputeBalanceChange())
	m.receipts = append(m.receipts, receipt)
	m.recordSpending(&receipt)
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
	if transaction.Kind == protocol.KindCapture {
		m.executeCapture(transaction)
		return
	}
	sender := m.findAccount(transaction.Sender)
	fee, nonce := m.computeFee(transaction), transaction.Nonce
	if transaction.PaymentKey.IsZero() {
		m.useNonce(sender, nonce)
	} else {
		m.usedKeys = append(slices.Clip(m.usedKeys), modelKey{sender.Address, transaction.PaymentKey})
		sender.PaymentKeys = protocol.KeyChain{}.Extend(listKeys(m.usedKeys, sender.Address)...)
		nonce = protocol.KeyedNonceBase + sender.PaymentKeys.Count
	}
	receipt := newModelDebit(transaction, nonce, fee)
	receipt.Reason = m.findRejection(&transaction.TransactionContent, fee)
	if m.exceedsLimit(sender.Address, fee+transaction.GetDebitAmount()) {
		receipt.Reason = protocol.ReasonDailyLimit
	}
	if receipt.Reason == protocol.ReasonNone {
		m.executeContent(transaction, receipt)
	} else {
		receipt.Kind = protocol.ReceiptRejected
		m.appendReceipt(receipt)
	}
}

func newModelDebit(transaction *protocol.Transaction, nonce, fee uint64) protocol.Receipt {
	receipt := protocol.Receipt{
		Kind:          protocol.ReceiptDebit,
		Operation:     transaction.Kind,
		Account:       transaction.Sender,
		TransactionID: transaction.ID,
		Counterparty:  transaction.Recipient,
		Nonce:         nonce,
		PaymentKey:    transaction.PaymentKey,
		Amount:        transaction.Amount,
		Fee:           fee,
	}
	if transaction.Kind.HasReference() {
		receipt.Reference = transaction.Payload
	}
	if terms := new(protocol.AuthorizationTerms); transaction.Kind == protocol.KindAuthorize && codec.Decode(transaction.Payload,
		terms) == nil {
		if receipt.Reference, terms.ExpiresAt = terms.Reference, 0; !transaction.PaymentKey.IsZero() {
			digest := sha256.Sum256(append([]byte("NTD\x01"), codec.Encode(terms)...))
			receipt.ImportedNonce = binary.BigEndian.Uint64(digest[:])
		}
	}
	return receipt
}

// executeContent appends the receipts of a successful transaction or order.
func (m *model) executeContent(transaction *protocol.Transaction, receipt protocol.Receipt) {
	switch {
	case transaction.Kind == protocol.KindCancel:
		receipt.Kind = protocol.ReceiptCancelled
	case transaction.Kind == protocol.KindImport:
		receipt.Kind, receipt.ImportedNonce = protocol.ReceiptImported, transaction.Nonce
	case transaction.Kind != protocol.KindTransfer:
		m.executeOperation(transaction, receipt)
		return
	case transaction.Recipient.Shard != m.shard:
		receipt.OutboxIndex = m.outboxSize
		m.outboxSize++
	default:
		m.appendReceipt(receipt)
		receipt.Kind = protocol.ReceiptCredit
		receipt.Account = transaction.Recipient
		receipt.Counterparty = transaction.Sender
		receipt.Fee, receipt.PaymentKey = 0, protocol.PaymentKey{}
	}
	m.appendReceipt(receipt)
}

// executeBlock returns the model after a block, and the transactions that executed.
func (m *model) executeBlock(blockTime protocol.Timestamp, candidates *protocol.Body) (next *model, executed []*protocol.Transaction) {
	next = new(*m)
	next.accounts = slices.Clone(m.accounts)
	next.usedNonces = maps.Clone(m.usedNonces)
	next.blockTime = blockTime
	next.receipts = []protocol.Receipt{}
	next.blinds = maps.Clone(m.blinds)
	next.authorizations, next.attachedAddresses = slices.Clone(m.authorizations), nil
	if next.layout = candidates.Version.GetRules().Layout; m.layout == protocol.LayoutPlain && next.layout != protocol.LayoutPlain {
		next.migrate()
	}
	var fees uint64
	secretInput := append([]byte("NLS\x01"), next.secret[:]...)
	for _, transaction := range candidates.Transactions {
		if next.canExecute(transaction) {
			fees += next.computeFee(transaction)
			secretInput = append(secretInput, transaction.ID[:]...)
			next.executeTransaction(transaction)
			executed = append(executed, transaction)
		}
	}
	next.expireAuthorizations()
	if next.copyFreezes(); fees > 0 {
		next.appendReceipt(protocol.Receipt{Kind: protocol.ReceiptFees, Account: m.unionAccount, Amount: fees})
	}
	next.forgottenCount = max(0, len(next.usedKeys)-next.keyCapacity)
	next.secret = sha256.Sum256(secretInput)
	for index, account := range next.accounts {
		if slices.ContainsFunc(next.receipts, func(receipt protocol.Receipt) bool { return receipt.Account == account.Address }) ||
			slices.Contains(next.attachedAddresses, account.Address) {
			next.deriveBlind(1 + index)
		}
	}
	return next, executed
}

func (m *model) migrate() {
	var c codec.Codec
	c.Fixed([]byte("NLF\x01"))
	for _, account := range m.accounts {
		c.Reset(account.AppendHashInput(c.Buffer(), new(account.Nonces.Unused.ComputeHash())))
	}
	m.secret = sha256.Sum256(c.Buffer())
	for index := range 1 + len(m.accounts) {
		m.deriveBlind(index)
	}
}

func (m *model) deriveBlind(index int) {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("NLB\x01"), m.secret[:]...), uint64(index)))
	m.blinds[index] = protocol.Hash(slices.Concat(make([]byte, 16), []byte{1}, hash[:15]))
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
	headHash := protocol.HashValue(&protocol.Address{Shard: m.shard})
	for index, addressHash := range addressHashes {
		link := protocol.AccountLink{AddressHash: addressHash, NextHash: sorted[slices.Index(sorted, addressHash)+1]}
		if m.layout == protocol.LayoutPlain {
			leaves = append(leaves, protocol.HashChildren(protocol.HashValue(&link), accountHashes[index]))
			continue
		}
		blinded := protocol.AccountLink{AddressHash: cmp.Or(addressHash, headHash), NextHash: m.blinds[index]}
		blinded.NextHash[16] = 1 // The record of a bank reference has no receipt, so its blind is zero.
		leaves = append(leaves, protocol.HashChildren(protocol.HashValue(&blinded), accountHashes[index]),
			protocol.HashChildren(protocol.HashValue(&link), protocol.Hash{}))
	}
	if m.layout == protocol.LayoutSplit {
		split := make([]protocol.Hash, 1<<bits.Len(uint(len(m.accounts))))
		for index := range addressHashes {
			split[index] = leaves[2*index+1]
			split = append(split, leaves[2*index])
		}
		leaves = split
	}
	return protocol.NewTree(leaves)
}
