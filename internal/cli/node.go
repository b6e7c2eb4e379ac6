package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/node/validator"
)

// NewNodeCommand returns the command that runs a validator.
func NewNodeCommand() *cobra.Command {
	var options validator.Options
	var orderPath string
	command := &cobra.Command{Use: "node", Short: "Run a validator"}
	setNodeAction(command, func(command *cobra.Command, settings *config.Node) (err error) {
		if settings.Gateway.Network != "" || settings.Gateway.TLSCertificate != "" || len(settings.Upstreams) > 0 {
			return errors.New("the configuration has gateway settings; run it with 'nalora gateway'")
		}
		if orderPath != "" {
			if options.RestartOrder, err = loadRestartOrder(orderPath); err != nil {
				return err
			}
		}
		return validator.Run(command.Context(), settings, options)
	})
	command.Flags().BoolVar(&options.Restored, "restored", false,
		"declare that the signer directory came from a backup, so its vote log may lack votes")
	command.Flags().BoolVar(&options.IsOffsiteGatewayLost, "offsite-gateway-lost", false,
		"let a stopped shard continue without the off-site gateway; after a restore of snapshots this can revert settled payments")
	command.Flags().StringVar(&orderPath, "restart-order", "", "take part in the restart ceremony of this approved order `file`")
	command.Flags().StringVar(&options.AbandonedDirectory, "abandoned-branch", "",
		"after a fork, give up the branch in this data `directory`, and credit again what other shards have paid into it")
	return command
}
