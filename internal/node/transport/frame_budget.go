package transport

import (
	"errors"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/peer"
)

// ErrFrameBudget closes a connection whose peer holds the most bytes of a full frameBudget.
var ErrFrameBudget = errors.New("the memory for large frames is full, and this peer holds the most of it")

// frameBudget bounds the payloads above maxUnbudgetedFrameBytes that links are reading or delivering. It never blocks, because a peer
// that sends slowly would then delay the others. The zero value is empty.
type frameBudget struct {
	mutex        sync.Mutex
	reservations []reservation // Oldest first, and at most one per link.
}

type reservation struct {
	link      *link
	byteCount int
}

// reserveBytes adds a reservation for added. While the sum exceeds maxBudgetedFrameBytes, it cancels the link with the newest
// reservation of the peers that hold the most. It returns ErrFrameBudget if that is added.
func (b *frameBudget) reserveBytes(added *link, byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservations = append(b.reservations, reservation{added, byteCount})
	for {
		totalBytes, largestBytes, peerBytes := 0, 0, map[peer.ID]int{}
		for _, held := range b.reservations {
			totalBytes += held.byteCount
			peerBytes[held.link.key.id] += held.byteCount
			largestBytes = max(largestBytes, peerBytes[held.link.key.id])
		}
		if totalBytes <= maxBudgetedFrameBytes {
			return nil
		}
		index := len(b.reservations) - 1
		for peerBytes[b.reservations[index].link.key.id] < largestBytes {
			index--
		}
		evicted := b.reservations[index].link
		if b.reservations = slices.Delete(b.reservations, index, index+1); evicted == added {
			return ErrFrameBudget
		}
		evicted.cancel(ErrFrameBudget)
	}
}

// releaseBytes removes the reservation of released, if it has one.
func (b *frameBudget) releaseBytes(released *link) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservations = slices.DeleteFunc(b.reservations, func(held reservation) bool { return held.link == released })
}
