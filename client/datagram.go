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
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// moveTimeout is the time beyond two round trips in which a gateway must confirm a datagram before it replaces a held HTTPS request.
const moveTimeout = time.Second

// watchRetryDelay separates the exchanges of a watch whose gateway has stopped, or has refused it.
const watchRetryDelay = 4 * time.Second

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

// needsGrant reports whether an HTTPS request should ask for a ticket. That costs nothing, so a session is replaced long before it ends.
func (n *connection) needsGrant(now time.Time) bool {
	const renewalAge = 24 * time.Hour
	if n.tickets == nil || n.tickets.dial == nil {
		return false
	}
	record := n.tickets.getRecord(n.gateway)
	return record.isRejected || !record.hasGrant(now) || record.computeSessionAge(now) >= renewalAge
}

// recordGrant stores the grant of an HTTPS response, which starts a session.
func (n *connection) recordGrant(now time.Time, grant *datagram.Grant) {
	n.tickets.updateRecord(n.gateway, func(record *ticketRecord) {
		if len(grant.Ticket) > 0 {
			record.setGrant(now, grant)
			record.handshakeAt = record.issuedAt
		}
		record.roundTripMicros = uint64(n.GetRoundTripTime().Microseconds())
	})
}

// recordRenewal stores the grant of a reply in the session from handshakeAt, unless a later session has replaced that one.
func (n *connection) recordRenewal(now time.Time, grant *datagram.Grant, handshakeAt protocol.Timestamp) {
	n.tickets.updateRecord(n.gateway, func(record *ticketRecord) {
		if len(grant.Ticket) > 0 && record.handshakeAt == handshakeAt {
			record.setGrant(now, grant)
		}
		record.roundTripMicros, record.failureCount = uint64(n.GetRoundTripTime().Microseconds()), 0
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
	handshakeAt  protocol.Timestamp // Of the exchange's grant.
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
	stored := n.tickets.getRecord(n.gateway)
	address, err := n.findDatagramAddress(&stored.grant)
	if err != nil {
		return nil, nil, err
	}
	s := &datagramSource{gateway: n, openedAt: time.Now(), handshakeAt: stored.handshakeAt}
	s.exchange = exchange.New(stored.grant, request, n.GetRoundTripTime())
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
	n.recordRenewal(time.Now(), &reply.Grant, s.handshakeAt)
	n.repliedAt.Store(time.Now().UnixNano())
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
	request := datagram.Request{IsDeferred: a.IsDeferred}
	if checkpoint, err := a.owner.client.GetCheckpoint(a.gateway.gateway.Shard); err == nil {
		request.NextEpoch = checkpoint.Document.Epoch + 1
	}
	if a.debit != nil {
		request.Credit = new(single.NewCreditQuery(a.debit))
	} else {
		request.Transfer = a.buildTransferRequest()
	}
	return request
}

// holdByDatagrams follows a verified stall report. It replaces an HTTPS request by an exchange if it can, because a connection that
// waits costs the gateway twenty times the memory.
func (a *singleAttempt) holdByDatagrams(ctx context.Context, proof *protocol.StallProof, expiresAt time.Time) (isHeld bool) {
	source, isHeld := a.source.(*datagramSource)
	if !isHeld && !a.hasTriedDatagrams && a.gateway.HasTicket(time.Now()) {
		a.hasTriedDatagrams = true
		moved, reply, err := a.gateway.openExchange(ctx, a.buildDatagramRequest(), moveTimeout+2*a.gateway.GetRoundTripTime())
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

// watchByDatagrams returns the notice that the gateway pushes, or nil if it takes no datagrams. It needs a handshake if the client has
// no ticket.
func (n *connection) watchByDatagrams(ctx context.Context, watch *stallWatch) *single.Notice {
	if record := n.tickets.getRecord(n.gateway); !record.hasGrant(time.Now()) && !record.isBlocked(time.Now()) {
		request := httpRequest{method: methodPost, path: datagram.GrantPath, reportStage: func(dispatch.Stage) {}, closesConnection: true}
		if response, err := n.sendRequest(ctx, request); err == nil {
			_ = response.body.Close() // The grant is in the header.
		}
	}
	for delay := time.Duration(0); n.HasTicket(time.Now()) && failover.Sleep(ctx, delay); delay = failover.AddJitter(watchRetryDelay) {
		source, reply, err := n.openExchange(ctx, datagram.Request{Watch: &datagram.Watch{Epoch: watch.epoch, Height: watch.height}}, 0)
		if err == nil {
			reply, err = source.readFinalReply(reply)
			source.Close()
		}
		if err == nil && reply.Notice != nil {
			return reply.Notice
		} else if errors.Is(err, datagram.ErrRejected) || errors.Is(err, exchange.ErrTimeout) && n.repliedAt.Load() == 0 {
			break
		}
	}
	return nil
}

// readFinalReply returns reply if that ends the exchange of a watch, or else the one that does.
func (s *datagramSource) readFinalReply(reply *datagram.Reply) (_ *datagram.Reply, err error) {
	for err == nil && reply.Stage != datagram.StageFinal {
		reply, err = s.readReply()
	}
	return reply, err
}
