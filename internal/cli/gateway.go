package cli

import (
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/gateway"
)

// NewGatewayCommand returns the command that runs a gateway.
func NewGatewayCommand() *cobra.Command {
	command := withNodeConfig(&cobra.Command{Use: "gateway", Short: "Run a gateway"}, func(command *cobra.Command, settings *config.Node) error {
		return gateway.Run(command.Context(), settings)
	})
	command.AddCommand(newInitCommand(false))
	return command
}
