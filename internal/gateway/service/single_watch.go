package service

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/sdk/failover"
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
	// resultSpacing replaces witnessSpacing if the epoch has not closed.
	resultSpacing = 500 * time.Microsecond
)

func (s *Service) serveWatch(writer http.ResponseWriter, request *http.Request) {
	s.metrics.countRequest(single.WatchPath)
	height, err := strconv.ParseUint(request.URL.Query().Get(single.WatchHeightParameter), 10, 64)
	if err != nil {
		err = apierror.NewMalformedError(single.WatchHeightParameter, err)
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
		if hasResumed := s.awaitResumption(ctx, initial, height); ctx.Err() == nil && (hasResumed || s.hasWatchCapacity()) {
			if !hasResumed {
				writer.WriteHeader(http.StatusNoContent)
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

// awaitResumption reports whether a block follows height within single.StallReportInterval, and while hasWatchCapacity. It then returns
// only once this gateway would have served its backlog. That estimates the backlog of the client's gateway, which hedges would lengthen.
func (s *Service) awaitResumption(ctx context.Context, initial *follower.View, height uint64) bool {
	timeout := s.singleTimers.getChannel(time.Now().Add(single.StallReportInterval))
	for view := initial; view.Tip.Header.Height <= height; view = s.config.Follower.GetView() {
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
	precedingCount, spacing := s.heldRequests.GetUsage()+rand.N(s.watches.GetUsage()+1), resultSpacing
	failover.Sleep(ctx, minWatchDelay)
	if s.config.Follower.GetView().Version.Committee.Document.Epoch > initial.Version.Committee.Document.Epoch {
		spacing = witnessSpacing
	}
	return failover.Sleep(ctx, time.Duration(precedingCount)*spacing/time.Duration(max(1, s.config.CoreCount)))
}
