package datagramserver

import (
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// minNoticeDelay is the time after a stall's first block in which a gateway without a backlog delivers a waiting result.
	minNoticeDelay = time.Second
	// exchangeCost estimates the CPU time of a push after a stall, with its share of the blocks and the polls.
	exchangeCost = 100 * time.Microsecond
	// minBacklogWatches tells the end of a stall from a stranger's watch.
	minBacklogWatches = 1024
	// catchUpInterval is how often a gateway that has no view yet checks for one.
	catchUpInterval = 100 * time.Millisecond
)

// isEpochOverdue reports whether the next new block closes the epoch of view. A notice then waits for that block.
func isEpochOverdue(view *follower.View) bool {
	return protocol.NewTimestamp(time.Now()) >= view.Version.Committee.Document.EndsAt
}

// startWatch requires the mutex. All watches in the table wait for the same block, so a commit need not examine them.
func (e *exchange) startWatch(watch *datagram.Watch) error {
	e.watch = watch
	if err := e.chargeMemory(WatchBytes); err != nil {
		return err
	}
	e.server.table.addWatch(e) // A commit after the next line then finds it.
	if e.server.config.Follower.GetView().Tip.Header.Height < watch.Height {
		e.sendWaiting() // The gateway lags. The client's next request starts the watch again.
		e.finish()
	} else if e.isNoticeDue() {
		e.sendNotice()
	}
	return nil
}

func (e *exchange) isNoticeDue() bool {
	view := e.server.config.Follower.GetView()
	return e.watch.Height == 0 ||
		view.Tip.Header.Height > e.watch.Height && (view.Version.Committee.Document.Epoch > e.watch.Epoch || !isEpochOverdue(view))
}

// sendNotice ends the watch. It requires the mutex. The gateway's own backlog estimates that of the client's gateway.
func (e *exchange) sendNotice() {
	delay := minNoticeDelay + time.Duration(e.server.backlogCount.Load())*exchangeCost/time.Duration(e.server.config.CoreCount)
	notice := &datagram.Notice{DelayMillis: uint64(delay.Milliseconds())}
	view, reply := e.server.config.Follower.GetView(), datagram.Reply{Stage: datagram.StageFinal, Notice: notice}
	var chain []byte
	chain, notice.ClosingHash = e.server.config.Shard.FindEpochEnd(e.watch.Epoch)
	if header := &view.Tip.Header; chain == nil && view.Version.Committee.Document.Epoch == e.watch.Epoch && e.watch.Height == 0 {
		reply.OpenEpoch = protocol.FormatOpenEpoch(header.Network, header.Shard, e.watch.Epoch)
	}
	if e.watch.WithTariff {
		if chain != nil {
			reply.Messages = append(reply.Messages, codec.Encode(&single.Message{Resumption: &single.Resumption{Chain: chain}}))
		}
		tariff, _ := view.Version.ProveTariff(view.Tip) // Without it the client uses HTTPS.
		reply.Messages = append(reply.Messages, codec.Encode(&single.Message{Tariff: tariff}))
	}
	e.sendReply(reply)
	e.finish()
}

// releaseWatches passes the watches to the workers after each commit.
func (s *Server) releaseWatches() {
	view := s.config.Follower.GetView()
	for ; view == nil; view = s.config.Follower.GetView() {
		if !failover.Sleep(s.ctx, catchUpInterval) {
			return
		}
	}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-view.Replaced():
		}
		previousEpoch := view.Version.Committee.Document.Epoch
		if view = s.config.Follower.GetView(); view.Version.Committee.Document.Epoch == previousEpoch && isEpochOverdue(view) {
			continue
		}
		if watches := s.table.takeWatches(); len(watches) > 0 {
			s.backlogCount.Store(int64(s.table.countExchanges()))
			if s.queue.pushNotices(watches); len(watches) >= minBacklogWatches {
				s.config.Limiter.RecordBacklog()
			}
		}
	}
}
