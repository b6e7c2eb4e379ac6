package datagramserver

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	replaySlotCount = 1 << 16
	// tagBytes end a request, and authenticate all its other bytes.
	tagBytes = 16
)

// replayFilter remembers recent requests, so that an observer cannot spend the share of a ticket's origin with copies of one. A
// copy passes once after another request has taken its slot. The seed is secret, so a sender cannot choose that slot.
type replayFilter struct {
	seed  maphash.Seed
	slots [replaySlotCount]atomic.Uint64
}

// recordTag reports whether the filter already had tag, which must be that of an authentic request.
func (f *replayFilter) recordTag(tag [tagBytes]byte) (isReplay bool) {
	hash := maphash.Comparable(f.seed, tag)
	return f.slots[hash%replaySlotCount].Swap(hash) == hash
}
