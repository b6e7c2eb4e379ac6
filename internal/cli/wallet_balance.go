package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// printBalance prints a stale balance as such, and then returns its error.
func printBalance(ctx context.Context, run walletRun) error {
	balance, reserved, err := run.account.GetBalanceAndReserved(ctx)
	stale, isStale := errors.AsType[*lightclient.StaleError](err)
	state := "verified"
	if isStale {
		balance, state = stale.Balance, "STALE, verified"
	} else if err != nil {
		return err
	}
	if !balance.Exists {
		state = "no account yet, " + state
	}
	output, currency := jsonview.NewBalance(balance, isStale), run.readCurrency(ctx)
	output.SetReserved(reserved)
	return errors.Join(printResult(run.command, output, "%s (%s at height %d of shard %d, %s)%s",
		formatAmount(currency, output.Balance), state, output.Height, output.Shard, output.Time.Format(time.RFC3339),
		describeControls(output, currency)), err)
}

func describeControls(balance jsonview.Balance, currency protocol.Currency) (text string) {
	if balance.IsFrozen {
		text = "\nThe union has FROZEN this account: it can receive money, and cannot spend any."
	}
	if balance.AuthorizationCount > 0 {
		text += fmt.Sprintf("\nA further %s is reserved. 'nalora wallet authorizations' lists its %s.",
			formatAmount(currency, *balance.Reserved), formatCount(balance.AuthorizationCount, "authorization"))
	}
	if quorum := balance.Quorum; quorum != nil {
		text += "\nIt has " + describeQuorum(quorum.Union, quorum.OperatingKey,
			fmt.Sprintf("%s, of which %s remain", formatAmount(currency, quorum.DailyLimit),
				formatAmount(currency, quorum.Allowance))) + "."
	}
	if balance.OrderCount > 0 {
		text += fmt.Sprintf("\nIts next order has --nonce %d.", balance.OrderCount+1)
	}
	return text
}

func newWalletBalanceCommand(flags *walletFlags) *cobra.Command {
	return flags.setWalletAction(&cobra.Command{Use: "balance", Short: "Print the verified balance", Args: cobra.NoArgs}, printBalance)
}
