package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
)

func newGenesisCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "genesis INVENTORY.toml",
		Short: "Create a network's genesis and one directory per host from an inventory",
		Long: `Create a network's genesis and one directory per host from an inventory.

A node that names an identity file keeps its keys on its operator's machine. For a node that names a
shard and an address instead, this command generates the keys.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			inventory, err := provision.LoadInventory(arguments[0])
			if err != nil {
				return err
			}
			created, err := provision.Generate(inventory, outputDirectory)
			if err != nil {
				return err
			}
			if !isJSON(command) {
				for _, warning := range created.Warnings {
					command.PrintErrln("warning:", warning)
				}
			}
			network := created.ComputeNetworkID()
			var supply uint64
			for _, shard := range created.Shards {
				supply += shard.Supply
			}
			result := map[string]any{
				"supply":   strconv.FormatUint(supply, 10),
				"fee":      strconv.FormatUint(created.Parameters.Fee, 10),
				"network":  network,
				"shards":   len(created.Shards),
				"output":   outputDirectory,
				"warnings": created.Warnings,
			}
			return printResult(command, result,
				"Wrote network %s with %s to %s.\nThe supply is %s, and the fee is %s.%s\n"+
					"Copy each node's directory to its host, and run 'nalora genesis verify' there.",
				network, formatCount(len(created.Shards), "shard"), outputDirectory,
				created.Currency.FormatAmount(supply), created.Currency.FormatAmount(created.Parameters.Fee),
				describeFreezing(created.CanFreeze))
		},
	}
	command.Flags().StringVarP(&outputDirectory, "output", "o", "network", "the directory to create")
	command.AddCommand(newGenesisVerifyCommand())
	return command
}

func describeFreezing(canFreeze bool) string {
	if canFreeze {
		return " The union can freeze accounts."
	}
	return ""
}

func newGenesisVerifyCommand() *cobra.Command {
	return setNodeAction(&cobra.Command{
		Use: "verify", Short: "Check a node's keys and allocations against its genesis, and print the network id",
	}, func(command *cobra.Command, settings *config.Node) error {
		result, err := provision.VerifyNode(settings)
		if err != nil {
			return err
		}
		role := "a gateway"
		if validator := result.Validator; validator != nil {
			role = fmt.Sprintf("a validator with stake %s of %s, owned by %s,",
				result.Currency.FormatAmount(validator.Stake), result.Currency.FormatAmount(result.TotalStake), validator.Owner)
		}
		return printResult(command, result,
			"Network %s: compare this id with the other operators.\nThis node is %s on shard %d. The fee is %s.%s",
			result.Network, role, result.Shard, result.Currency.FormatAmount(result.Fee), describeFreezing(result.CanFreeze))
	})
}
