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

// reserveTransaction counts transaction as in flight if the window has room for it.
func (w *senderWindow) reserveTransaction(transaction *protocol.Transaction) bool {
	if w.inFlightCount >= maxSenderInFlight || transaction.PaymentKey.IsZero() && !w.reserveNonce(transaction.Nonce) {
		return false
	}
	w.inFlightCount++
	return true
}

func (w *senderWindow) reserveNonce(nonce uint64) bool {
	if len(w.groups) > 0 && nonce/nonceGroupSize >= w.groups[0].index+protocol.NonceWindow/nonceGroupSize {
		return false
	}
	position, isFound := w.findGroup(nonce)
	if !isFound {
		w.groups = slices.Insert(w.groups, position, nonceGroup{index: nonce / nonceGroupSize})
	}
	w.groups[position].count++
	return true
}

func (w *senderWindow) releaseNonce(nonce uint64) {
	position, _ := w.findGroup(nonce)
	if w.groups[position].count--; w.groups[position].count == 0 {
		w.groups = slices.Delete(w.groups, position, position+1)
	}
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
	if len(window.waiting) == 0 && window.reserveTransaction(pending.Transaction) {
		return append(ready, pending)
	}
	window.waiting = append(window.waiting, pending)
	return ready
}

// releaseTransfer stops counting an admitted transfer, and appends those that waited for it to ready.
func (s senderWindows) releaseTransfer(ready []*transfer, finished *transfer) []*transfer {
	window := s[finished.Transaction.Sender]
	window.inFlightCount--
	if finished.Transaction.PaymentKey.IsZero() {
		window.releaseNonce(finished.Transaction.Nonce)
	}
	for len(window.waiting) > 0 && window.reserveTransaction(window.waiting[0].Transaction) {
		ready = append(ready, window.waiting[0])
		window.waiting[0], window.waiting = nil, window.waiting[1:]
	}
	if window.inFlightCount == 0 {
		delete(s, finished.Transaction.Sender)
	}
	return ready
}
