package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/internal/sdk/statement"
	"github.com/nalora/nalora/protocol"
)

var statementHeaders = []string{statement.CSVHeaderPrefix, statement.JSONHeader, iso20022.StatementHeader}

var statementExtensions = map[string]statement.Format{
	".csv": statement.FormatCSV, ".json": statement.FormatJSON, ".xlsx": statement.FormatXLSX, ".xml": statement.FormatCamt053,
}

type statementOptions struct {
	wallet                   walletFlags
	request                  statement.Request
	from, before, outputPath string
	accountsPath             string
	isFollowing              bool
	afterSequence            uint64
}

func newStatementCommand() *cobra.Command {
	options := &statementOptions{}
	command := &cobra.Command{
		Use:   "statement",
		Short: "Write an account's verified entries as CSV, JSON, .xlsx or camt.053",
		Long: `Write an account's verified entries as CSV, JSON, .xlsx or camt.053.

The exit code is 0 only if the entries are proved to be all those of the period, and only then does the
--output file appear. If the shard has not reached --before, the command waits up to 30 s, and then fails.
With --follow the command is a feed that runs until it is interrupted.`,
		Example: `  nalora statement --from 2027-05-01 --before 2027-06-01 --balances --output may-statement.xlsx
  nalora statement --from 2027-05-31 --before 2027-06-01 --format camt.053 --accounts accounts.csv
  nalora statement --follow --after 1200 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runStatement(command) },
	}
	options.wallet.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.from, "from", "", "the start of the period: a UTC `date` such as 2027-01-01, or an RFC 3339 time")
	flags.StringVar(&options.before, "before", "", "the first `date` or time after the period")
	flags.BoolVar(&options.request.NeedsBalances, "balances", false,
		"also verify all later entries, to prove the opening and closing balances of a past period")
	flags.StringVar((*string)(&options.request.Format), "format", "",
		`"csv", "json", "xlsx" or "camt.053" (default: the extension of --output, or json with --json, or else csv)`)
	flags.StringVarP(&options.outputPath, "output", "o", "", "the `file` to write (default: standard output)")
	addAccountsFlag(command, &options.accountsPath)
	flags.BoolVar(&options.isFollowing, "follow", false, "keep writing new entries; JSON then has one entry per line")
	flags.Uint64Var(&options.afterSequence, "after", 0, "with --follow: resume after the entry with this `sequence` number")
	for _, name := range []string{"from", "before", "balances", "output"} {
		command.MarkFlagsMutuallyExclusive("follow", name)
	}
	return command
}

// selectFormat fails if the extension of --output is unknown, or names another format than --format.
func (o *statementOptions) selectFormat(command *cobra.Command) (statement.Format, error) {
	extension := strings.ToLower(filepath.Ext(o.outputPath))
	implied, isKnown := statementExtensions[extension]
	switch format := o.request.Format; {
	case format != "" && isKnown && format != implied:
		return "", fmt.Errorf("--format is %q, but the extension %s of --output means %q", format, extension, implied)
	case format != "" || isKnown:
		return cmp.Or(format, implied), nil
	case o.outputPath == "" && isJSON(command):
		return statement.FormatJSON, nil
	case extension == "" || extension == ".txt":
		return statement.FormatCSV, nil
	}
	return "", fmt.Errorf("the extension %.20q of --output names no format; use one of %s, or pass --format",
		extension, strings.Join(slices.Sorted(maps.Keys(statementExtensions)), ", "))
}

func (o *statementOptions) runStatement(command *cobra.Command) (err error) {
	if command.Flags().Changed("after") && !o.isFollowing {
		return errors.New("--after requires --follow")
	}
	if o.request.Period, err = statement.ParsePeriod(o.from, o.before); err != nil {
		return err
	}
	if o.outputPath != "" {
		if err := checkReplaceable(o.outputPath, statementHeaders...); err != nil {
			return err
		}
	}
	if o.request.Format, err = o.selectFormat(command); err != nil {
		return err
	}
	if o.accountsPath != "" && o.request.Format != statement.FormatCamt053 {
		return fmt.Errorf("--accounts requires the format %s", statement.FormatCamt053)
	}
	if o.request.Accounts, err = readAccountTable(o.accountsPath); err != nil {
		return err
	}
	wallet, err := o.wallet.openWallet(command)
	if err != nil {
		return err
	}
	defer wallet.client.Close()
	if o.isFollowing {
		err := statement.Follow(command.Context(), command.OutOrStdout(), o.request.Format, wallet.account, o.afterSequence,
			func(condition error) { printFeedStatus(command, condition) })
		if command.Context().Err() != nil {
			return nil // A signal is the normal end of a feed.
		}
		return err
	}
	tariff, err := wallet.client.GetTariff(command.Context(), wallet.account.GetAddress().Shard)
	if err != nil {
		return err
	}
	if o.request.Currency = tariff.Currency; o.outputPath != "" {
		return o.writeStatementFile(command, wallet.account)
	}
	summary, err := statement.Write(command.Context(), command.OutOrStdout(), wallet.account, o.request)
	if err == nil && o.request.Format != statement.FormatJSON {
		command.PrintErrln(formatStatementSummary(summary, o.request.Currency))
	}
	return err
}

func (o *statementOptions) writeStatementFile(command *cobra.Command, account *client.Account) error {
	var summary *jsonview.Statement
	err := replaceFile(o.outputPath, func(output io.Writer) (err error) {
		if o.request.Format == statement.FormatCSV {
			if _, err := io.WriteString(output, spreadsheet.ByteOrderMark); err != nil {
				return err
			}
		}
		summary, err = statement.Write(command.Context(), output, account, o.request)
		return err
	})
	if err != nil {
		return err
	}
	return printResult(command, summary, "%s", formatStatementSummary(summary, o.request.Currency))
}

func formatStatementSummary(summary *jsonview.Statement, currency protocol.Currency) string {
	change := "+" + currency.FormatAmount(uint64(summary.BalanceChange))
	if summary.BalanceChange < 0 {
		change = "-" + currency.FormatAmount(uint64(-summary.BalanceChange))
	}
	if summary.UnknownEntryCount > 0 {
		return fmt.Sprintf("Entries: %d, proved complete until %s. The change of the balance is unknown: %d are of a kind that needs a "+
			"newer release of nalora. The account is %s.",
			summary.EntryCount, summary.CompleteUntil.Format(time.RFC3339), summary.UnknownEntryCount, summary.Address)
	}
	text := fmt.Sprintf("Entries: %d, proved complete until %s. The balance changed by %s",
		summary.EntryCount, summary.CompleteUntil.Format(time.RFC3339), change)
	if summary.ClosingBalance != nil {
		text += fmt.Sprintf(", from %s to %s",
			currency.FormatAmount(*summary.OpeningBalance), currency.FormatAmount(*summary.ClosingBalance))
	}
	return fmt.Sprintf("%s. The account is %s.", text, summary.Address)
}

// printFeedStatus writes to the standard error, so that the standard output holds only entries.
func printFeedStatus(command *cobra.Command, condition error) {
	text := "The feed is current again."
	if condition != nil {
		text = fmt.Sprintf("warning: %s. The feed keeps trying, and loses no entry.", condition)
	}
	fmt.Fprintln(command.ErrOrStderr(), text)
}
