package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxWatchCount bounds the watches of one transfer at one shard. A watch that fails is not replaced, so it adds no load to an overload.
	maxWatchCount = 2
	// minWatchInterval separates the requests of one watch.
	minWatchInterval = time.Second
)

// stallWatch has a second operator report the end of a stall. The gateway that has proved the stall could otherwise freeze, or
// withhold the result, until its proof expires.
type stallWatch struct {
	gateway *connection
	count   int
	cancel  context.CancelFunc
	done    <-chan struct{} // Closed when the watch has ended.
	resumed chan struct{}   // Closed when gateway reports the end, and nil once that is handled.
	standby *singleAttempt  // The attempt that followed the report.
}

func (w *stallWatch) stopRequest() {
	if w.cancel != nil {
		w.cancel()
	}
}

func (w *stallWatch) isOpen() bool {
	select {
	case <-w.done:
		return false
	default:
		return w.done != nil
	}
}

// watchStall follows a verified stall report of held. proof can be nil.
func (s *singleTransfer) watchStall(now time.Time, held *singleAttempt, proof *protocol.StallProof) {
	if proof == nil {
		return
	}
	if held.hasDatagrams {
		s.askWitnesses(now, held.gateway, proof)
	}
	s.updateWatch(held.gateway, proof, held.hasDatagrams)
}

// updateWatch starts a watch unless the transfer has one at another operator than that of prover.
func (s *singleTransfer) updateWatch(prover *connection, proof *protocol.StallProof, hasDatagrams bool) {
	isOfProver := func(other *connection) bool { return other.gateway.Operator == prover.gateway.Operator }
	if s.watch.count == maxWatchCount || s.watch.count > 0 && !isOfProver(s.watch.gateway) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(s.gateways), isOfProver)
	if len(others) == 0 {
		return
	}
	watched := slices.MinFunc(others, func(left, right *connection) int {
		return left.GetHealth().GetRetryTime().Compare(right.GetHealth().GetRetryTime())
	})
	s.watch.stopRequest()
	ctx, cancel := context.WithCancel(s.ctx)
	resumed := make(chan struct{})
	s.watch = stallWatch{gateway: watched, count: s.watch.count + 1, cancel: cancel, done: ctx.Done(), resumed: resumed}
	s.client.workers.Go(func() {
		defer cancel()
		var hasResumed, isAnswered bool
		if hasDatagrams {
			hasResumed, isAnswered = watched.awaitNotice(ctx, s.client, proof)
		}
		if hasResumed || !isAnswered && watched.awaitResumption(ctx, proof.Height) {
			close(resumed)
		}
	})
}

// awaitResumption reports whether the gateway states that a block has followed height.
func (n *connection) awaitResumption(ctx context.Context, height uint64) bool {
	path := fmt.Sprintf("%s?%s=%d", single.WatchPath, single.WatchHeightParameter, height)
	for delay := time.Duration(0); failover.Sleep(ctx, delay); {
		sentAt := time.Now()
		response, err := n.sendRequest(ctx, httpRequest{method: methodGet, path: path, reportStage: func(stage) {}})
		if err != nil {
			break
		}
		if _ = response.body.Close(); response.statusCode != statusNoContent {
			return response.statusCode == statusOK
		}
		delay = minWatchInterval - time.Since(sentAt)
	}
	return false
}

// startStandby asks the gateway that has reported the end of the stall. That report is unproved, so it causes only this one attempt,
// which neither replaces the held one nor is closed by its proofs.
func (s *singleTransfer) startStandby(now time.Time) {
	s.watch.resumed = nil
	reporter := s.watch.gateway
	if index := slices.Index(s.gateways, reporter); index >= 0 && !s.client.verifier.IsAwaitingWitnesses(reporter.gateway.Shard) {
		s.nextIndex = index
		s.startAttempt(now)
		s.watch.standby = s.newest
	}
}
