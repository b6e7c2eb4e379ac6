package execution

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// windowLength is the number of its own receipts that a chainHasher encodes before it hashes them.
	windowLength = 512
	tableBits    = 11
	// goldenRatio spreads consecutive record indexes.
	goldenRatio = 0x9e3779b1
	// prefetchDistance is a number of receipts whose encoding takes longer than a read from another core's cache.
	prefetchDistance = 8
)

// chainHasher hashes the receipts of one partition of the accounts. Each receipt holds the hash of its account's previous one, and each
// payment key extends a second chain.
type chainHasher struct {
	publishedCount *atomic.Int64
	partition      uint32
	isStarted      atomic.Bool

	// mutex guards the remaining fields. The slices are those of the receiptLog, up to their capacity.
	mutex          sync.Mutex
	partitionCount uint32
	receipts       []protocol.Receipt
	owners         []receiptOwner
	leaves         []protocol.Hash
	hashedCount    int // The receipts below it are hashed, or of other partitions.

	// window holds positions in receipts. The job of each has the same index in receiptChains.
	window []uint32
	// previousIndexes holds the index in window of the same account's previous receipt, or -1.
	previousIndexes          [windowLength]int16
	accounts                 [1 << tableBits]windowAccount // A hash table.
	messages                 []byte
	receiptChains, keyChains digest.Chains
}

// windowAccount holds the indexes of an account's newest jobs, plus one. They are zero if it has none.
type windowAccount struct {
	index                uint32
	lastReceipt, lastKey uint16
}

// startHashing runs hashPublished on another goroutine, unless one has yet to begin.
func (h *chainHasher) startHashing() {
	if !h.isStarted.Swap(true) {
		go h.hashPublished()
	}
}

// hashPublished returns once the published receipts of the partition are hashed.
func (h *chainHasher) hashPublished() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStarted.Store(false)
	for end := int(h.publishedCount.Load()); h.partition < h.partitionCount && h.hashedCount < end; {
		h.fillWindow(end)
		h.encodeWindow()
		h.receiptChains.RunJobs()
		h.keyChains.RunJobs()
		h.storeHashes()
	}
}

// fillWindow takes the partition's next receipts below end.
func (h *chainHasher) fillWindow(end int) {
	window, count := slices.Grow(h.window[:0], windowLength)[:windowLength], 0
	for ; h.hashedCount < end && count < windowLength; h.hashedCount++ {
		hash := h.owners[h.hashedCount].index * goldenRatio
		window[count] = uint32(h.hashedCount)
		count += int(((hash<<tableBits>>16)*h.partitionCount>>16 ^ h.partition - 1) >> 31) // It adds 1 if both partitions are equal.
	}
	h.window = window[:count]
}

func (h *chainHasher) findAccount(index uint32) *windowAccount {
	for slot := index * goldenRatio >> (32 - tableBits); ; slot++ {
		if account := &h.accounts[slot%(1<<tableBits)]; account.lastReceipt == 0 || account.index == index {
			account.index = index
			return account
		}
	}
}

// encodeWindow adds the jobs of the window.
func (h *chainHasher) encodeWindow() {
	clear(h.accounts[:])
	h.receiptChains.Reset()
	h.keyChains.Reset()
	output := h.messages[:0]
	for windowIndex, position := range h.window {
		if h.partitionCount > 1 {
			h.prefetchReceipts(windowIndex)
		}
		receipt, owner := &h.receipts[position], h.owners[position]
		account, start := h.findAccount(owner.index), len(output)
		if account.lastReceipt == 0 {
			receipt.PreviousHash = owner.record.EntryHash
		}
		output = digest.AppendPadding(receipt.AppendEncoding(output), start)
		h.receiptChains.AddJob(digest.NewJob(output[start:], (*[32]byte)(&h.leaves[position])))
		if h.previousIndexes[windowIndex] = int16(account.lastReceipt) - 1; account.lastReceipt != 0 {
			h.receiptChains.LinkJobs(int(account.lastReceipt-1), (*[32]byte)(output[start+receipt.GetPreviousHashOffset():]))
		}
		if account.lastReceipt = uint16(windowIndex + 1); !receipt.PaymentKey.IsZero() {
			output = h.addKeyJob(output, account, &owner.record.PaymentKeys, &receipt.PaymentKey)
		}
	}
	h.messages = output
}

// prefetchReceipts prefetches what another core has written for later receipts than the one at windowIndex.
func (h *chainHasher) prefetchReceipts(windowIndex int) {
	last := len(h.window) - 1
	prefetch.Value(&h.receipts[h.window[min(windowIndex+2*prefetchDistance, last)]])
	position := h.window[min(windowIndex+prefetchDistance, last)]
	prefetch.Value(&h.owners[position].record.EntryHash)
	prefetch.Slice(h.receipts[position].Reference)
}

// addKeyJob appends the message that extends keys, the chain of account, by key. The last job of an account writes to keys.
func (h *chainHasher) addKeyJob(output []byte, account *windowAccount, keys *protocol.KeyChain, key *protocol.PaymentKey) []byte {
	start := len(output)
	output = digest.AppendPadding(keys.AppendLinkInput(output, key), start)
	index := h.keyChains.AddJob(digest.NewJob(output[start:], (*[32]byte)(&keys.Hash)))
	if account.lastKey != 0 {
		h.keyChains.LinkJobs(int(account.lastKey-1), (*[32]byte)(output[start+protocol.LinkHashOffset:]))
	}
	account.lastKey = uint16(index + 1)
	return output
}

// storeHashes copies the digests that have gone into messages, and sets the records' entry hashes.
func (h *chainHasher) storeHashes() {
	var hasSuccessor [windowLength]bool
	for windowIndex, position := range slices.Backward(h.window) {
		if !hasSuccessor[windowIndex] {
			h.owners[position].record.EntryHash = h.leaves[position]
		}
		if previous := h.previousIndexes[windowIndex]; previous >= 0 {
			hash := *h.receiptChains.GetDigest(int(previous))
			h.leaves[h.window[previous]], h.receipts[position].PreviousHash, hasSuccessor[previous] = hash, hash, true
		}
	}
}
