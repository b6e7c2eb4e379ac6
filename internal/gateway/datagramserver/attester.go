package datagramserver

import (
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxQueuedQueries is the work of about 200 ms. Further queries are dropped, and their clients use HTTPS.
	maxQueuedQueries = 2048
	// maxSignedQueries share one signature.
	maxSignedQueries = 64
	// queryPauseFactor times the duration of a group separates it from the next.
	queryPauseFactor = 3
)

// receivedQuery is a datagram.Query from an address that is not validated.
type receivedQuery struct {
	datagram.Query
	from path
}

func (s *Server) enqueueQuery(now time.Time, packet []byte, from path) {
	if len(s.queries) == maxQueuedQueries { // A flood is not parsed.
		s.droppedCount.Inc()
		return
	}
	query, isQuery := datagram.ParseQuery(packet)
	switch {
	case !isQuery:
		s.invalidCount.Inc()
	case s.config.GetCertificate == nil:
		s.rejectPacket(now, &query.ID, from)
	default:
		select {
		case s.queries <- receivedQuery{query, from}:
		default:
			s.droppedCount.Inc()
		}
	}
}

// runAttester responds to queries. Anyone can send them from any address, so it leaves most of the time to other work.
func (s *Server) runAttester(index int) {
	awaitTurn := func() { s.config.Limiter.WaitForIdleProcessor(s.ctx, len(s.readers)+index) }
	for {
		group := takeGroup(s.ctx, s.queries, maxSignedQueries, awaitTurn)
		if len(group) == 0 {
			return
		}
		startedAt := time.Now()
		s.attestQueries(group)
		failover.Sleep(s.ctx, queryPauseFactor*time.Since(startedAt))
	}
}

func (s *Server) attestQueries(group []receivedQuery) {
	type shardEpoch struct {
		shard protocol.ShardID
		epoch uint64
	}
	known, statements := map[shardEpoch]datagram.Statement{}, make([]datagram.Statement, len(group))
	for index, query := range group {
		key := shardEpoch{query.Shard, query.Epoch}
		statement, isKnown := known[key]
		if !isKnown {
			statement = s.config.Shard.BuildStatement(s.ctx, query.Shard, query.Epoch)
			statement.ListSequence = s.config.GetListSequence()
			known[key] = statement
		}
		statement.Query = query.Query
		statements[index] = statement
	}
	s.queryCount.Add(float64(len(group)))
	// crypto/tls loads only keys that can sign, and without a reply the clients use HTTPS.
	_ = datagram.AttestStatements(s.config.GetCertificate(), statements, func(index int, packets []byte) {
		group[index].from.sendPackets(packets)
	})
}
