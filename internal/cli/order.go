package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const orderFileVersion = 1

type orderFile struct {
	Version int `json:"version"`
	protocol.Order
}

func newOrderCommand() *cobra.Command {
	flags := &walletFlags{}
	command := newCommandGroup("order", "Propose, approve offline and submit the orders of an account under m-of-n keys",
		newOrderProposeCommand(flags), newOrderShowCommand(flags), newOrderApproveCommand(flags), newOrderSubmitCommand(flags))
	flags.addFlags(command)
	return command
}

func loadOrder(path string, network *client.Network) (*protocol.Order, error) {
	var file orderFile
	if err := configfile.DecodeJSONFile(path, orderFileVersion, &file); err != nil {
		return nil, err
	}
	if err := file.Validate(network.ID, len(network.Genesis.Shards)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.Order, checkApprovals(path, file.Approvals, &file.OrderContent)
}

func saveOrder(command *cobra.Command, path string, order *protocol.Order, network *client.Network) error {
	if err := configfile.EncodeJSONFile(path, orderFile{orderFileVersion, *order}); err != nil {
		return err
	}
	return printOrder(command, order, network.Genesis.Currency)
}

// printOrder prints everything that an approval of a valid order signs.
func printOrder(command *cobra.Command, order *protocol.Order, genesisCurrency protocol.Currency) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Order %d of %s on network %s, valid until %s\n  %s", order.Nonce, order.Account, order.Network,
		order.ValidUntil.Time().Format(time.RFC3339), describeOrder(&order.OrderContent, genesisCurrency))
	for _, approval := range order.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return printResult(command, order, "%s", text.String())
}

func describeOrder(order *protocol.OrderContent, currency protocol.Currency) string {
	amount := formatInBothUnits(currency, order.Amount)
	if order.Kind == protocol.KindTransfer {
		return fmt.Sprintf("pay %s to %s with the reference %q", amount, order.Recipient, order.Payload)
	}
	operation := order.Kind.String()
	if order.Amount > 0 {
		operation += " with " + amount
	}
	switch payload, _ := new(order.BuildContent()).DecodePayload(); payload := payload.(type) { // Validate has decoded the same bytes.
	case *protocol.QuorumSettings:
		return "replace all keys with " + describeQuorum(payload.Quorum, payload.OperatingKey,
			formatInBothUnits(currency, payload.DailyLimit))
	case *protocol.AccountKeys:
		recovery := "no recovery key"
		if payload.RecoveryKey != (protocol.PublicKey{}) {
			recovery = "the recovery key " + payload.RecoveryKey.String()
		}
		return fmt.Sprintf("replace all keys with the single key %s, with no quorum, no limit and %s", payload.Key, recovery)
	case *protocol.Resolution:
		return "submit " + strings.ReplaceAll(describeResolution(payload, currency), "\n", "\n  ")
	case *protocol.AuthorizationTerms:
		return "authorize " + describeTerms(payload, formatInBothUnits(currency, payload.Amount))
	case *protocol.AuthorizationID:
		return "release the authorization " + payload.String()
	case *protocol.KeyProof:
		return fmt.Sprintf("%s: validator %s, consensus key %s", operation, payload.NodeKey, payload.ConsensusKey)
	case *protocol.KeyChange:
		return fmt.Sprintf("%s: validator %s, new node key %s, new consensus key %s",
			operation, payload.NodeKey, payload.Next.NodeKey, payload.Next.ConsensusKey)
	case *protocol.PublicKey:
		return fmt.Sprintf("%s: validator %s", operation, payload)
	}
	return "cancel every other order with this number"
}

func describeQuorum(quorum protocol.Union, operatingKey protocol.PublicKey, dailyLimit string) string {
	text := fmt.Sprintf("a quorum of %d of the keys %v, and ", quorum.Threshold, quorum.Keys)
	if operatingKey == (protocol.PublicKey{}) {
		return text + "no operating key"
	}
	return text + fmt.Sprintf("the operating key %s with a daily limit of %s", operatingKey, dailyLimit)
}

func newOrderShowCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Print an order and its verified approvals", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, err := flags.loadNetwork()
			if err != nil {
				return err
			}
			order, err := loadOrder(arguments[0], network)
			if err != nil {
				return err
			}
			return printOrder(command, order, network.Genesis.Currency)
		},
	}
}

func newOrderApproveCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "approve FILE", Short: "Add the signature of --wallet to an order, offline", Args: cobra.ExactArgs(1)}
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		order, err := loadOrder(run.arguments[0], run.client.GetNetwork())
		if err != nil {
			return err
		}
		if err := run.account.ApproveOrder(ctx, order); err != nil {
			return err
		}
		return saveOrder(run.command, run.arguments[0], order, run.client.GetNetwork())
	})
}

func newOrderSubmitCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "submit FILE...", Short: "Submit an order with the approvals of all its copies", Args: cobra.MinimumNArgs(1),
		Long: "Submit an order with the approvals of all its copies. Any funded wallet on its shard can do so, and pays the fee.\n" +
			"The command is safe to repeat: an order executes at most once.",
	}
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		var order protocol.Order
		order.Approvals, err = mergeApprovals(run.arguments, "orders", func(path string) (codec.Value, []protocol.Approval, error) {
			loaded, err := loadOrder(path, run.client.GetNetwork())
			if err != nil {
				return nil, nil, err
			}
			order = *loaded
			return &loaded.OrderContent, loaded.Approvals, nil
		})
		if err != nil {
			return err
		}
		for len(codec.Encode(&order)) > protocol.MaxPayloadBytes && len(order.Approvals) > 1 { // propose has left room for the threshold.
			order.Approvals = order.Approvals[:len(order.Approvals)-1]
		}
		result, err := run.account.ExecuteOrder(ctx, order)
		if result.ID == (protocol.Hash{}) {
			return err // Nothing was signed.
		}
		output := jsonview.NewResult(result)
		switch {
		case errors.Is(err, client.ErrOrderUndecided):
			err = fmt.Errorf("%w: %s", err, rejectionCauses[result.Receipt.Reason])
		case order.Kind == protocol.KindCancel && (result.Status == client.StatusSettled || result.Status == client.StatusDebited):
			err = fmt.Errorf("nothing is cancelled (order_nonce): order %d has already executed, as transaction %s", order.Nonce, result.ID)
		case result.Status == client.StatusNotExecuted && result.Receipt.TransactionID != result.ID:
			err = fmt.Errorf("the order can never execute (order_nonce): transaction %s has used its --nonce", result.Receipt.TransactionID)
		case err != nil:
			err = fmt.Errorf("no final result; repeat this command, and do not propose the order under another --nonce: %w", err)
		case result.Status == client.StatusRejected:
			err = fmt.Errorf("the submission is rejected (%s): %s", output.Reason, rejectionCauses[result.Receipt.Reason])
		default:
			return printResult(run.command, output, "Order %d of %s is final, as transaction %s.", order.Nonce, order.Account, result.ID)
		}
		return errors.Join(printResult(run.command, output, "Transaction %s is %s.", result.ID, result.Status), err)
	})
}
