package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	maxBatchBytes = 1 << 20
	// unloadedLatency is that of a committee at its usual load.
	unloadedLatency, maxLaneBatchDelay = 125 * time.Millisecond, 50 * time.Millisecond
)

// Driver performs the I/O of a Lane. No method may block, or call the lane.
type Driver interface {
	StartAttempt(*Attempt)
	// CloseAttempt is called once for each attempt. The lane ignores its later events.
	CloseAttempt(*Attempt)
	// StartWatch asks a gateway to report the end of the stall, and leads to Lane.HandleWatchEnd.
	StartWatch(Gateway)
	// SearchGateways looks for a newer gateway list. isHeld means that a gateway holds a request, so the shard is probably only stalled.
	SearchGateways(isHeld bool)
	// IsAwaitingWitnesses reports whether a result waits for witnesses, whom another attempt would only ask again.
	IsAwaitingWitnesses() bool
}

// Transfer is a transaction that waits for its receipt, or with Debit for its credit. It can be added to only one Lane.
type Transfer struct {
	Transaction *protocol.Transaction
	Debit       *protocol.Receipt
	Owner       any   // The driver's.
	Refusal     error // The Failure.Err of the newest refusal.

	attempt    *Attempt      // The one that owns it, or nil.
	window     *senderWindow // Nil unless its nonce counts there.
	notBefore  time.Time
	unfundedAt time.Time // Of the first refusal for lack of funds.
	// Sets of gateways: those that refused it without a retry delay, with one in the current round, and whose attempts timed out.
	refusedBy, deferredBy, lateAt uint64
	exposureCount                 int32
	hasWaited                     bool // All gateways have deferred it once, so each further refusal is followed by a delay.
	isArchived, isDone            bool
}

// IsExposed reports whether a gateway has received the transfer without refusing it, so that it may be in a pool.
func (t *Transfer) IsExposed() bool { return t.exposureCount > 0 }

func (t *Transfer) getAvoidedBits() uint64 { return t.refusedBy | t.deferredBy | t.lateAt }

// delayedTransfers become ready at readyAt.
type delayedTransfers struct {
	readyAt   time.Time
	transfers []*Transfer
}

// Lane sends one kind of request to the gateways of one shard.
type Lane struct {
	profile *Profile
	driver  Driver
	random  *rand.Rand
	// An archive lane has its own queue, timeouts and routes, so its transfers never delay new ones. It is nil before its first use.
	parent, archive *Lane

	routes    []*route
	nextRoute int
	attempts  []*Attempt // The open ones, oldest first.
	// ready precedes submissions, so a repeated transfer does not wait for a backlog again. It can have transfers that are done.
	ready       []*Transfer
	delayed     []delayedTransfers
	submissions submissionQueue
	sentAt      time.Time // Of the newest attempt.
	wakeUpCount int       // The number of unsent transfers at which Tick has new work.
	deadline    time.Time
	progress
	stall stallState
}

// NewLane returns an empty lane.
func NewLane(now time.Time, profile *Profile, gateways []Gateway, driver Driver, random *rand.Rand) *Lane {
	l := &Lane{profile: profile, driver: driver, random: random, progress: progress{latency: profile.initialLatency}}
	l.SetGateways(now, gateways)
	return l
}

// AddTransfer queues transfer, and reports whether Tick must follow.
func (l *Lane) AddTransfer(transfer *Transfer) (needsTick bool) {
	if transfer.Debit != nil || l.profile.maxBatchTransfers == 1 {
		l.ready = append(l.ready, transfer)
	} else {
		l.submissions.pushTransfer(transfer)
	}
	return l.countUnsentTransfers() >= l.wakeUpCount
}

// ReserveNonce keeps the lane's transactions from voiding one that is sent elsewhere, until the result is called.
func (l *Lane) ReserveNonce(transaction *protocol.Transaction) (release func()) {
	reserved := &Transfer{Transaction: transaction, window: l.submissions.openWindow(transaction.Sender)}
	reserved.window.reserveTransaction(transaction)
	return func() { l.finishTransfer(reserved) }
}

// Close closes all attempts, and returns the transfers without a result. The lane must not be used afterwards.
func (l *Lane) Close(now time.Time) (abandoned []*Transfer) {
	for len(l.attempts) > 0 {
		l.attempts[0].close(now)
	}
	if l.archive != nil {
		abandoned = l.archive.Close(now)
	}
	return l.submissions.drainTransfers(append(abandoned, l.takeRetries()...))
}

// takeRetries removes and returns the transfers that are ready or delayed.
func (l *Lane) takeRetries() (taken []*Transfer) {
	taken = l.ready
	for _, group := range l.delayed {
		taken = append(taken, group.transfers...)
	}
	l.ready, l.delayed = nil, nil
	return slices.DeleteFunc(taken, func(transfer *Transfer) bool { return transfer.isDone })
}

// Tick starts and closes the attempts that are due. It returns the time of its next call, or the zero time for none.
func (l *Lane) Tick(now time.Time) time.Time {
	l.deadline = time.Time{}
	for _, attempt := range slices.Clone(l.attempts) {
		attempt.checkTimeouts(now)
	}
	l.delayed = slices.DeleteFunc(l.delayed, func(group delayedTransfers) bool {
		isDue := l.isDue(now, group.readyAt)
		if isDue {
			l.ready = append(l.ready, group.transfers...)
		}
		return isDue
	})
	l.startStandby(now)
	if l.wakeUpCount = 1; l.countUnsentTransfers() > 0 {
		switch l.wakeUpCount = math.MaxInt; {
		case !l.isDue(now, pickLatest(l.sentAt.Add(l.profile.batchInterval), l.stall.postponedUntil)):
		case len(l.ready) == 0 && l.countUnsentTransfers() < probeSize && !l.isDue(now, l.sentAt.Add(l.computeBatchDelay())):
			l.wakeUpCount = probeSize
		default:
			l.dispatchBatches(now)
		}
	}
	l.retryFailedRoute(now)
	l.checkSearch(now)
	if l.archive != nil {
		l.isDue(now, l.archive.Tick(now))
	}
	return l.deadline
}

// computeBatchDelay spaces the small batches of new transfers while the shard has a backlog, beside which the wait is short. Each
// batch costs the client a certificate's verification, and both sides their packets.
func (l *Lane) computeBatchDelay() time.Duration {
	if l.progressAt.IsZero() {
		return 0
	}
	return min((l.latency-unloadedLatency)/2, maxLaneBatchDelay)
}

// isDue reports whether dueAt has come, and otherwise has Tick called then.
func (l *Lane) isDue(now, dueAt time.Time) bool {
	if dueAt.After(now) && (l.deadline.IsZero() || dueAt.Before(l.deadline)) {
		l.deadline = dueAt
	}
	return !dueAt.After(now)
}

func (l *Lane) countUnsentTransfers() int { return len(l.ready) + l.submissions.queue.CountItems() }

func (l *Lane) isIdle() bool { return len(l.attempts)+len(l.delayed)+l.countUnsentTransfers() == 0 }

// enqueueTransfer takes a transfer that no attempt owns.
func (l *Lane) enqueueTransfer(now time.Time, transfer *Transfer) {
	if transfer.isArchived && l.parent == nil {
		l = l.openArchive(now)
	}
	switch last := len(l.delayed) - 1; {
	case !transfer.notBefore.After(now):
		l.ready = append(l.ready, transfer)
	case last >= 0 && l.delayed[last].readyAt.Equal(transfer.notBefore):
		l.delayed[last].transfers = append(l.delayed[last].transfers, transfer)
	default:
		l.delayed = append(l.delayed, delayedTransfers{transfer.notBefore, []*Transfer{transfer}})
	}
}

func (l *Lane) openArchive(now time.Time) *Lane {
	if l.archive == nil {
		gateways := make([]Gateway, len(l.routes))
		for index, other := range l.routes {
			gateways[index] = other.Gateway
		}
		l.archive = NewLane(now, &archive, nil, l.driver, l.random)
		l.archive.parent = l
		l.archive.SetGateways(now, gateways)
	}
	if l.archive.isIdle() {
		l.archive.timeoutCount = 0
	}
	return l.archive
}

func (l *Lane) finishTransfer(transfer *Transfer) {
	if l.parent != nil {
		l = l.parent
	}
	if transfer.isDone = true; transfer.attempt != nil {
		transfer.attempt.disownTransfer(transfer)
	}
	if transfer.window != nil {
		l.ready = l.submissions.releaseTransfer(l.ready, transfer)
	}
}

// findAvailableBits returns the gateways that may be sent a request. A backoff only favors other gateways, so if all have one, they
// get a probe in turn.
func (l *Lane) findAvailableBits(now time.Time) uint64 {
	var availableBits, probedBits uint64
	isBusy, handshakeAt := false, l.findHandshakeTime(now)
	for _, other := range l.routes {
		isBusy = isBusy || len(other.attempts) > 0
		switch {
		case !handshakeAt.IsZero() && !other.HasTicket(now) && !l.isDue(now, handshakeAt):
		case l.isDue(now, other.retryAt):
			availableBits |= other.bit
		case l.isDue(now, other.requestedUntil):
			probedBits |= other.bit
		}
	}
	if availableBits == 0 && !isBusy && l.isDue(now, l.probeAt) {
		return probedBits
	}
	return availableBits
}

// dispatchBatches gives the unsent transfers to the gateways in turn.
func (l *Lane) dispatchBatches(now time.Time) {
	for skippedCount := 0; l.countUnsentTransfers() > 0 && skippedCount < len(l.routes); skippedCount++ {
		selected := l.routes[l.nextRoute%len(l.routes)]
		l.nextRoute = l.nextRoute%len(l.routes) + 1
		if minSize := selected.computeMinBatchSize(now); l.countUnsentTransfers() < minSize {
			l.wakeUpCount = min(l.wakeUpCount, minSize)
			l.isDue(now, selected.sentAt.Add(maxBatchDelay))
		} else if batch := l.takeBatch(now, selected); len(batch) > 0 {
			l.startAttempt(now, selected, batch)
			skippedCount = -1
		}
	}
	// Only a response makes room, but a new transfer need not avoid the gateways that the others do.
	l.wakeUpCount = min(l.wakeUpCount, 1+l.countUnsentTransfers()*9/8)
}

// takeBatch removes the transfers for selected from the front of the queue. It skips those that avoid selected while another
// gateway is available. A failing or lagging gateway gets one small attempt at a time, and so do all of a stalled shard.
func (l *Lane) takeBatch(now time.Time, selected *route) (batch []*Transfer) {
	availableBits := l.findAvailableBits(now)
	limit, maxAttempts := min(selected.computeCapacity(), l.profile.maxBatchTransfers), l.profile.maxRouteAttempts
	if selected.backoff > 0 || l.parent == nil && (l.timeoutCount >= stalledTimeoutCount || l.hasFasterRoute(selected)) {
		limit, maxAttempts = min(limit, probeSize), 1
	}
	if availableBits&selected.bit == 0 || len(selected.attempts) >= maxAttempts || limit <= 0 {
		return nil
	}
	l.ready = l.submissions.fillReady(l.ready, limit)
	batch = make([]*Transfer, 0, min(limit, len(l.ready)))
	var skipped []*Transfer
	var takenCount int
	for byteCount := 0; takenCount < len(l.ready) && len(batch)+len(skipped) < limit && byteCount < maxBatchBytes; takenCount++ {
		switch transfer := l.ready[takenCount]; {
		case transfer.isDone:
		case transfer.notBefore.After(now): // An attempt has failed after its timeout.
			l.enqueueTransfer(now, transfer)
			l.isDue(now, transfer.notBefore)
		case transfer.getAvoidedBits()&selected.bit != 0 && availableBits&^transfer.getAvoidedBits() != 0:
			skipped = append(skipped, transfer)
		default:
			batch = append(batch, transfer)
			byteCount += len(transfer.Transaction.Bytes())
		}
	}
	consumedCount := takenCount - len(skipped)
	clear(l.ready[:consumedCount])
	l.ready = l.ready[consumedCount:]
	copy(l.ready, skipped)
	return batch
}

// hasFasterRoute reports whether selected lags behind a route that the next transfer does not avoid.
func (l *Lane) hasFasterRoute(selected *route) bool {
	var avoidedBits uint64
	if len(l.ready) > 0 {
		avoidedBits = l.ready[0].getAvoidedBits()
	}
	return slices.ContainsFunc(l.routes, func(other *route) bool { return avoidedBits&other.bit == 0 && selected.lagsBehind(other) })
}
