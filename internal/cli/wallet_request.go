package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/requestcode"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

const (
	acceptSignerFlag = "accept-unverified-signer"
	pngSignature     = "\x89PNG"
	waitFlagUsage    = "wait until the request is paid or has expired, or for a --timeout that is given; exit with 0 only if it is paid"
)

func formatRequest(currency protocol.Currency, request *protocol.PaymentRequest) string {
	return fmt.Sprintf("%s to %s, reference %q, until %s",
		formatAmount(currency, request.Amount), request.Payee, request.Reference, request.ExpiresAt.Time().Format(time.RFC3339))
}

func newWalletRequestCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "request AMOUNT", Short: "Print a signed link that requests AMOUNT minor units", Args: cobra.ExactArgs(1),
		Long: "A terminal also shows the link as a QR code. Nothing is stored, so keep the link for 'nalora wallet request-status'.",
	}
	var terms client.RequestTerms
	command.Flags().StringVar(&terms.Reference, "reference", "",
		fmt.Sprintf("`text` of at most %d bytes that the payment carries", protocol.MaxRequestReferenceBytes))
	addDurationFlag(command, &terms.ValidFor, "valid-for", client.DefaultRequestValidity, "time after which wallets no longer pay it")
	imagePath := command.Flags().String("qr", "", "write the QR code to this PNG `file`")
	shouldWait := command.Flags().Bool("wait", false, waitFlagUsage)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		if terms.Amount, err = parseMinorUnits(run.arguments[0]); err != nil {
			return err
		}
		request, err := run.account.CreateRequest(ctx, terms)
		if err == nil && *imagePath != "" {
			err = writeRequestImage(*imagePath, request)
		}
		if err != nil {
			return err
		}
		if isInteractive(command) {
			code, err := requestcode.FormatForTerminal(request)
			if err != nil {
				return err
			}
			command.PrintErr(code, "Requesting ", formatRequest(run.readCurrency(ctx), request), ".\n")
		}
		if err := printResult(command, jsonview.NewPaymentRequest(request, nil), "%s", request); err != nil || !*shouldWait {
			return err
		}
		return reportRequestStatus(ctx, run, request, true)
	})
}

func writeRequestImage(path string, request *protocol.PaymentRequest) error {
	if existing, err := os.Open(path); err == nil {
		start, err := io.ReadAll(io.LimitReader(existing, int64(len(pngSignature))))
		if _ = existing.Close(); err != nil || (len(start) > 0 && string(start) != pngSignature) {
			return fmt.Errorf("%s exists and is not a PNG file; move it, or pass another --qr", path)
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	image, err := requestcode.EncodePNG(request)
	if err != nil {
		return err
	}
	return replaceFile(path, func(output io.Writer) error {
		_, err := output.Write(image)
		return err
	})
}

func newWalletRequestStatusCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "request-status LINK", Short: "Print the terms of a payment request, and whether it is paid", Args: cobra.ExactArgs(1),
		Long: "The payee sees every credit that names the request. Any other wallet sees only its own payment.",
	}
	shouldWait := command.Flags().Bool("wait", false, waitFlagUsage)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		request, err := run.client.GetNetwork().ParseRequest(run.arguments[0])
		if err != nil {
			return err
		}
		return reportRequestStatus(ctx, run, request, *shouldWait)
	})
}

func reportRequestStatus(ctx context.Context, run walletRun, request *protocol.PaymentRequest, shouldWait bool) error {
	currency, tracker := run.readCurrency(ctx), run.account.NewRequestTracker()
	status, err := tracker.GetStatus(ctx, request)
	if shouldWait && (err != nil || status.State == client.RequestOpen) {
		if err != nil {
			run.command.PrintErrln("Waiting after:", err)
		}
		if !run.command.Flags().Changed("timeout") {
			ctx = run.command.Context()
		}
		status, err = tracker.AwaitStatus(ctx, request)
	}
	if err != nil {
		return err
	}
	text := fmt.Sprintf("%s: %s", status.State, formatRequest(currency, request))
	if !status.IsSignedByPayee {
		text += "\nunverified signer " + request.Key.String()
	}
	if status.Payment != nil {
		text += "\nid " + status.Payment.TransactionID.String()
	}
	for _, credit := range status.OtherPayments {
		text += fmt.Sprintf("\nother payment of %s from %s, id %s",
			formatAmount(currency, credit.Amount), credit.Counterparty, credit.TransactionID)
	}
	if err := printResult(run.command, jsonview.NewPaymentRequest(request, status), "%s", text); err != nil {
		return err
	}
	if shouldWait && status.State != client.RequestPaid {
		return fmt.Errorf("the request is %s, expected %s", status.State, client.RequestPaid)
	}
	return nil
}

// addMaxFeeFlag returns the function that gives the flag's value, or nil for the default.
func addMaxFeeFlag(command *cobra.Command) (getMaxFee func() *uint64) {
	maxFee := command.Flags().Uint64("max-fee", 0, "the highest fee to pay, in minor `units` (default: the fee in force)")
	return func() *uint64 {
		if command.Flags().Changed("max-fee") {
			return maxFee
		}
		return nil
	}
}

func newWalletPayRequestCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "pay-request LINK [AMOUNT]", Short: "Pay a payment request once, if it is for AMOUNT minor units", Args: cobra.RangeArgs(1, 2),
		Long: "Without AMOUNT it shows the terms, and asks at a terminal. It is safe to repeat, on any machine, and exits with 0 only\n" +
			"if the payment is settled. After a rejection, the next call makes a new attempt.",
	}
	var options client.RequestPaymentOptions
	getMaxFee := addMaxFeeFlag(command)
	command.Flags().BoolVar(&options.AcceptsUnverifiedSigner, acceptSignerFlag, false,
		"pay although the signer is neither the first nor the current key of the payee")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		request, err := run.client.GetNetwork().ParseRequest(run.arguments[0])
		if err != nil {
			return err
		}
		currency := run.readCurrency(ctx)
		if err := confirmRequest(ctx, run, currency, request); err != nil {
			return err
		}
		ctx, cancel := run.startTimeout()
		defer cancel()
		options.MaxFee = getMaxFee()
		result, err := run.account.PayRequest(ctx, request, options)
		if errors.Is(err, client.ErrUnverifiedSigner) {
			return fmt.Errorf("%w; to pay %s anyway, pass --%s", err, formatRequest(currency, request), acceptSignerFlag)
		}
		return reportRepeatablePayment(result, func() error { return printTransferResult(command, currency, result) })
	})
}

// confirmRequest returns nil if the argument AMOUNT is that of request, or if the user accepts its terms at a terminal.
func confirmRequest(ctx context.Context, run walletRun, currency protocol.Currency, request *protocol.PaymentRequest) error {
	mismatch := fmt.Errorf("the request is for %s; to pay it, pass %d as AMOUNT", formatRequest(currency, request), request.Amount)
	if len(run.arguments) > 1 {
		switch amount, err := parseMinorUnits(run.arguments[1]); {
		case err != nil || amount != request.Amount:
			return cmp.Or(err, mismatch)
		case isInteractive(run.command):
			return confirmRecipient(ctx, run, request.Payee)
		}
		return nil
	}
	if !isInteractive(run.command) {
		return mismatch
	}
	statuses, err := run.client.CheckRecipients(ctx, []protocol.Address{request.Payee})
	if err != nil {
		return err
	}
	if statuses[0] != client.RecipientReady {
		run.command.PrintErrf("The payee %s.\n", statuses[0])
	}
	isConfirmed, err := confirmOnTerminal(run.command, fmt.Sprintf("Pay %s?", formatRequest(currency, request)))
	if err == nil && !isConfirmed {
		err = errors.New("nothing was signed, because the request was not confirmed")
	}
	return err
}

// reportRepeatablePayment is reportSettlement for a command that derives its payment key, and is therefore repeated unchanged.
func reportRepeatablePayment(result client.Result, printOutput func() error) error {
	if result.ID == (protocol.Hash{}) {
		return result.Err // Nothing was signed.
	}
	if err := printOutput(); err != nil {
		return err
	}
	switch {
	case result.Status == client.StatusSettled:
		return nil
	case result.Status == client.StatusConflict:
		return result.Err
	case result.Status == client.StatusDebited:
		return fmt.Errorf("debited, and the recipient's shard will credit it; repeat this command to wait for that: %w", result.Err)
	case result.Status.IsFinal():
		return fmt.Errorf("final result is %s (%s)", result.Status, jsonview.NewResult(result).Reason)
	}
	return fmt.Errorf("no final result, so it may still execute; repeat this command unchanged: %w", result.Err)
}
