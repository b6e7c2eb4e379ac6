package lightclient

import (
	"context"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxClockLead is the time by which a header can be ahead of the local clock and still show its age. After a quorum's clocks
	// were ahead, block time stands almost still, so only heights show it.
	maxClockLead = 3 * time.Second
	// advanceTimeout is the wait for a new block. An idle shard certifies one each second.
	advanceTimeout      = 4 * time.Second
	advancePollInterval = 250 * time.Millisecond
)

// heightSample is a height of the shard at a local time.
type heightSample struct {
	height    uint64
	sampledAt time.Time
}

// heightLog bounds the age of headers that are ahead of the local clock. The mutex of its shard guards it.
type heightLog struct {
	// accepted holds the time at which each new highest header was accepted. All but the first are within Config.MaxHeaderAge.
	accepted []heightSample
	// tip is the highest height of all gateways that responded. A higher header is younger than the request.
	tip heightSample
}

func isAhead(header *protocol.Header, now time.Time) bool {
	return header.Time.Time().Sub(now) > maxClockLead
}

// findExpiredSample returns the newest sample that is older than maxAge, or the zero value, and deletes those before it.
func (l *heightLog) findExpiredSample(now time.Time, maxAge time.Duration) (expired heightSample) {
	for remaining := l.accepted; len(remaining) > 0 && now.Sub(remaining[0].sampledAt) > maxAge; remaining = remaining[1:] {
		l.accepted, expired = remaining, remaining[0]
	}
	return expired
}

// recordHeight requires the mutex. header is the highest one that the client has accepted.
func (s *shardState) recordHeight(header *protocol.Header, now time.Time) {
	if s.heights.findExpiredSample(now, s.config.MaxHeaderAge); isAhead(header, now) {
		s.heights.accepted = append(s.heights.accepted, heightSample{header.Height, now})
	}
}

// checkAge returns a *StaleError if the time or the height of its header shows that balance is too old.
func (s *shardState) checkAge(balance *Balance, now time.Time) error {
	s.mutex.Lock()
	expired := s.heights.findExpiredSample(now, s.config.MaxHeaderAge)
	s.mutex.Unlock()
	if expired.height > 0 && balance.Header.Height <= expired.height {
		return &StaleError{Balance: balance, Age: now.Sub(expired.sampledAt)}
	}
	return balance.checkAge(now, s.config.MaxHeaderAge)
}

// sampleTip returns a recent heightLog.tip. If there is none it asks all gateways, and waits for them up to Config.HedgeDelay.
func (s *shardState) sampleTip(ctx context.Context) heightSample {
	s.mutex.Lock()
	tip, now := s.heights.tip, s.config.Now()
	s.mutex.Unlock()
	if now.Sub(tip.sampledAt) < s.config.MaxHeaderAge/2 {
		return tip
	}
	requestCtx, cancel := context.WithTimeout(ctx, s.config.HedgeDelay)
	defer cancel()
	var requests sync.WaitGroup
	for _, source := range s.client.gateways.Load().byShard[s.id] {
		requests.Go(func() {
			if certified, err := source.Provider.FetchHeader(requestCtx); err == nil {
				_ = s.verifyHeader(requestCtx, source, certified) // A valid one raises highestHeight.
			}
		})
	}
	requests.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tip = (heightSample{s.highestHeight, now}); ctx.Err() == nil {
		s.heights.tip = tip
	}
	return tip
}

// awaitAdvance replaces a balance that is ahead of the local clock with one under a header that no gateway had a short time ago.
// Without one, it returns a *StaleError.
func (c *Client) awaitAdvance(ctx context.Context, shard *shardState, token *protocol.ReadToken, balance *Balance) (*Balance, error) {
	tip := shard.sampleTip(ctx)
	for deadline := time.Now().Add(advanceTimeout); balance.Header.Height <= tip.height; {
		if time.Now().After(deadline) || !failover.Sleep(ctx, advancePollInterval) {
			break
		}
		if newer, err := c.queryBalance(ctx, shard, token, func(*Gateway) {}); err == nil {
			balance = newer
		} else if ctx.Err() == nil {
			return nil, err
		}
	}
	if now := c.config.Now(); balance.Header.Height <= tip.height || now.Sub(tip.sampledAt) > c.config.MaxHeaderAge {
		return nil, &StaleError{Balance: balance, Age: now.Sub(balance.Header.Time.Time()), ClockErr: c.config.CheckClock()}
	}
	return balance, nil
}
