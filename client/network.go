package client

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// MaxGatewaysPerShard bounds the gateways that one client uses for a shard.
const MaxGatewaysPerShard = 64

// NetworkFileVersion is the format version of a network.toml.
const NetworkFileVersion = 1

// Gateway is the public address of a gateway.
type Gateway struct {
	Shard    protocol.ShardID `toml:"shard"    json:"shard"`
	URL      string           `toml:"url"      json:"url"`      // https, or http without TLS.
	Operator string           `toml:"operator" json:"operator"` // Gateways of one operator count as one witness.
}

// NetworkFile is the content of a network.toml.
type NetworkFile struct {
	Version   int       `toml:"version,omitempty"`   // NetworkFileVersion, which is also the default.
	Genesis   string    `toml:"genesis"`             // A path, relative to the file.
	Faucet    string    `toml:"faucet,omitempty"`    // The URL of a development network's faucet.
	Witnesses *int      `toml:"witnesses,omitempty"` // The default of Options.Witnesses.
	Gateways  []Gateway `toml:"gateway"`
}

// Network is a validated genesis with its gateways. Any number of clients can share one.
type Network struct {
	Genesis   *protocol.Genesis
	ID        protocol.NetworkID
	Gateways  []Gateway
	Faucet    string
	Witnesses int // As in Options.
}

// LoadNetwork reads a network.toml and the genesis file that it names.
func LoadNetwork(path string) (*Network, error) {
	var file NetworkFile
	if err := configfile.DecodeVersionedFile(path, NetworkFileVersion, &file); err != nil {
		return nil, err
	}
	if file.Genesis == "" {
		return nil, fmt.Errorf(`%s: key "genesis" is missing`, path)
	}
	configfile.ResolvePaths(path, &file.Genesis)
	loaded, err := genesis.Load(file.Genesis)
	if err != nil {
		return nil, err
	}
	network, err := NewNetwork(loaded, file.Gateways)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	network.Faucet = file.Faucet
	if file.Witnesses != nil {
		if *file.Witnesses < 0 {
			return nil, fmt.Errorf(`%s: key "witnesses" is %d, expected 0 or more`, path, *file.Witnesses)
		}
		network.Witnesses = cmp.Or(*file.Witnesses, lightclient.NoWitnesses)
	}
	return network, nil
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
