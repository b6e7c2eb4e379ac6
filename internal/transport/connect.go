package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/failover"
	"github.com/nalora/nalora/internal/latency"
	"github.com/nalora/nalora/internal/peer"
)

// handshakeOneWayDelays is the number of one-way delays before a dialer can send: TCP and TLS take a round trip each.
const handshakeOneWayDelays = 4

// startDialing requires Transport.mutex.
func (t *Transport) startDialing(target *channel) {
	if len(target.links) == 0 && !target.isDialing && t.ctx.Err() == nil {
		target.isDialing = true
		t.goroutines.Go(func() { t.dialChannel(target) })
	}
}

// dialChannel dials once, and again for as long as frames wait for a link.
func (t *Transport) dialChannel(target *channel) {
	for interval := minRedialInterval; ; interval = min(2*interval, maxRedialInterval) {
		nextAttemptAt := time.Now().Add(interval)
		for _, address := range t.getRoute(target.key.id).Addresses {
			err := t.dialPeer(target.key, address)
			if err == nil {
				break
			}
			t.reportFailure(err, "peer", target.key.id, "address", address)
		}
		// Waiting after a success too limits the handshake rate towards a peer that closes every connection.
		isOpen := failover.Sleep(t.ctx, time.Until(nextAttemptAt))
		t.mutex.Lock()
		t.countDroppedFrames(target.pending.popFrames(nil, time.Now().Add(-maxPendingAge)))
		isDialing := isOpen && len(target.pending.frames) > 0
		target.isDialing = isDialing
		t.mutex.Unlock()
		if !isDialing {
			return
		}
	}
}

func (t *Transport) dialPeer(key channelKey, address string) error {
	connection, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return err
	}
	buffered := newSocket(connection)
	return t.openLink(buffered, tls.Client(buffered, newTLSConfig(t.certificate, t.protocols[key.class:][:1])), &key.id)
}

func (t *Transport) acceptConnections() {
	config := newTLSConfig(t.certificate, t.protocols)
	limiter := rate.NewLimiter(inboundHandshakesPerSecond, maxInboundHandshakes)
	var handshakes errgroup.Group
	handshakes.SetLimit(maxInboundHandshakes)
	for limiter.Wait(t.ctx) == nil {
		connection, err := t.listener.Accept()
		if err != nil {
			t.reportFailure(errors.New("accept: " + err.Error())) // Not wrapped, so that it is logged as a warning.
			continue
		}
		handshakes.Go(func() error {
			buffered := newSocket(connection)
			if err := t.openLink(buffered, tls.Server(buffered, config), nil); err != nil {
				t.reportFailure(err, "address", connection.RemoteAddr().String())
			}
			return nil
		})
	}
	_ = handshakes.Wait()
}

// openLink completes the handshake and starts the link's goroutines. dialedID is nil for an inbound connection.
func (t *Transport) openLink(buffered *socket, secured *tls.Conn, dialedID *peer.ID) error {
	remote, linkClass, err := t.performHandshake(buffered, secured, dialedID)
	if err != nil {
		_ = buffered.Close()
		return err
	}
	now := time.Now()
	opened := &link{
		transport: t, key: channelKey{remote.id, linkClass}, remote: remote, isInbound: dialedID == nil,
		socket: buffered, secured: secured, openedAt: now, queued: make(chan struct{}, 1),
	}
	if t.config.InjectLatency {
		opened.delay = latency.GetOneWayDelay(t.config.Region, remote.region)
	}
	opened.usableAt = now.Add(handshakeOneWayDelays * opened.delay)
	opened.usedAt.Store(now.UnixNano())
	opened.ctx, opened.cancel = context.WithCancelCause(t.ctx)
	t.attachLink(opened)
	t.goroutines.Go(opened.run)
	return nil
}

func (t *Transport) performHandshake(buffered *socket, secured *tls.Conn, dialedID *peer.ID) (identity, class, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		return identity{}, 0, fmt.Errorf("TLS handshake for network %s: %w", t.config.Network, err)
	}
	state := secured.ConnectionState()
	remote, linkClass, err := authenticatePeer(&state, t.protocols)
	if err != nil {
		return identity{}, 0, err
	}
	if dialedID != nil && remote.id != *dialedID {
		return identity{}, 0, fmt.Errorf("%w: the address is served by %s", ErrWrongPeer, remote.id)
	}
	timeout := [classCount]time.Duration{controlAcknowledgeTimeout, bulkAcknowledgeTimeout}[linkClass]
	return remote, linkClass, setAcknowledgeTimeout(buffered.Conn.(*net.TCPConn), timeout)
}
