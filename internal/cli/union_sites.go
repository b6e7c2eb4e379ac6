package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/provision"
)

// addSiteFlags returns a check that each shard of a network has an off-site gateway.
func addSiteFlags(command *cobra.Command, networkFile *networkFlags) func(*client.Network) error {
	sitesPath := command.Flags().String("sites", "",
		"the `file` with the site of each shard and gateway (default: sites.toml beside --network)")
	isDeclined := command.Flags().Bool("decline-offsite-gateways", false, "accept a shard that does not survive the loss of its site")
	return func(network *client.Network) error {
		path := cmp.Or(*sitesPath, filepath.Join(filepath.Dir(networkFile.networkPath), provision.SitesFileName))
		sites, err := provision.LoadSites(path)
		if err != nil && (*sitesPath != "" || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if err := sites.CheckGateways(network.Gateways); err != nil && !*isDeclined {
			return fmt.Errorf("%w; name the sites in %s, or pass --decline-offsite-gateways", err, path)
		}
		return nil
	}
}
