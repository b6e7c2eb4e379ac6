package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/internal/statement"
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement",
		Short: "Write an account's verified entries as CSV or JSON",
		Long: `Write an account's verified entries as CSV or JSON.

The exit code is 0 only if the entries are proved to be all those of the period, and only then does the
--output file appear. With --follow the command is a feed that runs until it is interrupted.`,
		Args: cobra.NoArgs,
	}
	wallet, flags := &walletFlags{}, command.Flags()
	wallet.addFlags(command)
	from := flags.String("from", "", "the start of the period: a UTC `date` such as 2027-01-01, or an RFC 3339 time")
	before := flags.String("before", "", "the first `date` or time after the period")
	formatName := flags.String("format", "", `"csv" or "json" (default: json for a .json output, or for standard output with --json)`)
	outputPath := flags.StringP("output", "o", "", "the `file` to write (default: standard output)")
	isFollowing := flags.Bool("follow", false, "keep writing new entries; JSON then has one entry per line")
	afterSequence := flags.Uint64("after", 0, "with --follow: resume after the entry with this `sequence` number")
	for _, name := range []string{"from", "before", "output"} {
		command.MarkFlagsMutuallyExclusive("follow", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("after") && !*isFollowing {
			return errors.New("--after requires --follow")
		}
		period, err := statement.ParsePeriod(*from, *before)
		if err != nil {
			return err
		}
		format := statement.FormatCSV
		if *formatName != "" {
			format = statement.Format(*formatName)
		} else if *outputPath == "" && isJSON(command) || strings.EqualFold(filepath.Ext(*outputPath), ".json") {
			format = statement.FormatJSON
		}
		connected, account, err := wallet.openAccount()
		if err != nil {
			return err
		}
		defer connected.Close()
		if !*isFollowing {
			return writeStatement(command, account, period, format, *outputPath)
		}
		if err := statement.Follow(command.Context(), command.OutOrStdout(), format, account, *afterSequence); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}

func writeStatement(command *cobra.Command, account *client.Account, period client.Period, format statement.Format, outputPath string) error {
	if outputPath == "" {
		summary, err := statement.Write(command.Context(), command.OutOrStdout(), format, account, period)
		if err == nil && format == statement.FormatCSV {
			command.PrintErrln(formatStatementSummary(summary))
		}
		return err
	}
	output, err := renameio.NewPendingFile(outputPath, renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("write %s: %w", outputPath, err)
	}
	defer func() { _ = output.Cleanup() }() // Does nothing after the rename.
	summary, err := statement.Write(command.Context(), output, format, account, period)
	if err != nil {
		return err
	}
	if err := output.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return printResult(command, summary, "%s", formatStatementSummary(summary))
}

func formatStatementSummary(summary *jsonview.Statement) string {
	text := fmt.Sprintf("%d entries, proved complete until %s. The balance changed by %+d",
		summary.EntryCount, summary.CompleteUntil.Format(time.RFC3339), summary.BalanceChange)
	if summary.ClosingBalance != nil {
		text += fmt.Sprintf(", from %d to %d", *summary.OpeningBalance, *summary.ClosingBalance)
	}
	return text + "."
}
