package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

// formatAmount returns minorUnits in currency, or as a bare number if the network names none.
func formatAmount(currency protocol.Currency, minorUnits uint64) string {
	if currency.IsZero() {
		return strconv.FormatUint(minorUnits, 10)
	}
	return currency.FormatAmount(minorUnits)
}

func printTransferResult(command *cobra.Command, currency protocol.Currency, result client.Result) error {
	output := jsonview.NewResult(result)
	text := string(output.Status)
	if output.Reason != "" {
		text += " (" + output.Reason + ")"
	}
	if output.AuthorizationID != nil {
		text += "\nauthorization " + output.AuthorizationID.String()
	} else if output.Amount > 0 {
		text += fmt.Sprintf(": %s from %s to %s, fee %s, reference %q", formatAmount(currency, output.Amount),
			output.Sender, output.Recipient, formatAmount(currency, output.Fee), cmp.Or(output.Text, output.Hex))
	}
	if output.ID != (protocol.Hash{}) {
		text += "\nid " + output.ID.String()
	}
	if output.Key != "" {
		text += fmt.Sprintf("\nkey %q", output.Key)
	} else {
		text += fmt.Sprintf("\nnonce %d", output.Nonce)
	}
	return printResult(command, output, "%s", text)
}

// formatIdentityFlag returns the flag that names the payment of result. A shell must not alter a pasted key, or it would pay again.
func formatIdentityFlag(result client.Result) string {
	switch quoted := strconv.Quote(result.Key); {
	case result.Key == "":
		return fmt.Sprintf("--nonce %d", result.Nonce)
	case strings.ContainsAny(quoted, "$`!\\"):
		return "--key " + quoteForShell(result.Key)
	default:
		return "--key " + quoted
	}
}

// reportSettlement prints result, and returns an error unless it has the status expected.
func reportSettlement(run walletRun, currency protocol.Currency, result client.Result, expected client.Status) error {
	if result.ID == (protocol.Hash{}) {
		return result.Err // Nothing was signed.
	}
	if err := printTransferResult(run.command, currency, result); err != nil {
		return err
	}
	if err := removePendingRecord(run, result); err != nil || result.Status == expected {
		return err
	}
	switch {
	case result.Status == client.StatusConflict:
		return result.Err
	case result.Status == client.StatusDebited:
		return fmt.Errorf(
			"debited, and the recipient's shard will credit it; do not send it again, and check 'nalora wallet status %s': %w",
			result.ID, result.Err,
		)
	case result.Status.IsFinal():
		return fmt.Errorf("final result is %s (%s)", result.Status, cmp.Or(jsonview.NewResult(result).Reason, "the payment came first"))
	}
	return fmt.Errorf("no final result, so it may still execute; repeat it only with %s, or pass that to 'nalora wallet cancel': %w",
		formatIdentityFlag(result), result.Err)
}

// addIdentityFlags adds --key and --nonce, of which at most one may be given. It refuses an empty key, which the SDK
// would replace with a new one, and a repeated --key.
func addIdentityFlags(command *cobra.Command, payment *client.Payment, keyUsage, nonceUsage string) {
	command.Flags().Func("key", keyUsage, func(text string) error {
		if payment.Key != "" {
			return fmt.Errorf("--key is already %q, expected it once", payment.Key)
		}
		payment.Key = text
		_, err := protocol.HashPaymentKey(protocol.Address{}, text)
		return err
	})
	addNonceFlag(command, &payment.Nonce, nonceUsage)
	command.MarkFlagsMutuallyExclusive("key", "nonce")
}

// addPaymentFlags returns the function that parses the arguments ADDRESS AMOUNT and the flags that it adds.
func addPaymentFlags(command *cobra.Command) func(arguments []string) (client.Payment, error) {
	reference := command.Flags().String("reference", "",
		fmt.Sprintf("`text` of at most %d bytes that reaches the payee", protocol.MaxReferenceBytes))
	maxFee := command.Flags().Uint64("max-fee", 0, "the highest fee to pay, in minor `units` (default: the fee in force)")
	var payment client.Payment
	var validity time.Duration
	addIdentityFlags(command, &payment, "the `name` of the payment, which pays once from any machine (default: a new random one)",
		"name the payment by this `nonce` instead of a key")
	addDurationFlag(command, &validity, "valid-for", client.DefaultValidity,
		"time after which this signing can no longer execute, at most 24h")
	return func(arguments []string) (_ client.Payment, err error) {
		payment.Reference = []byte(*reference)
		if command.Flags().Changed("valid-for") {
			payment.ValidUntil = time.Now().Add(validity)
		}
		if command.Flags().Changed("max-fee") {
			payment.MaxFee = maxFee
		}
		if payment.Recipient, err = protocol.ParseAddress(arguments[0]); err == nil {
			payment.Amount, err = parseMinorUnits(arguments[1])
		}
		return payment, err
	}
}

// checkNamedKey refuses a --key that a shell or a script may have altered.
func checkNamedKey(ctx context.Context, run walletRun, key string) error {
	_, err := retryDuringOutage(ctx, func() (struct{}, error) { return struct{}{}, proxy.NewRequestKey(key).Check(ctx, run.account) })
	return err
}

// announcePayment fixes the fee limit of payment, and shows it with the key before anything is signed, so that an interrupted
// command can be repeated on another host. ctx is from Account.StartCall.
func announcePayment(ctx context.Context, run walletRun, verb string, payment *client.Payment) (protocol.Currency, error) {
	tariff, err := retryDuringOutage(ctx, func() (protocol.Tariff, error) {
		return run.client.GetTariff(ctx, run.account.GetAddress().Shard)
	})
	if err == nil && payment.MaxFee == nil {
		var feeLimit uint64
		feeLimit, err = run.account.FindFeeLimit(ctx)
		payment.MaxFee = new(min(feeLimit, tariff.Fee))
	}
	if err != nil {
		return protocol.Currency{}, err
	}
	_, err = fmt.Fprintf(run.command.ErrOrStderr(), "%s %s to %s for a fee of %s, as %s.\n",
		verb, tariff.Currency.FormatAmount(payment.Amount), payment.Recipient, tariff.Currency.FormatAmount(tariff.Fee),
		formatIdentityFlag(client.Result{Key: payment.Key, Nonce: payment.Nonce}))
	return tariff.Currency, err
}

func newWalletSendCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "send ADDRESS AMOUNT", Short: "Pay AMOUNT minor units and wait for the verified result", Args: cobra.ExactArgs(2),
		Long: "The exit code is 0 only if the payment is settled. With the same --key, the command is safe to repeat on any host.\n" +
			"Without --key, it resumes an equal payment of this state directory for which no command has reported a final result.\n" +
			"Without --valid-for, it signs an expired payment again until --timeout.",
	}
	parsePayment := addPaymentFlags(command)
	requireConsent := addRecipientConsentFlag(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		payment, err := parsePayment(run.arguments)
		if err == nil {
			err = run.account.ValidatePayment(payment)
		}
		if err == nil {
			err = requireConsent(ctx, run, payment.Recipient)
		}
		if err != nil {
			return err
		}
		ctx, cancel := run.startTimeout()
		defer cancel()
		return sendPayment(run.account.StartCall(ctx), run, payment)
	})
}

func sendPayment(ctx context.Context, run walletRun, payment client.Payment) error {
	if payment.Key != "" {
		if err := checkNamedKey(ctx, run, payment.Key); err != nil {
			return err
		}
	} else if payment.Nonce == 0 {
		pending, err := openPendingPayment(ctx, run, protocol.TransactionContent{
			Kind: protocol.KindTransfer, Recipient: payment.Recipient, Amount: payment.Amount, Payload: payment.Reference,
		})
		if err != nil {
			return err
		}
		defer pending.close()
		payment.Key = pending.Key
	}
	currency, err := announcePayment(ctx, run, "Paying", &payment)
	if err != nil {
		return err
	}
	result, _ := run.account.Pay(ctx, payment)
	return reportSettlement(run, currency, result, client.StatusSettled)
}

// prepareSigning checks or generates the key of payment, and announces it.
func prepareSigning(ctx context.Context, run walletRun, payment *client.Payment) (err error) {
	if err := run.account.ValidatePayment(*payment); err != nil {
		return err
	}
	if ctx = run.account.StartCall(ctx); payment.Key != "" {
		err = checkNamedKey(ctx, run, payment.Key)
	} else {
		payment.Key, err = generateKey(ctx, run.account)
	}
	if err == nil {
		_, err = announcePayment(ctx, run, "Signing", payment)
	}
	return err
}

func newWalletSignCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "sign ADDRESS AMOUNT",
		Short: "Print a signed payment as base64 for the gateway API, without sending it",
		Args:  cobra.ExactArgs(2),
		Long:  "With --nonce it contacts no gateway, and --max-fee defaults to the fee of the genesis.",
	}
	parsePayment := addPaymentFlags(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		payment, err := parsePayment(run.arguments)
		if err == nil && payment.Nonce == 0 {
			err = prepareSigning(ctx, run, &payment)
		}
		if err != nil {
			return err
		}
		payment.MaxFee = cmp.Or(payment.MaxFee, &run.client.GetNetwork().Genesis.Parameters.Fee)
		transaction, err := run.account.SignPayment(ctx, payment)
		if err != nil {
			return err
		}
		encoded := base64.StdEncoding.EncodeToString(transaction.Bytes())
		return printResult(run.command, map[string]any{
			"id": transaction.ID, "key": payment.Key, "nonce": transaction.Nonce,
			"max_fee": strconv.FormatUint(transaction.MaxFee, 10), "transaction": encoded,
		}, "%s", encoded)
	})
}

func newWalletCancelCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "cancel", Short: "Make sure that a payment without a result never executes", Args: cobra.NoArgs,
		Long: "It costs the fee. The exit code is 0 only if the result is not_executed: a payment that has executed stays.",
	}
	var payment client.Payment
	addIdentityFlags(command, &payment, "the `name` of the payment", "the `nonce` of the payment")
	command.MarkFlagsOneRequired("key", "nonce")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		ctx = run.account.StartCall(ctx)
		if payment.Key != "" {
			if err := checkNamedKey(ctx, run, payment.Key); err != nil {
				return err
			}
		}
		result, _ := run.account.CancelPayment(ctx, payment)
		return reportSettlement(run, run.readCurrency(ctx), result, client.StatusNotExecuted)
	})
}

func newWalletStatusCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ID]",
		Short: "Print the verified result of a payment from this wallet, or of one that has paid it",
		Args:  cobra.MaximumNArgs(1),
	}
	var payment client.Payment
	addIdentityFlags(command, &payment, "look up this wallet's payment with this `name` instead of an ID",
		"look up this wallet's payment with this `nonce` instead of an ID")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		var result client.Result
		switch {
		case (len(run.arguments) == 0) == (payment.Key == "" && payment.Nonce == 0):
			return errors.New("expected either an ID, --key or --nonce")
		case payment.Key != "":
			result, err = proxy.NewRequestKey(payment.Key).LookUp(ctx, run.account)
		case payment.Nonce != 0:
			result, err = run.account.LookUpNonce(ctx, payment.Nonce)
		default:
			if err := result.ID.UnmarshalText([]byte(run.arguments[0])); err != nil {
				return fmt.Errorf("ID: %w", err)
			}
			result, err = run.account.LookUpID(ctx, result.ID)
		}
		switch address := run.account.GetAddress(); {
		case errors.Is(err, client.ErrUnrelatedTransaction):
			return fmt.Errorf("%w; only the wallet of its payer or of its payee shows it", err)
		case errors.Is(err, client.ErrNotFound) && len(run.arguments) > 0:
			return fmt.Errorf("%w on shard %d, so the payment has not debited or credited %s; it may be pending or of other accounts",
				client.ErrNotFound, address.Shard, address)
		case errors.Is(err, client.ErrNotFound):
			return fmt.Errorf("%w for a payment from or to %s; one that was not cancelled may still execute", client.ErrNotFound, address)
		case err != nil:
			return err
		}
		return printTransferResult(run.command, run.readCurrency(ctx), result)
	})
}
