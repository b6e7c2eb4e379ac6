package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const defaultResolutionValidity = 7 * 24 * time.Hour

func newUnionProposeCommand() *cobra.Command {
	command := &cobra.Command{Use: "propose FILE", Short: "Write a resolution for the union's signers to approve", Args: cobra.ExactArgs(1)}
	var resolution protocol.Resolution
	var union protocol.Union
	flags := command.Flags()
	genesisPath := flags.String("genesis", genesis.FileName, "the network's genesis `file`")
	flags.Uint16Var((*uint16)(&resolution.Shard), "shard", 0, "the shard that the resolution changes")
	flags.Uint64Var(&resolution.Nonce, "nonce", 0, "the resolution's number on this shard: 1 for the first, and each at most once")
	var validity time.Duration
	addDurationFlag(command, &validity, "valid-for", defaultResolutionValidity, "time after which it can no longer be submitted")
	identityPaths := flags.StringArray("admit", nil, "admit the validator of this identity `file` (repeatable)")
	flags.Func("remove", "remove the validator with this node `key` (repeatable)", func(text string) error {
		resolution.Removals = append(resolution.Removals, protocol.PublicKey{}) // A key of small order must stay removable.
		return resolution.Removals[len(resolution.Removals)-1].UnmarshalText([]byte(text))
	})
	fee := flags.Uint64("fee", 0, "the new fee per transaction in minor units, with --epoch-duration")
	epochDuration := flags.Duration("epoch-duration", 0, "the new epoch duration, with --fee")
	addKeyListFlag(command, "union-key", &union.Keys, "a public `key` of the new union (repeatable)")
	flags.Uint64Var(&union.Threshold, "union-threshold", 0, "the number of approvals that the new union needs")
	flags.Uint64Var(&resolution.ProtocolVersion, "protocol-version", 0, "the protocol version to move to")
	addCurrencyFlags(command, flags, &resolution.Currency)
	getAction := addActionFlags(command)
	requireFlags(command, "shard", "nonce")
	command.MarkFlagsRequiredTogether("fee", "epoch-duration")
	command.MarkFlagsRequiredTogether("union-key", "union-threshold")
	flags.Bool("cancel", false, "change nothing, and use up --nonce so that a signed resolution with that number cannot execute")
	changeFlags := []string{"admit", "remove", "fee", "currency", "union-key", "protocol-version", "issue", "redeem", "freeze", "unfreeze"}
	for _, name := range changeFlags {
		command.MarkFlagsMutuallyExclusive("cancel", name)
	}
	command.MarkFlagsOneRequired(append(changeFlags, "cancel")...)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if _, err := os.Lstat(arguments[0]); err == nil {
			return fmt.Errorf("%s already exists", arguments[0])
		}
		loaded, err := genesis.Load(*genesisPath)
		if err != nil {
			return err
		}
		if err := resolution.Shard.Validate(len(loaded.Shards)); err != nil {
			return fmt.Errorf("--shard: %w", err)
		}
		resolution.Network = loaded.ComputeNetworkID()
		resolution.ValidUntil = protocol.NewTimestamp(time.Now().Add(validity))
		if flags.Changed("fee") {
			resolution.Parameters = &protocol.Parameters{Fee: *fee, EpochDurationMicros: epochDuration.Microseconds()}
		}
		if flags.Changed("union-key") {
			resolution.Union = &union
		}
		if resolution.Action, err = getAction(loaded); err != nil {
			return err
		}
		resolution.Admissions, err = loadAdmissions(*identityPaths)
		if err := errors.Join(err, resolution.Validate(), checkResolutionSize(resolution, loaded.Union.Threshold)); err != nil {
			return err
		}
		return saveResolution(command, arguments[0], &resolution, loaded.Currency)
	}
	return command
}

// checkResolutionSize fails unless resolution fits a transaction once it has approvalCount approvals.
func checkResolutionSize(resolution protocol.Resolution, approvalCount uint64) error {
	resolution.Approvals = make([]protocol.Approval, approvalCount)
	if byteCount := len(codec.Encode(&resolution)); byteCount > protocol.MaxPayloadBytes {
		return fmt.Errorf("with %d approvals the resolution has %d bytes, and a transaction holds %d; split it into several",
			approvalCount, byteCount, protocol.MaxPayloadBytes)
	}
	return nil
}

// addActionFlags returns the function that converts the flags that it adds into an action, or nil.
func addActionFlags(command *cobra.Command) func(*protocol.Genesis) (*protocol.AccountAction, error) {
	var action protocol.AccountAction
	flags := command.Flags()
	for kind, usage := range map[protocol.ActionKind]string{
		protocol.ActionIssue:    "create --amount in the account at this `address`",
		protocol.ActionRedeem:   "destroy --amount in the account at this `address`, which must submit the resolution itself",
		protocol.ActionFreeze:   "stop every debit of the account at this `address`",
		protocol.ActionUnfreeze: "resume the debits of the account at this `address`",
	} {
		flags.Func(string(kind), usage, func(text string) error {
			if action.Kind != "" {
				return fmt.Errorf("--%s is already given, and a resolution acts on one account", action.Kind)
			}
			action.Kind = kind
			return action.Account.UnmarshalText([]byte(text))
		})
	}
	flags.Uint64Var(&action.Amount, "amount", 0, "the amount to issue or redeem, in minor `units`")
	flags.StringVar(&action.Reference, "reference", "",
		"`text` for the account's receipt: the bank's reference, or the grounds of a freeze")
	return func(loaded *protocol.Genesis) (*protocol.AccountAction, error) {
		switch {
		case action == protocol.AccountAction{}:
			return nil, nil
		case action.Kind == "":
			return nil, errors.New("--amount and --reference need --issue, --redeem, --freeze or --unfreeze")
		case !action.ChangesSupply() && !loaded.CanFreeze:
			return nil, fmt.Errorf("--%s: %s", action.Kind, rejectionCauses[protocol.ReasonFreezingDisabled])
		}
		return &action, nil
	}
}

func loadAdmissions(identityPaths []string) (admissions []protocol.Admission, err error) {
	for _, path := range identityPaths {
		identity, err := provision.LoadIdentity(path)
		if err != nil {
			return nil, err
		}
		if identity.Validator == nil {
			return nil, fmt.Errorf("%s is the identity of a gateway", path)
		}
		admissions = append(admissions, protocol.Admission{Owner: identity.Validator.Owner, NodeKey: identity.NodeKey})
	}
	return admissions, nil
}
