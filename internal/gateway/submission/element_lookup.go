package submission

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/resultcache"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
)

// The memory of an element that waits for the cold store, and of the goroutine of one whose lookup has started.
const (
	queuedLookupBytes  = 256
	startedLookupBytes = 8 << 10
)

// elementLookup resolves one element of a Request with a stored receipt.
type elementLookup struct {
	index    uint32
	height   uint64
	query    lookup.ReceiptQuery
	cacheKey resultcache.Key
	// checkResult takes the result of query, and returns nil if receipt resolves the element, or else the reason to refuse it.
	checkResult func(receipt *protocol.Receipt, err error) error
}

// coldElements are the elements of a Request that wait for the cold store.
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
func (r *Request) resolveLocally(ctx context.Context, elements []elementLookup, handleFailure failureHandler) error {
	for len(elements) > 0 {
		if err := r.service.config.Finder.RetryQueue.RunWork(ctx, func() error {
			elements = elements[r.resolveInTurn(ctx, elements, handleFailure):]
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// resolveInTurn returns the number of elements that it has handled with one Reader.
func (r *Request) resolveInTurn(ctx context.Context, elements []elementLookup, handleFailure failureHandler) (count int) {
	reader := r.service.config.Finder.Receipts.NewReader(elements[0].height)
	matches, positionsByHeight := make([]receiptstore.Match, len(elements)), map[uint64][]int{}
	for ; count < len(elements) && !reader.IsFull(); count++ {
		element := elements[count]
		match, err := element.query.FindMatch(reader)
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
			proven, err := r.service.config.Finder.ProveMatches(reader, blockMatches, indexes)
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
func (r *Request) refuseOrQueue(ctx context.Context, element elementLookup, err error, needsColdStore bool) {
	switch {
	case !needsColdStore:
		r.refuseElement(element.index, err)
	case r.options.SkipsArchive:
		r.refuseElement(element.index, apierror.ErrArchiveSkipped)
	case httplimit.ChargeMemory(ctx, queuedLookupBytes) != nil:
		r.refuseElement(element.index, apierror.ErrPending)
	default:
		r.cold.queued = append(r.cold.queued, element)
	}
}

// startColdLookups starts queued lookups, whose results addColdResults takes. They end with ctx.
func (r *Request) startColdLookups(ctx context.Context) {
	finder, cold, isBatch := r.service.config.Finder, &r.cold, len(r.isResolved) > 1
	for ; len(cold.queued) > 0 && cold.startedCount < lookup.MaxOwnerJobs; cold.queued = cold.queued[1:] {
		element := cold.queued[0]
		if httplimit.ChargeMemory(ctx, startedLookupBytes) != nil {
			r.refuseElement(element.index, apierror.ErrPending)
			continue
		}
		if cold.startedCount++; cold.results == nil {
			cold.results = make(chan coldResult, lookup.MaxOwnerJobs)
		}
		go func(results chan<- coldResult) {
			defer r.source.Signal()
			proven, err := finder.NewReceiptRead(element.height, element.query).RunCold(ctx, finder, isBatch)
			if errors.Is(err, workqueue.ErrBusy) || httplimit.ChargeMemory(ctx, cap(proven.Proof)) != nil {
				results <- coldResult{index: element.index, err: apierror.ErrPending} // The element may have executed.
			} else {
				results <- coldResult{index: element.index, proof: proven.Proof, err: element.checkResult(&proven.Receipt, err)}
			}
		}(cold.results)
	}
}

func (r *Request) addColdResults(ctx context.Context) error {
	for len(r.cold.results) > 0 {
		result := <-r.cold.results
		httplimit.RefundMemory(ctx, startedLookupBytes+cap(result.proof))
		if r.cold.startedCount--; ctx.Err() != nil {
			return ctx.Err()
		} else if result.err != nil {
			r.refuseElement(result.index, result.err)
		} else {
			r.addResult(ctx, &api.ProvenReceipts{
				ReceiptProof: result.proof, Indexes: []uint32{result.index}, ReceiptPositions: []uint32{0},
			})
		}
	}
	return nil
}
