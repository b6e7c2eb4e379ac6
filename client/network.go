package client

import (
	"fmt"
	"net/url"

	"github.com/nalora/nalora/protocol"
)

// MaxGatewaysPerShard bounds the gateways that one client uses for a shard.
const MaxGatewaysPerShard = 64

// Gateway is the public address of a gateway.
type Gateway struct {
	Shard    protocol.ShardID `toml:"shard"    json:"shard"`
	URL      string           `toml:"url"      json:"url"`      // https, or http without TLS.
	Operator string           `toml:"operator" json:"operator"` // Gateways of one operator count as one witness.
}

// Network is a validated genesis with its gateways. Any number of clients can share one.
type Network struct {
	Genesis   *protocol.Genesis
	ID        protocol.NetworkID
	Gateways  []Gateway
	Faucet    string
	Witnesses int // As in Options.
}

// NewNetwork validates its arguments.
func NewNetwork(genesis *protocol.Genesis, gateways []Gateway) (*Network, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	gatewayCounts := make([]int, len(genesis.Shards))
	for index, gateway := range gateways {
		parsed, err := url.Parse(gateway.URL)
		switch {
		case err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https"):
			return nil, fmt.Errorf(`gateway %d: key "url" is %q, expected an http or https URL`, index, gateway.URL)
		case gateway.Operator == "":
			return nil, fmt.Errorf(`gateway %d: key "operator" is missing`, index)
		case int(gateway.Shard) >= len(genesis.Shards):
			return nil, fmt.Errorf(`gateway %d: key "shard": %w %d`, index, protocol.ErrUnknownShard, gateway.Shard)
		}
		gatewayCounts[gateway.Shard]++
		if gatewayCounts[gateway.Shard] > MaxGatewaysPerShard {
			return nil, fmt.Errorf("shard %d has more than %d gateways", gateway.Shard, MaxGatewaysPerShard)
		}
	}
	return &Network{Genesis: genesis, ID: genesis.ComputeNetworkID(), Gateways: gateways}, nil
}
