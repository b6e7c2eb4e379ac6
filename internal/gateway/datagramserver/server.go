// Package datagramserver serves the package datagram. An exchange that waits is an entry of the waiting.Table, without a socket.
//
// A reader per core authenticates requests, and starts them as fast as the process completes work. It refuses the excess with a delay.
package datagramserver

import (
	"context"
	"crypto/tls"
	"hash/maphash"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxRejectionsPerSecond bounds the responses to strangers. A client without one uses HTTPS after its timeout.
	maxRejectionsPerSecond = 2000
	maintenanceInterval    = 5 * time.Second
)

// Shard is what the server reads from the service.
type Shard interface {
	// GetStallProof returns nil unless the shard is stalled.
	GetStallProof() *protocol.StallProof
	// FindEpochEnd returns the encoded protocol.Chain from epoch to the next, and the hash of the closing header. It returns nil
	// while epoch is open.
	FindEpochEnd(epoch uint64) (chain []byte, closingHash *protocol.Hash)
	// BuildStatement returns the gateway's statement about epoch of shard, without its Query and ListSequence.
	BuildStatement(ctx context.Context, shard protocol.ShardID, epoch uint64) datagram.Statement
	// ReadAccounts calls respond once for each of queries, with the encoded protocol.AccountView or an error. It reuses view.
	ReadAccounts(ctx context.Context, queries []*datagram.AccountQuery, respond func(index int, view []byte, err error))
}

// Config holds the dependencies of a Server.
type Config struct {
	Shard       Shard
	Follower    *follower.Follower
	Table       *waiting.Table
	Submissions *submission.Service
	Errors      *apierror.Converter
	Limiter     *httplimit.Limiter
	Keyring     *ticket.Keyring
	// IsLagging reports whether another gateway probably responds sooner.
	IsLagging func() bool
	// GetListSequence returns the sequence number of the gateway's gateway list.
	GetListSequence func() uint64
	// GetCertificate returns the TLS certificate of the API. It is nil behind a proxy that terminates TLS.
	GetCertificate func() *tls.Certificate
	// AnnouncesPort tells clients the port of the sockets. They otherwise use that of the gateway's URL.
	AnnouncesPort bool
	CoreCount     int
	Registerer    prometheus.Registerer
	// OnError receives the failures to save the keyring.
	OnError func(error)
}

// Server serves the datagrams of one address.
type Server struct {
	config        Config
	sockets       []*socket
	readers       []*reader
	address       *net.UDPAddr
	port          uint16 // Of datagram.Grant.
	tokens        *tokenSigner
	replays       *replayFilter
	exchanges     exchangeIndex
	queries       chan receivedQuery
	reads         chan accountRead
	laggingReads  *semaphore.Weighted
	slowShare     recentShare // Of the results that come so late that their clients would repeat the request.
	deferredShare recentShare // Of the transfers that a gateway has refused before.
	rejections    *rate.Limiter
	ctx           context.Context // Of Run.
	tasks         sync.WaitGroup

	newCount, repeatedCount, invalidCount, refusedCount, droppedCount, queryCount prometheus.Counter
}

// Listen returns a server for the UDP address. The caller must run it.
func Listen(ctx context.Context, address string, config Config) (*Server, error) {
	sockets, local, err := listenSockets(ctx, address)
	if err != nil {
		return nil, err
	}
	counts := promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "nalora_gateway_datagrams_total",
		Help: "Received datagrams: new requests, repeated ones, queries, invalid or replayed ones, and the refused or dropped excess.",
	}, []string{"kind"})
	s := &Server{
		config: config, sockets: sockets, address: local,
		tokens: newTokenSigner(), exchanges: exchangeIndex{exchanges: map[exchangeKey]*exchange{}},
		rejections: rate.NewLimiter(maxRejectionsPerSecond, maxRejectionsPerSecond), replays: &replayFilter{seed: maphash.MakeSeed()},
		newCount: counts.WithLabelValues("new"), repeatedCount: counts.WithLabelValues("repeated"),
		invalidCount: counts.WithLabelValues("invalid"), refusedCount: counts.WithLabelValues("refused"),
		droppedCount: counts.WithLabelValues("dropped"), queryCount: counts.WithLabelValues("query"),
		queries: make(chan receivedQuery, maxQueuedQueries), reads: make(chan accountRead, maxQueuedReads),
		laggingReads: semaphore.NewWeighted(maxQueuedReads),
	}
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
	for index := range s.config.CoreCount {
		s.tasks.Go(func() { s.runAttester(index) })
		if index%coresPerReadWorker == 0 {
			s.tasks.Go(s.runReadWorker)
		}
	}
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case now := <-ticker.C:
			s.exchanges.expireExchanges(now)
			if err := s.config.Keyring.Rotate(now); err != nil {
				s.config.OnError(err)
			}
		}
	}
	s.closePollers()
	s.tasks.Wait()
	s.exchanges.expireExchanges(time.Now().Add(2 * datagram.MaxSilence)) // The table could otherwise still send.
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
