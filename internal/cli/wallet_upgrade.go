package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/proxy"
)

// importProxyKeys moves the idempotency keys that version 1 kept in the state directory to the ledger.
func importProxyKeys(command *cobra.Command, wallet *openedWallet) (proxy.ImportSummary, error) {
	summary, err := proxy.ImportKeys(command.Context(), wallet.account, wallet.getCommandDirectory("proxy"))
	for _, key := range summary.ConflictingKeys {
		fmt.Fprintf(command.ErrOrStderr(),
			"The key %q already names another payment on the ledger. Check in the statement whether it was paid twice.\n", key)
	}
	return summary, err
}

func newWalletUpgradeCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade",
		Short: "Move the idempotency keys and payouts of a version 1 state directory to the ledger",
		Long: "Run it once for each state directory of the account, before any other host pays. It is safe to repeat,\n" +
			"and moves no money. Afterwards no key or batch from before the upgrade pays again, from any disk.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := flags.openWallet()
			if err != nil {
				return err
			}
			defer wallet.client.Close()
			summary, err := importProxyKeys(command, wallet)
			if err != nil {
				return err
			}
			return printResult(command, summary, "Imported %s from %s.",
				formatCount(summary.KeyCount, "idempotency key"), wallet.stateDirectory)
		},
	}
}
