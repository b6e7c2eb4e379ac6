package service

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
)

const (
	// singleLifetime ends a wait for results with errPending. It counts from the request or its newest stall report, and is
	// below the idle timeout of common proxies.
	singleLifetime = 25 * time.Second
	// maxHeldRequests bounds the requests that wait through a stall. It leaves an eighth of the connections to other clients.
	maxHeldRequests = 14336
	// maxDetachedBodyBytes bounds a held request that leaves its handler, and with it the limiter's memory budget.
	maxDetachedBodyBytes = 2048
	// spareIdleUnit makes a spare request of any source yield to a new request, once it is maxHeldRequests of these units old.
	spareIdleUnit = time.Millisecond
	// minStallCheckInterval is also the time in which a request that cannot be held can still get a stored receipt or a refusal.
	minStallCheckInterval = time.Second
	// minStalledViewAge exceeds the age of a health summary, which can precede the first block after a stall.
	minStalledViewAge = time.Second
)

// errReleased ends a response after a stall report, without a further message. A transaction stays in the pool.
var errReleased = errors.New("the gateway holds too many requests through the stall")

// isShardStalled requires that members with a third of the stake report no later block than this gateway has. Every quorum
// includes one of them, so a gateway that is behind or cut off reports no stall.
func (s *Service) isShardStalled(now time.Time) bool {
	summary, view := s.config.GetHealth(), s.config.Follower.GetView()
	if summary == nil || view == nil || !health.HasSeverity(summary.Conditions, health.SeverityStall) ||
		now.Sub(view.ArrivedAt) < minStalledViewAge {
		return false
	}
	var stake uint64
	for index := range summary.Members {
		if member := &summary.Members[index]; member.Height > 0 && member.Height <= view.Tip.Header.Height {
			stake += member.Stake
		}
	}
	return protocol.IntersectsQuorums(stake, summary.TotalStake)
}

// RefuseUnneededHandshake is a tls.Config.GetConfigForClient that implements single.SpareProtocol and single.CheckProtocol.
func (s *Service) RefuseUnneededHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	isUnneeded := slices.Contains(hello.SupportedProtos, single.CheckProtocol) ||
		slices.Contains(hello.SupportedProtos, single.SpareProtocol) && s.heldRequests.IsFull()
	if isUnneeded && s.isShardStalled(time.Now()) {
		err = errors.Join(net.ErrClosed, hello.Conn.Close()) // The error alone would send an alert.
	}
	return nil, err
}

func permitsStallReports(query string) bool {
	return query == single.HoldQuery || query == single.SpareQuery
}

// singleWait is the wait of one request of the package single. It sends no heartbeats.
type singleWait struct {
	writer        http.ResponseWriter
	query         string
	isHTTP1       bool
	detach        func() // If not nil, it is called once the request is held.
	selectSource  func() fairshare.Source
	heldRequests  *fairshare.Pool
	timers        *sharedTimers
	isStalled     func(now time.Time) bool
	chargeBacklog func(ctx context.Context, cost time.Duration) error

	startedAt, reportedAt time.Time
	lease                 *fairshare.Lease // Of heldRequests, from the first stall report on.
	revoked               chan struct{}    // Closed when another request takes lease.
	isReleasing           bool             // The request has lost its lease, or has got none.
}

// streamOutcomes is the outcomeStreamer of the request.
func (w *singleWait) streamOutcomes(ctx context.Context, reply *replyStream, source *subscription.Subscription) error {
	err := reply.flushResponses()
	if err != nil || reply.unresolvedCount == 0 {
		return err
	}
	defer func() {
		if w.lease != nil {
			w.lease.Release()
		}
	}()
	w.startedAt = time.Now()
	err = w.reportStall(w.startedAt)
	for err == nil && reply.unresolvedCount > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-source.Ready():
			if err = w.waitForTurn(ctx); err == nil {
				err = reply.sendOutcomes(ctx, source.TakeOutcomes())
			}
		case <-w.revoked:
			w.isReleasing, w.revoked = true, nil
		case <-w.timers.getChannel(w.findNextCheck(time.Now())):
			if w.isReleasing {
				return errReleased
			}
			now := time.Now()
			if err = w.reportStall(now); !now.Before(w.findDeadline()) {
				return reply.refuseUnresolved()
			}
		}
	}
	return err
}

// waitForTurn queues a held request, because thousands become ready at once. A spare queues twice, and so follows the requests
// that no other gateway responds to.
func (w *singleWait) waitForTurn(ctx context.Context) error {
	if w.lease == nil {
		return nil
	}
	if err := w.chargeBacklog(ctx, messageCost); err != nil || w.query != single.SpareQuery {
		return err
	}
	return w.chargeBacklog(ctx, messageCost)
}

func (w *singleWait) findDeadline() time.Time {
	return peer.PickLatest(w.startedAt, w.reportedAt).Add(singleLifetime)
}

// findNextCheck spaces the checks for a stall by the request's age, because anyone can hold a request for a credit.
func (w *singleWait) findNextCheck(now time.Time) time.Time {
	if w.isReleasing {
		return w.startedAt.Add(minStallCheckInterval)
	}
	if reportAt := w.reportedAt.Add(single.StallReportInterval); reportAt.After(now) {
		return reportAt
	}
	return peer.PickEarliest(now.Add(max(minStallCheckInterval, now.Sub(w.startedAt)/2)), w.findDeadline())
}

// reportStall sends a stall report if the request permits one and the shard is stalled. The size of heldRequests bounds the
// rate of reports, so they are not charged.
func (w *singleWait) reportStall(now time.Time) error {
	if !permitsStallReports(w.query) || !w.isStalled(now) {
		return nil
	}
	if w.lease == nil {
		revoked := make(chan struct{})
		w.lease, w.revoked = w.heldRequests.NewLease(w.selectSource(), func() { close(revoked) }), revoked
		w.lease.SetIdle(w.query == single.SpareQuery) // A full pool revokes idle leases first.
		w.isReleasing = !w.lease.Resize(1)
		if w.isHTTP1 { // A released connection would otherwise stay open.
			w.writer.Header().Set("Connection", "close")
		}
	}
	w.reportedAt = now
	err := errors.Join(single.WriteMessage(w.writer, &single.Message{}), http.NewResponseController(w.writer).Flush())
	if err == nil && w.detach != nil && !w.isReleasing {
		w.detach()
		w.detach = nil
	}
	return err
}
