package client

import "time"

// An archive lane has the transfers of its parent whose results a gateway must read from the archive. Its queue, its timeouts and its
// view of the gateways are its own, so those transfers never delay new ones.
const (
	archiveBatchTransfers = 64
	maxArchiveAttempts    = 4 // At one gateway.
	// archiveTimeout bounds the wait for a gateway's next result. It doubles after each round of timeouts, until the lane is idle.
	archiveTimeout         = 4 * time.Second
	maxArchiveTimeoutCount = 4
)

// handleSkipped moves a transfer to the archive lane once a second gateway has deferred it, so that one cannot delay a new payment.
func (l *lane) handleSkipped(source *route, skipped []*transfer) {
	var retried, archived []*transfer
	now, sourceBit := time.Now(), source.connection.bit
	l.mutex.Lock()
	source.inFlightCount -= len(skipped)
	for _, pending := range skipped {
		pending.refusal = nil // The transfer may have executed long ago.
		if pending.deferredBy == 0 && l.hasAvailableRoute(now, pending.refusedBy|sourceBit) {
			pending.deferredBy, retried = sourceBit, append(retried, pending)
		} else {
			pending.deferredBy, archived = 0, append(archived, pending)
		}
	}
	if l.archiveLane == nil {
		l.archiveLane = newLane(l.client, l.shard, l.operation)
		l.archiveLane.parent = l
		l.client.workers.Go(l.archiveLane.runDispatcher)
	}
	target := l.archiveLane
	l.mutex.Unlock()
	l.enqueueTransfers(retried, 0)
	target.mutex.Lock()
	if target.attemptCount+len(target.ready)+len(target.delayed) == 0 {
		target.timeoutCount = 0
	}
	target.mutex.Unlock()
	target.enqueueTransfers(archived, 0)
}
