package provision

import (
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ClientConfigFileName is the conventional name of the file for client.LoadNetwork.
const ClientConfigFileName = "network.toml"

// countWitnesses returns the default number of witnesses, or fewer if a shard has too few operators for it.
func countWitnesses(gateways []client.Gateway) int {
	operators := map[protocol.ShardID]map[string]bool{}
	for _, gateway := range gateways {
		if operators[gateway.Shard] == nil {
			operators[gateway.Shard] = map[string]bool{}
		}
		operators[gateway.Shard][gateway.Operator] = true
	}
	witnessCount := lightclient.DefaultWitnesses
	for _, names := range operators {
		witnessCount = min(witnessCount, len(names)-1)
	}
	return witnessCount
}

// NewClientConfig returns the client configuration for gateways.
func NewClientConfig(gateways []client.Gateway) *client.NetworkFile {
	file := &client.NetworkFile{Version: client.NetworkFileVersion, Genesis: genesis.FileName, Gateways: gateways}
	if witnessCount := countWitnesses(gateways); witnessCount < lightclient.DefaultWitnesses {
		file.Witnesses = &witnessCount
	}
	return file
}
