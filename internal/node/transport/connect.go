package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/testnet/latency"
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
			if errors.Is(err, ErrIncompatiblePeer) {
				t.incompatibleDial.Store(&incompatibleDial{address, time.Now()})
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
	connection, err := t.dialer.dial(t.ctx, address)
	if err != nil {
		return err
	}
	buffered, config := newSocket(connection), newTLSConfig(t.certificate, t.listOfferedProtocols(key))
	return t.openLink(t.ctx, buffered, tls.Client(buffered, config), &key.id)
}

// openLink completes the handshake and starts the link's goroutines. dialedID is nil for an inbound connection.
func (t *Transport) openLink(ctx context.Context, buffered *socket, secured *tls.Conn, dialedID *peer.ID) error {
	remote, linkClass, err := t.performHandshake(ctx, buffered, secured, dialedID)
	if err != nil {
		_ = buffered.Close()
		return err
	}
	if t.getRoute(remote.id).IsKnown {
		t.admission.peerAddresses.Add(getRemoteAddress(buffered), struct{}{})
	}
	buffered.startReadBuffering()
	now := time.Now()
	opened := &link{
		transport: t, key: channelKey{remote.id, linkClass}, remote: remote, isInbound: dialedID == nil,
		socket: buffered, secured: secured, openedAt: now, queued: make(chan struct{}, 1),
		idleTimeout: minIdleTimeout + rand.N(maxIdleTimeout-minIdleTimeout),
	}
	opened.version = t.getLinkVersion(secured.ConnectionState().NegotiatedProtocol)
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

func (t *Transport) performHandshake(ctx context.Context, buffered *socket, secured *tls.Conn, dialedID *peer.ID) (identity, class, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		if strings.Contains(err.Error(), "application protocol") { // crypto/tls has no type for either side's error.
			err = fmt.Errorf("%w, which speaks version %d down to %d: %w", ErrIncompatiblePeer, t.config.Version, oldestLinkVersion, err)
		}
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
