package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func newOrderProposeCommand(wallet *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "propose FILE", Short: "Write an order for an account's key holders to approve, offline", Args: cobra.ExactArgs(1),
	}
	var (
		order    protocol.OrderContent
		settings protocol.QuorumSettings
		keys     protocol.AccountKeys
		validity time.Duration
	)
	flags := command.Flags()
	addTextFlag(command, "account", &order.Account, "the `address` of the account")
	addNonceFlag(command, &order.Nonce, "the order's `number`: 1 for the account's first, and 'nalora wallet balance' shows the next")
	addDurationFlag(command, &validity, "valid-for", defaultResolutionValidity, "time after which it can no longer be submitted")
	addTextFlag(command, "pay", &order.Recipient, "pay --amount to this `address`")
	flags.Uint64Var(&order.Amount, "amount", 0, "the amount of --pay, in minor `units`")
	reference := flags.String("reference", "", fmt.Sprintf("`text` of at most %d bytes that reaches the payee", protocol.MaxReferenceBytes))
	addKeyListFlag(command, "quorum-key", &settings.Quorum.Keys, "a public `key` of the account's new quorum (repeatable)")
	flags.Uint64Var(&settings.Quorum.Threshold, "threshold", 0, "the number of approvals that the new quorum needs")
	addTextFlag(command, "operating-key", &settings.OperatingKey, "the public `key` that pays alone within --daily-limit (default: none)")
	flags.Uint64Var(&settings.DailyLimit, "daily-limit", 0, "what the operating key can spend in one UTC day, with fees, in minor `units`")
	addTextFlag(command, "single-key", &keys.Key, "replace all keys, and any quorum and limit, with this public `key`")
	addTextFlag(command, "recovery-key", &keys.RecoveryKey, "the recovery `key` that goes with --single-key (default: none)")
	resolutionPaths := flags.StringArray("redeem", nil, "consent to the union's redemption in this `file` (repeatable, for its copies)")
	flags.Bool("cancel", false, "only use up --nonce, so that no other order can")
	approvalCount := flags.Int("approvals", protocol.MaxQuorumKeys,
		"the `number` of the account's approvals for which the order must have room; lower it for a --redeem with over 25 of the union's")
	constrainOrderFlags(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := wallet.loadNetwork()
		if err := cmp.Or(checkDependentFlags(command), err); err != nil {
			return err
		}
		switch {
		case flags.Changed("pay"):
			order.Payload = []byte(*reference)
		case flags.Changed("quorum-key"):
			if err := settings.Validate(); err != nil {
				return err
			}
			order.SetOperation(protocol.NewSetQuorumOperation(settings))
		case flags.Changed("single-key"):
			order.SetOperation(protocol.NewSetAccountKeysOperation(keys))
		case flags.Changed("redeem"):
			resolution, err := mergeResolutions(*resolutionPaths)
			if err != nil {
				return err
			}
			order.SetOperation(protocol.NewResolutionOperation(resolution))
		default:
			order.SetOperation(protocol.Operation{Kind: protocol.KindCancel})
		}
		if err := checkApprovalRoom(order, *approvalCount); err != nil {
			return err
		}
		return proposeOrder(command, arguments[0], order, validity, network)
	}
	return command
}

// checkApprovalRoom fails unless an order with content and approvalCount approvals fits a transaction, whatever its expiry is.
func checkApprovalRoom(content protocol.OrderContent, approvalCount int) error {
	if approvalCount < 1 || approvalCount > protocol.MaxQuorumKeys {
		return fmt.Errorf("--approvals is %d, expected 1 to %d", approvalCount, protocol.MaxQuorumKeys)
	}
	order := protocol.Order{OrderContent: content}
	order.ValidUntil = math.MaxInt64
	room := (protocol.MaxPayloadBytes - len(codec.Encode(&order))) / len(codec.Encode(&protocol.Approval{}))
	if approvalCount > room {
		return fmt.Errorf("the order has room for %d of the account's approvals, not for %d. If its threshold is at most %[1]d, "+
			"pass that as --approvals. Otherwise pass --redeem only as many of the union's approvals as its threshold, "+
			"or lower the account's threshold", room, approvalCount)
	}
	return nil
}

func checkDependentFlags(command *cobra.Command) error {
	flags := command.Flags()
	for _, pair := range [][2]string{{"reference", "pay"}, {"operating-key", "quorum-key"}, {"recovery-key", "single-key"}} {
		if flags.Changed(pair[0]) && !flags.Changed(pair[1]) {
			return fmt.Errorf("--%s needs --%s", pair[0], pair[1])
		}
	}
	return nil
}

func constrainOrderFlags(command *cobra.Command) {
	requireFlags(command, "account", "nonce")
	actionFlags := []string{"pay", "quorum-key", "single-key", "redeem", "cancel"}
	command.MarkFlagsOneRequired(actionFlags...)
	command.MarkFlagsMutuallyExclusive(actionFlags...)
	command.MarkFlagsRequiredTogether("pay", "amount")
	command.MarkFlagsRequiredTogether("quorum-key", "threshold")
	command.MarkFlagsRequiredTogether("operating-key", "daily-limit")
}

// proposeOrder completes content with the network and the expiry, and writes it to a new file.
func proposeOrder(
	command *cobra.Command, path string, content protocol.OrderContent, validity time.Duration, network *client.Network,
) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s already exists", path)
	}
	content.Network, content.ValidUntil = network.ID, protocol.NewTimestamp(time.Now().Add(validity))
	if err := content.Validate(network.ID, len(network.Genesis.Shards)); err != nil {
		return err
	}
	return saveOrder(command, path, &protocol.Order{OrderContent: content}, network)
}

// proposeOperation writes operation as the next order of the wallet's account.
func proposeOperation(ctx context.Context, run walletRun, path string, operation protocol.Operation) error {
	balance, err := run.account.GetBalance(ctx)
	if err != nil {
		return err
	}
	if !balance.Account.Controls.HasQuorum() {
		return fmt.Errorf("--order: the account %s has no quorum", run.account.GetAddress())
	}
	content := protocol.OrderContent{Account: run.account.GetAddress(), Nonce: balance.Account.Controls.OrderCount + 1}
	content.SetOperation(operation)
	return proposeOrder(run.command, path, content, defaultResolutionValidity, run.client.GetNetwork())
}
