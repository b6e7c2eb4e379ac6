package service

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
)

const (
	// singleLifetime ends a wait for results with apierror.ErrPending. It counts from the request or its newest stall report, and is
	// below the idle timeout of common proxies.
	singleLifetime = 25 * time.Second
	// maxHeldRequests bounds the requests that wait through a stall. It leaves an eighth of the connections to other clients.
	maxHeldRequests = 14336
	// minStallCheckInterval is also the time in which a request that cannot be held can still get a stored receipt or a refusal.
	minStallCheckInterval = time.Second
	// witnessSpacing is the time that one core leaves to each held request's witnesses. The gateways of a shard are each other's
	// witnesses, so each gets two connections per request that it has held, beside its new clients.
	witnessSpacing = 3 * time.Millisecond
)

// errReleased ends a response after a stall report, without a further message. A transaction stays in the pool.
var errReleased = errors.New("the gateway holds too many requests through the stall")

// GetStallProof returns the proof that the shard is stalled, or nil. A health summary can precede the first block after a stall.
func (s *Service) GetStallProof() *protocol.StallProof {
	summary, view := s.config.GetHealth(), s.config.Follower.GetView()
	if summary == nil || summary.StallProof == nil || summary.StallProof.Height != view.Tip.Header.Height {
		return nil
	}
	return summary.StallProof
}

func permitsStallReports(query string) bool {
	return query == single.HoldQuery || query == single.ResumeQuery
}

// FindEpochEnd returns the encoded chain from epoch to the next, and the hash of its closing header. It returns nil unless epoch is
// among the last maxResumedEpochs that have closed, so a stranger cannot cause a read of the disk.
func (s *Service) FindEpochEnd(epoch uint64) (chain []byte, closingHash *protocol.Hash) {
	const maxResumedEpochs = 4
	if current := s.config.Follower.GetView().Version.Committee.Document.Epoch; epoch >= current || current-epoch > maxResumedEpochs {
		return nil, nil
	}
	if cached := s.epochEnd.Load(); cached != nil && cached.epoch == epoch {
		return cached.chain, &cached.closingHash
	}
	chain, err := s.chains.getOrBuild(protocol.ChainPath(s.network, s.config.Shard, protocol.ChainStrict, epoch, epoch+1),
		func() ([]byte, error) { return s.buildChain(epoch, epoch+1, protocol.ChainStrict) })
	change, changeErr := s.chains.ReadEpochChange(epoch)
	if err != nil || changeErr != nil { // The client then requests them, and gets the error.
		return nil, nil
	}
	found := &epochEnd{epoch: epoch, chain: chain, closingHash: change.Closing.Certificate.Vote.HeaderHash}
	s.epochEnd.Store(found)
	return chain, &found.closingHash
}

// epochEnd is the newest result of FindEpochEnd, which every request needs that has waited through the stall.
type epochEnd struct {
	epoch       uint64
	chain       []byte
	closingHash protocol.Hash
}

// buildResumption returns nil while stalledEpoch is open. laterCount requests were held after the one that gets it. Those ask
// their witnesses first, because a client accepts no delay that exceeds its wait so far.
func (s *Service) buildResumption(stalledEpoch, laterCount uint64) *single.Resumption {
	chain, _ := s.FindEpochEnd(stalledEpoch)
	if chain == nil {
		return nil
	}
	delay := time.Duration(min(laterCount, maxHeldRequests)) * witnessSpacing / time.Duration(max(1, s.config.CoreCount))
	return &single.Resumption{Chain: chain, WitnessDelayMillis: uint64(delay.Milliseconds())}
}

// singleWait is the wait of one request of the package single. It sends no heartbeats.
type singleWait struct {
	writer          http.ResponseWriter
	query           string
	isHTTP1         bool
	selectSource    func() fairshare.Source
	heldRequests    *fairshare.Pool
	timers          *sharedTimers
	getStallProof   func() *protocol.StallProof
	heldCount       *atomic.Uint64
	buildResumption func(stalledEpoch, laterCount uint64) *single.Resumption

	heldNumber            uint64 // The value of heldCount with this request.
	stalledEpoch          uint64 // Of the newest stall report.
	hasResumed            bool   // The response has its single.Resumption, or can no longer get one.
	startedAt, reportedAt time.Time
	lease                 *fairshare.Lease // Of heldRequests, from the first stall report on.
	revoked               chan struct{}    // Closed when another request takes lease.
	isReleasing           bool             // The request has lost its lease, or has got none.
}

// waitingRequest is a *submission.Request.
type waitingRequest interface {
	IsDone() bool
	Ready() <-chan struct{}
	Advance(ctx context.Context) error
	RefuseUnresolved(ctx context.Context) error
	Close()
}

// streamOutcomes advances request until every element has a response, and closes it.
func (w *singleWait) streamOutcomes(ctx context.Context, request waitingRequest) error {
	defer request.Close()
	if request.IsDone() {
		return nil
	}
	defer func() {
		if w.lease != nil {
			w.lease.Release()
		}
	}()
	w.startedAt = time.Now()
	err := w.reportStall(w.startedAt)
	for err == nil && !request.IsDone() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-request.Ready():
			if w.lease != nil { // Thousands of held requests become ready at once.
				err = cmp.Or(httplimit.ChargeBacklog(ctx, messageCost), w.reportResumption())
			}
			if err == nil {
				err = request.Advance(ctx)
			}
		case <-w.revoked:
			w.isReleasing, w.revoked = true, nil
		case <-w.timers.getChannel(w.findNextCheck(time.Now())):
			if w.isReleasing {
				return errReleased
			}
			now := time.Now()
			if err = w.reportStall(now); !now.Before(w.findDeadline()) {
				return request.RefuseUnresolved(ctx)
			}
		}
	}
	return err
}

// reportResumption writes the single.Resumption that precedes the first result, which leaves in the same packet.
func (w *singleWait) reportResumption() error {
	if w.query != single.ResumeQuery || w.hasResumed {
		return nil
	}
	w.hasResumed = true
	if resumption := w.buildResumption(w.stalledEpoch, w.heldCount.Load()-w.heldNumber); resumption != nil {
		return single.WriteMessage(w.writer, &single.Message{Resumption: resumption})
	}
	return nil
}

func (w *singleWait) findDeadline() time.Time {
	return peer.PickLatest(w.startedAt, w.reportedAt).Add(singleLifetime)
}

// findNextCheck spaces the checks for a stall by the time for which a report has been due, because anyone can hold a request
// for a credit.
func (w *singleWait) findNextCheck(now time.Time) time.Time {
	if w.isReleasing {
		return w.startedAt.Add(minStallCheckInterval)
	}
	reportAt := peer.PickLatest(w.startedAt, w.reportedAt.Add(single.StallReportInterval))
	if reportAt.After(now) {
		return reportAt
	}
	return peer.PickEarliest(now.Add(max(minStallCheckInterval, now.Sub(reportAt)/2)), w.findDeadline())
}

// reportStall sends a stall report if the request permits one and the shard is stalled. The size of heldRequests bounds the
// rate of reports, so they are not charged.
func (w *singleWait) reportStall(now time.Time) error {
	proof := w.getStallProof()
	if !permitsStallReports(w.query) || proof == nil {
		return nil
	}
	if w.lease == nil {
		revoked := make(chan struct{})
		w.lease, w.revoked = w.heldRequests.NewLease(w.selectSource(), func() { close(revoked) }), revoked
		if w.isReleasing = !w.lease.Resize(1); w.isReleasing {
			w.hasResumed = true
		} else {
			w.heldNumber = w.heldCount.Add(1)
		}
		if w.isHTTP1 { // A released connection would otherwise stay open.
			w.writer.Header().Set("Connection", "close")
		}
	}
	w.reportedAt, w.stalledEpoch = now, proof.Epoch
	return errors.Join(single.WriteMessage(w.writer, &single.Message{Stall: proof}), http.NewResponseController(w.writer).Flush())
}
