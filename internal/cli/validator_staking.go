package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// stakingAction describes a command that sends one operation from the wallet of a validator's owner.
type stakingAction struct {
	name, summary, nextStep string
	takesAmount             bool
	takesNodeKey            bool // Whether --node-key can name the validator.
	needsKeyProof           bool
	buildOperation          func(*stakingRequest) (protocol.Operation, error)
}

var stakingActions = []stakingAction{{
	name: "join", summary: "Register an admitted validator and bond AMOUNT", takesAmount: true, needsKeyProof: true,
	nextStep: "It joins at the first epoch boundary before which it is running and has caught up.",
	buildOperation: func(request *stakingRequest) (protocol.Operation, error) {
		proof, err := request.getKeyProof(false)
		return protocol.NewRegisterOperation(proof, request.amount), err
	},
}, {
	name: "leave", summary: "Leave the committee and unbond the whole stake", takesNodeKey: true,
	nextStep: "Keep the validator running until 'nalora validator status' says that it may stop for good.",
	buildOperation: func(request *stakingRequest) (protocol.Operation, error) {
		return protocol.NewLeaveOperation(request.nodeKey), nil
	},
}, {
	name: "bond", summary: "Add AMOUNT to a validator's stake", takesAmount: true, takesNodeKey: true,
	nextStep: "The stake rises at the next epoch boundary.",
	buildOperation: func(request *stakingRequest) (protocol.Operation, error) {
		return protocol.NewBondOperation(request.nodeKey, request.amount), nil
	},
}, {
	name: "unbond", summary: "Withdraw AMOUNT from a validator's stake", takesAmount: true, takesNodeKey: true,
	nextStep: fmt.Sprintf("The stake falls at the next epoch boundary, and the money returns %d epochs later.", protocol.UnbondingEpochs),
	buildOperation: func(request *stakingRequest) (protocol.Operation, error) {
		return protocol.NewUnbondOperation(request.nodeKey, request.amount), nil
	},
}, {
	name:          "rotate-keys",
	summary:       "Replace the consensus key, or with --node-key move that validator to the node of --config",
	takesNodeKey:  true,
	needsKeyProof: true,
	nextStep:      "The keys change at the next epoch boundary. Replace the backups of the signer directory then.",
	buildOperation: func(request *stakingRequest) (protocol.Operation, error) {
		proof, err := request.getKeyProof(request.nodeKey == request.localNodeKey)
		return protocol.NewChangeValidatorKeysOperation(request.nodeKey, proof), err
	},
}}

// stakingRequest is the input of one staking command.
type stakingRequest struct {
	configPath, proofPath string
	nodeKey               protocol.PublicKey // Of the validator that the transaction names.
	localNodeKey          protocol.PublicKey // Of settings or proof; zero if neither was needed.
	amount                uint64
	owner                 protocol.Address
	settings              *config.Node
	proof                 *keyProofFile
}

// loadFiles reads the key proof, or else the configuration if the command needs it.
func (r *stakingRequest) loadFiles(network protocol.NetworkID, needsKeyProof bool) (err error) {
	hasNodeKey := r.nodeKey != protocol.PublicKey{}
	if r.proofPath != "" {
		err = r.loadKeyProof(network)
	} else if needsKeyProof || !hasNodeKey {
		err = r.loadNodeConfig()
	}
	if !hasNodeKey {
		r.nodeKey = r.localNodeKey
	}
	return err
}

func (r *stakingRequest) loadKeyProof(network protocol.NetworkID) error {
	var file keyProofFile
	if err := configfile.DecodeJSONFile(r.proofPath, keyProofFileVersion, &file); err != nil {
		return err
	}
	r.proof, r.localNodeKey = &file, file.NodeKey
	if !r.proof.Verify(network, r.owner) {
		return fmt.Errorf("%s is not a key proof for the owner %s on network %s", r.proofPath, r.owner, network)
	}
	return nil
}

func (r *stakingRequest) loadNodeConfig() (err error) {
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
	return nil
}

func (r *stakingRequest) getKeyProof(needsNewKey bool) (protocol.KeyProof, error) {
	if r.proof == nil {
		return provision.ProveKeys(r.settings, r.owner, needsNewKey)
	}
	if needsNewKey && !r.proof.IsNewConsensusKey {
		return protocol.KeyProof{}, fmt.Errorf(
			"%s may name a consensus key that is already in use; create it with 'nalora validator prove-keys --new-consensus-key'",
			r.proofPath)
	}
	return r.proof.KeyProof, nil
}

func newStakingCommand(action stakingAction) *cobra.Command {
	command := &cobra.Command{
		Use: action.name, Short: action.summary, Args: cobra.NoArgs,
		Long: action.summary + ".\n\nThe wallet is that of the validator's owner. " + action.nextStep,
	}
	if action.takesAmount {
		command.Use, command.Args = action.name+" AMOUNT", cobra.ExactArgs(1)
		command.Long += " AMOUNT is in minor units."
	}
	request, wallet := &stakingRequest{}, &walletFlags{}
	wallet.addFlags(command)
	command.Flags().StringVarP(&request.configPath, "config", "c", provision.ConfigFileName, "the validator's configuration `file`")
	if action.takesNodeKey {
		addTextFlag(command, "node-key", &request.nodeKey, "the validator's node `key` (default: that of --config)")
	}
	if action.needsKeyProof {
		command.Flags().StringVar(&request.proofPath, "proof", "", "a `file` from 'nalora validator prove-keys', instead of --config")
	}
	orderPath := command.Flags().String("order", "", "send nothing, and write an order `file` for the quorum of the owner's account")
	command.Flags().String("key", "", "the `name` of the transaction, which executes once from any machine (default: a new random one)")
	command.MarkFlagsMutuallyExclusive("key", "order")
	return wallet.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		request.owner = run.account.GetAddress()
		if action.takesAmount {
			if request.amount, err = parseMinorUnits(run.arguments[0]); err != nil {
				return err
			}
		}
		if err := request.loadFiles(run.client.GetNetwork().ID, action.needsKeyProof); err != nil {
			return err
		}
		operation, err := action.buildOperation(request)
		if err != nil {
			return err
		}
		if command.Flags().Changed("order") {
			return proposeOperation(ctx, run, *orderPath, operation)
		}
		return executeOperation(ctx, run, operation, action.nextStep)
	})
}
