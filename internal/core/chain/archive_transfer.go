package chain

import (
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// SnapshotExport reads a whole snapshot of the committed state, as a node with an empty disk would download it.
type SnapshotExport struct {
	Header     protocol.Header // Set by the first ReadParts.
	IsComplete bool

	chain  *Chain
	next   PartID
	layout snapshotLayout
}

// BeginExport takes no snapshot before ReadParts. A chain has one export at a time.
func (c *Chain) BeginExport() *SnapshotExport {
	return &SnapshotExport{chain: c, next: PartID{Kind: PartHeader, Height: 1}}
}

// ReadParts passes the next parts to done. The snapshot expires after snapshotIdleTimeout without a call.
func (e *SnapshotExport) ReadParts(now time.Time, done func(parts PartList, err error)) {
	var requester peer.ID // No node has the key zero.
	request := PartRequest{PartID: e.next, MinBytes: e.chain.config.Limits.SnapshotResponseBytes}
	for _, served := range e.chain.served {
		if request.Kind == PartHeader { // An earlier export may have failed.
			delete(served.requests, requester)
		}
	}
	var snapshot *servedSnapshot
	e.chain.ServeParts(now, requester, request, func(_ time.Time, parts PartList, err error) {
		if err == nil && request.Kind == PartHeader { // The job has counted the chunks, which visits every span.
			e.Header, e.layout = snapshot.Tip.Header, snapshot.getLayout()
		}
		for range parts {
			var hasNext bool
			e.next, hasNext = e.layout.findNextPart(e.next)
			e.IsComplete = !hasNext
		}
		done(parts, err)
	})
	for _, served := range e.chain.served {
		if _, isUsed := served.requests[requester]; isUsed {
			snapshot = served
		}
	}
}

// RestoreHashes runs blockstore.Store.StoreAncestorHashes off the loop, and then calls done. The next Sync makes the result durable.
func (c *Chain) RestoreHashes(gap blockstore.Gap, readAncestors blockstore.AncestorReader, done func(err error)) {
	c.startJob(func() error { return c.store.StoreAncestorHashes(gap, readAncestors) }, func(_ time.Time, err error) {
		if err == nil {
			c.advanceGap(blockstore.Gap{NextHash: gap.End, End: gap.End}, 0)
			c.updateManifest(true, func(next *manifest) { next.requiredRevision = next.revision })
		}
		done(err)
	})
}
