//go:build !js

package client

import (
	"cmp"
	"fmt"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/lightclient"
)

// NetworkFileVersion is the format version of a network.toml.
const NetworkFileVersion = 1

// NetworkFile is the content of a network.toml.
type NetworkFile struct {
	Version     int       `toml:"version,omitempty"`      // NetworkFileVersion, which is also the default.
	Genesis     string    `toml:"genesis"`                // A path, relative to the file.
	Faucet      string    `toml:"faucet,omitempty"`       // The URL of a development network's faucet.
	Witnesses   *int      `toml:"witnesses,omitempty"`    // The default of Options.Witnesses.
	GatewayList string    `toml:"gateway_list,omitempty"` // The path of Network.GatewayList, relative to the file.
	PinGateways bool      `toml:"pin_gateways,omitempty"`
	Gateways    []Gateway `toml:"gateway"`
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
	configfile.ResolvePaths(path, &file.Genesis, &file.GatewayList)
	loaded, err := genesis.Load(file.Genesis)
	if err != nil {
		return nil, err
	}
	network, err := NewNetwork(loaded, file.Gateways)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	network.Faucet, network.PinGateways = file.Faucet, file.PinGateways
	if file.GatewayList != "" {
		if network.GatewayList, err = genesis.LoadGatewayList(file.GatewayList); err == nil {
			err = network.GatewayList.Verify(loaded, network.ID)
		}
		if err != nil {
			return nil, fmt.Errorf(`%s: key "gateway_list": %w`, path, err)
		}
	}
	if file.Witnesses != nil {
		if *file.Witnesses < 0 {
			return nil, fmt.Errorf(`%s: key "witnesses" is %d, expected 0 or more`, path, *file.Witnesses)
		}
		network.Witnesses = cmp.Or(*file.Witnesses, lightclient.NoWitnesses)
	}
	return network, nil
}
