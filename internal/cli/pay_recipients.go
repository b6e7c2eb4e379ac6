package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/protocol"
)

// maxListedRecipients bounds the rows that the question about recipients lists.
const maxListedRecipients = 20

// confirmRecipients returns an error unless every recipient of a new batch is ready for a payment, or the user consents to pay the
// others. A batch that has started has that consent.
func (o *payOptions) confirmRecipients(command *cobra.Command, connection *client.Client, journal *payout.Journal) error {
	if o.isConfirmed || o.run.Withdraw || journal.HasStarted() {
		return nil
	}
	rows := journal.File.Rows
	indexes, recipients := map[protocol.Address]int{}, []protocol.Address(nil)
	for _, row := range rows {
		if _, isListed := indexes[row.Recipient]; !isListed {
			indexes[row.Recipient], recipients = len(recipients), append(recipients, row.Recipient)
		}
	}
	statuses, err := connection.CheckRecipients(command.Context(), recipients)
	if err != nil {
		return err
	}
	var listing strings.Builder
	rowCount, amount := 0, uint64(0)
	for _, row := range rows {
		if status := statuses[indexes[row.Recipient]]; status != client.RecipientReady {
			if rowCount, amount = rowCount+1, amount+row.Amount; rowCount <= maxListedRecipients {
				fmt.Fprintf(&listing, "line %d: %s %s\n", row.Line, row.Recipient, status)
			}
		}
	}
	if rowCount == 0 {
		return nil
	}
	warning := fmt.Sprintf("%s for %s may not reach the payee, and a payment cannot be reversed:\n%s",
		formatCount(rowCount, "row"), o.formatAmount(amount), &listing)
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
