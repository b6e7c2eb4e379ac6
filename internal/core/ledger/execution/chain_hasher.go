package execution

import (
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// windowLength is the number of its own receipts that a chainHasher links by account before it hashes them.
	windowLength  = segmentLength
	lastTableBits = 12
	// goldenRatio spreads consecutive record indexes.
	goldenRatio = 0x9e3779b1
)

// chainHasher hashes the receipts of one partition of the accounts. Each receipt needs the hash of its account's previous one, so it
// hashes the oldest receipts of many accounts together.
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

	// window holds positions in receipts. The next three fields hold indexes into it, plus one in successors and lastTable.
	window     []uint32
	firsts     []uint16 // The oldest receipt of each account.
	successors [windowLength]uint16
	lastTable  [1 << lastTableBits]uint16 // A hash table of each account's newest receipt.
}

// activeChain is an account whose receipt at windowIndex is hashed next. It holds the account's hashes meanwhile, because execution
// keeps writing to the cache lines of a busy record.
type activeChain struct {
	windowIndex uint16
	entryHash   protocol.Hash
	keys        protocol.KeyChain // Without its count.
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
		h.hashWindow()
	}
}

// fillWindow takes the partition's next receipts below end.
func (h *chainHasher) fillWindow(end int) {
	h.window, h.firsts = h.window[:0], h.firsts[:0]
	clear(h.lastTable[:])
	for ; h.hashedCount < end && len(h.window) < windowLength; h.hashedCount++ {
		accountIndex := h.owners[h.hashedCount].index
		hash := accountIndex * goldenRatio
		if (hash<<lastTableBits>>16)*h.partitionCount>>16 != h.partition {
			continue
		}
		windowIndex, slot := uint16(len(h.window)), hash>>(32-lastTableBits)
		for h.lastTable[slot] != 0 && h.owners[h.window[h.lastTable[slot]-1]].index != accountIndex {
			slot = (slot + 1) % (1 << lastTableBits)
		}
		if last := h.lastTable[slot]; last != 0 {
			h.successors[last-1] = windowIndex + 1
		} else {
			h.firsts = append(h.firsts, windowIndex)
		}
		h.window, h.successors[windowIndex], h.lastTable[slot] = append(h.window, uint32(h.hashedCount)), 0, windowIndex+1
	}
}

func (h *chainHasher) hashWindow() {
	chains := make([]activeChain, 0, digest.BatchSize)
	for firsts := h.firsts; len(firsts)+len(chains) > 0; chains = h.hashReceipts(chains) {
		added := firsts[:min(len(firsts), cap(chains)-len(chains))]
		for _, windowIndex := range added {
			if h.partitionCount > 1 {
				prefetch.Value(&h.receipts[h.window[windowIndex]])
			}
			prefetch.Value(h.owners[h.window[windowIndex]].record)
			prefetch.Slice(h.receipts[h.window[windowIndex]].Reference)
		}
		for _, windowIndex := range added {
			record := h.owners[h.window[windowIndex]].record
			chains = chains[:len(chains)+1]
			chain := &chains[len(chains)-1]
			chain.windowIndex, chain.entryHash = windowIndex, record.EntryHash
			chain.keys.Hash = record.PaymentKeys.Hash
		}
		firsts = firsts[len(added):]
	}
}

// hashReceipts hashes the next receipt of each of chains, and returns those that have another.
func (h *chainHasher) hashReceipts(chains []activeChain) (remaining []activeChain) {
	var hashes [digest.BatchSize]protocol.Hash
	h.extendKeyChains(chains, &hashes)
	protocol.HashMessages(hashes[:len(chains)], func(output []byte, position int) []byte {
		receipt := &h.receipts[h.window[chains[position].windowIndex]]
		receipt.PreviousHash = chains[position].entryHash
		return receipt.AppendEncoding(output)
	})
	remaining = chains[:0]
	for position := range chains {
		chain := &chains[position]
		receiptIndex := h.window[chain.windowIndex]
		h.leaves[receiptIndex] = hashes[position]
		if successor := h.successors[chain.windowIndex]; successor != 0 {
			remaining = append(remaining, activeChain{successor - 1, hashes[position], chain.keys})
		} else {
			record := h.owners[receiptIndex].record
			record.EntryHash = hashes[position]
			record.PaymentKeys.Hash = chain.keys.Hash
		}
	}
	return remaining
}

// extendKeyChains appends the payment key of each next receipt that has one to its account's chain.
func (h *chainHasher) extendKeyChains(chains []activeChain, hashes *[digest.BatchSize]protocol.Hash) {
	getKey := func(position uint8) *protocol.PaymentKey {
		return &h.receipts[h.window[chains[position].windowIndex]].PaymentKey
	}
	keyed := make([]uint8, 0, digest.BatchSize)
	for position := range uint8(len(chains)) {
		if !getKey(position).IsZero() {
			keyed = append(keyed, position)
		}
	}
	protocol.HashMessages(hashes[:len(keyed)], func(output []byte, index int) []byte {
		return chains[keyed[index]].keys.AppendLinkInput(output, getKey(keyed[index]))
	})
	for index, position := range keyed {
		chains[position].keys.Hash = hashes[index]
	}
}
