package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
)

// confirmRecipients returns an error unless every recipient of a new batch is ready for a payment, or the user consents to pay the
// others.
func (o *payOptions) confirmRecipients(command *cobra.Command, connection *client.Client, journal *payout.Journal) error {
	if o.isConfirmed || o.run.Withdraw {
		return nil
	}
	warning, err := journal.CheckRecipients(command.Context(), connection, o.run.Tariff.Currency)
	if warning == "" {
		return err
	}
	if !isInteractive(command) {
		return errors.New(warning + "This run paid nothing. Check those addresses, and pass --yes to pay them")
	}
	if command.PrintErr(warning); o.run.IsDryRun {
		return nil
	}
	isConfirmed, err := confirmOnTerminal(command, "Pay the whole file?")
	if err == nil && !isConfirmed {
		err = errors.New("nothing was signed, because the recipients were not confirmed")
	}
	return err
}
