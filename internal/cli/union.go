package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const resolutionFileVersion = 1

type resolutionFile struct {
	Version int `json:"version"`
	protocol.Resolution
}

func newUnionCommand() *cobra.Command {
	return newCommandGroup("union", "Propose, approve offline and submit the union's resolutions",
		newUnionKeyCommand(), newUnionProposeCommand(), newUnionShowCommand(), newUnionApproveCommand(), newUnionSubmitCommand(),
		newProposeGatewaysCommand(), newShowGatewaysCommand(), newApproveGatewaysCommand(), newPublishGatewaysCommand(),
		newApproveRestartCommand(), newUnionPublicKeyCommand())
}

func loadResolution(path string) (*protocol.Resolution, error) {
	var file resolutionFile
	if err := configfile.DecodeJSONFile(path, resolutionFileVersion, &file); err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.Resolution, checkApprovals(path, file.Approvals, &file.ResolutionContent)
}

// checkApprovals verifies the signatures in the file at path, whoever has made them.
func checkApprovals(path string, approvals []protocol.Approval, content codec.Value) error {
	message := codec.Encode(content)
	for _, approval := range approvals {
		if !approval.Key.Verify(message, &approval.Signature) {
			return fmt.Errorf("%s: %w: the file was edited after %s approved it", path, protocol.ErrInvalidSignature, approval.Key)
		}
	}
	return nil
}

func saveResolution(command *cobra.Command, path string, resolution *protocol.Resolution, currency protocol.Currency) error {
	if err := configfile.EncodeJSONFile(path, resolutionFile{resolutionFileVersion, *resolution}); err != nil {
		return err
	}
	return printResolution(command, resolution, currency)
}

// addResolutionLoader adds --genesis, and returns a function that loads a resolution and the currency of that genesis.
func addResolutionLoader(command *cobra.Command) func(path string) (*protocol.Resolution, protocol.Currency, error) {
	genesisPath := command.Flags().String("genesis", "", "check the network against this genesis `file`, and show amounts in its currency")
	return func(path string) (*protocol.Resolution, protocol.Currency, error) {
		resolution, err := loadResolution(path)
		if err != nil || *genesisPath == "" {
			return resolution, protocol.Currency{}, err
		}
		loaded, err := genesis.Load(*genesisPath)
		if err != nil {
			return nil, protocol.Currency{}, err
		}
		if network := loaded.ComputeNetworkID(); network != resolution.Network {
			err = fmt.Errorf("%w: %s is for %s, and %s for %s", protocol.ErrWrongNetwork, path, resolution.Network, *genesisPath, network)
		}
		return resolution, loaded.Currency, err
	}
}

// formatInBothUnits gives an amount in minor units too, because a resolution may have replaced the currency of the genesis.
func formatInBothUnits(currency protocol.Currency, minorUnits uint64) string {
	text := protocol.Currency{}.FormatAmount(minorUnits)
	if !currency.IsZero() {
		text += " (" + currency.FormatAmount(minorUnits) + ")"
	}
	return text
}

func printResolution(command *cobra.Command, resolution *protocol.Resolution, genesisCurrency protocol.Currency) error {
	return printResult(command, resolution, "%s", describeResolution(resolution, genesisCurrency))
}

// describeResolution returns everything that an approval signs.
func describeResolution(resolution *protocol.Resolution, genesisCurrency protocol.Currency) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Resolution %d for shard %d of network %s, valid until %s",
		resolution.Nonce, resolution.Shard, resolution.Network, resolution.ValidUntil.Time().Format(time.RFC3339))
	for _, admission := range resolution.Admissions {
		fmt.Fprintf(&text, "\n  admit validator %s, owned by %s", admission.NodeKey, admission.Owner)
	}
	for _, nodeKey := range resolution.Removals {
		fmt.Fprintf(&text, "\n  remove validator %s", nodeKey)
	}
	if parameters := resolution.Parameters; parameters != nil {
		fmt.Fprintf(&text, "\n  set the fee to %s", formatInBothUnits(cmp.Or(resolution.Currency, genesisCurrency), parameters.Fee))
		fmt.Fprintf(&text, " and the epoch duration to %s", time.Duration(parameters.EpochDurationMicros)*time.Microsecond)
	}
	if currency := resolution.Currency; !currency.IsZero() {
		fmt.Fprintf(&text, "\n  set the currency to %s, so that 1 minor unit is %s", currency.Code, currency.FormatAmount(1))
	}
	if union := resolution.Union; union != nil {
		fmt.Fprintf(&text, "\n  set the union to %d of the keys %v", union.Threshold, union.Keys)
	}
	if resolution.ProtocolVersion != 0 {
		fmt.Fprintf(&text, "\n  move to protocol version %d", resolution.ProtocolVersion)
	}
	if action := resolution.Action; action != nil {
		fmt.Fprintf(&text, "\n  %s ", action.Kind)
		if action.ChangesSupply() {
			fmt.Fprintf(&text, "%s in ", formatInBothUnits(genesisCurrency, action.Amount))
		}
		fmt.Fprintf(&text, "the account %s, with the reference %q", action.Account, action.Reference)
	}
	for _, approval := range resolution.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return text.String()
}

func newUnionKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "new-key FILE", Short: "Generate a union key and print its public half", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := protocol.GeneratePrivateKey()
			if err := keys.CreateFile(vfs.Default, arguments[0], key); err != nil {
				return err
			}
			return printResult(command, map[string]any{"public_key": key.PublicKey()}, "%s", key.PublicKey())
		},
	}
}

func newUnionShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show FILE", Short: "Print a resolution and its verified approvals", Args: cobra.ExactArgs(1)}
	loadWithCurrency := addResolutionLoader(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		resolution, currency, err := loadWithCurrency(arguments[0])
		if err != nil {
			return err
		}
		return printResolution(command, resolution, currency)
	}
	return command
}

func newUnionApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve FILE",
		Short: "Add one union key's signature to a resolution, offline",
		Args:  cobra.ExactArgs(1),
	}
	addApproval := addApprovalFlags(command)
	loadWithCurrency := addResolutionLoader(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		resolution, currency, err := loadWithCurrency(arguments[0])
		if err != nil {
			return err
		}
		if err := addApproval(&resolution.Approvals, &resolution.ResolutionContent); err != nil {
			return err
		}
		return saveResolution(command, arguments[0], resolution, currency)
	}
	return command
}

func newUnionSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "submit FILE...", Short: "Submit a resolution with the approvals of all its copies", Args: cobra.MinimumNArgs(1),
		Long: "Submit a resolution with the approvals of all its copies. Any funded wallet on its shard can do so,\n" +
			"but only the account that it names can submit a redemption.",
	}
	wallet := &walletFlags{}
	wallet.addFlags(command)
	return wallet.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		merged, err := mergeResolutions(run.arguments)
		if err != nil {
			return err
		}
		dropSurplusApprovals(merged)
		nextStep := "Admitted validators can join now, and exits wait for them; everything else takes effect at an epoch boundary."
		if action := merged.Action; action != nil {
			nextStep = fmt.Sprintf("The action %s on %s has taken effect.", action.Kind, action.Account)
		}
		return executeOperation(ctx, run, protocol.NewResolutionOperation(merged), nextStep)
	})
}

// dropSurplusApprovals makes resolution fit a transaction, since more signers than the threshold may have approved it.
func dropSurplusApprovals(resolution *protocol.Resolution) {
	for len(resolution.Approvals) > 1 && len(codec.Encode(resolution)) > protocol.MaxPayloadBytes {
		resolution.Approvals = resolution.Approvals[:len(resolution.Approvals)-1]
	}
}

// mergeResolutions returns the one resolution of which paths are copies, with the approvals of all.
func mergeResolutions(paths []string) (*protocol.Resolution, error) {
	var content protocol.ResolutionContent
	approvals, err := mergeApprovals(paths, "resolutions", func(path string) (codec.Value, []protocol.Approval, error) {
		loaded, err := loadResolution(path)
		if err != nil {
			return nil, nil, err
		}
		content = loaded.ResolutionContent
		return &loaded.ResolutionContent, loaded.Approvals, nil
	})
	return &protocol.Resolution{ResolutionContent: content, Approvals: approvals}, err
}

// mergeApprovals returns the approvals in the files at paths, which must all have the same content. pluralNoun names that content.
func mergeApprovals(
	paths []string, pluralNoun string, loadFile func(path string) (content codec.Value, _ []protocol.Approval, _ error),
) (merged []protocol.Approval, _ error) {
	var firstContent []byte
	hasApproved := map[protocol.PublicKey]bool{}
	for index, path := range paths {
		content, approvals, err := loadFile(path)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			firstContent = codec.Encode(content)
		} else if !bytes.Equal(codec.Encode(content), firstContent) {
			return nil, fmt.Errorf("%s and %s are different %s", paths[0], path, pluralNoun)
		}
		for _, approval := range approvals {
			if !hasApproved[approval.Key] {
				hasApproved[approval.Key] = true
				merged = append(merged, approval)
			}
		}
	}
	return merged, nil
}
