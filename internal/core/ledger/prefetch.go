package ledger

import (
	"runtime"

	"github.com/nalora/nalora/protocol"
)

// prefetchCount is the number of transactions or credits whose accounts are loaded together.
const prefetchCount = 32

// prefetcher loads the index slots and records of addresses into the processor's cache. An account
// lookup is two dependent cache misses; short loops over many accounts let the processor overlap them.
type prefetcher struct {
	accounts *accountTable
	hashes   [2 * prefetchCount]uint64
	count    int
}

func (p *prefetcher) addAddress(address *protocol.Address) {
	if address.Shard == p.accounts.shard {
		p.hashes[p.count] = p.accounts.index.hashKey(&address.KeyHash)
		p.count++
	}
}

func (p *prefetcher) loadAccounts() {
	// The first loop has no branch that depends on a loaded value, so no misprediction discards a load.
	var sum uint64
	for _, hash := range p.hashes[:p.count] {
		sum += p.accounts.index.getFirstSlot(hash)
	}
	runtime.KeepAlive(byte(sum))
	var indexes [len(p.hashes)]uint32
	for position, hash := range p.hashes[:p.count] {
		indexes[position] = p.accounts.index.guessRecord(hash)
	}
	p.accounts.prefetchRecords(indexes[:p.count])
}

func (e *execution) prefetchTransactions(transactions []*protocol.Transaction) {
	p := prefetcher{accounts: e.accounts}
	for _, transaction := range transactions {
		p.addAddress(&transaction.Sender)
		p.addAddress(&transaction.Recipient)
	}
	p.loadAccounts()
	keys, index := make([]recentKey, 0, prefetchCount), &e.accounts.index
	for _, transaction := range transactions {
		if !transaction.PaymentKey.IsZero() {
			keys = append(keys, recentKey{transaction.PaymentKey, index.guessRecord(index.hashKey(&transaction.Sender.KeyHash))})
		}
	}
	e.recentKeys.prefetchKeys(keys)
}

func (t *accountTable) prefetchCredits(entries []protocol.OutboxEntry) {
	p := prefetcher{accounts: t}
	for index := range entries {
		p.addAddress(&entries[index].Recipient)
	}
	p.loadAccounts()
}

// prefetchRecords reads the cache lines of each record. Go has no prefetch instruction.
func (s *recordStore) prefetchRecords(indexes []uint32) {
	var sum byte
	for _, index := range indexes {
		stored := s.getRecord(index)
		sum += stored.keyHash[0] + stored.entryHash[16] + stored.paymentKeys.Hash[8] + stored.blind[len(blind{})-1]
	}
	runtime.KeepAlive(sum)
}
