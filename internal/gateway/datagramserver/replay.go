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

// recordPacket reports whether the filter already had packet, which must be an authentic request.
func (f *replayFilter) recordPacket(packet []byte) (isReplay bool) {
	hash := maphash.Bytes(f.seed, packet[len(packet)-tagBytes:])
	return f.slots[hash%replaySlotCount].Swap(hash) == hash
}
