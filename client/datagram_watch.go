//go:build !js

package client

import (
	"context"
	"math"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxNoticeDelay bounds datagram.Notice.DelayMillis. It exceeds the time in which one core sends a full table's results.
	maxNoticeDelay = 10 * time.Second
	// A waiting client asks its witnesses from a time between these before the end of the epoch.
	minWitnessLead, maxWitnessLead = 2 * time.Minute, 10 * time.Minute
	// A client that has its result asks for a missing notice again after noticePollDelay, and over HTTPS after noticeTimeout.
	noticePollDelay, noticeTimeout = 500 * time.Millisecond, 3 * time.Second
)

// noticeWatch is an exchange in which a witness reports the end of a stall, and the end of its epoch.
type noticeWatch struct {
	request datagram.Watch
	polls   chan struct{}
	done    chan struct{}
	notice  *datagram.Notice // It is valid once done is closed, and nil after a failure.
}

// startNoticeWatch returns the watch of the stall of proof, and starts one unless it is open or has its notice.
func (n *connection) startNoticeWatch(ctx context.Context, client *Client, proof *protocol.StallProof) *noticeWatch {
	request := datagram.Watch{Epoch: proof.Epoch, Height: proof.Height}
	if current := n.watch.Load(); current != nil && current.request == request {
		select {
		case <-current.done:
			if current.notice != nil {
				return current
			}
		default:
			return current
		}
	}
	started := &noticeWatch{request: request, polls: make(chan struct{}, 1), done: make(chan struct{})}
	n.watch.Store(started)
	client.workers.Go(func() {
		defer close(started.done)
		started.notice = n.fetchNotice(ctx, started)
	})
	return started
}

func (n *connection) fetchNotice(ctx context.Context, watch *noticeWatch) *datagram.Notice {
	if record := n.tickets.getRecord(n.gateway); !record.hasGrant(time.Now()) && !record.isBlocked(time.Now()) {
		request := httpRequest{method: methodPost, path: datagram.GrantPath, reportStage: func(stage) {}, closesConnection: true}
		if response, err := n.sendRequest(ctx, request); err == nil {
			_ = response.body.Close() // The grant is in the header.
		}
	}
	if !n.canUseDatagrams(time.Now()) {
		return nil
	}
	source, reply, err := n.openExchange(ctx, datagram.Request{Watch: &watch.request}, nil)
	if err != nil {
		return nil
	}
	defer source.Close()
	for source.polls = watch.polls; !source.exchange.IsDone(); {
		if reply, err = source.readReply(nil); err != nil {
			return nil
		}
	}
	return reply.Notice
}

// awaitNotice is awaitResumption over datagrams. isAnswered is false if the gateway has sent no notice.
func (n *connection) awaitNotice(ctx context.Context, client *Client, proof *protocol.StallProof) (hasResumed, isAnswered bool) {
	watch := n.startNoticeWatch(ctx, client, proof)
	select {
	case <-ctx.Done():
		return false, true
	case <-watch.done:
	}
	if watch.notice == nil {
		return false, false
	}
	delay := time.Duration(min(watch.notice.DelayMillis, uint64(maxNoticeDelay.Milliseconds()))) * time.Millisecond
	return failover.Sleep(ctx, failover.AddJitter(delay)) && failover.AwaitLocalDelay(ctx), true
}

// awaitClosingHash returns the gateway's own statement from its watch of epoch, or nil if the client must ask for it.
func (n *connection) awaitClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) *protocol.Hash {
	watch := n.watch.Load()
	if watch == nil || shard != n.gateway.Shard || epoch != watch.request.Epoch {
		return nil
	}
	poll := time.AfterFunc(noticePollDelay, func() {
		select {
		case watch.polls <- struct{}{}:
		default:
		}
	})
	defer poll.Stop()
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
	case <-watch.done:
		if watch.notice != nil {
			return watch.notice.ClosingHash
		}
	}
	return nil
}

// askWitnesses has other operators than that of prover push the end of the stalled epoch, so that the result causes no request.
func (s *singleTransfer) askWitnesses(now time.Time, prover *connection, proof *protocol.StallProof) {
	const maxWatchedWitnesses = 4
	// The waiting phones would otherwise all need a handshake at the same time. An ID is random.
	lead := minWitnessLead + (maxWitnessLead-minWitnessLead)*time.Duration(s.Transaction.ID[0])/math.MaxUint8
	checkpoint, err := s.client.GetCheckpoint(prover.gateway.Shard)
	if err != nil || s.client.witnessCount < 0 || now.Add(lead).Before(checkpoint.Document.EndsAt.Time()) {
		return
	}
	watchedCount := 0
	for _, witness := range s.gateways {
		if witness.gateway.Operator != prover.gateway.Operator && watchedCount < maxWatchedWitnesses {
			witness.startNoticeWatch(s.ctx, s.client, proof)
			watchedCount++
		}
	}
}
