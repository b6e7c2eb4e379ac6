// Package datagramserver serves the package datagram. An exchange that waits is an entry of a table, without a goroutine or a socket.
//
// A reader per core authenticates requests, and starts their submission.Request as fast as the process completes work. It refuses
// the excess with a delay. When a commit has an outcome for an exchange, a worker pushes the reply.
package datagramserver

import (
	"context"
	"crypto/tls"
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
	// maxRejectionsPerSecond bounds the responses to strangers. A client without one uses HTTPS after its timeout.
	maxRejectionsPerSecond = 2000
	maintenanceInterval    = 5 * time.Second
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
	sockets      []*socket
	readers      []*reader
	address      *net.UDPAddr
	port         uint16 // Of datagram.Grant.
	tokens       *tokenSigner
	replays      *replayFilter
	table        *table
	queue        *readyQueue
	rejections   *rate.Limiter
	ctx          context.Context // Of Run.
	tasks        sync.WaitGroup
	backlogCount atomic.Int64 // The exchanges at the end of the newest stall.

	newCount, repeatedCount, invalidCount, refusedCount, droppedCount prometheus.Counter
}

// Listen returns a server for the UDP address. The caller must run it.
func Listen(ctx context.Context, address string, config Config) (*Server, error) {
	sockets, local, err := listenSockets(ctx, address)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Registerer)
	counts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "nalora_gateway_datagrams_total",
		Help: "Received datagrams: new requests, repeated ones, invalid or replayed ones, and the excess, which is refused or dropped.",
	}, []string{"kind"})
	s := &Server{
		config: config, sockets: sockets, address: local,
		tokens: newTokenSigner(), table: newTable(config.TableBytes), queue: newReadyQueue(),
		rejections: rate.NewLimiter(maxRejectionsPerSecond, maxRejectionsPerSecond), replays: &replayFilter{seed: maphash.MakeSeed()},
		newCount: counts.WithLabelValues("new"), repeatedCount: counts.WithLabelValues("repeated"),
		invalidCount: counts.WithLabelValues("invalid"), refusedCount: counts.WithLabelValues("refused"),
		droppedCount: counts.WithLabelValues("dropped"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "nalora_gateway_waiting_datagrams", Help: "Datagram requests that wait for a result."},
		func() float64 { return float64(s.table.countExchanges()) })
	readerCount := min(config.CoreCount, len(sockets))
	for index := range readerCount {
		added := &reader{server: s, index: index, buffers: newReceiveBuffers(), backlog: newBacklog()}
		if added.poller, err = newPoller(); err != nil {
			s.closePollers()
			closeSockets(sockets)
			return nil, err
		}
		added.sockets, s.readers = sockets[index*len(sockets)/readerCount:(index+1)*len(sockets)/readerCount], append(s.readers, added)
	}
	if config.AnnouncesPort {
		s.port = local.AddrPort().Port()
	}
	return s, nil
}

// GetAddress returns the address of the sockets.
func (s *Server) GetAddress() *net.UDPAddr { return s.address }

// Run serves until ctx ends, and closes the sockets.
func (s *Server) Run(ctx context.Context) {
	s.ctx = ctx
	for _, reader := range s.readers {
		s.tasks.Go(reader.run)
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
	s.closePollers()
	s.queue.close()
	s.tasks.Wait()
	s.table.expireExchanges(time.Now().Add(2 * datagram.MaxSilence)) // A revoked exchange could otherwise still send.
	closeSockets(s.sockets)
}

func (s *Server) closePollers() {
	for _, reader := range s.readers {
		_ = reader.poller.Close() // It holds no data.
	}
}

func closeSockets(sockets []*socket) {
	for _, socket := range sockets {
		socket.close()
	}
}

// GrantTickets gives a datagram.Grant to each POST that asks for one. The limiter must have admitted the request.
func (s *Server) GrantTickets(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A cache could give the response to a GET to another client. RFC 8915 requires TLS 1.3.
		isOldTLS := request.TLS != nil && request.TLS.Version < tls.VersionTLS13
		if request.Method != http.MethodPost || request.Header.Get(datagram.GrantHeader) == "" || isOldTLS {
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
