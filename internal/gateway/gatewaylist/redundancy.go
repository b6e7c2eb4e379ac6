package gatewaylist

import (
	"fmt"
	"net/netip"
	"net/url"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// CheckRedundancy returns an error if the failure of one of gateways leaves a shard without a gateway, or clients without
// a source and witnessCount other operators. Gateways that all have loopback addresses are a test network on one machine, and pass.
func CheckRedundancy(gateways protocol.Gateways, witnessCount int) error {
	if IsOnOneMachine(gateways) {
		return nil
	}
	shardCounts, operatorCounts := map[protocol.ShardID]int{}, map[string]int{}
	for _, gateway := range gateways {
		shardCounts[gateway.Shard]++
		operatorCounts[gateway.Operator]++
	}
	for _, gateway := range gateways {
		remainingCount := len(operatorCounts)
		if operatorCounts[gateway.Operator] == 1 {
			remainingCount--
		}
		switch {
		case shardCounts[gateway.Shard] == 1:
			return fmt.Errorf("no payment of shard %d has a result while its only gateway %s is down; add a gateway",
				gateway.Shard, gateway.URL)
		case remainingCount <= witnessCount:
			return fmt.Errorf("no payment has a result after an epoch change while the gateway %s is down, because clients need "+
				"a source and %d witnesses of distinct operators; add an operator, or a gateway of %q",
				gateway.URL, witnessCount, gateway.Operator)
		}
	}
	return nil
}

// IsOnOneMachine reports whether all gateways have loopback addresses.
func IsOnOneMachine(gateways protocol.Gateways) bool {
	return !slices.ContainsFunc(gateways, func(gateway protocol.Gateway) bool { return !isLoopback(gateway.URL) })
}

func isLoopback(gatewayURL string) bool {
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		return false
	}
	address, err := netip.ParseAddr(parsed.Hostname())
	return parsed.Hostname() == "localhost" || (err == nil && address.IsLoopback())
}
