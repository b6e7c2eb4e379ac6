package payout

import (
	"context"
	"fmt"
	"strings"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// maxListedRecipients bounds the rows that the warning about recipients lists.
const maxListedRecipients = 20

// CheckRecipients returns the warning to which the payer must consent, or "" if every recipient is ready for a payment. A batch that
// has started has that consent.
func (j *Journal) CheckRecipients(ctx context.Context, connection *client.Client, currency protocol.Currency) (warning string, _ error) {
	if j.HasStarted() {
		return "", nil
	}
	indexes, recipients := map[protocol.Address]int{}, []protocol.Address(nil)
	for _, row := range j.File.Rows {
		if _, isListed := indexes[row.Recipient]; !isListed {
			indexes[row.Recipient], recipients = len(recipients), append(recipients, row.Recipient)
		}
	}
	statuses, err := connection.CheckRecipients(ctx, recipients)
	if err != nil {
		return "", err
	}
	var listing strings.Builder
	rowCount, amount := 0, uint64(0)
	for _, row := range j.File.Rows {
		if status := statuses[indexes[row.Recipient]]; status != client.RecipientReady {
			if rowCount, amount = rowCount+1, amount+row.Amount; rowCount <= maxListedRecipients {
				fmt.Fprintf(&listing, "line %d: %s %s\n", row.Line, row.Recipient, status)
			}
		}
	}
	if rowCount == 0 {
		return "", nil
	}
	noun := "rows"
	if rowCount == 1 {
		noun = "row"
	}
	return fmt.Sprintf("%d %s for %s may not reach the payee, and a payment cannot be reversed:\n%s",
		rowCount, noun, currency.FormatAmount(amount), &listing), nil
}
