package client

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

const (
	// maxSenderInFlight bounds the transactions of one sender that are on their way to a receipt, so
	// that its burst neither exceeds its share of a gateway's pool nor queues ahead of other senders.
	maxSenderInFlight = 8192
	// nonceGroupSize is the resolution at which the lowest nonce in flight is tracked.
	nonceGroupSize = 4096
)

// nonceGroup counts the nonces in flight from index*nonceGroupSize on.
type nonceGroup struct {
	index uint64
	count int
}

// senderWindow holds back a sender's transactions whose nonces would push a nonce in flight out of the
// ledger's window, which would void it.
type senderWindow struct {
	groups        []nonceGroup // Ascending; none is empty.
	inFlightCount int
	waiting       []*transfer
}

func (w *senderWindow) findGroup(nonce uint64) (int, bool) {
	return slices.BinarySearchFunc(w.groups, nonce/nonceGroupSize, func(group nonceGroup, index uint64) int {
		return int(int64(group.index - index))
	})
}

// reserveNonce counts nonce as in flight if the window has room for it.
func (w *senderWindow) reserveNonce(nonce uint64) bool {
	wouldVoidNonce := len(w.groups) > 0 && nonce/nonceGroupSize >= w.groups[0].index+protocol.NonceWindow/nonceGroupSize
	if w.inFlightCount >= maxSenderInFlight || wouldVoidNonce {
		return false
	}
	position, isFound := w.findGroup(nonce)
	if !isFound {
		w.groups = slices.Insert(w.groups, position, nonceGroup{index: nonce / nonceGroupSize})
	}
	w.groups[position].count++
	w.inFlightCount++
	return true
}

// senderWindows has an entry for each sender with a transaction in flight.
type senderWindows map[protocol.Address]*senderWindow

// admitTransfer appends pending to ready, or keeps it until releaseTransfer makes room.
func (s senderWindows) admitTransfer(ready []*transfer, pending *transfer) []*transfer {
	window := s[pending.Transaction.Sender]
	if window == nil {
		window = &senderWindow{}
		s[pending.Transaction.Sender] = window
	}
	if len(window.waiting) == 0 && window.reserveNonce(pending.Transaction.Nonce) {
		return append(ready, pending)
	}
	window.waiting = append(window.waiting, pending)
	return ready
}

// releaseTransfer stops counting an admitted transfer, and appends those that waited for it to ready.
func (s senderWindows) releaseTransfer(ready []*transfer, finished *transfer) []*transfer {
	window := s[finished.Transaction.Sender]
	position, _ := window.findGroup(finished.Transaction.Nonce)
	window.inFlightCount--
	window.groups[position].count--
	if window.groups[position].count == 0 {
		window.groups = slices.Delete(window.groups, position, position+1)
	}
	for len(window.waiting) > 0 && window.reserveNonce(window.waiting[0].Transaction.Nonce) {
		ready = append(ready, window.waiting[0])
		window.waiting[0], window.waiting = nil, window.waiting[1:]
	}
	if window.inFlightCount == 0 {
		delete(s, finished.Transaction.Sender)
	}
	return ready
}
