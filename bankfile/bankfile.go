// Package bankfile exchanges ISO 20022 messages with an accounting program: it pays pain.001, and writes pain.002 and camt.053.
// It runs the code of `nalora pay` and `nalora statement`, so a message is paid once across both, and errors name each option by the
// command's flag. docs/integrate/iso20022.md is the guide.
package bankfile

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/statement"
)

// With each of these errors, the call has paid no transfer.
var (
	// ErrInvalidInput is wrapped if a message, a table of accounts or an option is invalid.
	ErrInvalidInput = errors.New("invalid input")
	// ErrUnreadyRecipients is wrapped if a recipient has no account, or its shard does not certify blocks.
	ErrUnreadyRecipients = errors.New("the recipients need the payer's consent")
	// ErrRefused is wrapped if the MsgId has other transfers, transfers resemble recent payments, another payout is unfinished, the
	// balance is too low, or the fee is too high.
	ErrRefused = errors.New("the message is refused")
)

// Accounts maps IBANs and other account numbers to addresses. The zero value has none.
type Accounts = iso20022.Accounts

// ReadAccounts reads a CSV file or a workbook with the columns iban and address.
func ReadAccounts(table io.Reader) (Accounts, error) {
	accounts, err := iso20022.ReadAccounts(table)
	if err != nil {
		return Accounts{}, fmt.Errorf("%w: table of accounts: %w", ErrInvalidInput, err)
	}
	return accounts, nil
}

// WriteStatement writes the entries of period as camt.053.001.08, with the dates of period's time zone. It writes nothing unless the
// entries and both balances are proved.
func WriteStatement(ctx context.Context, account *client.Account, output io.Writer, period client.Period, accounts Accounts) error {
	tariff, err := account.GetClient().GetTariff(ctx, account.GetAddress().Shard)
	if err != nil {
		return err
	}
	if _, err := iso20022.SelectCurrency(tariff.Currency); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	_, err = statement.Write(ctx, output, account,
		statement.Request{Period: period, Format: statement.FormatCamt053, Currency: tariff.Currency, Accounts: accounts})
	return err
}
