package client

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// minWatchInterval separates the requests of one watch.
	minWatchInterval = time.Second
	// A waiting client asks its witnesses from a time between these before the end of the epoch.
	minWitnessLead, maxWitnessLead = 2 * time.Minute, 10 * time.Minute
	// A client that has its result asks for a missing notice by another request after these times: a datagram, or a handshake.
	datagramNoticeTimeout, noticeTimeout = 500 * time.Millisecond, 3 * time.Second
)

// stallWatch is a request in which a witness reports the end of a stall, and the end of its epoch.
type stallWatch struct {
	epoch, height uint64
	cancel        context.CancelFunc
	done          chan struct{}
	notice        *single.Notice // It is valid once done is closed, and nil after a failure.
}

// needsWitnesses reports whether the stall may outlast its epoch.
func (s *singleTransfer) needsWitnesses(now time.Time) bool {
	// The waiting phones would otherwise all need a handshake at the same time. An ID is random.
	lead := minWitnessLead + (maxWitnessLead-minWitnessLead)*time.Duration(s.Transaction.ID[0])/math.MaxUint8
	checkpoint, err := s.client.GetCheckpoint(s.shard)
	return err == nil && s.client.witnessCount >= 0 && now.Add(lead).After(checkpoint.Document.EndsAt.Time())
}

// StartWatch implements dispatch.Driver.
func (s *singleTransfer) StartWatch(gateway dispatch.Gateway) {
	ctx, cancel := context.WithCancel(s.client.ctx)
	watch := &stallWatch{epoch: s.stallProof.Epoch, height: s.stallProof.Height, cancel: cancel, done: make(chan struct{})}
	witness, hasDatagrams := getConnection(gateway), s.hasDatagrams
	witness.watch.Store(watch)
	s.watches = append(s.watches, watch)
	s.client.workers.Go(func() {
		if hasDatagrams {
			watch.notice = witness.watchByDatagrams(ctx, watch)
		}
		if watch.notice == nil {
			watch.notice = witness.watchByRequests(ctx, watch)
		}
		if close(watch.done); watch.notice != nil {
			delay := time.Duration(min(watch.notice.DelayMillis, uint64(maxWitnessDelay.Milliseconds()))) * time.Millisecond
			_ = failover.Sleep(ctx, failover.AddJitter(delay)) && failover.AwaitLocalDelay(ctx)
		}
		s.update(func(now time.Time) {
			if ctx.Err() == nil {
				s.machine.HandleWatchEnd(now, gateway, watch.notice != nil)
			}
		})
	})
}

// stopWatches requires the mutex, or a lane that is closed.
func (s *singleTransfer) stopWatches() {
	for _, watch := range s.watches {
		watch.cancel()
	}
	s.watches = nil
}

// watchByRequests returns nil unless the gateway states that a block has followed the stall.
func (n *connection) watchByRequests(ctx context.Context, watch *stallWatch) *single.Notice {
	path := fmt.Sprintf("%s?%s=%d&%s=%d",
		single.WatchPath, single.WatchHeightParameter, watch.height, single.WatchEpochParameter, watch.epoch)
	for delay := time.Duration(0); failover.Sleep(ctx, delay); {
		sentAt := time.Now()
		response, err := n.sendRequest(ctx, httpRequest{method: methodGet, path: path, reportStage: func(dispatch.Stage) {}})
		if err != nil {
			break
		}
		body, err := io.ReadAll(io.LimitReader(response.body, maxMessageBytes))
		_ = response.body.Close()
		if notice := (&single.Notice{}); response.statusCode == statusOK && err == nil && codec.Decode(body, notice) == nil {
			return notice
		} else if response.statusCode != statusNoContent {
			break
		}
		delay = minWatchInterval - time.Since(sentAt)
	}
	return nil
}

// awaitClosingHash returns the gateway's own statement from its watch of epoch, or nil if the client must ask for it.
func (n *connection) awaitClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) *protocol.Hash {
	watch := n.watch.Load()
	if watch == nil || shard != n.gateway.Shard || epoch != watch.epoch {
		return nil
	}
	timeout := noticeTimeout
	if n.HasTicket(time.Now()) {
		timeout = datagramNoticeTimeout
	}
	if awaitClosed(ctx, watch.done, timeout) && watch.notice != nil {
		return watch.notice.ClosingHash
	}
	return nil
}

// countNotices returns the number of operators other than that of source who have pushed the end of their watched epoch.
func (s *singleTransfer) countNotices(ctx context.Context, source *connection) int {
	operators := map[string]bool{}
	for _, witness := range s.client.getConnections(source.gateway.Shard) {
		if watch := witness.watch.Load(); watch != nil && witness.gateway.Operator != source.gateway.Operator &&
			witness.awaitClosingHash(ctx, source.gateway.Shard, watch.epoch) != nil {
			operators[witness.gateway.Operator] = true
		}
	}
	return len(operators)
}
