package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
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

// importPayoutRows moves the keys of the rows that version 1 paid from the state directory to the ledger.
func importPayoutRows(command *cobra.Command, wallet *openedWallet) (rowCount int, err error) {
	directory, lock, err := wallet.lockCommandDirectory("pay")
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	return payout.ImportJournals(command.Context(), diskstore.New(vfs.Default, directory), wallet.account, defaultWalletTimeout)
}

// upgradeOutput is the JSON result of wallet upgrade.
type upgradeOutput struct {
	proxy.ImportSummary
	PayoutRowCount int `json:"payout_rows"`
}

func newWalletUpgradeCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade",
		Short: "Move the idempotency keys and payouts of a version 1 state directory to the ledger",
		Long: "Run it once for each state directory of the account, before any other host pays. It is safe to repeat,\n" +
			"and pays nobody. Afterwards no key or batch from before the upgrade pays again, from any disk.\n" +
			"An unexecuted key of the proxy costs one fee. So does an unexecuted payout row, unless it was sent over 10 minutes ago.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := flags.openWallet(command)
			if err != nil {
				return err
			}
			defer wallet.client.Close()
			var output upgradeOutput
			if output.ImportSummary, err = importProxyKeys(command, wallet); err != nil {
				return err
			}
			if output.PayoutRowCount, err = importPayoutRows(command, wallet); err != nil {
				return err
			}
			return printResult(command, output, "Imported %s and %s from %s.",
				formatCount(output.KeyCount, "idempotency key"), formatCount(output.PayoutRowCount, "payout row"), wallet.stateDirectory)
		},
	}
}
