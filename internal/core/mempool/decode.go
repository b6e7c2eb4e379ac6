package mempool

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// minBackgroundBytes is the length from which decoding a batch costs the event loop more than handing it to another core.
	minBackgroundBytes = 32 << 10
	// maxDecodingBatches bounds the batches of one gateway that wait for another core. Beyond it the loop decodes the oldest.
	maxDecodingBatches = 16
)

// payloadPool holds the copies that startDecoding makes.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// decodingBatch is a gateway's batch that has arrived and is not admitted yet.
type decodingBatch struct {
	// getEntry decodes the batch once. The loop can call it early, and then does that work or waits for it.
	getEntry  func() (*entry, error)
	isDecoded bool
}

func decodeBatch(payload []byte, storage *protocol.TransactionStorage) (*Batch, error) {
	if len(payload) > MaxBatchBytes {
		return nil, fmt.Errorf("%w: it has %d bytes, the limit is %d", ErrInvalidBatch, len(payload), MaxBatchBytes)
	}
	batch := &Batch{storage: storage}
	if err := codec.Decode(payload, batch); err != nil {
		return nil, err
	}
	if size := batch.ComputeSize(); size > MaxBatchBytes {
		return nil, fmt.Errorf("%w: it unpacks to %d bytes, the limit is %d", ErrInvalidBatch, size, MaxBatchBytes)
	}
	if work := ComputeWork(batch.Transactions); work > MaxBatchCost {
		return nil, fmt.Errorf("%w: it has a cost of %d, the limit is %d", ErrInvalidBatch, work, MaxBatchCost)
	}
	if len(batch.Transactions) == 0 {
		return nil, fmt.Errorf("%w: it has no transaction", ErrInvalidBatch)
	}
	return batch, nil
}

// decodeEntry reads no state, so it can run off the event loop.
func decodeEntry(payload []byte, storage *protocol.TransactionStorage) (*entry, error) {
	batch, err := decodeBatch(payload, storage)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(batch.Transactions, func(decoded *protocol.Transaction) bool { return decoded.Kind != protocol.KindTransfer }) {
		storage = nil // The state can keep a part of an operation's payload.
	}
	return &entry{
		id: batch.ComputeID(), salt: batch.Salt, transactions: batch.Transactions, hints: batch.Hints, size: batch.ComputeSize(),
		workload: measureWorkload(batch.Transactions), isInline: batch.IsInline, storage: storage,
	}, nil
}

// shouldDecodeInBackground also holds for a small batch behind a large one, for which the loop would otherwise wait.
func (p *Pool) shouldDecodeInBackground(queue *source, payload []byte) bool {
	return p.config.VerifierCount > 1 && (len(payload) >= minBackgroundBytes || len(queue.decoding) > 0) && len(payload) <= MaxBatchBytes
}

// startDecoding decodes a copy of payload off the event loop. The batches of queue are admitted in the order of their arrival.
func (p *Pool) startDecoding(now time.Time, queue *source, payload []byte) {
	if len(queue.decoding) == maxDecodingBatches {
		p.admitOldestDecoding(now, queue)
	}
	copied, storage := payloadPool.Get().(*[]byte), p.recycler.takeStorage(len(payload))
	*copied = append((*copied)[:0], payload...)
	started := &decodingBatch{getEntry: sync.OnceValues(func() (*entry, error) {
		defer payloadPool.Put(copied)
		return decodeEntry(*copied, storage)
	})}
	queue.decoding = append(queue.decoding, started)
	p.config.Executor.Go(func() { _, _ = started.getEntry() }, func(now time.Time) {
		started.isDecoded = true
		for len(queue.decoding) > 0 && queue.decoding[0].isDecoded {
			p.admitOldestDecoding(now, queue)
		}
	})
}

// finishDecoding admits all batches that have arrived for queue.
func (p *Pool) finishDecoding(now time.Time, queue *source) {
	for len(queue.decoding) > 0 {
		p.admitOldestDecoding(now, queue)
	}
}

// decodeRequired admits the gateways' batches in turns, until the pool has all of ids or no batch is left to decode.
func (p *Pool) decodeRequired(now time.Time, ids []protocol.Hash) {
	for range maxDecodingBatches {
		for _, queue := range p.sources {
			if len(queue.decoding) > 0 && slices.ContainsFunc(ids, func(id protocol.Hash) bool { return p.entries[id] == nil }) {
				p.admitOldestDecoding(now, queue)
			}
		}
	}
}

func (p *Pool) admitOldestDecoding(now time.Time, queue *source) {
	oldest := queue.decoding[0]
	queue.decoding = slices.Delete(queue.decoding, 0, 1)
	p.addGatewayBatch(now, queue, oldest.getEntry)
}

func (p *Pool) addGatewayBatch(now time.Time, queue *source, getEntry func() (*entry, error)) {
	err := p.addBatch(now, queue, getEntry, func(id protocol.Hash) bool { return !p.isConsumed(id) })
	queue.unreportedErr = cmp.Or(queue.unreportedErr, err)
}
