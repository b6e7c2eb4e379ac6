package submission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/gateway/apierror"
)

// drainPollInterval also lets a transport send a closed request's last message, or start the wait for its credit.
const drainPollInterval = 20 * time.Millisecond

type drainState struct {
	isStarted atomic.Bool
	waitCount atomic.Int64 // Of the open requests and the fetches of credits.
}

// Drain refuses all later requests, so that their clients use another gateway. It returns once the earlier ones have their
// responses, or ctx has ended.
func (s *Service) Drain(ctx context.Context) {
	s.drain.isStarted.Store(true)
	for wasIdle := false; ; {
		isIdle := s.drain.waitCount.Load() == 0
		if isIdle && wasIdle {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(drainPollInterval):
			wasIdle = isIdle
		}
	}
}

// checkAccepting fails while the service drains, or cannot follow its shard.
func (s *Service) checkAccepting() error {
	if s.drain.isStarted.Load() {
		return apierror.ErrStopping
	}
	return s.config.Finder.CheckFollowing()
}
