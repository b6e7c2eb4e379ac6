package discovery

import (
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
)

func listContactKeys(contacts []Contact) (ids []peer.ID) {
	for _, contact := range contacts {
		ids = append(ids, contact.NodeKey)
	}
	return ids
}

// listAddresses returns the signed address of id and then its configured ones, which may be more recent.
func (d *Directory) listAddresses(id peer.ID) (addresses []string) {
	if found := d.records[id]; found != nil {
		addresses = append(addresses, found.Address)
	}
	for _, contacts := range [...][]Contact{d.config.Upstreams, d.config.Seeds} {
		for _, contact := range contacts {
			if contact.NodeKey == id && !slices.Contains(addresses, contact.Address) {
				addresses = append(addresses, contact.Address)
			}
		}
	}
	return addresses
}

// publishRoutes builds the table of routes, and drops the records of nodes that are no longer in it.
func (d *Directory) publishRoutes() {
	d.areRoutesStale = false
	routes := make(peer.Routes, len(d.memberShards))
	updateRoutes := func(ids []peer.ID, update func(*peer.Route)) {
		for _, id := range ids {
			route, isPresent := routes[id]
			if !isPresent {
				route.Addresses = d.listAddresses(id)
			}
			update(&route)
			routes[id] = route
		}
	}
	keepAddresses := func(*peer.Route) {}
	for index := range d.shards {
		state := &d.shards[index]
		updateRoutes(slices.Concat(state.listMembers(), state.previousMembers), func(route *peer.Route) {
			route.IsKnown, route.IsRelayOnly = true, true
		})
		for _, list := range state.referrals {
			updateRoutes(list.ids, keepAddresses)
		}
	}
	own := &d.shards[d.config.Shard]
	configuredPeers := slices.Concat(d.config.Followers, listContactKeys(d.config.Seeds), listContactKeys(d.config.Upstreams))
	localPeers := slices.Concat(own.listMembers(), own.previousMembers, d.candidates, d.formerMembers, configuredPeers)
	updateRoutes(localPeers, func(route *peer.Route) { route.IsKnown, route.IsRelayOnly = true, false })
	updateRoutes(d.poller.recentTargets, keepAddresses)
	updateRoutes(d.relayPeers, func(route *peer.Route) { route.KeepBulkOpen = true })
	if len(d.config.Upstreams) == 0 {
		updateRoutes(append(d.listShardPeers(), d.listAllCounterparts()...), func(route *peer.Route) { route.KeepControlOpen = true })
	}
	// Before the first tick the caller has not set the candidates, whose records the cache may hold.
	maps.DeleteFunc(d.records, func(id peer.ID, _ *Record) bool {
		_, hasRoute := routes[id]
		return d.isStarted && !hasRoute && id != d.self
	})
	if d.config.Publish != nil {
		d.config.Publish(routes)
	}
}
