package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/sdk/iso20022"
)

func addAccountsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "accounts", "", "ISO 20022: a CSV or .xlsx `file` with the columns iban and address")
}

// readAccountTable returns no accounts if path is empty.
func readAccountTable(path string) (iso20022.Accounts, error) {
	if path == "" {
		return iso20022.Accounts{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return iso20022.Accounts{}, fmt.Errorf("--accounts: %w", err)
	}
	defer file.Close()
	accounts, err := iso20022.ReadAccounts(file)
	if err != nil {
		return accounts, fmt.Errorf("--accounts: %s is invalid:\n%w", path, err)
	}
	return accounts, nil
}
