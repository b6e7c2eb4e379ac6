package resultcache

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

var sender = protocol.Address{KeyHash: [20]byte{1}}

func newDebit(nonce uint64) protocol.Receipt {
	return protocol.Receipt{Kind: protocol.ReceiptDebit, Account: sender, Nonce: nonce, Amount: nonce, Reference: []byte("invoice")}
}

func TestFindReturnsTheReceiptOfANonceAPaymentKeyOrAChannelEntry(t *testing.T) {
	keyed := newDebit(protocol.KeyedNonceBase + 1)
	keyed.PaymentKey = protocol.PaymentKey{7}
	localCredit := protocol.Receipt{Kind: protocol.ReceiptCredit, Counterparty: sender}
	remoteCredit := protocol.Receipt{Kind: protocol.ReceiptCredit, Counterparty: protocol.Address{Shard: 2}, OutboxIndex: 5}
	receipts, cache := []protocol.Receipt{newDebit(5), localCredit, keyed, remoteCredit}, New(1<<20)
	cache.Add(&protocol.Header{Height: 9}, receipts, nil)
	for key, index := range map[Key]uint64{
		NewTransactionKey(&sender, protocol.PaymentKey{}, 5): 0, NewTransactionKey(&sender, keyed.PaymentKey, 0): 2, NewCreditKey(2, 5): 3,
	} {
		match, isFound := cache.Find(key)
		require.True(t, isFound)
		require.Equal(t, receipts[index].AppendEncoding(nil), match.Receipt.AppendEncoding(nil))
		require.Equal(t, []uint64{9, 4, index}, []uint64{match.Block.Header.Height, match.Block.TreeSize, match.Index})
	}
	for _, key := range []Key{NewTransactionKey(&protocol.Address{}, protocol.PaymentKey{}, 5), NewCreditKey(0, 0), NewCreditKey(1, 5)} {
		_, isFound := cache.Find(key)
		require.False(t, isFound)
	}
}

func TestOldestBlocksExpireAtTheCapacity(t *testing.T) {
	const capacityBytes, blockCount, blockSize = 4 << 20, 1000, 100
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	cache := New(capacityBytes)
	isCached := func(nonce uint64) bool {
		_, isFound := cache.Find(NewTransactionKey(&sender, protocol.PaymentKey{}, nonce))
		return isFound
	}
	for height := range uint64(blockCount) {
		receipts := make([]protocol.Receipt, blockSize)
		for index := range receipts {
			receipts[index] = newDebit(1 + height*blockSize + uint64(index))
		}
		cache.Add(&protocol.Header{Height: height}, receipts, protocol.NewLeafReader(make([]protocol.Hash, 2*blockSize)))
		require.True(t, isCached(receipts[0].Nonce))
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Less(t, after.HeapAlloc-before.HeapAlloc, uint64(capacityBytes*5/4))
	require.False(t, isCached(1))
	require.True(t, isCached(blockCount*blockSize-capacityBytes/1000))
}
