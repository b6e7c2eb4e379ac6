package coldstore

import (
	"math"
	"slices"
)

// HasBlockAbove implements chain.Archive. It uses a catalog of its own, since that of the archive keeps the names of deleted objects.
func (a *Archive) HasBlockAbove(height uint64) (bool, error) {
	listed := newCatalog(a.blocks.prefix)
	err := a.refreshCatalog(listed, height+1)
	segments, _ := listed.listSegments(math.MaxUint64)
	return slices.ContainsFunc(segments, func(heights segment) bool { return heights.End > height+1 }), err
}
