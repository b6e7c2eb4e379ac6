//go:build !js

package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/exchange"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// moveTimeout is the time beyond two round trips in which a gateway must confirm a datagram before it replaces a held HTTPS request.
const moveTimeout = time.Second

type dialDatagramFunc = func(ctx context.Context, gateway Gateway, address string) (net.Conn, error)

func dialUDP(ctx context.Context, _ Gateway, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", address)
}

// datagramState is the part of a connection that only a native client has.
type datagramState struct {
	tickets *ticketBook
	watch   atomic.Pointer[noticeWatch] // The newest one.
}

// canUseDatagrams reports whether the client has a ticket for the gateway, and has not found it unreachable over UDP.
func (n *connection) canUseDatagrams(now time.Time) bool {
	record := n.tickets.getRecord(n.gateway)
	n.roundTripTime.CompareAndSwap(0, int64(record.roundTripMicros)*int64(time.Microsecond))
	return record.hasGrant(now) && !record.isBlocked(now)
}

// needsGrant reports whether an HTTPS request should ask for a ticket. That costs nothing, so one is replaced long before it expires.
func (n *connection) needsGrant(now time.Time) bool {
	const renewalAge = 24 * time.Hour
	return n.tickets != nil && n.tickets.dial != nil && now.Sub(n.tickets.getRecord(n.gateway).issuedAt.Time()).Abs() >= renewalAge
}

// recordGrant stores a grant. isReply means that it has arrived in a datagram.
func (n *connection) recordGrant(grant *datagram.Grant, isReply bool) {
	n.tickets.updateRecord(n.gateway, func(record *ticketRecord) {
		record.grant, record.issuedAt = *grant, protocol.NewTimestamp(time.Now())
		if record.roundTripMicros = uint64(n.getRoundTripTime().Microseconds()); isReply {
			record.failureCount = 0
		}
	})
}

// recordDatagramFailure makes the client use HTTPS for the gateway for some time. Failures of concurrent exchanges count once.
func (n *connection) recordDatagramFailure(now time.Time) {
	n.tickets.updateRecord(n.gateway, func(record *ticketRecord) {
		if !record.isBlocked(now) {
			record.failureCount, record.failedAt = min(record.failureCount+1, uint8(len(datagramBackoffs))), protocol.NewTimestamp(now)
		}
	})
}

// datagramSource runs an exchange.Exchange on a socket of its own, on the goroutine of its reader.
type datagramSource struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	gateway  *connection
	socket   net.Conn
	exchange *exchange.Exchange
	packets  chan []byte
	polls    <-chan struct{} // A value makes a request due. It can be nil.
	openedAt time.Time
	messages [][]byte
}

func (n *connection) findDatagramAddress(grant *datagram.Grant) (string, error) {
	parsed, err := url.Parse(n.gateway.URL)
	if err != nil {
		return "", err
	}
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	if grant.Port != 0 {
		port = strconv.Itoa(int(grant.Port))
	}
	return net.JoinHostPort(parsed.Hostname(), port), nil
}

// openExchange returns with the first reply. After an error the caller can use HTTPS instead.
func (n *connection) openExchange(
	ctx context.Context, request datagram.Request, timeout <-chan time.Time,
) (*datagramSource, *datagram.Reply, error) {
	grant := n.tickets.getRecord(n.gateway).grant
	address, err := n.findDatagramAddress(&grant)
	if err != nil {
		return nil, nil, err
	}
	s := &datagramSource{gateway: n, packets: make(chan []byte), openedAt: time.Now()}
	if s.socket, err = n.tickets.dial(ctx, n.gateway, address); err != nil {
		return nil, nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.exchange = exchange.New(grant, request, n.getRoundTripTime())
	go s.receivePackets()
	reply, err := s.readReply(timeout)
	switch {
	case err == nil:
		return s, reply, nil
	case errors.Is(err, datagram.ErrRejected):
		n.tickets.updateRecord(n.gateway, func(record *ticketRecord) { record.grant, record.issuedAt = datagram.Grant{}, 0 })
	case ctx.Err() == nil && !errors.Is(err, datagram.ErrTooLarge):
		n.recordDatagramFailure(time.Now())
	}
	s.Close()
	return nil, nil, err
}

func (s *datagramSource) receivePackets() {
	for {
		packet := make([]byte, datagram.PacketBytes)
		count, err := s.socket.Read(packet)
		if err != nil {
			s.cancel(unreachableError{err})
			return
		}
		select {
		case s.packets <- packet[:count]:
		case <-s.ctx.Done():
			return
		}
	}
}

// readReply sends the requests that become due until a reply arrives. timeout can be nil.
func (s *datagramSource) readReply(timeout <-chan time.Time) (*datagram.Reply, error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		packet, err := s.exchange.Tick(time.Now())
		if err == nil && packet != nil {
			_, err = s.socket.Write(packet)
		}
		if err != nil {
			return nil, unreachableError{err}
		}
		timer.Reset(time.Until(s.exchange.GetDeadline()))
		select {
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		case <-timeout:
			return nil, exchange.ErrTimeout
		case <-timer.C:
		case <-s.polls:
			s.exchange.Poll(time.Now())
		case packet := <-s.packets:
			if reply, err := s.exchange.HandlePacket(time.Now(), packet); err != nil {
				return nil, err
			} else if reply != nil {
				s.recordReply(reply)
				return reply, nil
			}
		}
	}
}

// recordReply does for a reply what connection.recordResponse does for the headers of a response.
func (s *datagramSource) recordReply(reply *datagram.Reply) {
	n := s.gateway
	n.recordGrant(&reply.Grant, true)
	n.discovery.recordAnnouncement(n, strconv.FormatUint(reply.ListSequence, 10))
	n.clockOffset.recordTime(reply.Time.Time(), s.openedAt, time.Now())
	s.messages = append(s.messages, reply.Messages...)
	if packet, _ := s.exchange.Tick(time.Now()); packet != nil { // A token must not wait for the verification of the reply.
		_, _ = s.socket.Write(packet) // It is repeated like a lost one.
	}
}

// ReadMessage implements messageSource.
func (s *datagramSource) ReadMessage() (*single.Message, error) {
	for len(s.messages) == 0 {
		if s.exchange.IsDone() {
			return nil, io.EOF
		}
		if _, err := s.readReply(nil); err != nil {
			return nil, err
		}
	}
	message, encoded := &single.Message{}, s.messages[0]
	s.messages = s.messages[1:]
	return message, codec.Decode(encoded, message)
}

// Close implements messageSource.
func (s *datagramSource) Close() {
	s.cancel(nil)
	_ = s.socket.Close() // It holds no data.
}

// openDatagrams returns nil if the attempt must use HTTPS.
func (a *singleAttempt) openDatagrams(ctx context.Context) messageSource {
	source, _, err := a.gateway.openExchange(ctx, a.buildDatagramRequest(), nil)
	if err != nil {
		return nil
	}
	a.sendEvent(singleEvent{stage: stageWaiting, hasDatagrams: true})
	return source
}

func (a *singleAttempt) buildDatagramRequest() datagram.Request {
	if a.debit != nil {
		return datagram.Request{Credit: new(single.NewCreditQuery(a.debit))}
	}
	return datagram.Request{Transfer: a.buildTransferRequest()}
}

// holdByDatagrams follows a verified stall report. It replaces an HTTPS request by an exchange if it can, because a connection that
// waits costs the gateway twenty times the memory.
func (a *singleAttempt) holdByDatagrams(ctx context.Context, proof *protocol.StallProof, expiresAt time.Time) (isHeld bool) {
	source, isHeld := a.source.(*datagramSource)
	if !isHeld && !a.hasTriedDatagrams && a.gateway.canUseDatagrams(time.Now()) {
		request := a.buildDatagramRequest()
		request.StalledEpoch, a.hasTriedDatagrams = proof.Epoch+1, true
		moved, reply, err := a.gateway.openExchange(ctx, request, time.After(moveTimeout+2*a.gateway.getRoundTripTime()))
		if source = moved; err == nil {
			if reply.Stage == datagram.StageWaiting { // It repeats the report.
				source.messages = nil
			}
			a.source.Close()
			a.source, isHeld = source, true
		}
	}
	if isHeld {
		source.exchange.RecordStall(time.Now(), proof.Epoch, expiresAt)
	}
	return isHeld
}
