package provision

import (
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/protocol"
)

// computeDirectCount returns how many of a shard's gatewayCount gateways follow validators. The others follow those. A single gateway
// in the second tier would double the upload of its upstream, so it joins the first.
func computeDirectCount(gatewayCount int) int {
	const firstTierSize = 3
	if gatewayCount <= firstTierSize+1 {
		return gatewayCount
	}
	return firstTierSize
}

// Endpoint is a node as the other nodes' configurations see it.
type Endpoint struct {
	NodeKey   protocol.PublicKey
	Config    *config.Node // With Shard and Advertise set.
	IsGateway bool
	IsOffsite bool // Of a gateway: whether it stands outside the site of its shard.
	IsSeed    bool // Of a validator: whether it runs from the start, so that others can list it as a seed.
}

func (e *Endpoint) getPeer() config.Peer {
	return config.Peer{NodeKey: e.NodeKey, Address: e.Config.Advertise}
}

// selectDirectGateways returns, by index of endpoints, whether it follows validators. A shard's first off-site gateway does.
func selectDirectGateways(endpoints []Endpoint) []bool {
	isDirect, counts := make([]bool, len(endpoints)), map[protocol.ShardID]int{}
	gatewayCounts := map[protocol.ShardID]int{}
	for _, endpoint := range endpoints {
		if endpoint.IsGateway {
			gatewayCounts[endpoint.Config.Shard]++
		}
	}
	for _, isFirstPass := range []bool{true, false} {
		for index, endpoint := range endpoints {
			count := counts[endpoint.Config.Shard]
			isDue := !isFirstPass || (endpoint.IsOffsite && count == 0)
			if endpoint.IsGateway && !isDirect[index] && count < computeDirectCount(gatewayCounts[endpoint.Config.Shard]) && isDue {
				isDirect[index], counts[endpoint.Config.Shard] = true, count+1
			}
		}
	}
	return isDirect
}

// LinkEndpoints sets the seeds, followers, off-site gateways and upstreams in the Config of each endpoint.
func LinkEndpoints(endpoints []Endpoint) {
	directGateways, offsiteGateways := map[protocol.ShardID][]config.Peer{}, map[protocol.ShardID][]protocol.PublicKey{}
	isDirect := selectDirectGateways(endpoints)
	var lastShard protocol.ShardID
	for index, endpoint := range endpoints {
		shard := endpoint.Config.Shard
		if isDirect[index] {
			directGateways[shard] = append(directGateways[shard], endpoint.getPeer())
			if endpoint.IsOffsite {
				offsiteGateways[shard] = append(offsiteGateways[shard], endpoint.NodeKey)
			}
		}
		lastShard = max(lastShard, shard)
	}
	for _, endpoint := range endpoints {
		if !endpoint.IsGateway {
			endpoint.Config.OffsiteGateways = offsiteGateways[endpoint.Config.Shard]
		}
	}
	linkPeers(endpoints, isDirect, directGateways, lastShard)
}

func linkPeers(endpoints []Endpoint, isDirect []bool, directGateways map[protocol.ShardID][]config.Peer, lastShard protocol.ShardID) {
	for index, endpoint := range endpoints {
		settings := endpoint.Config
		for otherIndex, other := range endpoints {
			if other.Config.Shard != settings.Shard || other.NodeKey == endpoint.NodeKey {
				continue
			}
			if other.IsSeed || isDirect[otherIndex] {
				settings.Seeds = append(settings.Seeds, other.getPeer())
			}
			if other.IsGateway && (!endpoint.IsGateway || isDirect[index]) {
				settings.Followers = append(settings.Followers, other.NodeKey)
			} else if isDirect[otherIndex] {
				settings.Upstreams = append(settings.Upstreams, other.getPeer())
			}
		}
		// The seed for each other shard is a gateway, because gateways outlast every change of committee.
		for shard := range lastShard + 1 {
			if gateways := directGateways[shard]; shard != settings.Shard && len(gateways) > 0 {
				settings.Seeds = append(settings.Seeds, gateways[index%len(gateways)])
			}
		}
	}
}
