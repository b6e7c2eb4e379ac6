package cli

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/wallet/payout"
)

// addInputFlags adds the flags that state how a payout file is read.
func addInputFlags(command *cobra.Command, options *payout.FileOptions) {
	flags := command.Flags()
	flags.IntVar(&options.Decimals, "decimals", 0,
		"read amounts as major units with this many decimals (default: whole minor units)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "",
		`"." or ",", for amounts such as 1,234 that are otherwise ambiguous`)
	flags.StringVar(&options.Encoding, "encoding", "",
		"the `name` of a CSV file's encoding, such as windows-1252 (default: UTF-8)")
	flags.StringVar(&options.SheetName, "sheet", "", "the `name` of the sheet to pay, if several sheets of a workbook have payments")
	addColumnFlag := func(name string, selection *string, usage string) {
		flags.Func(name, "the `heading` or the letter of the column "+usage, func(value string) error {
			if *selection = strings.TrimSpace(value); *selection == "" {
				return errors.New("expected a heading or a column's letter")
			}
			return nil
		})
	}
	addColumnFlag("recipient-column", &options.RecipientColumn, "with the addresses to pay")
	addColumnFlag("amount-column", &options.AmountColumn, "with the amounts to pay")
	addColumnFlag("reference-column", &options.ReferenceColumn, `with the references, or "none"`)
	addColumnFlag("currency-column", &options.CurrencyColumn, `with the currency of the amounts, or "none"`)
	flags.Func("expected-total", "refuse the file unless its rows add up to this `amount`, in the unit of its amounts and without fees",
		func(value string) error {
			options.ExpectedTotal = &value
			return nil
		})
	flags.Func("expected-rows", "refuse the file unless it has this `number` of payments", func(value string) error {
		rowCount, err := strconv.Atoi(value)
		options.ExpectedRowCount = &rowCount
		return err
	})
}

// readPayoutFile returns when ctx ends, even during a calculation. The result can have a Refusal.
func readPayoutFile(ctx context.Context, path string, options payout.FileOptions) (*payout.File, error) {
	var file *payout.File
	done := make(chan error, 1)
	go func() {
		var err error
		if file, err = payout.ReadFile(path, options); err != nil {
			file, err = payout.ReadRefusedFile(path, options, err)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return file, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// printOmissions tells a person what the file contains besides its payments.
func printOmissions(command *cobra.Command, omissions payout.Omissions) {
	if isJSON(command) {
		return
	}
	if len(omissions.IgnoredColumns) > 0 {
		command.PrintErrf("Ignored columns: %s.\n", formatList("%.40q", omissions.IgnoredColumns))
	}
	if len(omissions.IgnoredSheets) > 0 {
		command.PrintErrf("Ignored sheets: %s.\n", formatList("%.40q", omissions.IgnoredSheets))
	}
	printLines := func(description string, lines []int) {
		if len(lines) > 0 {
			command.PrintErrf("Lines %s: %s.\n", description, formatList("%d", lines))
		}
	}
	printLines("that are skipped because their amount is 0", omissions.ZeroLines)
	printLines("that are skipped because they have neither an address nor an amount", omissions.NoteLines)
	printLines("whose amount is rounded as the workbook displays it", omissions.RoundedLines)
	printLines("with a total, which adds up", omissions.TotalLines)
}
