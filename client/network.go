package client

import (
	"github.com/nalora/nalora/protocol"
)

// MaxGatewaysPerShard bounds the gateways that one client uses for a shard.
const MaxGatewaysPerShard = protocol.MaxGatewaysPerShard

// Gateway is the public address of a gateway.
type Gateway = protocol.Gateway

// Network is a validated genesis with its gateways. Any number of clients can share one.
type Network struct {
	Genesis   *protocol.Genesis
	ID        protocol.NetworkID
	Gateways  []Gateway
	Faucet    string
	Witnesses int // As in Options.
	// GatewayList, if not nil, is the union's list at the time of the application's release. A client accepts no older one.
	GatewayList *protocol.GatewayList
	// PinGateways makes clients use exactly Gateways. Otherwise the newest list that the union has signed replaces them.
	PinGateways bool
}

// NewNetwork validates its arguments.
func NewNetwork(genesis *protocol.Genesis, gateways []Gateway) (*Network, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	if err := protocol.Gateways(gateways).Validate(len(genesis.Shards)); err != nil {
		return nil, err
	}
	return &Network{Genesis: genesis, ID: genesis.ComputeNetworkID(), Gateways: gateways}, nil
}
