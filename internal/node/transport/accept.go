package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagTicket         = codec.Tag{Domain: "HT", Version: 2}
	errHandshakeLimit = errors.New("too many handshakes")
)

const maxProtocolNames = 8

// ticket is the signed content of a ticket.
type ticket struct {
	dialer peer.ID
	nonce  [8]byte
}

// admission decides which inbound connections get a key exchange. One that has sent no ClientHello takes nothing from it.
type admission struct {
	unknownLimiter *rate.Limiter
	ticketLimiter  *rate.Limiter
	ticketQueue    *fairshare.Queue                 // It shares ticketLimiter between addresses.
	peerAddresses  *lru.Cache[netip.Addr, struct{}] // Of the newest links of known peers.
	usedTickets    *lru.Cache[ticket, struct{}]     // A ticket travels in clear, so an eavesdropper can repeat it.

	mutex         sync.Mutex
	knownLimiters map[peer.ID]*rate.Limiter
	addressCounts map[netip.Prefix]int // The handshakes of unknown peers that wait or run.
}

func newAdmission() admission {
	peerAddresses, _ := lru.New[netip.Addr, struct{}](maxPeerAddresses) // It fails only for a size below 1.
	usedTickets, _ := lru.New[ticket, struct{}](maxUsedTickets)
	return admission{
		usedTickets:    usedTickets,
		peerAddresses:  peerAddresses,
		unknownLimiter: rate.NewLimiter(unknownHandshakesPerSecond, handshakeBurst),
		ticketLimiter:  rate.NewLimiter(ticketsPerSecond, ticketBurst),
		ticketQueue:    fairshare.NewQueue(1, ticketBurst*time.Second/ticketsPerSecond),
		knownLimiters:  map[peer.ID]*rate.Limiter{}, addressCounts: map[netip.Prefix]int{},
	}
}

func (t *Transport) encodeTicketStatement(acceptor peer.ID, content ticket) []byte {
	var c codec.Codec
	c.Tag(tagTicket)
	t.config.Network.Code(&c)
	acceptor.Code(&c)
	c.Fixed(content.nonce[:])
	return c.Buffer()
}

// createTicket returns an ALPN name that shows acceptor, before the key exchange, whose allowance to charge. It holds
// this node's key, a nonce, and its signature of acceptor's key and the nonce. It authenticates nothing: TLS still does.
func (t *Transport) createTicket(acceptor peer.ID) string {
	content := ticket{dialer: t.self}
	_, _ = rand.Read(content.nonce[:]) // It never fails.
	signed := t.config.Key.Sign(t.encodeTicketStatement(acceptor, content))
	return hex.EncodeToString(slices.Concat(t.self[:], content.nonce[:], signed[:]))
}

// verifyTicket returns the ticket in the second of protocols, if a known peer has signed it.
func (t *Transport) verifyTicket(protocols []string) (content ticket, isValid bool) {
	if len(protocols) < 2 {
		return content, false
	}
	var signed protocol.Signature
	decoded, err := hex.DecodeString(protocols[1])
	if err != nil || len(decoded) != len(content.dialer)+len(content.nonce)+len(signed) {
		return content, false
	}
	for _, field := range [][]byte{content.dialer[:], content.nonce[:], signed[:]} {
		decoded = decoded[copy(field, decoded):]
	}
	return content, t.getRoute(content.dialer).IsKnown && content.dialer.Verify(t.encodeTicketStatement(t.self, content), &signed)
}

// waitForTicketCheck bounds the CPU time of forged tickets. An address that has sent few precedes those that flood,
// and one that has had a link of a known peer precedes new ones.
func (a *admission) waitForTicketCheck(ctx context.Context, address netip.Addr) error {
	source := fairshare.NewSource(address)
	source.IsEarned = a.peerAddresses.Contains(address)
	return a.ticketQueue.RunInTurn(ctx, source, func() time.Duration {
		time.Sleep(a.ticketLimiter.Reserve().Delay())
		return time.Second / ticketsPerSecond
	})
}

func (a *admission) admitKnownPeer(id peer.ID) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.knownLimiters[id] == nil {
		maps.DeleteFunc(a.knownLimiters, func(_ peer.ID, limiter *rate.Limiter) bool {
			return limiter.Tokens() >= handshakeBurst
		})
		a.knownLimiters[id] = rate.NewLimiter(knownHandshakesPerSecond, handshakeBurst)
	}
	if !a.knownLimiters[id].Allow() {
		return errHandshakeLimit
	}
	return nil
}

// admitUnknownPeer waits for the turn of address. The handshake counts against address until ctx ends.
func (a *admission) admitUnknownPeer(ctx context.Context, address netip.Addr) error {
	const hostPrefixBits = 64 // One IPv6 host can use all addresses of its subnet.
	host := netip.PrefixFrom(address, min(address.BitLen(), hostPrefixBits)).Masked()
	if !a.addHandshakes(host, 1) {
		return errHandshakeLimit
	}
	context.AfterFunc(ctx, func() { a.addHandshakes(host, -1) })
	if a.unknownLimiter.Wait(ctx) != nil {
		<-ctx.Done() // A closed connection would be replaced at once.
		return errHandshakeLimit
	}
	return nil
}

// addHandshakes changes the count of host, unless it would exceed maxAddressHandshakes.
func (a *admission) addHandshakes(host netip.Prefix, change int) (isAdded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch count := a.addressCounts[host] + change; {
	case count > maxAddressHandshakes:
		return false
	case count == 0:
		delete(a.addressCounts, host)
	default:
		a.addressCounts[host] = count
	}
	return true
}

func getRemoteAddress(connection net.Conn) netip.Addr {
	return connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// admitHandshake is tls.Config.GetConfigForClient.
func (t *Transport) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if len(hello.SupportedProtos) > maxProtocolNames { // Each takes eight times its size while the handshake waits.
		return nil, errors.New("the ClientHello has too many ALPN names")
	}
	address := getRemoteAddress(hello.Conn)
	if err := t.admission.waitForTicketCheck(hello.Context(), address); err != nil {
		return nil, err
	}
	if content, isValid := t.verifyTicket(hello.SupportedProtos); isValid && !t.admission.usedTickets.Contains(content) {
		err := t.admission.admitKnownPeer(content.dialer)
		if err == nil { // Only these count, so a known peer displaces the tickets of others no faster than its allowance.
			t.admission.usedTickets.Add(content, struct{}{})
		}
		return nil, err
	}
	return nil, t.admission.admitUnknownPeer(hello.Context(), address)
}

// acceptConnections never waits for a handshake, so that silent connections cannot keep a peer in the kernel's backlog.
func (t *Transport) acceptConnections() {
	config := newTLSConfig(t.certificate, t.protocols)
	config.GetConfigForClient = t.admitHandshake
	cancellations := make([]context.CancelFunc, maxPendingHandshakes)
	for index := 0; t.ctx.Err() == nil; index = (index + 1) % len(cancellations) {
		if cancel := cancellations[index]; cancel != nil {
			cancel() // It has no effect on a finished handshake.
		}
		connection, err := t.listener.Accept()
		if err != nil {
			t.reportFailure(errors.New("accept: " + err.Error())) // Not wrapped, so that it is logged as a warning.
			failover.Sleep(t.ctx, minRedialInterval)
			continue
		}
		ctx, cancel := context.WithCancel(t.ctx)
		cancellations[index] = cancel
		t.goroutines.Go(func() {
			buffered := newSocket(connection)
			if err := t.openLink(ctx, buffered, tls.Server(buffered, config), nil); err != nil {
				t.reportFailure(err, "address", connection.RemoteAddr().String())
			}
		})
	}
}
