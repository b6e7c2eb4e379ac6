package provision

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

// SitesFileName is the conventional name of the file of Sites, beside the union's ClientConfigFileName.
const SitesFileName = "sites.toml"

const sitesVersion = 1

// Sites is the union's record of where its nodes stand. It is no part of the gateway list, whose format wallets fix.
type Sites struct {
	Version int `toml:"version"`
	// Shards holds, for each shard, the site of the most stake.
	Shards   []string          `toml:"shards"`
	Gateways map[string]string `toml:"gateways"` // By URL.
}

// LoadSites reads a file that Generate has written, or the union has edited.
func LoadSites(path string) (*Sites, error) {
	var sites Sites
	return &sites, configfile.DecodeVersionedFile(path, sitesVersion, &sites)
}

// isOffsite reports whether both sites are known, and differ.
func (s *Sites) isOffsite(gateway protocol.Gateway) bool {
	site := s.Gateways[gateway.URL]
	return site != "" && int(gateway.Shard) < len(s.Shards) && s.Shards[gateway.Shard] != "" && site != s.Shards[gateway.Shard]
}

// CheckGateways returns an error unless each shard has an off-site gateway. A test network on one machine passes if it names no site.
func (s *Sites) CheckGateways(gateways protocol.Gateways) error {
	if len(s.Gateways) == 0 && gatewaylist.IsOnOneMachine(gateways) {
		return nil
	}
	for _, gateway := range gateways {
		shard := gateway.Shard
		if int(shard) >= len(s.Shards) || s.Shards[shard] == "" {
			return fmt.Errorf("the site of the validators of shard %d is not named", shard)
		}
		if !slices.ContainsFunc(gateways, func(other protocol.Gateway) bool { return other.Shard == shard && s.isOffsite(other) }) {
			return fmt.Errorf("shard %d would not survive the loss of the site %q, because none of its gateways is at another",
				shard, s.Shards[shard])
		}
	}
	return nil
}

// findMainSites returns the site of the most stake for each shard. Of equal ones it takes the first to reach that stake.
func findMainSites(shardCount int, endpoints []Endpoint, stakes []uint64) []string {
	mainSites, sums := make([]string, shardCount), make([]map[string]uint64, shardCount)
	for index, stake := range stakes {
		shard, site := endpoints[index].Config.Shard, endpoints[index].Config.Site
		if sums[shard] == nil {
			sums[shard] = map[string]uint64{}
		}
		if sums[shard][site] += stake; sums[shard][site] > sums[shard][mainSites[shard]] {
			mainSites[shard] = site
		}
	}
	return mainSites
}

// assignSites marks the off-site gateways among the endpoints, which begin with the validators, and returns the record of the sites.
func (g *generator) assignSites() (*Sites, error) {
	var stakes []uint64
	for _, validator := range g.inventory.Validators {
		stakes = append(stakes, validator.Stake)
	}
	sites := &Sites{
		Version: sitesVersion, Shards: findMainSites(len(g.inventory.Union.Accounts), g.endpoints, stakes), Gateways: map[string]string{},
	}
	for index, gateway := range g.gateways {
		if endpoint := &g.endpoints[len(stakes)+index]; endpoint.Config.Site != "" {
			sites.Gateways[gateway.URL] = endpoint.Config.Site
			endpoint.IsOffsite = sites.isOffsite(gateway)
		}
	}
	if err := sites.CheckGateways(g.gateways); err != nil && !g.inventory.DeclinesOffsiteGateways {
		return nil, fmt.Errorf(`%w; give each node a "site", and add a gateway elsewhere, or set decline_offsite_gateways = true`, err)
	}
	return sites, nil
}
