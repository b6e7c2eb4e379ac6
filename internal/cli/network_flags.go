package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/protocol"
)

// networkFlags are the flags of every command that is a light client.
type networkFlags struct {
	networkPath string
	isStrict    bool
}

func (f *networkFlags) addNetworkFlag(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.networkPath, "network", cmp.Or(os.Getenv("NALORA_NETWORK"), provision.ClientConfigFileName),
		"`file` that lists the genesis and the gateways ($NALORA_NETWORK)")
}

func (f *networkFlags) addFlags(command *cobra.Command) {
	f.addNetworkFlag(command)
	command.PersistentFlags().BoolVar(&f.isStrict, "strict", false, "verify every stake document instead of hops")
}

func (f *networkFlags) loadNetwork() (*client.Network, error) {
	network, err := client.LoadNetwork(f.networkPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass --network with the network.toml from the union or from 'nalora devnet'", err)
	}
	return network, err
}

func (f *networkFlags) newClient(network *client.Network, options client.Options) (*client.Client, error) {
	if f.isStrict {
		options.Mode = protocol.ChainStrict
	}
	return client.New(network, options)
}
