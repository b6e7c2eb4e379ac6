package httplimit

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// overloadedWait is the wait of an overloaded client's handshakes. It is below the time after which a phone opens a second
	// connection.
	overloadedWait = 300 * time.Millisecond
	// overloadDuration is how long a client stays overloaded after a handshake has timed out or was refused. It exceeds the time in
	// which the listener stops dropping its connection requests, whose crowd would otherwise count as a burst.
	overloadDuration = 2 * time.Second
	// waitSampleWeight is the part of a handshakeBacklog's averages that each handshake replaces.
	waitSampleWeight = 1.0 / 16
	// minAbandonedWait is the wait after which a client may have been served by another gateway.
	minAbandonedWait = 100 * time.Millisecond
)

// handshakeBacklog tracks one client's connections that wait for admission. A burst waits for up to admissionTimeout. Once that
// does not suffice the client is overloaded, and keeps only the backlog that its share of the gateway serves in overloadedWait.
type handshakeBacklog struct {
	mutex           sync.Mutex
	waitingCount    int
	overloadedUntil time.Time
	// Moving averages over handshakes: of the wait in seconds, and of waitingCount at its start.
	meanWait, meanCount float64
}

// tryRefuse reports whether a new connection must be refused.
func (b *handshakeBacklog) tryRefuse() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if !now.Before(b.overloadedUntil) || float64(b.waitingCount)*b.meanWait <= overloadedWait.Seconds()*b.meanCount {
		return false
	}
	b.overloadedUntil = now.Add(overloadDuration)
	return true
}

// measureWait counts a connection as waiting while waitForTurn runs.
func (b *handshakeBacklog) measureWait(waitForTurn func(isOverloaded bool) error) (wait time.Duration, err error) {
	b.mutex.Lock()
	b.waitingCount++
	startedAt, startCount := time.Now(), b.waitingCount
	isOverloaded := startedAt.Before(b.overloadedUntil)
	b.mutex.Unlock()
	err = waitForTurn(isOverloaded)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitingCount--
	wait = time.Since(startedAt)
	b.meanWait += waitSampleWeight * (wait.Seconds() - b.meanWait)
	b.meanCount += waitSampleWeight * (float64(startCount) - b.meanCount)
	if err != nil && wait >= admissionTimeout {
		b.overloadedUntil = time.Now().Add(overloadDuration)
	}
	return wait, err
}

// chargeHandshake waits until a new connection is admitted. It fails after admissionTimeout, or if its client has left meanwhile.
func (m *meter) chargeHandshake(ctx context.Context, hasClientLeft func() bool) error {
	m.addBalance(prepaidCost)
	wait, err := m.client.handshakes.measureWait(func(isOverloaded bool) error {
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		source := m.client.selectSource(resourceHandshake)
		source.IsEarned = source.IsEarned && !isOverloaded // Its standing backlog would otherwise always precede new clients.
		return m.scheduler.admitWork(ctx, source, handshakeCost+prepaidCost)
	})
	if err == nil && wait >= minAbandonedWait && hasClientLeft() {
		return net.ErrClosed
	}
	return err
}
