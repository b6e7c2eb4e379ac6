package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/protocol"
)

// addInputFlags adds the flags that state how a payout file is read.
func addInputFlags(command *cobra.Command, options *payout.FileOptions) {
	flags := command.Flags()
	flags.Func("total", `the sum of the payments without fees, from the file's source, as an `+"`amount`"+` such as "13771.00 EUR"`,
		func(value string) error {
			options.Total = &value
			return nil
		})
	flags.IntVar(&options.Decimals, "decimals", 0,
		"read amounts as major units with this many decimals (default: the unit that adds up to --total)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "",
		`"." or ",", if --total does not decide amounts such as 1,234`)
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
	addColumnFlag("amount-column", &options.AmountColumn, "with the amounts, if several add up to --total")
	addColumnFlag("reference-column", &options.ReferenceColumn, `with the references, or "none"`)
	addColumnFlag("currency-column", &options.CurrencyColumn, `with the currency of the amounts, or "none"`)
	flags.Func("expected-total", "--total as an `amount` without a currency, in the unit that --decimals states",
		func(value string) error {
			options.ExpectedTotal = &value
			return nil
		})
	flags.Func("expected-rows", "refuse the file unless it has this `number` of payments", func(value string) error {
		rowCount, err := strconv.Atoi(value)
		options.ExpectedRowCount = &rowCount
		return err
	})
	flags.BoolVar(&options.OmitsLongRemittance, "omit-long-remittance", false,
		"pain.001: send only the end-to-end ID where the remittance text does not fit the reference, and keep it in the report")
	flags.BoolVar(&options.PaysEarly, "pay-early", false, "pain.001: pay now although the requested execution date is later")
	command.MarkFlagsMutuallyExclusive("total", "expected-total")
}

// promptTotal asks a person at a terminal for the control total. It returns nil for an empty line.
func promptTotal(command *cobra.Command, currency protocol.Currency) (*string, error) {
	text, err := promptLine(command, "Total of the payments, from their source ("+payout.DescribeTotal(currency)+"): ")
	if err != nil || text == "" {
		return nil, err
	}
	return &text, nil
}

// promptLine returns the next line of the standard input without its surrounding spaces, or fails when the command's context ends.
func promptLine(command *cobra.Command, prompt string) (string, error) {
	command.PrintErr(prompt)
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input is an empty line.
		lines <- strings.TrimSpace(line)
	}()
	select {
	case line := <-lines:
		return line, nil
	case <-command.Context().Done():
		return "", context.Cause(command.Context())
	}
}

// readFile reads the file at path, and asks for a missing total at a terminal. The result can have a Refusal.
func (o *payOptions) readFile(command *cobra.Command, path string) (*payout.File, error) {
	file, err := readPayoutFile(command.Context(), path, o.file)
	lacksTotal := errors.Is(err, payout.ErrNoTotal) || (err == nil && errors.Is(file.Refusal, payout.ErrNoTotal))
	if !lacksTotal || !isInputTerminal() || isJSON(command) {
		return file, err
	}
	total, promptErr := promptTotal(command, o.file.Currency)
	if total == nil {
		return file, cmp.Or(promptErr, err)
	}
	o.file.Total, o.file.ExpectedTotal = total, nil
	return readPayoutFile(command.Context(), path, o.file)
}

// readPayoutFile returns when ctx ends, even during a calculation.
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
	if len(omissions.IgnoredElements) > 0 {
		command.PrintErrf("Ignored elements: %s.\n", formatList("%.60s", omissions.IgnoredElements))
	}
	if len(omissions.OmittedRemittanceIDs) > 0 {
		command.PrintErrf("Transfers whose remittance text does not reach the payee: %s.\n",
			formatList("%q", omissions.OmittedRemittanceIDs))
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
