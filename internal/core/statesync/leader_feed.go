package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// leaderFeed is a gateway's subscription to the leader, which has each finalization one message delay before the other members.
type leaderFeed struct {
	isPreferred bool
	leader      peer.ID
	tip         *protocol.CertifiedHeader // From which leader is derived.
	triedLeader peer.ID
	triedAt     time.Time
}

// GetLeader returns the leader of the newest finalized view, or the zero ID at height 0.
func (s *Syncer) GetLeader() peer.ID {
	feed := &s.follower.leaderFeed
	if tip := s.chain.Tip(); tip != feed.tip {
		feed.tip, feed.leader = tip, consensus.GetLeader(s.chain.GetCommitted().Committee, tip.Certificate.Vote.View)
	}
	return feed.leader
}

// PreferLeaderFeed moves the subscription to the leader if isPreferred, and otherwise lets the next poll move it to a non-leader. It
// tries one leader once per statusLifetime, since one that withholds blocks delays them by a poll. It is cheap to repeat.
func (s *Syncer) PreferLeaderFeed(now time.Time, isPreferred bool) {
	f, feed, leader := &s.follower, &s.follower.leaderFeed, s.GetLeader()
	feed.isPreferred = isPreferred
	isUntried := leader != feed.triedLeader || now.Sub(feed.triedAt) >= statusLifetime
	if isPreferred && f.hasReachedTip && leader != f.source && isUntried {
		if feed.triedLeader, feed.triedAt = leader, now; slices.Contains(s.config.ListSources(), leader) {
			f.leftLeaderAt = time.Time{}
			s.setFeedSource(leader)
		}
	}
}

// HasFeedSubscribers reports whether a commit sends its blocks to any node.
func (s *Syncer) HasFeedSubscribers() bool { return len(s.server.subscribers) > 0 }

// AnnounceProposal sends the subscribers a status, unless they were sent blocks at now. Either message releases a gateway's next
// batch, which then reaches this leader together with the votes for the proposal.
func (s *Syncer) AnnounceProposal(now time.Time) {
	if s.server.publishedAt.Equal(now) {
		return
	}
	for _, entry := range s.server.subscribers {
		s.sendMessage(entry.id, KindStatus, 0, nil)
	}
}
