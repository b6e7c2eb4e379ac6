//go:build !js

package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/exchange"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// moveTimeout is the time beyond two round trips in which a gateway must confirm a datagram before it replaces a held HTTPS request.
const moveTimeout = time.Second

// queryTimeout is the time beyond two round trips after which a query is repeated over HTTPS.
const queryTimeout = 500 * time.Millisecond

type dialDatagramFunc = func(ctx context.Context, gateway Gateway, address string) (net.Conn, error)

func dialUDP(ctx context.Context, _ Gateway, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", address)
}

// HasTicket reports whether the client has a ticket for the gateway, and has not found it unreachable over UDP.
func (n *connection) HasTicket(now time.Time) bool {
	record := n.tickets.getRecord(n.gateway)
	n.roundTripTime.CompareAndSwap(0, int64(record.roundTripMicros)*int64(time.Microsecond))
	return record.hasGrant(now) && !record.isBlocked(now)
}

// needsGrant reports whether an HTTPS request should ask for a ticket. That costs nothing, so one is replaced long before it expires.
func (n *connection) needsGrant(now time.Time) bool {
	const renewalAge = 24 * time.Hour
	if n.tickets == nil || n.tickets.dial == nil {
		return false
	}
	record := n.tickets.getRecord(n.gateway)
	return record.isRejected || !record.hasGrant(now) || now.Sub(record.issuedAt.Time()).Abs() >= renewalAge
}

// recordGrant stores a grant. isReply means that it has arrived in a datagram.
func (n *connection) recordGrant(grant *datagram.Grant, isReply bool) {
	n.tickets.updateRecord(n.gateway, func(record *ticketRecord) {
		if len(grant.Ticket) > 0 {
			record.grant, record.issuedAt, record.isRejected = *grant, protocol.NewTimestamp(time.Now()), false
		}
		if record.roundTripMicros = uint64(n.GetRoundTripTime().Microseconds()); isReply {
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

// datagramSource runs an exchange.Exchange on a socket of its own. Its reader receives, and a timer sends while the reader waits.
type datagramSource struct {
	gateway      *connection
	socket       net.Conn
	openedAt     time.Time
	messages     [][]byte
	stopWatching func() bool

	mutex    sync.Mutex
	exchange *exchange.Exchange
	timer    *time.Timer
	err      error // Why the socket is closed.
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

// openExchange returns with the first reply, which timeout bounds unless it is 0. After an error the caller can use HTTPS instead.
// That is an unreachableError if the gateway has not replied.
func (n *connection) openExchange(
	ctx context.Context, request datagram.Request, timeout time.Duration,
) (*datagramSource, *datagram.Reply, error) {
	grant := n.tickets.getRecord(n.gateway).grant
	address, err := n.findDatagramAddress(&grant)
	if err != nil {
		return nil, nil, err
	}
	s := &datagramSource{gateway: n, openedAt: time.Now(), exchange: exchange.New(grant, request, n.GetRoundTripTime())}
	if s.socket, err = n.tickets.dial(ctx, n.gateway, address); err != nil {
		return nil, nil, err
	}
	s.timer = time.AfterFunc(math.MaxInt64, func() { s.update(func(time.Time) {}) })
	s.stopWatching = context.AfterFunc(ctx, func() { _ = s.fail(context.Cause(ctx)) })
	if timeout > 0 {
		defer time.AfterFunc(timeout, func() { _ = s.fail(unreachableError{exchange.ErrTimeout}) }).Stop()
	}
	reply, err := s.readReply()
	if err == nil {
		return s, reply, nil
	}
	if s.Close(); errors.Is(err, datagram.ErrRejected) {
		// Anyone on the path can forge a rejection, so the ticket stays until the fallback has replaced it.
		n.tickets.updateRecord(n.gateway, func(record *ticketRecord) { record.isRejected = true })
	}
	return nil, nil, err
}

// fail closes the socket, and returns the first cause.
func (s *datagramSource) fail(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = cause
		s.timer.Stop()
		_ = s.socket.Close() // It holds no data.
	}
	return s.err
}

// update calls change under the mutex, and sends the request if it is due.
func (s *datagramSource) update(change func(now time.Time)) {
	s.mutex.Lock()
	now, err := time.Now(), s.err
	if change(now); err == nil && !s.exchange.IsDone() {
		var packet []byte
		if packet, err = s.exchange.Tick(now); packet != nil {
			_, err = s.socket.Write(packet)
		}
		s.timer.Reset(s.exchange.GetDeadline().Sub(now))
	}
	if s.mutex.Unlock(); err != nil && !errors.Is(err, datagram.ErrTooLarge) {
		err = unreachableError{err}
	}
	if err != nil {
		_ = s.fail(err) // The reader gets it.
	}
}

// readReply sends the requests that become due until a reply arrives.
func (s *datagramSource) readReply() (reply *datagram.Reply, err error) {
	defer s.timer.Stop()
	for s.update(func(time.Time) {}); reply == nil && err == nil; {
		packet := make([]byte, datagram.PacketBytes)
		count, readErr := s.socket.Read(packet)
		if readErr != nil {
			return nil, s.fail(unreachableError{readErr})
		}
		s.update(func(now time.Time) { reply, err = s.exchange.HandlePacket(now, packet[:count]) })
	}
	if err == nil {
		s.recordReply(reply)
	}
	return reply, err
}

// recordReply does for a reply what connection.recordResponse does for the headers of a response.
func (s *datagramSource) recordReply(reply *datagram.Reply) {
	n := s.gateway
	n.recordGrant(&reply.Grant, true)
	n.discovery.recordAnnouncement(n, strconv.FormatUint(reply.ListSequence, 10))
	n.clockOffset.recordTime(reply.Time.Time(), s.openedAt, time.Now())
	s.messages = append(s.messages, reply.Messages...)
}

// ReadMessage implements messageSource.
func (s *datagramSource) ReadMessage() (*single.Message, error) {
	for len(s.messages) == 0 {
		if s.exchange.IsDone() {
			return nil, io.EOF
		}
		if _, err := s.readReply(); err != nil {
			return nil, err
		}
	}
	message, encoded := &single.Message{}, s.messages[0]
	s.messages = s.messages[1:]
	return message, codec.Decode(encoded, message)
}

// Close implements messageSource.
func (s *datagramSource) Close() {
	s.stopWatching()
	_ = s.fail(net.ErrClosed)
}

func (a *singleAttempt) openDatagrams(ctx context.Context) (messageSource, error) {
	source, _, err := a.gateway.openExchange(ctx, a.buildDatagramRequest(), 0)
	if err == nil {
		a.owner.update(a.HandleConfirmation)
	}
	return source, err
}

func (a *singleAttempt) buildDatagramRequest() datagram.Request {
	if a.debit != nil {
		return datagram.Request{Credit: new(single.NewCreditQuery(a.debit)), IsDeferred: a.IsDeferred}
	}
	return datagram.Request{Transfer: a.buildTransferRequest(), IsDeferred: a.IsDeferred}
}

// holdByDatagrams follows a verified stall report. It replaces an HTTPS request by an exchange if it can, because a connection that
// waits costs the gateway twenty times the memory.
func (a *singleAttempt) holdByDatagrams(ctx context.Context, proof *protocol.StallProof, expiresAt time.Time) (isHeld bool) {
	source, isHeld := a.source.(*datagramSource)
	if !isHeld && !a.hasTriedDatagrams && a.gateway.HasTicket(time.Now()) {
		request := a.buildDatagramRequest()
		request.StalledEpoch, a.hasTriedDatagrams = proof.Epoch+1, true
		moved, reply, err := a.gateway.openExchange(ctx, request, moveTimeout+2*a.gateway.GetRoundTripTime())
		if source = moved; err == nil {
			if reply.Stage == datagram.StageWaiting { // It repeats the report.
				source.messages = nil
			}
			a.source.Close()
			a.source, isHeld = source, true
		} else if _, isUnreachable := errors.AsType[unreachableError](err); isUnreachable {
			a.gateway.recordDatagramFailure(time.Now())
		}
	}
	if isHeld {
		source.update(func(now time.Time) { source.exchange.RecordStall(now, proof.Epoch, expiresAt) })
	}
	return isHeld
}

// watchByDatagrams returns nil unless the gateway pushes its notice. It needs a handshake if the client has no ticket.
func (n *connection) watchByDatagrams(ctx context.Context, watch *stallWatch) *single.Notice {
	if record := n.tickets.getRecord(n.gateway); !record.hasGrant(time.Now()) && !record.isBlocked(time.Now()) {
		request := httpRequest{method: methodPost, path: datagram.GrantPath, reportStage: func(dispatch.Stage) {}, closesConnection: true}
		if response, err := n.sendRequest(ctx, request); err == nil {
			_ = response.body.Close() // The grant is in the header.
		}
	}
	if !n.HasTicket(time.Now()) {
		return nil
	}
	source, reply, err := n.openExchange(ctx, datagram.Request{Watch: &datagram.Watch{Epoch: watch.epoch, Height: watch.height}}, 0)
	if err != nil {
		return nil
	}
	defer source.Close()
	watch.poll.Store(new(func() { source.update(source.exchange.Poll) }))
	if reply, err = source.readFinalReply(reply); err != nil {
		return nil
	}
	return reply.Notice
}

// queryEpoch asks by datagram about epoch. It returns no state without a ticket or a timely reply, and the caller then uses HTTPS.
// The only error is the gateway's refusal.
func (n *connection) queryEpoch(ctx context.Context, epoch uint64, withTariff bool) (state epochState, _ error) {
	if !n.HasTicket(time.Now()) {
		return state, nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout+2*n.GetRoundTripTime())
	defer cancel()
	source, reply, err := n.openExchange(ctx, datagram.Request{Watch: &datagram.Watch{Epoch: epoch, WithTariff: withTariff}}, 0)
	if err == nil {
		defer source.Close()
		reply, err = source.readFinalReply(reply)
	}
	if err != nil {
		return state, nil
	}
	for message, err := source.ReadMessage(); err == nil; message, err = source.ReadMessage() {
		if message.Refusal != nil {
			return state, convertRefusal(message.Refusal)
		}
		state.tariff, state.resumption = message.Tariff, cmp.Or(state.resumption, message.Resumption)
	}
	if reply.Notice != nil {
		state.closingHash = reply.Notice.ClosingHash
		state.isOpen = reply.OpenEpoch == protocol.FormatOpenEpoch(n.network, n.gateway.Shard, epoch)
	}
	return state, nil
}

// readFinalReply returns reply if that ends the exchange of a watch, or else the one that does.
func (s *datagramSource) readFinalReply(reply *datagram.Reply) (_ *datagram.Reply, err error) {
	for err == nil && reply.Stage != datagram.StageFinal {
		reply, err = s.readReply()
	}
	return reply, err
}
