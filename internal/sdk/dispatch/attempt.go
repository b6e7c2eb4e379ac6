package dispatch

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// Attempt is one request to one gateway. Its exported fields do not change after Driver.StartAttempt.
type Attempt struct {
	Gateway   Gateway
	Transfers []*Transfer
	Handle    any // The driver's.
	// UsesDatagrams leaves HTTPS as the fallback if the gateway rejects them, and if it does not reply, unless KeepsDatagrams.
	UsesDatagrams, KeepsDatagrams bool
	IsDeferred                    bool // A gateway has reported an overload by datagram.
	ReadsArchive                  bool

	lane                        *Lane
	route                       *route
	isAnswered                  []bool
	unansweredCount, ownedCount int
	refusedCount                int
	doneCount                   int // Of the leading transfers.

	stage     Stage
	timeout   time.Duration // Of stage.
	roundTrip time.Duration
	jitter    float64 // The factor of each delay that it causes.
	startedAt time.Time
	timerAt   time.Time // The start of its timeout.
	overdueAt time.Time // From then on a running shard would have responded. It is zero until the request is sent.
	closesAt  time.Time
	resultAt  time.Time
	// overtakenAt is the time since which another route has overtaken it at each check, or zero.
	overtakenAt   time.Time
	overloadCount int // The lane's when the attempt started.
	// followsSilence means that its latency may be that of a stall, which says nothing about the gateway's backlog.
	followsSilence                     bool
	isRetry                            bool // Of Lane.retryFailedRoute. Its failure is no new reason for a search.
	precedesDial                       bool // Without a reply, its gateway also gets the next attempt.
	hasMessage, hasDatagrams, isClosed bool
}

// startAttempt gives the attempt those of batch that have no owner.
func (l *Lane) startAttempt(now time.Time, selected *route, batch []*Transfer) *Attempt {
	a := &Attempt{
		Gateway: selected.Gateway, Transfers: batch, IsDeferred: !l.deferredAt.IsZero(), ReadsArchive: l.parent != nil, lane: l,
		route: selected, isAnswered: make([]bool, len(batch)), unansweredCount: len(batch), jitter: 1 + l.random.Float64()/4,
		startedAt: now, closesAt: now.Add(maxLifetime), overloadCount: l.overloadCount, followsSilence: l.timeoutCount > 0,
	}
	a.selectTransport(now)
	l.closeStaleDials(now)
	for _, transfer := range batch {
		if transfer.attempt == nil {
			a.ownTransfer(transfer)
		}
		transfer.lateAt &^= selected.bit
		transfer.exposureCount++
	}
	l.attempts, selected.sentAt, l.sentAt = append(l.attempts, a), now, now
	selected.unansweredCount, selected.needsRetry = selected.unansweredCount+1, false
	a.enterStage(now, StageConnecting)
	l.spaceHedges(now)
	l.driver.StartAttempt(a)
	a.checkTimeouts(now)
	return a
}

func (a *Attempt) ownTransfer(transfer *Transfer) {
	if a.ownedCount++; a.ownedCount == 1 {
		a.route.attempts = append(a.route.attempts, a)
	}
	transfer.attempt = a
	a.route.inFlightCount++
}

func (a *Attempt) disownTransfer(transfer *Transfer) {
	transfer.attempt = nil
	a.route.inFlightCount--
	if a.ownedCount--; a.ownedCount == 0 {
		a.route.attempts = slices.DeleteFunc(a.route.attempts, func(other *Attempt) bool { return other == a })
		a.recordMessage()
	}
}

func (a *Attempt) requeueTransfers(now time.Time) {
	for _, transfer := range a.Transfers {
		if transfer.attempt == a {
			a.disownTransfer(transfer)
			a.lane.enqueueTransfer(now, transfer)
		}
	}
}

func (a *Attempt) close(now time.Time) {
	if a.isClosed {
		return
	}
	if a.isClosed = true; a.ownedCount > 0 {
		a.requeueTransfers(now)
	}
	a.recordMessage()
	a.lane.attempts = slices.DeleteFunc(a.lane.attempts, func(other *Attempt) bool { return other == a })
	a.lane.driver.CloseAttempt(a)
}

// IsComplete reports whether the gateway has responded to every transfer.
func (a *Attempt) IsComplete() bool { return a.unansweredCount == 0 }

// IsClosed reports whether Driver.CloseAttempt has been called.
func (a *Attempt) IsClosed() bool { return a.isClosed }

// HasDatagrams reports whether the attempt uses datagrams, and has not fallen back to HTTPS.
func (a *Attempt) HasDatagrams() bool { return a.hasDatagrams }

// IsUnanswered reports whether the attempt waits for the first reply to its datagrams, which the network may block.
func (a *Attempt) IsUnanswered() bool { return a.hasDatagrams && a.stage == StageConnecting }

// isCurrent reports whether the attempt is open, at a gateway that the lane still uses.
func (a *Attempt) isCurrent() bool { return !a.isClosed && a.route.bit != 0 }

// HandleStage restarts the timeout, because the attempt's connection has reached stage.
func (a *Attempt) HandleStage(now time.Time, stage Stage) {
	if a.isCurrent() {
		a.hasDatagrams = false
		a.enterStage(now, stage)
	}
}

// HandleConfirmation records that the gateway has the request. That proves nothing, so the timeout does not restart.
func (a *Attempt) HandleConfirmation(now time.Time) {
	if a.recordMessage(); a.isCurrent() && a.stage < StageWaiting {
		if a.stage = StageWaiting; a.hasDatagrams {
			a.recordReply(now)
			a.cancelFallback(now)
		}
		a.recordSending(now)
	}
}

func (a *Attempt) recordMessage() {
	if !a.hasMessage {
		a.hasMessage = true
		a.route.unansweredCount--
	}
}

// takeAnswer returns the transfer at index, or nil if it is done or the attempt has had a response for it.
func (a *Attempt) takeAnswer(index int) *Transfer {
	if a.isClosed || a.isAnswered[index] {
		return nil
	}
	a.recordMessage()
	a.isAnswered[index] = true
	if a.unansweredCount--; a.Transfers[index].isDone {
		return nil
	}
	return a.Transfers[index]
}

// HandleResult records a verified result of the transfer at index. It reports whether that is the transfer's first, which ends it.
func (a *Attempt) HandleResult(now time.Time, index int) (isFirst bool) {
	transfer := a.takeAnswer(index)
	if transfer == nil {
		return false
	}
	isNewMessage := !a.resultAt.Equal(now)
	if isNewMessage {
		a.recordProgress(now)
	}
	if transfer.attempt == a && !a.followsSilence {
		a.route.adjustWindow(isNewMessage)
	}
	a.lane.finishTransfer(transfer)
	return true
}

// HandleDebit records the verified cross-shard debit of a lane's only transfer. The attempt continues for the credit, and the lane
// moves to gateways, which are the destination's.
func (a *Attempt) HandleDebit(now time.Time, debit *protocol.Receipt, gateways []Gateway) {
	l, transfer := a.lane, a.Transfers[0]
	if transfer.attempt != nil {
		transfer.attempt.disownTransfer(transfer)
	}
	*transfer = Transfer{Transaction: transfer.Transaction, Debit: debit, Owner: transfer.Owner}
	l.ready, l.delayed, l.progress, l.stall = nil, nil, progress{}, stallState{}
	a.ownTransfer(transfer)
	a.enterStage(now, StageDebited)
	l.SetGateways(now, gateways)
}
