package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

const fullRefundID = "full"

func parseTransactionID(text string) (id protocol.Hash, _ error) {
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return id, fmt.Errorf("ID: %w", err)
	}
	return id, nil
}

func formatRefund(currency protocol.Currency, refund jsonview.RefundResult) string {
	text := fmt.Sprintf("%s: refund %q", refund.Status, refund.RefundID)
	if refund.Amount > 0 {
		text += fmt.Sprintf(" of %s to %s, fee %s",
			formatAmount(currency, refund.Amount), refund.Recipient, formatAmount(currency, refund.Fee))
	}
	if refund.Reason != "" {
		text += " (" + refund.Reason + ")"
	}
	return text + ", id " + refund.ID.String()
}

func newWalletRefundCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "refund ID [AMOUNT]", Short: "Return AMOUNT minor units of the payment ID, or all that remains", Args: cobra.RangeArgs(1, 2),
		Long: "With the same --refund-id, the command is safe to repeat, on any machine. The refunds of one payment never exceed it.\n" +
			"The exit code is 0 only if the refund is settled. After a rejection, pass another --refund-id.",
	}
	var refund client.Refund
	command.Flags().StringVar(&refund.ID, "refund-id", fullRefundID,
		fmt.Sprintf("the `name` of this refund, of at most %d characters, which the payer sees; required with AMOUNT",
			client.MaxRefundIDBytes))
	getMaxFee := addMaxFeeFlag(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		if refund.OriginalID, err = parseTransactionID(run.arguments[0]); err != nil {
			return err
		}
		if len(run.arguments) > 1 {
			if refund.Amount, err = parseMinorUnits(run.arguments[1]); err != nil {
				return err
			}
			if !command.Flags().Changed("refund-id") {
				return errors.New("AMOUNT needs --refund-id, which tells a repeated command from a second refund")
			}
		}
		ctx, refund.MaxFee = run.account.StartCall(ctx), getMaxFee()
		currency := run.readCurrency(ctx)
		result, history, _ := run.account.Refund(ctx, refund)
		return reportRepeatablePayment(result, func() error {
			output := jsonview.NewRefundResult(result, refund.ID, history)
			return printResult(command, output, "%s\nrefundable %s",
				formatRefund(currency, output), formatAmount(currency, output.Refundable))
		})
	})
}

func newWalletRefundsCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "refunds ID", Short: "Print the refunds of the payment ID to this wallet", Args: cobra.ExactArgs(1)}
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		id, err := parseTransactionID(run.arguments[0])
		if err != nil {
			return err
		}
		history, err := run.account.ListRefunds(ctx, id)
		if err != nil {
			return err
		}
		output, currency := jsonview.NewRefundHistory(history), run.readCurrency(ctx)
		text := fmt.Sprintf("%s from %s: refunded %s, refundable %s", formatAmount(currency, output.Amount), output.Payer,
			formatAmount(currency, output.Refunded), formatAmount(currency, output.Refundable))
		for _, refund := range output.Refunds {
			text += "\n" + formatRefund(currency, refund)
		}
		return printResult(command, output, "%s", text)
	})
}
