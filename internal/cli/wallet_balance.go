package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/wallet/jsonview"
	"github.com/nalora/nalora/lightclient"
)

// printBalance prints a stale balance as such, and then returns its error.
func printBalance(ctx context.Context, run walletRun) error {
	balance, err := run.account.GetBalance(ctx)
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
	output := jsonview.NewBalance(balance, isStale)
	return errors.Join(printResult(run.command, output, "%s (%s at height %d of shard %d, %s)",
		formatAmount(run.readCurrency(ctx), output.Balance), state, output.Height, output.Shard, output.Time.Format(time.RFC3339)), err)
}

func newWalletBalanceCommand(flags *walletFlags) *cobra.Command {
	return flags.setWalletAction(&cobra.Command{Use: "balance", Short: "Print the verified balance", Args: cobra.NoArgs}, printBalance)
}
