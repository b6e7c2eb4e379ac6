package service

import (
	"context"
	"time"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/workqueue"
)

// backlogAge is the age of the pool's oldest transaction from which a new batch needs an idle processor. It is twice the latency of a
// committee at its usual load.
const backlogAge = 250 * time.Millisecond

func (s *Service) hasBacklog() bool {
	oldestAt := s.config.Follower.GetPoolStats().OldestAt
	return !oldestAt.IsZero() && time.Since(oldestAt) > backlogAge
}

// submitBatch is submission.Service.Submit. With needsTurn, the transactions that the gateway has admitted precede these, which would
// otherwise be decoded and verified while no result completes. If the shard causes the backlog, the gateway is idle and nothing waits.
func (s *Service) submitBatch(
	ctx context.Context, encoded [][]byte, options submission.Options, needsTurn bool,
) (*submission.Request, error) {
	if needsTurn && httplimit.WaitForBatchTurn(ctx, len(encoded)) != nil {
		return nil, workqueue.ErrBusy
	}
	return s.submissions.Submit(ctx, encoded, options)
}
