package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/keys"
	"github.com/nalora/nalora/internal/provision"
	"github.com/nalora/nalora/protocol"
)

const keyProofFileVersion = 1

type keyProofFile struct {
	Version int `json:"version"`
	protocol.KeyProof
}

func newValidatorCommand() *cobra.Command {
	return newCommandGroup("validator", "Create a validator, check it, and change its stake or keys",
		newInitCommand(true), newValidatorStatusCommand(), newProveKeysCommand(),
		newStakingCommand("join AMOUNT", "Register an admitted validator and bond AMOUNT", true,
			"It joins at the first epoch boundary before which it is running and has caught up.",
			func(request *stakingRequest) (protocol.Operation, error) {
				proof, err := request.getKeyProof(false)
				return protocol.NewRegisterOperation(proof, request.amount), err
			}),
		newStakingCommand("leave", "Leave the committee and unbond the whole stake", false,
			"Keep the validator running until 'nalora validator status' says that it may stop for good.",
			func(request *stakingRequest) (protocol.Operation, error) {
				return protocol.NewLeaveOperation(request.nodeKey), nil
			}),
		newStakingCommand("bond AMOUNT", "Add AMOUNT to a validator's stake", false,
			"The stake rises at the next epoch boundary.",
			func(request *stakingRequest) (protocol.Operation, error) {
				return protocol.NewBondOperation(request.nodeKey, request.amount), nil
			}),
		newStakingCommand("unbond AMOUNT", "Withdraw AMOUNT from a validator's stake", false,
			fmt.Sprintf("The stake falls at the next epoch boundary, and the money returns %d epochs later.", protocol.UnbondingEpochs),
			func(request *stakingRequest) (protocol.Operation, error) {
				return protocol.NewUnbondOperation(request.nodeKey, request.amount), nil
			}),
		newStakingCommand("rotate-keys", "Replace the consensus key, or with --node-key move that validator to the node of --config", true,
			"The keys change at the next epoch boundary. Replace the backups of the signer directory then.",
			func(request *stakingRequest) (protocol.Operation, error) {
				proof, err := request.getKeyProof(request.nodeKey == request.localNodeKey)
				return protocol.NewChangeValidatorKeysOperation(request.nodeKey, proof), err
			}),
	)
}

// stakingRequest is the input of one staking command.
type stakingRequest struct {
	configPath, proofPath string
	nodeKey               protocol.PublicKey // Of the validator that the transaction names.
	localNodeKey          protocol.PublicKey // Of settings or proof; zero if neither was needed.
	amount                uint64
	owner                 protocol.Address
	settings              *config.Node
	proof                 *protocol.KeyProof
}

// loadFiles reads the key proof, or else the configuration if the command needs it.
func (r *stakingRequest) loadFiles(network protocol.NetworkID, needsKeyProof bool) (err error) {
	hasNodeKey := r.nodeKey != protocol.PublicKey{}
	if r.proofPath != "" {
		var file keyProofFile
		if err := config.DecodeJSONFile(r.proofPath, keyProofFileVersion, &file); err != nil {
			return err
		}
		r.proof, r.localNodeKey = &file.KeyProof, file.NodeKey
		if !r.proof.Verify(network, r.owner) {
			return fmt.Errorf("%s is not a key proof for the owner %s on network %s", r.proofPath, r.owner, network)
		}
	} else if needsKeyProof || !hasNodeKey {
		if r.settings, err = config.Load(r.configPath); err != nil {
			return err
		}
		if r.settings.Shard != r.owner.Shard {
			return fmt.Errorf("wallet %s is on shard %d, the validator is on shard %d", r.owner, r.owner.Shard, r.settings.Shard)
		}
		key, err := keys.ReadFile(vfs.Default, filepath.Join(r.settings.SignerDirectory, keys.NodeKeyFile))
		if err != nil {
			return err
		}
		r.localNodeKey = key.PublicKey()
	}
	if !hasNodeKey {
		r.nodeKey = r.localNodeKey
	}
	return nil
}

func (r *stakingRequest) getKeyProof(needsNewKey bool) (protocol.KeyProof, error) {
	if r.proof != nil {
		return *r.proof, nil
	}
	return provision.ProveKeys(r.settings, r.owner, needsNewKey)
}

// newStakingCommand returns a command that sends one operation from the wallet of a validator's owner.
func newStakingCommand(use, summary string, needsKeyProof bool, nextStep string, buildOperation func(*stakingRequest) (protocol.Operation, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Long: summary + ".\n\nThe wallet is that of the validator's owner. " + nextStep, Args: cobra.NoArgs}
	if use != command.Name() {
		command.Args = cobra.ExactArgs(1)
	}
	request, wallet := &stakingRequest{}, &walletFlags{}
	wallet.addFlags(command)
	command.Flags().StringVarP(&request.configPath, "config", "c", provision.ConfigFileName, "the validator's configuration `file`")
	if command.Name() != "join" {
		addTextFlag(command, "node-key", &request.nodeKey, "the validator's node `key` (default: that of --config)")
	}
	if needsKeyProof {
		command.Flags().StringVar(&request.proofPath, "proof", "", "a `file` from 'nalora validator prove-keys', instead of --config")
	}
	return wallet.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		if request.owner = run.account.GetAddress(); len(run.arguments) > 0 {
			if request.amount, err = parseMinorUnits(run.arguments[0]); err != nil {
				return err
			}
		}
		if err := request.loadFiles(run.client.GetNetwork().ID, needsKeyProof); err != nil {
			return err
		}
		operation, err := buildOperation(request)
		if err != nil {
			return err
		}
		return executeOperation(ctx, run, operation, nextStep)
	})
}

func newProveKeysCommand() *cobra.Command {
	var owner protocol.Address
	var needsNewKey bool
	command := withNodeConfig(&cobra.Command{
		Use: "prove-keys", Short: "Print the proof with which an owner on another machine runs join or rotate-keys",
	}, func(command *cobra.Command, settings *config.Node) error {
		proof, err := provision.ProveKeys(settings, owner, needsNewKey)
		if err != nil {
			return err
		}
		return writeJSON(command.OutOrStdout(), keyProofFile{keyProofFileVersion, proof})
	})
	addTextFlag(command, "owner", &owner, "the `address` of the account that owns the stake")
	command.Flags().BoolVar(&needsNewKey, "new-consensus-key", false, "generate a replacement consensus key, for rotate-keys")
	requireFlags(command, "owner")
	return command
}
