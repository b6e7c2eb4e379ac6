package discovery

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
)

const maxReferrals = 8 // Per shard and source.

// referralList holds unverified members of epoch, to be asked for the changes that lead to it.
type referralList struct {
	source peer.ID // A result of identifySource.
	epoch  uint64
	ids    []peer.ID
}

// identifySource returns the owner of the allowances that a message of from uses. Keys cost nothing, so all peers
// that are neither validators nor configured share those of the zero ID.
func (d *Directory) identifySource(from peer.ID) peer.ID {
	isSender := func(contact Contact) bool { return contact.NodeKey == from }
	if d.isValidator(from) || slices.Contains(d.config.Followers, from) ||
		slices.ContainsFunc(d.config.Seeds, isSender) || slices.ContainsFunc(d.config.Upstreams, isSender) {
		return from
	}
	return peer.ID{}
}

func (s *shardState) hasReferralsFrom(source peer.ID) bool {
	return slices.ContainsFunc(s.referrals, func(list referralList) bool { return list.source == source })
}

// takeReferral removes the first referral of the source whose turn it is.
func (s *shardState) takeReferral() peer.ID {
	list := s.referrals[0]
	id := list.ids[0]
	s.referrals, list.ids = s.referrals[1:], list.ids[1:]
	if len(list.ids) > 0 {
		s.referrals = append(s.referrals, list)
	}
	return id
}

// pollReferrals asks one referral of each shard.
func (d *Directory) pollReferrals() {
	var targets []peer.ID
	d.poller.hasReferrals = false
	for index := range d.shards {
		if state := &d.shards[index]; len(state.referrals) > 0 {
			targets = d.appendRandomPeer(targets, []peer.ID{state.takeReferral()})
			d.poller.hasReferrals = d.poller.hasReferrals || len(state.referrals) > 0
		}
	}
	d.sendRequest(targets...)
}
