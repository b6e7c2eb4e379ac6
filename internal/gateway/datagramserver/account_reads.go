package datagramserver

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxQueuedReads bounds the reads that wait for a worker, and those that wait for a block.
	maxQueuedReads = 1024
	// maxGroupedReads share a signature check, and bound the time for which their proofs occupy the event loop.
	maxGroupedReads = 64
	// coresPerReadWorker leaves the other cores to payments, and makes the groups large.
	coresPerReadWorker = 4
)

// accountRead is an exchange without an entry, because a repeated request can read again.
type accountRead struct {
	*exchange
	query  *datagram.AccountQuery
	client *httplimit.Client
}

// startRead first waits up to maxWait for a block that the client has seen at another gateway.
func (s *Server) startRead(read accountRead) {
	hasHeight := func(view *follower.View) bool {
		return view == nil || view.Tip.Header.Height >= max(read.query.CheckpointHeight, read.query.MinHeight)
	}
	if refusal := s.config.Limiter.CheckDatagramRate(read.session.Origin); refusal != nil {
		read.sendRefusal(refusal.BuildError())
	} else if hasHeight(s.config.Follower.GetView()) || !s.laggingReads.TryAcquire(1) {
		s.enqueueRead(read)
	} else {
		s.tasks.Go(func() {
			defer s.laggingReads.Release(1)
			ctx, cancel := context.WithTimeout(s.ctx, maxWait)
			defer cancel()
			s.config.Follower.WaitForView(ctx, hasHeight)
			s.enqueueRead(read)
		})
	}
}

func (s *Server) enqueueRead(read accountRead) {
	select {
	case s.reads <- read:
	default:
		read.sendRefusal(workqueue.ErrBusy)
	}
}

// takeGroup waits for one element of queue, and returns up to limit. It returns none once ctx has ended.
func takeGroup[T any](ctx context.Context, queue <-chan T, limit int, awaitTurn func()) (group []T) {
	select {
	case <-ctx.Done():
		return nil
	case first := <-queue:
		group = append(group, first)
	}
	for awaitTurn(); len(group) < limit; {
		select {
		case next := <-queue:
			group = append(group, next)
		default:
			return group
		}
	}
	return group
}

func (s *Server) runReadWorker() {
	// The readers start their requests at the same moment, so a short wait collects those of all.
	collect := func() {
		if len(s.readers) > 1 && len(s.reads) < maxGroupedReads {
			time.Sleep(time.Millisecond)
		}
	}
	for s.ctx.Err() == nil {
		group := takeGroup(s.ctx, s.reads, maxGroupedReads, collect)
		queries := make([]*datagram.AccountQuery, len(group))
		for index, read := range group {
			queries[index] = read.query
		}
		s.config.Shard.ReadAccounts(s.ctx, queries, func(index int, view []byte, err error) {
			switch read := group[index]; {
			case err == nil:
				read.sendReply(datagram.Reply{Stage: datagram.StageFinal, AccountView: view})
			case errors.Is(err, datagram.ErrTooLarge):
				read.path.sendPackets(datagram.FormatRejection(&read.id)) // The client then uses HTTPS.
			case errors.Is(err, protocol.ErrInvalidSignature):
				read.client.RecordForgeries(1)
				fallthrough
			default:
				read.sendRefusal(err)
			}
		})
	}
}
