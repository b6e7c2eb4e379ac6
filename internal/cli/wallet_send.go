package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/protocol"
)

func printTransferResult(command *cobra.Command, result client.Result) error {
	output := jsonview.NewResult(result)
	text := string(output.Status)
	if output.Reason != "" {
		text += " (" + output.Reason + ")"
	}
	if output.Amount > 0 {
		text += fmt.Sprintf(": %d from %s to %s, fee %d, reference %q",
			output.Amount, output.Sender, output.Recipient, output.Fee, cmp.Or(output.Text, output.Hex))
	}
	if output.ID != (protocol.Hash{}) {
		text += "\nid " + output.ID.String()
	}
	return printResult(command, output, "%s\nnonce %d", text, output.Nonce)
}

// reportSettlement prints result, and returns an error unless it is settled.
func reportSettlement(command *cobra.Command, result client.Result) error {
	if result.ID == (protocol.Hash{}) {
		return result.Err // Nothing was signed.
	}
	if err := printTransferResult(command, result); err != nil || result.Status == client.StatusSettled {
		return err
	}
	switch {
	case result.Status == client.StatusDebited:
		return fmt.Errorf(
			"debited, and the recipient's shard will credit it; do not send it again, and check 'nalora wallet status %s': %w",
			result.ID, result.Err,
		)
	case result.Status.IsFinal():
		return fmt.Errorf("final result is %s (%s)", result.Status, jsonview.NewResult(result).Reason)
	}
	return fmt.Errorf("no final result, so it may still execute; repeat it only with --nonce %d: %w", result.Nonce, result.Err)
}

// addPaymentFlags returns the function that parses the arguments ADDRESS AMOUNT and the flags that it adds.
func addPaymentFlags(command *cobra.Command) func(arguments []string) (client.Payment, error) {
	reference := command.Flags().String("reference", "",
		fmt.Sprintf("`text` of at most %d bytes that reaches the payee", protocol.MaxReferenceBytes))
	var nonce uint64
	var validity time.Duration
	addNonceFlag(command, &nonce, "repeat a payment under its earlier `nonce`; at most one of the two executes")
	addDurationFlag(command, &validity, "valid-for", client.DefaultValidity,
		"time after which the payment can no longer execute, at most 24h")
	return func(arguments []string) (payment client.Payment, err error) {
		payment = client.Payment{Reference: []byte(*reference), Nonce: nonce, ValidUntil: time.Now().Add(validity)}
		if payment.Recipient, err = protocol.ParseAddress(arguments[0]); err == nil {
			payment.Amount, err = parseMinorUnits(arguments[1])
		}
		return payment, err
	}
}

func newWalletSendCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "send ADDRESS AMOUNT", Short: "Pay AMOUNT minor units and wait for the verified result", Args: cobra.ExactArgs(2),
		Long: "The exit code is 0 only if the payment is settled.",
	}
	parsePayment := addPaymentFlags(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		payment, err := parsePayment(run.arguments)
		if err != nil {
			return err
		}
		result, _ := run.account.Pay(ctx, payment)
		return reportSettlement(run.command, result)
	})
}

func newWalletSignCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "sign ADDRESS AMOUNT",
		Short: "Print a signed payment as base64 for the gateway API, without sending it",
		Args:  cobra.ExactArgs(2),
		Long:  "With --nonce it contacts no gateway.",
	}
	parsePayment := addPaymentFlags(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		payment, err := parsePayment(run.arguments)
		if err != nil {
			return err
		}
		transaction, err := run.account.SignPayment(ctx, payment)
		if err != nil {
			return err
		}
		encoded := base64.StdEncoding.EncodeToString(transaction.Bytes())
		return printResult(run.command, map[string]any{"id": transaction.ID, "nonce": transaction.Nonce, "transaction": encoded},
			"%s", encoded)
	})
}

func newWalletStatusCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ID]",
		Short: "Print the verified result of a payment from or to this wallet",
		Args:  cobra.MaximumNArgs(1),
	}
	var nonce uint64
	addNonceFlag(command, &nonce, "look up this wallet's payment with this `nonce` instead of an ID")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		var result client.Result
		switch {
		case (len(run.arguments) == 0) == (nonce == 0):
			return errors.New("expected either an ID or --nonce")
		case nonce != 0:
			result, err = run.account.LookUpNonce(ctx, nonce)
		default:
			if err := result.ID.UnmarshalText([]byte(run.arguments[0])); err != nil {
				return fmt.Errorf("ID: %w", err)
			}
			result, err = run.client.LookUpID(ctx, run.account.GetAddress().Shard, result.ID)
		}
		if errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("%w on shard %d; a payment that has not expired may still execute",
				client.ErrNotFound, run.account.GetAddress().Shard)
		} else if err != nil {
			return err
		}
		return printTransferResult(run.command, result)
	})
}
