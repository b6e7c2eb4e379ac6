package service

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxWatches bounds the open requests to single.WatchPath.
	maxWatches = 4096
	// A watch is refused beside maxHeldBesideWatches held requests, so the held ones can reach maxHeldRequests. An open watch checks
	// that each watchCheckInterval, because the requests of a failed gateway arrive within a few seconds.
	maxHeldBesideWatches = maxHeldRequests / 2
	watchCheckInterval   = time.Second
	// minWatchDelay is the time after a stall's first block in which a gateway without a backlog delivers a held result.
	minWatchDelay = time.Second
	// resultSpacing replaces witnessSpacing if the result causes no request.
	resultSpacing = 500 * time.Microsecond
)

func (s *Service) serveWatch(writer http.ResponseWriter, request *http.Request) {
	s.metrics.countRequest(single.WatchPath)
	height, err := strconv.ParseUint(request.URL.Query().Get(single.WatchHeightParameter), 10, 64)
	epoch, epochErr := strconv.ParseUint(cmp.Or(request.URL.Query().Get(single.WatchEpochParameter), "0"), 10, 64)
	if err = cmp.Or(err, epochErr); err != nil {
		err = apierror.NewMalformedError(single.WatchHeightParameter+" or "+single.WatchEpochParameter, err)
		s.WriteRefusal(writer, request, api.FindRefusal(s.errors.ConvertError(request.Context(), err)))
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	lease := s.watches.NewLease(httplimit.GetClient(ctx).SelectSource(), cancel)
	defer lease.Release()
	// Anyone can name a height that never comes, so only a shard that makes no blocks is watched.
	initial := s.config.Follower.GetView()
	isRunning := initial.Tip.Header.Height <= height && time.Since(initial.ArrivedAt) < maxBlockInterval
	if !isRunning && s.hasWatchCapacity() && lease.Resize(1) {
		if hasResumed := s.awaitResumption(ctx, height); ctx.Err() == nil && (hasResumed || s.hasWatchCapacity()) {
			switch {
			case !hasResumed:
				writer.WriteHeader(http.StatusNoContent)
			case request.URL.Query().Has(single.WatchEpochParameter):
				notice := &single.Notice{DelayMillis: uint64(s.estimateBacklog(resultSpacing).Milliseconds())}
				_, notice.ClosingHash = s.FindEpochEnd(epoch)
				writer.Header().Set("Cache-Control", "no-store")
				_, _ = writer.Write(codec.Encode(notice)) // A client that has left needs no notice.
			case s.config.Follower.GetView().Version.Committee.Document.Epoch > initial.Version.Committee.Document.Epoch:
				failover.Sleep(ctx, s.estimateBacklog(witnessSpacing))
			default:
				failover.Sleep(ctx, s.estimateBacklog(resultSpacing))
			}
			return
		}
	}
	if request.ProtoMajor == 1 { // The idle connection would still count against the gateway's limit.
		writer.Header().Set("Connection", "close")
	}
	s.WriteRefusal(writer, request, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED,
		"the gateway sees no stall at height %d, or holds too many requests", height))
}

func (s *Service) hasWatchCapacity() bool { return s.heldRequests.GetUsage() < maxHeldBesideWatches }

// awaitResumption reports whether a block follows height within single.StallReportInterval, and while hasWatchCapacity. In an
// overdue epoch it waits for the block that closes it.
func (s *Service) awaitResumption(ctx context.Context, height uint64) bool {
	timeout := s.singleTimers.getChannel(time.Now().Add(single.StallReportInterval))
	for {
		view := s.config.Follower.GetView()
		if view.Tip.Header.Height > height && protocol.NewTimestamp(time.Now()) < view.Version.Committee.Document.EndsAt {
			return true
		}
		select {
		case <-view.Replaced():
		case <-s.singleTimers.getChannel(time.Now().Add(watchCheckInterval)):
			if !s.hasWatchCapacity() {
				return false
			}
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// estimateBacklog returns the time in which this gateway serves its held requests, and a random share of its watches. That estimates
// the backlog of the client's gateway, which hedges would lengthen.
func (s *Service) estimateBacklog(spacing time.Duration) time.Duration {
	precedingCount := s.heldRequests.GetUsage() + rand.N(s.watches.GetUsage()+1)
	return minWatchDelay + time.Duration(precedingCount)*spacing/time.Duration(max(1, s.config.CoreCount))
}
