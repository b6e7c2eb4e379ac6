package discovery

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
)

// ListSyncSources returns the other nodes from which a chain in chainEpoch can catch up: its upstreams, or else the
// members of the own shard's newest committee and, while the chain is behind it, those of the previous one.
// Until a new member has the closing block, only the leaving members hold it.
func (d *Directory) ListSyncSources(chainEpoch uint64) []peer.ID {
	if len(d.config.Upstreams) > 0 {
		return listContactKeys(d.config.Upstreams)
	}
	state := &d.shards[d.config.Shard]
	sources := slices.Clone(state.listMembers())
	if chainEpoch < state.committee.Document.Epoch {
		for _, id := range state.previousMembers {
			if !slices.Contains(sources, id) {
				sources = append(sources, id)
			}
		}
	}
	return slices.DeleteFunc(sources, func(id peer.ID) bool { return id == d.self })
}

// ListObservers returns the nodes that take an interest in this node's health: its followers and, unless it is a
// gateway, the other members and candidates of its shard.
func (d *Directory) ListObservers() []peer.ID {
	if !d.isValidator(d.self) {
		return d.config.Followers
	}
	return append(d.listShardPeers(), d.config.Followers...)
}
