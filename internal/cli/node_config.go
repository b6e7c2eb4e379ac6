package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/protocol"
)

// setNodeAction gives command the flag --config and no arguments, and makes it call runAction with that configuration.
func setNodeAction(command *cobra.Command, runAction func(*cobra.Command, *config.Node) error) *cobra.Command {
	path := command.Flags().StringP("config", "c", provision.ConfigFileName, "the node's configuration file")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.Load(*path)
		if err != nil {
			return err
		}
		return runAction(command, settings)
	}
	return command
}

// describeArchiveSecrets returns one line for each secret file that the operator of the node in directory must supply.
func describeArchiveSecrets(directory string, settings *config.Node) (lines string) {
	for _, secretPath := range settings.Archive.ListSecretPaths() {
		path := *secretPath
		configfile.ResolvePaths(filepath.Join(directory, provision.ConfigFileName), &path)
		lines += fmt.Sprintf("\nThe archive needs the secret file %s before the node can start.", path)
	}
	return lines
}

// newInitCommand returns the init subcommand of validator, or of gateway.
func newInitCommand(isValidator bool) *cobra.Command {
	var address, templatePath string
	var owner protocol.Address
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Generate a node's keys, configuration and public identity file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := provision.NewNodeConfig(owner.Shard, address)
			if err != nil {
				return err
			}
			validatorOwner := &owner
			if !isValidator {
				validatorOwner, settings.APIListen = nil, config.DefaultAPIListen
			}
			initializeNode := provision.InitializeNode
			if templatePath != "" {
				template, err := provision.LoadTemplate(templatePath)
				if err != nil {
					return fmt.Errorf("--template: %w", err)
				}
				initializeNode = template.InitializeNode
			}
			identity, err := initializeNode(arguments[0], settings, validatorOwner)
			if err != nil {
				return err
			}
			return printResult(command, identity, "Created node %s on shard %d.\n%s is public. %s never leaves this machine.%s",
				identity.NodeKey, identity.Shard,
				filepath.Join(arguments[0], provision.IdentityFileName), filepath.Join(arguments[0], settings.SignerDirectory),
				describeArchiveSecrets(arguments[0], settings))
		},
	}
	command.Flags().StringVar(&address, "address", "", "the HOST:PORT at which peers dial this node")
	command.Flags().StringVar(&templatePath, "template", "",
		"to join a running network: take the genesis, allocations, seeds, followers and archive from this "+
			"configuration `file` of the same shard")
	if isValidator {
		addTextFlag(command, "owner", &owner, "the `address` of the account that owns the stake; its shard is the validator's")
		requireFlags(command, "address", "owner")
	} else {
		command.Flags().Uint16Var((*uint16)(&owner.Shard), "shard", 0, "the shard that this gateway follows")
		requireFlags(command, "address", "shard")
	}
	return command
}
