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
)

const defaultResolutionValidity = 7 * 24 * time.Hour

func newUnionProposeCommand() *cobra.Command {
	command := &cobra.Command{Use: "propose FILE", Short: "Write a resolution for the union's signers to approve", Args: cobra.ExactArgs(1)}
	var resolution protocol.Resolution
	var union protocol.Union
	appendKey := func(list *[]protocol.PublicKey) func(string) error {
		return func(text string) error {
			*list = append(*list, protocol.PublicKey{})
			return (*list)[len(*list)-1].UnmarshalText([]byte(text))
		}
	}
	flags := command.Flags()
	genesisPath := flags.String("genesis", genesis.FileName, "the network's genesis `file`")
	flags.Uint16Var((*uint16)(&resolution.Shard), "shard", 0, "the shard that the resolution changes")
	flags.Uint64Var(&resolution.Nonce, "nonce", 0, "the resolution's number on this shard: 1 for the first, and each at most once")
	var validity time.Duration
	addDurationFlag(command, &validity, "valid-for", defaultResolutionValidity, "time after which it can no longer be submitted")
	identityPaths := flags.StringArray("admit", nil, "admit the validator of this identity `file` (repeatable)")
	flags.Func("remove", "remove the validator with this node `key` (repeatable)", appendKey(&resolution.Removals))
	fee := flags.Uint64("fee", 0, "the new fee per transaction in minor units, with --epoch-duration")
	epochDuration := flags.Duration("epoch-duration", 0, "the new epoch duration, with --fee")
	flags.Func("union-key", "a public `key` of the new union (repeatable)", appendKey(&union.Keys))
	flags.Uint64Var(&union.Threshold, "union-threshold", 0, "the number of approvals that the new union needs")
	flags.Uint64Var(&resolution.ProtocolVersion, "protocol-version", 0, "the protocol version to move to")
	addCurrencyFlags(command, flags, &resolution.Currency)
	requireFlags(command, "shard", "nonce")
	command.MarkFlagsRequiredTogether("fee", "epoch-duration")
	command.MarkFlagsRequiredTogether("union-key", "union-threshold")
	command.MarkFlagsOneRequired("admit", "remove", "fee", "currency", "union-key", "protocol-version")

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
		resolution.Admissions, err = loadAdmissions(*identityPaths)
		if err := errors.Join(err, resolution.Validate()); err != nil {
			return err
		}
		return saveResolution(command, arguments[0], &resolution, loaded.Currency)
	}
	return command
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
