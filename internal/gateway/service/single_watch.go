package service

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// A watch is refused or ended beside maxHeldBesideWatches held requests and watches. An open one checks that each
	// minStallCheckInterval, because the requests of a failed gateway arrive within a few seconds.
	maxHeldBesideWatches = maxHeldRequests * 3 / 4
	// resultSpacing is the CPU time of a held request's response.
	resultSpacing = 500 * time.Microsecond
)

var errWatchRefused = api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED,
	"the gateway sees no stall at this height, or holds too many requests").BuildError()

func (s *Service) serveWatch(writer http.ResponseWriter, request *http.Request) {
	s.metrics.countRequest(single.WatchPath)
	ctx, query := request.Context(), request.URL.Query()
	currentEpoch := strconv.FormatUint(s.config.Follower.GetView().Version.Committee.Document.Epoch, 10)
	height, err := strconv.ParseUint(query.Get(single.WatchHeightParameter), 10, 64)
	epoch, epochErr := strconv.ParseUint(cmp.Or(query.Get(single.WatchEpochParameter), currentEpoch), 10, 64)
	var notice *single.Notice
	if err = cmp.Or(err, epochErr); err != nil {
		err = apierror.NewMalformedError(single.WatchHeightParameter+" or "+single.WatchEpochParameter, err)
	} else {
		notice, err = s.awaitNotice(ctx, epoch, height)
	}
	switch {
	case err != nil:
		if request.ProtoMajor == 1 { // The idle connection would still count against the gateway's limit.
			writer.Header().Set("Connection", "close")
		}
		if refusal := api.FindRefusal(s.errors.ConvertError(ctx, err)); refusal != nil {
			s.WriteRefusal(writer, request, refusal)
		}
	case notice == nil:
		writer.WriteHeader(http.StatusNoContent)
	case query.Has(single.WatchEpochParameter):
		notice.DelayMillis += uint64(s.estimateHeldTime(resultSpacing).Milliseconds())
		_, _ = writer.Write(codec.Encode(notice)) // A client that has left needs no notice.
	case notice.ClosingHash != nil:
		failover.Sleep(ctx, waiting.MinNoticeDelay+s.estimateHeldTime(witnessSpacing))
	default:
		failover.Sleep(ctx, waiting.MinNoticeDelay+s.estimateHeldTime(resultSpacing))
	}
}

// awaitNotice returns nil without an error if the client must repeat its request.
func (s *Service) awaitNotice(ctx context.Context, epoch, height uint64) (*single.Notice, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lease := s.heldRequests.NewLease(httplimit.GetClient(ctx).SelectSource(), func() { cancel(errWatchRefused) })
	defer lease.Release()
	view := s.config.Follower.GetView()
	// Anyone can name a height that never comes, so only a shard that makes no blocks is watched.
	isRunning := view.Tip.Header.Height <= height && time.Since(view.ArrivedAt) < waiting.MaxBlockInterval
	if isRunning || s.heldRequests.GetUsage() >= maxHeldBesideWatches || !lease.Resize(1) {
		return nil, errWatchRefused
	}
	isStarted := false
	entry := s.startEntry(ctx, func(entry *waiting.Entry, _ *httplimit.Client) { isStarted = entry.StartWatch(epoch, height) })
	defer entry.close()
	for deadline := time.Now().Add(single.StallReportInterval); isStarted && time.Now().Before(deadline); {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case update := <-entry.updates:
			return update.Notice, update.Err
		case <-s.singleTimers.getChannel(peer.PickEarliest(deadline, time.Now().Add(minStallCheckInterval))):
			if s.heldRequests.GetUsage() > maxHeldBesideWatches {
				return nil, errWatchRefused
			}
		}
	}
	return nil, nil //nolint:nilnil // The stall continues, or the gateway lags.
}
