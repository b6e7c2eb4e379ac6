package service

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
)

const (
	// singleLifetime ends a wait for results with apierror.ErrPending. It counts from the request or its newest stall report, and is
	// below the idle timeout of common proxies.
	singleLifetime = 25 * time.Second
	// maxHeldRequests bounds the requests and watches that wait through a stall. It leaves an eighth of the connections to other clients.
	maxHeldRequests = 14336
	// minStallCheckInterval is also the time in which a request that cannot be held can still get a stored receipt or a refusal.
	minStallCheckInterval = time.Second
	// witnessSpacing is the time that one core leaves to each held request's witnesses. The gateways of a shard are each other's
	// witnesses, so each gets two connections per request that it has held, beside its new clients.
	witnessSpacing = 3 * time.Millisecond
)

// errReleased ends a response after a stall report, without a further message. A transaction stays in the pool.
var errReleased = errors.New("the gateway holds too many requests through the stall")

// httpEntry passes the updates of an entry of the table to the goroutine of an HTTP request.
type httpEntry struct {
	waiting.Entry
	updates chan waiting.Update // It has room for a debit and its credit.
}

// startEntry returns an entry that the caller must close. start runs under its mutex.
func (s *Service) startEntry(ctx context.Context, start func(*waiting.Entry, *httplimit.Client)) *httpEntry {
	e, client := &httpEntry{updates: make(chan waiting.Update, 2)}, httplimit.GetClient(ctx)
	e.Lock()
	defer e.Unlock()
	e.Open(s.table, client, e)
	start(&e.Entry, client)
	return e
}

// PushUpdate implements waiting.Receiver.
func (e *httpEntry) PushUpdate(update waiting.Update) { e.updates <- update }

func (e *httpEntry) close() {
	e.Lock()
	defer e.Unlock()
	e.Finish()
}

// estimateHeldTime returns the time in which the cores serve the held requests, if each takes cost.
func (s *Service) estimateHeldTime(cost time.Duration) time.Duration {
	return time.Duration(s.heldRequests.GetUsage()) * cost / time.Duration(s.config.CoreCount)
}

// singleResponse is the response to one request of the package single. It sends no heartbeats.
type singleResponse struct {
	service       *Service
	writer        http.ResponseWriter
	query         string
	isHTTP1       bool
	source        fairshare.Source
	getStallProof func() *protocol.StallProof

	startedAt, reportedAt time.Time
	stalledEpoch          uint64           // Of the newest stall report.
	lease                 *fairshare.Lease // Of heldRequests, from the first stall report on.
	revoked               chan struct{}    // Closed when another request takes lease.
	isReleasing           bool             // The request has lost its lease, or has got none.
}

func (r *singleResponse) permitsStallReports() bool {
	return r.query == single.HoldQuery || r.query == single.ResumeQuery
}

// writeUpdates flushes only a stall report and a cross-shard debit, so any other response leaves in one write.
func (r *singleResponse) writeUpdates(ctx context.Context, entry *httpEntry) error {
	defer entry.close()
	update, err := r.awaitResult(ctx, entry.updates)
	if err != nil {
		return err
	}
	if r.lease != nil && !r.isReleasing && r.query == single.ResumeQuery {
		// The requests that are still held ask their witnesses first, because a client accepts no delay that exceeds its wait so far.
		if chain, _ := r.service.FindEpochEnd(r.stalledEpoch); chain != nil {
			delay := uint64(r.service.estimateHeldTime(witnessSpacing).Milliseconds())
			err = single.WriteMessage(r.writer, &single.Message{Resumption: &single.Resumption{Chain: chain, WitnessDelayMillis: delay}})
		}
	}
	if err = errors.Join(err, single.WriteMessage(r.writer, update.Message)); err != nil || update.Stage != datagram.StageDebited {
		return err
	}
	if err := http.NewResponseController(r.writer).Flush(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case update = <-entry.updates:
		if update.Message != nil {
			return single.WriteMessage(r.writer, update.Message)
		}
	}
	return nil
}

// awaitResult returns the first update, and sends stall reports until then.
func (r *singleResponse) awaitResult(ctx context.Context, updates <-chan waiting.Update) (update waiting.Update, err error) {
	defer func() {
		if r.lease != nil {
			r.lease.Release()
		}
	}()
	if r.startedAt = time.Now(); len(updates) == 0 {
		err = r.reportStall(r.startedAt)
	}
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case update = <-updates:
			return update, update.Err
		case <-r.revoked:
			r.isReleasing, r.revoked = true, nil
		case <-r.service.singleTimers.getChannel(r.findNextCheck(time.Now())):
			if now := time.Now(); r.isReleasing {
				err = errReleased
			} else if err = r.reportStall(now); !now.Before(r.findDeadline()) {
				err = apierror.ErrPending
			}
		}
	}
	return update, err
}

func (r *singleResponse) findDeadline() time.Time {
	return peer.PickLatest(r.startedAt, r.reportedAt).Add(singleLifetime)
}

// findNextCheck spaces the checks for a stall by the time for which a report has been due, because anyone can hold a request
// for a credit.
func (r *singleResponse) findNextCheck(now time.Time) time.Time {
	if r.isReleasing {
		return r.startedAt.Add(minStallCheckInterval)
	}
	reportAt := peer.PickLatest(r.startedAt, r.reportedAt.Add(single.StallReportInterval))
	if reportAt.After(now) {
		return reportAt
	}
	return peer.PickEarliest(now.Add(max(minStallCheckInterval, now.Sub(reportAt)/2)), r.findDeadline())
}

// reportStall sends a stall report if the request permits one and the shard is stalled. The size of heldRequests bounds the
// rate of reports, so they are not charged.
func (r *singleResponse) reportStall(now time.Time) error {
	proof := r.getStallProof()
	if !r.permitsStallReports() || proof == nil {
		return nil
	}
	if r.lease == nil {
		revoked := make(chan struct{})
		r.lease, r.revoked = r.service.heldRequests.NewLease(r.source, func() { close(revoked) }), revoked
		if r.isReleasing = !r.lease.Resize(1); r.isHTTP1 { // A released connection would otherwise stay open.
			r.writer.Header().Set("Connection", "close")
		}
	}
	r.reportedAt, r.stalledEpoch = now, proof.Epoch
	return errors.Join(single.WriteMessage(r.writer, &single.Message{Stall: proof}), http.NewResponseController(r.writer).Flush())
}
