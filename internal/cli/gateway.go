package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/gateway"
	"github.com/nalora/nalora/internal/node/keys"
)

// NewGatewayCommand returns the command that runs a gateway.
func NewGatewayCommand() *cobra.Command {
	command := setNodeAction(&cobra.Command{Use: "gateway", Short: "Run a gateway"}, runGateway)
	command.AddCommand(newInitCommand(false))
	return command
}

func runGateway(command *cobra.Command, settings *config.Node) error {
	if _, err := os.Stat(filepath.Join(settings.SignerDirectory, keys.ConsensusKeyFile)); err == nil {
		return fmt.Errorf("%s holds a validator's consensus key; run it with 'nalora node'", settings.SignerDirectory)
	}
	return gateway.Run(command.Context(), settings)
}
