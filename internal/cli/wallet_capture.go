package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

func parseLeg(text string) (leg protocol.CaptureLeg, err error) {
	address, amount, hasAddress := strings.Cut(text, "=")
	if !hasAddress {
		amount = text
	} else if leg.Recipient, err = protocol.ParseAddress(address); err != nil {
		return leg, err
	}
	leg.Amount, err = parseMinorUnits(amount)
	return leg, err
}

func formatCapture(currency protocol.Currency, output jsonview.CaptureResult) string {
	text := fmt.Sprintf("%s: capture %d of %s", output.Status, output.Number, output.AuthorizationID)
	if output.Reason != "" {
		text += " (" + output.Reason + ")"
	}
	for _, leg := range output.Legs {
		text += fmt.Sprintf("\n  %s: %s to %s, fee %s, id %s",
			leg.Status, formatAmount(currency, leg.Amount), leg.Recipient, formatAmount(currency, leg.Fee), leg.ID)
	}
	return text
}

func newWalletCaptureCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "capture ID [ADDRESS=]AMOUNT...", Short: "Collect minor units under an authorization, for up to 8 recipients",
		Args: cobra.RangeArgs(2, 1+protocol.MaxCaptureLegs),
		Long: "Without ADDRESS it pays this wallet. Each recipient gets its AMOUNT minus the fee, and either all are paid or none.\n" +
			"Without --number it is the only capture, and returns the rest of a hold. It is safe to repeat, on any machine,\n" +
			"and exits with 0 only if every recipient has its money.",
	}
	var capture client.Capture
	command.Flags().Func("number", "the capture's `number`, from 1 without gaps; the authorization then stays open",
		func(text string) error {
			if capture.Number, _ = strconv.ParseUint(text, 10, 64); capture.Number == 0 {
				return errors.New("expected a whole number from 1")
			}
			return nil
		})
	command.Flags().BoolVar(&capture.IsFinal, "final", false, "close the authorization after the capture with --number")
	command.Flags().Func("preimage", "the 32 bytes of the hash lock, in `hex`", func(text string) error {
		capture.Preimage = new(protocol.Hash)
		return capture.Preimage.UnmarshalText([]byte(text))
	})
	reference := command.Flags().String("reference", "",
		fmt.Sprintf("`text` of at most %d bytes that the payer and each recipient see", protocol.MaxReferenceBytes))
	getMaxFee, requireConsent := addMaxFeeFlag(command), addRecipientConsentFlag(command)
	return flags.setWalletAction(command, func(_ context.Context, run walletRun) error {
		errs := make([]error, len(run.arguments))
		capture.Authorization, errs[0] = protocol.ParseAuthorizationID(run.arguments[0])
		capture.Legs, capture.MaxFee = make([]protocol.CaptureLeg, len(run.arguments)-1), getMaxFee()
		for index, text := range run.arguments[1:] {
			capture.Legs[index], errs[1+index] = parseLeg(text)
			capture.Legs[index].Reference = []byte(*reference)
		}
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		for _, leg := range capture.Legs {
			if leg.Recipient == (protocol.Address{}) {
				continue
			}
			checkContext, cancel := run.startTimeout() // An earlier question can outlast the timeout.
			err := requireConsent(checkContext, run, leg.Recipient)
			if cancel(); err != nil {
				return err
			}
		}
		ctx, cancel := run.startTimeout()
		defer cancel()
		currency := run.readCurrency(ctx)
		result, _ := run.account.Capture(ctx, capture)
		output := jsonview.NewCaptureResult(result)
		printOutput := func() error { return printResult(command, output, "%s", formatCapture(currency, output)) }
		if result.Status == client.StatusNotExecuted {
			return cmp.Or(printOutput(), errors.New("the authorization has closed without this capture, which can never execute"))
		}
		return reportRepeatablePayment(result.Result, printOutput)
	})
}
