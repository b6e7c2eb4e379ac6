package mempool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// batchLifetime frees the batches that no leader has, such as those of a gateway that died while sending.
	batchLifetime = 30 * time.Second
	// consumedIDCount is the minimum number of consumed IDs that the pool remembers. A batch that arrives
	// after its ID is forgotten is proposed again, and its transactions are skipped.
	consumedIDCount = 8192
)

// ErrFull means that a source has exceeded MaxGatewayTransactions, MaxGatewayBatches or MaxGatewayBytes.
var ErrFull = errors.New("source has too many unconsumed batches")

// Config holds the dependencies of a Pool.
type Config struct {
	Executor peer.Executor
	// VerifierCount is the number of signature checks that may run at once.
	VerifierCount int
}

type entry struct {
	id               protocol.Hash
	source           *source
	payload          []byte
	transactionCount int
	// transactions loses its invalid signatures when isVerified is set.
	transactions      []*protocol.Transaction
	isVerified        bool
	isRemoved         bool
	receivedAt        time.Time // An inventory renews it.
	verificationDueAt time.Time
}

// source is the queue of one gateway, or of one leader from which batches were fetched.
type source struct {
	id               peer.ID
	entries          []*entry
	transactionCount int
	byteCount        int
}

// canAdmit reports whether one more batch of transactionCount and byteCount stays within the limits of a source.
func (s *source) canAdmit(transactionCount, byteCount int) bool {
	return len(s.entries) < MaxGatewayBatches &&
		s.byteCount+byteCount <= MaxGatewayBytes &&
		s.transactionCount+transactionCount <= MaxGatewayTransactions
}

// Pool is the set of unconsumed batches. All methods run on the event loop.
type Pool struct {
	config             Config
	entries            map[protocol.Hash]*entry
	sources            []*source
	consumed           [2]map[protocol.Hash]struct{} // The current and the previous generation.
	unverified         []*entry
	activeVerifierJobs int
	isLagging          bool
}

// New returns an empty pool.
func New(config Config) *Pool {
	return &Pool{config: config, entries: map[protocol.Hash]*entry{}, consumed: [2]map[protocol.Hash]struct{}{{}, {}}}
}

// SetLagging declares whether the validator is downloading finalized blocks, which consume the older batches
// without using them. The pool then keeps the newest batches, and verifies them only on demand.
func (p *Pool) SetLagging(isLagging bool) { p.isLagging = isLagging }

// Add admits an encoded Batch from a gateway. It ignores a batch that is present or consumed.
func (p *Pool) Add(now time.Time, from peer.ID, payload []byte) error {
	return p.AddIf(now, from, payload, func(id protocol.Hash) bool { return !p.isConsumed(id) })
}

func (p *Pool) isConsumed(id protocol.Hash) bool {
	_, isRecent := p.consumed[0][id]
	_, isOld := p.consumed[1][id]
	return isRecent || isOld
}

// AddIf admits an encoded Batch, even a consumed one, if isAdmissible holds for its ID.
func (p *Pool) AddIf(now time.Time, from peer.ID, payload []byte, isAdmissible func(protocol.Hash) bool) error {
	if len(payload) > MaxBatchBytes {
		return fmt.Errorf("batch has %d bytes, the limit is %d", len(payload), MaxBatchBytes)
	}
	var batch Batch
	if err := codec.Decode(payload, &batch); err != nil {
		return err
	}
	id := batch.ComputeID()
	if p.entries[id] != nil || !isAdmissible(id) {
		return nil
	}
	queue := p.getSource(from)
	for !queue.canAdmit(len(batch.Transactions), len(payload)) {
		if !p.isLagging {
			return fmt.Errorf("%w: %d batches, %d transactions, %d bytes",
				ErrFull, len(queue.entries), queue.transactionCount, queue.byteCount)
		}
		p.removeEntry(queue.entries[0])
	}
	added := &entry{
		id:                id,
		source:            queue,
		payload:           payload,
		transactionCount:  len(batch.Transactions),
		transactions:      batch.Transactions,
		receivedAt:        now,
		verificationDueAt: now.Add(maxVerificationDelay),
	}
	queue.entries = append(queue.entries, added)
	queue.transactionCount += added.transactionCount
	queue.byteCount += len(payload)
	p.entries[id] = added
	p.unverified = append(p.unverified, added)
	return nil
}

func (p *Pool) getSource(id peer.ID) *source {
	for _, queue := range p.sources {
		if queue.id == id {
			return queue
		}
	}
	p.sources = append(p.sources, &source{id: id})
	return p.sources[len(p.sources)-1]
}

// Consume removes the batches that a finalized block lists.
func (p *Pool) Consume(ids []protocol.Hash) {
	for _, id := range ids {
		if len(p.consumed[0]) >= consumedIDCount {
			p.consumed = [2]map[protocol.Hash]struct{}{{}, p.consumed[0]}
		}
		p.consumed[0][id] = struct{}{}
		if consumed := p.entries[id]; consumed != nil {
			p.removeEntry(consumed)
		}
	}
}

func (p *Pool) removeEntry(removed *entry) {
	queue := removed.source
	index := slices.Index(queue.entries, removed)
	queue.entries = slices.Delete(queue.entries, index, index+1)
	queue.transactionCount -= removed.transactionCount
	queue.byteCount -= len(removed.payload)
	removed.isRemoved = true
	delete(p.entries, removed.id)
}

// Tick expires old batches and starts signature checks if enough are waiting. Calling it once after a group of Add calls
// lets their signatures share one check.
func (p *Pool) Tick(now time.Time) {
	for _, queue := range p.sources {
		for len(queue.entries) > 0 && now.Sub(queue.entries[0].receivedAt) > batchLifetime {
			p.removeEntry(queue.entries[0])
		}
	}
	p.sources = slices.DeleteFunc(p.sources, func(queue *source) bool { return len(queue.entries) == 0 })
	p.dropRemovedFromQueue()
	if !p.isLagging && p.isVerifierJobDue(now) {
		p.StartVerifiers()
	}
}

// GetPayload returns the encoding of the batch with id, or nil.
func (p *Pool) GetPayload(id protocol.Hash) []byte {
	if found := p.entries[id]; found != nil {
		return found.payload
	}
	return nil
}

// CountTransactions returns the number of transactions in the pool.
func (p *Pool) CountTransactions() (count int) {
	for _, queue := range p.sources {
		count += queue.transactionCount
	}
	return count
}
