package submission

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/resultcache"
)

// cachedProofCost estimates the CPU time of proving the receipts of one cached block.
const cachedProofCost = 5 * time.Microsecond

// resolveFromCache resolves the elements that accept a cached receipt, and returns the others. It reuses the memory of elements.
func (r *Request) resolveFromCache(ctx context.Context, elements []elementLookup) (remaining []elementLookup, _ error) {
	type hit struct {
		block     *resultcache.Block
		reference lookup.Reference
	}
	var hits []hit
	config := &r.service.config
	for _, element := range elements {
		if match, isFound := config.Cache.Find(element.cacheKey); isFound && element.checkResult(match.Receipt, nil) == nil {
			reference := lookup.Reference{ElementIndex: element.index, ReceiptIndex: match.Index, Receipt: match.Receipt}
			hits = append(hits, hit{match.Block, reference})
		}
	}
	slices.SortFunc(hits, func(left, right hit) int { return cmp.Compare(left.block.Header.Height, right.block.Header.Height) })
	tip := config.Finder.GetTip() // One certificate covers all blocks, so the client verifies only one.
	for len(hits) > 0 {
		source := hits[0].block
		block := lookup.BlockReferences{TreeSize: source.TreeSize, ReadNode: source.ReadNode}
		for ; len(hits) > 0 && hits[0].block == source; hits = hits[1:] {
			block.References = append(block.References, hits[0].reference)
		}
		var err error
		if block.Header, err = config.Finder.ProveKnownHeader(&source.Header, tip); err != nil {
			continue // The lookup in the receipt store reports it.
		}
		r.service.cachedResults.Add(float64(len(block.References)))
		if err := cmp.Or(httplimit.ChargeWork(ctx, cachedProofCost), r.addReferences(ctx, block)); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(elements, func(element elementLookup) bool { return r.isResolved[element.index] }), nil
}
