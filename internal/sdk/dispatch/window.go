package dispatch

import (
	"slices"

	"github.com/nalora/nalora/internal/sdk/fairqueue"
	"github.com/nalora/nalora/protocol"
)

// nonceGroupSize is the resolution at which the lowest nonce in flight is tracked.
const nonceGroupSize = 4096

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
	waiting       []*Transfer    // They have left the queue, and their nonces do not fit yet.
	flow          fairqueue.Flow // Those that are still in the queue.
}

func (w *senderWindow) findGroup(nonce uint64) (int, bool) {
	return slices.BinarySearchFunc(w.groups, nonce/nonceGroupSize, func(group nonceGroup, index uint64) int {
		return int(int64(group.index - index))
	})
}

// reserveTransaction counts transaction as in flight if the window has room for it.
func (w *senderWindow) reserveTransaction(transaction *protocol.Transaction) bool {
	if transaction.PaymentKey.IsZero() && !w.reserveNonce(transaction.Nonce) {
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

// submissionQueue holds the submissions that no gateway has had room for yet.
type submissionQueue struct {
	queue   fairqueue.Queue[*Transfer]
	windows map[protocol.Address]*senderWindow // Of each sender with a transaction that is queued or in flight.
}

func (s *submissionQueue) openWindow(sender protocol.Address) *senderWindow {
	window := s.windows[sender]
	if window == nil {
		if window = (&senderWindow{}); s.windows == nil {
			s.windows = map[protocol.Address]*senderWindow{}
		}
		s.windows[sender] = window
	}
	return window
}

func (s *submissionQueue) pushTransfer(transfer *Transfer) {
	transfer.window = s.openWindow(transfer.Transaction.Sender)
	s.queue.Push(&transfer.window.flow, transfer)
}

// fillReady moves queued transfers to ready until it has count of them. They are then in flight.
func (s *submissionQueue) fillReady(ready []*Transfer, count int) []*Transfer {
	for len(ready) < count && !s.queue.IsEmpty() {
		transfer := s.queue.Pop()
		ready = transfer.window.admitTransfer(ready, transfer)
	}
	return ready
}

// admitTransfer appends transfer to ready, or keeps it until releaseTransfer makes room.
func (w *senderWindow) admitTransfer(ready []*Transfer, transfer *Transfer) []*Transfer {
	if len(w.waiting) == 0 && w.reserveTransaction(transfer.Transaction) {
		return append(ready, transfer)
	}
	w.waiting = append(w.waiting, transfer)
	return ready
}

// releaseTransfer stops counting an admitted transfer, and appends those that waited for it to ready.
func (s *submissionQueue) releaseTransfer(ready []*Transfer, finished *Transfer) []*Transfer {
	window := finished.window
	window.inFlightCount--
	if finished.Transaction.PaymentKey.IsZero() {
		window.releaseNonce(finished.Transaction.Nonce)
	}
	for len(window.waiting) > 0 && window.reserveTransaction(window.waiting[0].Transaction) {
		ready = append(ready, window.waiting[0])
		window.waiting[0], window.waiting = nil, window.waiting[1:]
	}
	if window.inFlightCount == 0 && window.flow.IsEmpty() {
		delete(s.windows, finished.Transaction.Sender)
	}
	return ready
}

// drainTransfers appends all transfers that are not in flight to drained. The queue must not be used afterwards.
func (s *submissionQueue) drainTransfers(drained []*Transfer) []*Transfer {
	for _, window := range s.windows {
		drained = append(drained, window.waiting...)
	}
	for !s.queue.IsEmpty() {
		drained = append(drained, s.queue.Pop())
	}
	s.windows = nil
	return drained
}
