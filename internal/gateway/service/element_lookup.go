package service

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
)

// The memory of an element that waits for the cold store, and of the goroutine of one whose lookup has started.
const (
	queuedLookupBytes  = 256
	startedLookupBytes = 8 << 10
)

var errArchiveSkipped = errors.New("the response needs the archive, and the request has skip_archive")

// elementLookup resolves one element of a replyStream with a stored receipt.
type elementLookup struct {
	index  uint32
	height uint64
	query  receiptQuery
	// checkResult takes the result of query, and returns nil if receipt resolves the element, or else the reason to refuse it.
	checkResult func(receipt *protocol.Receipt, err error) error
}

// coldElements are the elements of a replyStream that wait for the cold store.
type coldElements struct {
	queued       []elementLookup
	startedCount int
	results      chan coldResult // Nil before the first lookup. It has room for each started one.
}

type coldResult struct {
	index uint32
	proof []byte
	err   error
}

// failureHandler receives an element that the gateway's own receipts have not resolved.
type failureHandler func(ctx context.Context, element elementLookup, err error, needsColdStore bool)

// resolveLocally looks elements up in the gateway's own receipts. They must have the same height. A receipt is held only during
// the turn that proves it.
func (r *replyStream) resolveLocally(ctx context.Context, elements []elementLookup, handleFailure failureHandler) error {
	for len(elements) > 0 {
		if err := r.service.retryQueue.runWork(ctx, func() error {
			elements = elements[r.resolveInTurn(ctx, elements, handleFailure):]
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// resolveInTurn returns the number of elements that it has handled with one Reader.
func (r *replyStream) resolveInTurn(ctx context.Context, elements []elementLookup, handleFailure failureHandler) (count int) {
	reader := r.service.config.Receipts.NewReader(elements[0].height)
	matches, positionsByHeight := make([]receiptstore.Match, len(elements)), map[uint64][]int{}
	for ; count < len(elements) && !reader.IsFull(); count++ {
		element := elements[count]
		match, err := element.query.findMatch(reader)
		if err = element.checkResult(match.Receipt, err); err != nil {
			handleFailure(ctx, element, err, reader.NeedsColdStore(err))
		} else {
			matches[count], positionsByHeight[match.Height] = match, append(positionsByHeight[match.Height], count)
		}
	}
	for _, height := range slices.Sorted(maps.Keys(positionsByHeight)) {
		for positions := range slices.Chunk(positionsByHeight[height], r.getMaxProofElements()) {
			indexes, blockMatches := make([]uint32, len(positions)), make([]receiptstore.Match, len(positions))
			for offset, position := range positions {
				indexes[offset], blockMatches[offset] = elements[position].index, matches[position]
			}
			proven, err := r.service.proveMatches(reader, blockMatches, indexes)
			if err == nil {
				r.addResult(ctx, proven)
				continue
			}
			for _, position := range positions {
				handleFailure(ctx, elements[position], err, reader.NeedsColdStore(err))
			}
		}
	}
	return count
}

// refuseOrQueue is the failureHandler of an element's last local lookup.
func (r *replyStream) refuseOrQueue(ctx context.Context, element elementLookup, err error, needsColdStore bool) {
	switch {
	case !needsColdStore:
		r.refuseElement(element.index, err)
	case r.skipsArchive:
		r.refuseElement(element.index, errArchiveSkipped)
	case httplimit.ChargeMemory(ctx, queuedLookupBytes) != nil:
		r.refuseElement(element.index, errPending)
	default:
		r.cold.queued = append(r.cold.queued, element)
	}
}

// startColdLookups starts queued lookups, whose results the owner of the stream passes to sendColdResult. They end with ctx.
func (r *replyStream) startColdLookups(ctx context.Context) {
	s, cold, isBatch := r.service, &r.cold, len(r.isResolved) > 1
	for ; len(cold.queued) > 0 && cold.startedCount < maxOwnerJobs; cold.queued = cold.queued[1:] {
		element := cold.queued[0]
		if httplimit.ChargeMemory(ctx, startedLookupBytes) != nil {
			r.refuseElement(element.index, errPending)
			continue
		}
		if cold.startedCount++; cold.results == nil {
			cold.results = make(chan coldResult, maxOwnerJobs)
		}
		go func(results chan<- coldResult) {
			proven, err := s.newReceiptLookup(element.height, element.query).runCold(ctx, s, isBatch)
			if errors.Is(err, errQueueBusy) || httplimit.ChargeMemory(ctx, cap(proven.proof)) != nil {
				results <- coldResult{index: element.index, err: errPending} // The element may have executed.
			} else {
				results <- coldResult{index: element.index, proof: proven.proof, err: element.checkResult(&proven.receipt, err)}
			}
		}(cold.results)
	}
}

func (r *replyStream) sendColdResult(ctx context.Context, result coldResult) error {
	httplimit.RefundMemory(ctx, startedLookupBytes+cap(result.proof))
	if r.cold.startedCount--; ctx.Err() != nil {
		return ctx.Err()
	} else if result.err != nil {
		r.refuseElement(result.index, result.err)
	} else {
		r.addResult(ctx, &api.ProvenReceipts{ReceiptProof: result.proof, Indexes: []uint32{result.index}, ReceiptPositions: []uint32{0}})
	}
	r.startColdLookups(ctx)
	return r.flushResponses(ctx)
}
