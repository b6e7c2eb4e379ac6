package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// describeTerms returns every field of terms. amount is its formatted Amount.
func describeTerms(terms *protocol.AuthorizationTerms, amount string) string {
	text := "a " + terms.GetTypeName() + " of " + amount
	if terms.PeriodMonths > 0 {
		text += " every " + formatCount(int(terms.PeriodMonths), "month")
	} else if terms.PeriodSeconds > 0 {
		text += " every " + (time.Duration(terms.PeriodSeconds) * time.Second).String()
	}
	if text += " for the key " + terms.CaptureKey.String(); len(terms.Payees) > 0 {
		text += fmt.Sprintf(", payable to %v", terms.Payees)
	}
	if !terms.HashLock.IsZero() {
		text += ", locked by the hash " + terms.HashLock.String()
	}
	if terms.StartsAt != 0 {
		text += ", from " + terms.StartsAt.Time().Format(time.RFC3339)
	}
	return text + fmt.Sprintf(", until %s, reference %q", terms.ExpiresAt.Time().Format(time.RFC3339), terms.Reference)
}

// parsePeriod sets the period of terms from a number of months such as "1mo", or from a duration of whole seconds.
func parsePeriod(terms *protocol.AuthorizationTerms, text string) error {
	if digits, isMonths := strings.CutSuffix(text, "mo"); isMonths {
		if terms.PeriodMonths, _ = strconv.ParseUint(digits, 10, 16); terms.PeriodMonths > 0 {
			return nil
		}
	} else if period, _ := time.ParseDuration(text); period > 0 && period%time.Second == 0 {
		terms.PeriodSeconds = uint64(period / time.Second)
		return nil
	}
	return errors.New("expected months such as 1mo, or whole seconds such as 168h")
}

func addTermsFlags(command *cobra.Command, request *client.AuthorizationRequest) {
	flags, terms := command.Flags(), &request.Terms
	flags.Bool("mandate", false, "reserve nothing, and keep the right to revoke")
	flags.Func("period", "make a mandate whose AMOUNT renews after each `period`, such as 1mo or 168h",
		func(text string) error { return parsePeriod(terms, text) })
	flags.Func("valid-for", "`duration` after which it expires (default: 168h for a hold, and 366 days for a mandate)",
		(*positiveDuration)(&request.ValidFor).Set)
	flags.Func("starts-at", "the RFC 3339 `time` of the first capture and period (default: now)", func(text string) error {
		instant, err := time.Parse(time.RFC3339, text)
		terms.StartsAt = protocol.NewTimestamp(instant)
		return err
	})
	flags.Func("payee", "an `address` that captures may pay (repeatable; default: any)", func(text string) error {
		payee, err := protocol.ParseAddress(text)
		terms.Payees = append(terms.Payees, payee)
		return err
	})
	addTextFlag(command, "hash-lock", &terms.HashLock, "the SHA-256 `hash` of 32 bytes that a capture of the hold must disclose")
	flags.Func("reference", fmt.Sprintf("`text` of at most %d bytes that names the order", protocol.MaxReferenceBytes),
		func(text string) error {
			terms.Reference = []byte(text)
			return nil
		})
}

func newWalletAuthorizeCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "authorize KEY AMOUNT", Short: "Let the public KEY collect up to AMOUNT minor units", Args: cobra.ExactArgs(2),
		Long: "By default it is a hold: AMOUNT leaves the balance at once, and only the payee can release it before it expires.\n" +
			"The payee's 'nalora wallet address --json' prints KEY. Give the printed ID only to the payee.\n" +
			"The exit code and repeats are as for 'nalora wallet send'.",
	}
	var request client.AuthorizationRequest
	addTermsFlags(command, &request)
	command.Flags().Func("key", "the `name` of the authorization, which is created once from any machine (default: a new random one)",
		func(text string) (err error) {
			request.Key = text
			_, err = protocol.HashPaymentKey(protocol.Address{}, text)
			return err
		})
	getMaxFee, orderPath := addMaxFeeFlag(command), addOrderFileFlag(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) (err error) {
		isMandate, _ := command.Flags().GetBool("mandate")
		request.Terms.IsReserved, request.MaxFee = !isMandate && !request.Terms.HasPeriod(), getMaxFee()
		if err := parseText(&request.Terms.CaptureKey, run.arguments[0]); err != nil {
			return fmt.Errorf("KEY is the payee's public key, and not its address: %w", err)
		}
		if request.Terms.Amount, err = parseMinorUnits(run.arguments[1]); err != nil {
			return err
		}
		terms, err := run.account.BuildTerms(request)
		if err != nil {
			return err
		} else if *orderPath != "" {
			return proposeOperation(ctx, run, *orderPath, protocol.NewAuthorizeOperation(terms))
		}
		return createAuthorization(run.account.StartCall(ctx), run, request, terms)
	})
}

func addOrderFileFlag(command *cobra.Command) *string {
	return command.Flags().String("order", "", "only write an order for the account's quorum to this `file`")
}

func createAuthorization(
	ctx context.Context, run walletRun, request client.AuthorizationRequest, terms *protocol.AuthorizationTerms,
) error {
	if request.Key == "" {
		pending, err := openPendingPayment(ctx, run, protocol.TransactionContent{Kind: protocol.KindAuthorize,
			Payload: codec.Encode(&request.Terms)})
		if err != nil {
			return err
		}
		defer pending.close()
		request.Key = pending.Key
	} else if err := checkNamedKey(ctx, run, request.Key); err != nil {
		return err
	}
	currency := run.readCurrency(ctx)
	run.command.PrintErrf("Authorizing %s, as %s.\n",
		describeTerms(terms, formatAmount(currency, terms.Amount)), formatIdentityFlag(client.Result{Key: request.Key}))
	result, _ := run.account.Authorize(ctx, request)
	return reportSettlement(run, currency, result, client.StatusSettled)
}

func formatAuthorization(currency protocol.Currency, authorization *client.Authorization) string {
	text := fmt.Sprintf("%s: %s", authorization.Status, authorization.ID)
	if record := authorization.Record; record != nil {
		text += fmt.Sprintf("\n  %s\n  payer %s, remaining %s, guaranteed to this wallet %s, next capture %d",
			describeTerms(&record.AuthorizationTerms, formatAmount(currency, record.Amount)), record.Payer,
			formatAmount(currency, authorization.Remaining), formatAmount(currency, authorization.Guaranteed), authorization.CaptureCount+1)
		if record.IsPayerFrozen {
			text += "\n  The union has FROZEN the payer's account, so no capture can execute."
		}
	}
	return text
}

func newWalletAuthorizationsCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "authorizations [ID]", Short: "Print the verified state of one authorization, or of all that this wallet has given",
		Args: cobra.MaximumNArgs(1),
		Long: "Before delivering, a payee checks the guaranteed amount, the expiry, and that the reference names its order.",
	}
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		if len(run.arguments) == 0 {
			return printAuthorizationList(ctx, run)
		}
		id, err := protocol.ParseAuthorizationID(run.arguments[0])
		if err != nil {
			return err
		}
		authorization, err := run.account.GetAuthorization(ctx, id)
		if err != nil {
			return err
		}
		return printResult(command, jsonview.NewAuthorization(authorization), "%s", formatAuthorization(run.readCurrency(ctx),
			authorization))
	})
}

func printAuthorizationList(ctx context.Context, run walletRun) error {
	authorizations, err := run.account.ListAuthorizations(ctx)
	if err != nil {
		return err
	}
	lines, currency := []string{formatCount(len(authorizations), "authorization")}, run.readCurrency(ctx)
	for _, authorization := range authorizations {
		lines = append(lines, formatAuthorization(currency, authorization))
	}
	return printResult(run.command, jsonview.NewAuthorizationList(authorizations), "%s", strings.Join(lines, "\n"))
}

func newWalletReleaseCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "release ID", Short: "Close an authorization, and return the rest of a hold to its payer", Args: cobra.ExactArgs(1),
		Long: "The payee can release any authorization, for no fee. The payer can revoke a mandate, and pays the fee.\n" +
			"The exit code is 0 once it is closed, although a capture may have come first.",
	}
	orderPath := addOrderFileFlag(command)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		id, err := protocol.ParseAuthorizationID(run.arguments[0])
		if err != nil {
			return err
		} else if *orderPath != "" {
			return proposeOperation(ctx, run, *orderPath, protocol.NewReleaseOperation(id))
		}
		if err := run.account.Release(ctx, id); err != nil {
			return err
		}
		return printResult(command, jsonview.NewClosedAuthorization(id), "%s: %s", client.AuthorizationClosed, id)
	})
}
