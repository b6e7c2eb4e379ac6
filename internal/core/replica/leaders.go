package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
)

// leaderCacheLifetime spares a proposer the examination of every member after every vote. It is far below the relay's intervals.
const leaderCacheLifetime = 20 * time.Millisecond

// leaderCache holds the last result of describeLeaders.
type leaderCache struct {
	leaders     relay.Leaders
	epoch, view uint64
	expiresAt   time.Time
}

// describeLeaders returns the leaders for the relay. The caller must not modify them.
func (r *Replica) describeLeaders(now time.Time, status *consensus.Status) relay.Leaders {
	if cache := &r.leaderCache; now.Before(cache.expiresAt) && cache.epoch == status.Epoch && cache.view == status.View {
		return cache.leaders
	}
	upcoming := r.engine.ListUpcomingLeaders(now)
	leaders := relay.Leaders{Online: slices.Clone(upcoming), Proposer: upcoming[0], NonLeaders: r.engine.ListNonLeaders(now)}
	slices.SortFunc(leaders.Online, func(first, second peer.ID) int { return bytes.Compare(first[:], second[:]) })
	r.leaderCache = leaderCache{leaders: leaders, epoch: status.Epoch, view: status.View, expiresAt: now.Add(leaderCacheLifetime)}
	return leaders
}
