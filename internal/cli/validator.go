package cli

import (
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/protocol"
)

const keyProofFileVersion = 1

type keyProofFile struct {
	Version int `json:"version"`
	protocol.KeyProof
	// IsNewConsensusKey means that the consensus key was generated for this proof.
	IsNewConsensusKey bool `json:"is_new_consensus_key,omitempty"`
}

func newValidatorCommand() *cobra.Command {
	command := newCommandGroup("validator", "Create a validator, check it, and change its stake or keys",
		newInitCommand(true), newValidatorStatusCommand(), newProveKeysCommand(), newProposeRestartCommand())
	for _, action := range stakingActions {
		command.AddCommand(newStakingCommand(action))
	}
	return command
}

func newProveKeysCommand() *cobra.Command {
	var owner protocol.Address
	var needsNewKey bool
	command := setNodeAction(&cobra.Command{
		Use: "prove-keys", Short: "Print the proof with which an owner on another machine runs join or rotate-keys",
	}, func(command *cobra.Command, settings *config.Node) error {
		proof, err := provision.ProveKeys(settings, owner, needsNewKey)
		if err != nil {
			return err
		}
		return writeJSON(command.OutOrStdout(), keyProofFile{keyProofFileVersion, proof, needsNewKey})
	})
	addTextFlag(command, "owner", &owner, "the `address` of the account that owns the stake")
	command.Flags().BoolVar(&needsNewKey, "new-consensus-key", false, "generate a replacement consensus key, for rotate-keys")
	requireFlags(command, "owner")
	return command
}
