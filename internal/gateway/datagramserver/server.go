// Package datagramserver serves the package datagram. An exchange that waits is an entry of a table, without a goroutine or a socket.
//
// A reader per socket authenticates requests and starts their submission.Request. It reads only as fast as the process completes
// work, so the kernel drops an overload at the least cost. When a commit has an outcome for an exchange, a worker pushes the reply.
package datagramserver

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/protocol"
)

const (
	// Estimates of the CPU time of reading a datagram, of a repeated request, and of a new one with its reply.
	readCost, repeatCost, exchangeCost = 3 * time.Microsecond, 15 * time.Microsecond, 60 * time.Microsecond
	// admittedCost is the work that a reader does between two admissions.
	admittedCost = 500 * time.Microsecond
	// maxRejectionsPerSecond bounds the responses to strangers. A client without one uses HTTPS after its timeout.
	maxRejectionsPerSecond = 2000
	// maxBlockGap exceeds the time between the blocks of a shard that has transfers.
	maxBlockGap         = 200 * time.Millisecond
	maintenanceInterval = 5 * time.Second
)

// Shard is what the server needs to know about a stall.
type Shard interface {
	// GetStallProof returns nil unless the shard is stalled.
	GetStallProof() *protocol.StallProof
	// FindEpochEnd returns the encoded protocol.Chain from epoch to the next, and the hash of the closing header. It returns nil
	// while epoch is open.
	FindEpochEnd(epoch uint64) (chain []byte, closingHash *protocol.Hash)
}

// Config holds the dependencies of a Server.
type Config struct {
	Shard       Shard
	Follower    *follower.Follower
	Submissions *submission.Service
	Errors      *apierror.Converter
	Limiter     *httplimit.Limiter
	Keyring     *ticket.Keyring
	// GetListSequence returns the sequence number of the gateway's gateway list.
	GetListSequence func() uint64
	// AnnouncesPort tells clients the port of the sockets. They otherwise use that of the gateway's URL.
	AnnouncesPort bool
	// TableBytes bounds the memory of the waiting exchanges.
	TableBytes int64
	CoreCount  int
	Registerer prometheus.Registerer
	// OnError receives the failures to save the keyring.
	OnError func(error)
}

// Server serves the datagrams of one address.
type Server struct {
	config       Config
	sockets      []*net.UDPConn
	port         uint16 // Of datagram.Grant.
	tokens       *tokenSigner
	replays      *replayFilter
	table        *table
	queue        *readyQueue
	rejections   *rate.Limiter
	ctx          context.Context // Of Run.
	tasks        sync.WaitGroup
	backlogCount atomic.Int64 // The exchanges at the end of the newest stall.

	newCount, repeatedCount, invalidCount, droppedCount prometheus.Counter
}

// Listen returns a server for the UDP address. The caller must run it.
func Listen(ctx context.Context, address string, config Config) (*Server, error) {
	sockets, err := listenSockets(ctx, address)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Registerer)
	counts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "nalora_gateway_datagrams_total",
		Help: "Received datagrams: new requests, repeated ones, invalid or replayed ones, and those beyond their origin's share.",
	}, []string{"kind"})
	s := &Server{
		config: config, sockets: sockets, tokens: newTokenSigner(), table: newTable(config.TableBytes), queue: newReadyQueue(),
		rejections: rate.NewLimiter(maxRejectionsPerSecond, maxRejectionsPerSecond), replays: &replayFilter{seed: maphash.MakeSeed()},
		newCount: counts.WithLabelValues("new"), repeatedCount: counts.WithLabelValues("repeated"),
		invalidCount: counts.WithLabelValues("invalid"), droppedCount: counts.WithLabelValues("dropped"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "nalora_gateway_waiting_datagrams", Help: "Datagram requests that wait for a result."},
		func() float64 { return float64(s.table.countExchanges()) })
	if config.AnnouncesPort {
		s.port = s.GetAddress().AddrPort().Port()
	}
	return s, nil
}

// GetAddress returns the address of the sockets.
func (s *Server) GetAddress() *net.UDPAddr { return s.sockets[0].LocalAddr().(*net.UDPAddr) }

// Run serves until ctx ends, and closes the sockets.
func (s *Server) Run(ctx context.Context) {
	s.ctx = ctx
	for index, socket := range s.sockets {
		s.tasks.Go(func() { s.readRequests(index, socket) })
	}
	for range s.config.CoreCount {
		s.tasks.Go(s.runWorker)
	}
	s.tasks.Go(s.releaseWatches)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case now := <-ticker.C:
			s.table.expireExchanges(now)
			if err := s.config.Keyring.Rotate(now); err != nil {
				s.config.OnError(err)
			}
		}
	}
	closeSockets(s.sockets)
	s.queue.close()
	s.tasks.Wait()
}

func closeSockets(sockets []*net.UDPConn) {
	for _, socket := range sockets {
		_ = socket.Close() // It holds no data.
	}
}

// GrantTickets gives a datagram.Grant to each POST that asks for one. The limiter must have admitted the request.
func (s *Server) GrantTickets(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A cache could give the response to a GET to another client.
		if request.Method != http.MethodPost || request.Header.Get(datagram.GrantHeader) == "" {
			next.ServeHTTP(writer, request)
			return
		}
		grant := s.issueGrant(ticket.Session{Origin: httplimit.GetAddress(request.Context()), StartedAt: protocol.NewTimestamp(time.Now())})
		writer.Header().Set(datagram.GrantHeader, datagram.FormatGrant(&grant))
		if request.URL.Path == datagram.GrantPath {
			writer.WriteHeader(http.StatusNoContent)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

func (s *Server) issueGrant(session ticket.Session) datagram.Grant {
	grant := s.config.Keyring.IssueGrant(time.Now(), session)
	grant.Port = s.port
	return grant
}

func (s *Server) readRequests(socketIndex int, socket *net.UDPConn) {
	packet, control := make([]byte, datagram.PacketBytes+1), make([]byte, maxControlBytes)
	var unadmittedCost time.Duration
	for {
		count, controlCount, _, remote, err := socket.ReadMsgUDPAddrPort(packet, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if unadmittedCost += readCost; err == nil { // Windows reports an oversize datagram and an unreachable client as errors.
			unadmittedCost += s.handlePacket(packet[:count], path{socket, remote, parseLocalAddress(control[:controlCount])})
		}
		if unadmittedCost >= admittedCost {
			s.config.Limiter.AdmitDatagrams(s.ctx, socketIndex, unadmittedCost)
			unadmittedCost = 0
		}
	}
}

// handlePacket returns the estimated CPU time that packet causes.
func (s *Server) handlePacket(packet []byte, from path) time.Duration {
	sealed, err := datagram.ParseRequest(packet)
	if err != nil {
		s.invalidCount.Inc()
		return 0
	}
	now := time.Now()
	keys, session, err := s.config.Keyring.OpenTicket(now, sealed.Ticket)
	var request *datagram.Request
	if err == nil {
		request, err = sealed.Open(&keys.Request)
	}
	if err != nil {
		if s.invalidCount.Inc(); !s.rejections.AllowN(now, 1) {
			return readCost
		}
		from.sendPackets(datagram.FormatRejection(&sealed.ID))
		return repeatCost
	}
	if s.replays.recordPacket(packet) {
		s.invalidCount.Inc()
		return readCost
	}
	client := s.config.Limiter.FindDatagramClient(session.Origin)
	// A shard that makes no blocks has no results with which a mobile network could pay.
	if view := s.config.Follower.GetView(); view != nil && now.Sub(view.ArrivedAt) < maxBlockGap && !client.TryChargeDatagram() {
		s.droppedCount.Inc()
		return readCost
	}
	candidate := &exchange{server: s, key: computeExchangeKey(&sealed.ID, &keys), id: sealed.ID, replyKey: keys.Reply, session: session}
	candidate.mutex.Lock()
	defer candidate.mutex.Unlock()
	// The answer to an exchange's last reply, such as an echoed token, can arrive before that exchange has left the table.
	for existing := s.table.findOrAdd(now, candidate); existing != nil; existing = s.table.findOrAdd(now, candidate) {
		if cost, isHandled := existing.handleRepeat(now, from, request); isHandled {
			return cost
		}
	}
	s.newCount.Inc()
	candidate.acceptRequest(now, from, request)
	candidate.start(client, request)
	return exchangeCost
}
