package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/payout"
	"github.com/nalora/nalora/protocol"
)

type payOptions struct {
	wallet                walletFlags
	file                  payout.FileOptions
	run                   payout.Options
	outputPath, batchName string
}

// payoutOutput is the JSON result of pay.
type payoutOutput struct {
	BatchName string `json:"batch"`
	payout.Summary
	Currency    protocol.Currency `json:"currency,omitzero"`
	ResultsPath string            `json:"results,omitzero"`
	// A dry run has either what a real run would pay, or why it could check only the file.
	Unpaid       *payout.Cost `json:"unpaid,omitzero"`
	NetworkError string       `json:"network_error,omitzero"`
}

func newPayCommand() *cobra.Command {
	options := &payOptions{}
	command := &cobra.Command{
		Use:   "pay FILE",
		Short: "Pay every row of a CSV or .xlsx file exactly once",
		Long: `Pay every row of a CSV or .xlsx file exactly once.

The file has the columns recipient, amount and optionally reference. It is validated completely before
anything is paid. After a crash, a timeout or a correction, run the same command again, on any host: the ledger
pays no row of a batch twice. A file that repeats recent payments is refused, and so is a finished one without --batch.
The exit code is 0 only if every row is settled.`,
		Example: `  nalora pay may.csv --decimals 2 --dry-run
  nalora pay may.csv --decimals 2
  nalora pay payroll.csv --batch june --allow-duplicates   # the same rows as last month`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return options.payFile(command, arguments[0]) },
	}
	options.wallet.addFlags(command)
	addInputFlags(command, &options.file)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "", "the results `file` (default BATCH.results.csv, in the directory of FILE)")
	flags.StringVar(&options.batchName, "batch", "",
		"the `name` of this payout; a batch pays each of its rows once (default: the name of FILE)")
	flags.BoolVar(&options.run.IsDryRun, "dry-run", false, "make every check and print the totals and fees, but pay nothing")
	flags.BoolVar(&options.run.AllowDuplicates, "allow-duplicates", false,
		"pay this batch's unpaid rows even if they resemble recent payments")
	flags.BoolVar(&options.run.RetryRejected, "retry-rejected", false, "pay the rows that the ledger rejected in an earlier run")
	addDurationFlag(command, &options.run.ProgressTimeout, "timeout", defaultWalletTimeout, "stop after this long without a result")
	return command
}

// applyDefaults names the batch and its results file after the input file at path.
func (o *payOptions) applyDefaults(path string) error {
	absolutePath, err := filepath.Abs(path)
	o.run.IsBatchExplicit = o.batchName != ""
	o.batchName = cmp.Or(o.batchName, absolutePath)
	stem := o.batchName
	if filepath.IsAbs(stem) {
		stem = strings.TrimSuffix(filepath.Base(stem), filepath.Ext(stem))
	}
	o.outputPath = cmp.Or(o.outputPath, filepath.Join(filepath.Dir(path), strings.ReplaceAll(stem, "/", "-")+".results.csv"))
	return err
}

func (o *payOptions) payFile(command *cobra.Command, path string) (err error) {
	if o.wallet.delegation != "" {
		return client.ErrReadOnly
	}
	if err := o.applyDefaults(path); err != nil {
		return err
	}
	if err := o.checkOutputPath(path); err != nil {
		return err
	}
	wallet, err := o.wallet.openWallet()
	if err != nil {
		return err
	}
	defer wallet.client.Close()
	ctx, cancel := context.WithTimeout(command.Context(), o.run.ProgressTimeout)
	defer cancel()
	var networkErr error
	if o.run.Tariff, networkErr = wallet.client.GetTariff(ctx, wallet.account.GetAddress().Shard); networkErr != nil && !o.run.IsDryRun {
		return networkErr
	}
	o.file.Currency, o.file.ShardCount = o.run.Tariff.Currency, len(wallet.client.GetNetwork().Genesis.Shards)
	file, err := payout.ReadFile(path, o.file)
	if err != nil {
		return err
	}
	printOmissions(command, file.Omissions)
	directory, lock, err := wallet.lockCommandDirectory("pay")
	if err != nil {
		return err
	}
	defer lock.Close()
	journal, err := payout.OpenJournal(vfs.Default, directory, file, o.batchName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	switch {
	case networkErr != nil:
		return o.printDryRun(command, payoutOutput{Summary: journal.Summarize(), NetworkError: networkErr.Error()},
			"The currency, the fee, the balance and earlier payments are not checked: "+networkErr.Error())
	case o.run.IsDryRun:
		o.run.OnStart = func(cost payout.Cost) error {
			return o.printDryRun(command, payoutOutput{Summary: journal.Summarize(), Unpaid: &cost}, "It would pay "+o.formatCost(cost))
		}
		return payout.Run(command.Context(), journal, wallet.account, o.run)
	}
	return o.runPayout(command, journal, wallet.account)
}

// checkOutputPath protects the input file at path, and unrelated files.
func (o *payOptions) checkOutputPath(path string) error {
	if err := checkReplaceable(o.outputPath, payout.ResultsHeader); err != nil {
		return err
	}
	inputInfo, inputErr := os.Stat(path)
	if outputInfo, err := os.Stat(o.outputPath); err == nil && inputErr == nil && os.SameFile(inputInfo, outputInfo) {
		return errors.New("--output names the input file")
	}
	return nil
}

func (o *payOptions) formatAmount(amount uint64) string {
	return o.run.Tariff.Currency.FormatAmount(amount)
}

func (o *payOptions) formatCost(cost payout.Cost) string {
	return fmt.Sprintf("%s in %s, and %s in fees (%s per row)",
		o.formatAmount(cost.Amount), formatCount(cost.RowCount, "row"), o.formatAmount(cost.Fees), o.formatAmount(o.run.Tariff.Fee))
}

// printOutput completes output, and prints it or text.
func (o *payOptions) printOutput(command *cobra.Command, output payoutOutput, text string) error {
	output.BatchName, output.Currency = o.batchName, o.run.Tariff.Currency
	return printResult(command, output, "%s", text)
}

func (o *payOptions) printDryRun(command *cobra.Command, output payoutOutput, detail string) error {
	o.printNotices(command, output.Summary)
	return o.printOutput(command, output, fmt.Sprintf("The file is valid: %s for %s (%s). This run paid nothing.\n%s.",
		formatCount(output.RowCount, "row"), o.formatAmount(output.Total), formatStatusCounts(output.Summary), detail))
}

func (o *payOptions) printNotices(command *cobra.Command, summary payout.Summary) {
	if isJSON(command) {
		return
	}
	if currency := o.run.Tariff.Currency; int(currency.Decimals) != o.file.Decimals && !currency.IsZero() {
		command.PrintErrf("Amounts are read as minor units: 2500 is %s. For major units pass --decimals %d.\n",
			o.formatAmount(2500), currency.Decimals)
	}
	if summary.IdenticalRowCount > 0 {
		command.PrintErrf("The file has %s identical to an earlier row. Each is a separate payment.\n",
			formatCount(summary.IdenticalRowCount, "row"))
	}
	if settledCount := summary.StatusCounts[client.StatusSettled]; settledCount > 0 {
		command.PrintErrf("Skipping %s that batch %q had settled by %s. A new payout needs a new --batch name.\n",
			formatCount(settledCount, "row"), o.batchName, summary.LastSettledTime.Format(time.RFC3339))
	}
}

func (o *payOptions) runPayout(command *cobra.Command, journal *payout.Journal, payer payout.Payer) error {
	var bar *progressbar.ProgressBar
	o.run.OnStart = func(cost payout.Cost) error {
		initial := journal.Summarize()
		o.printNotices(command, initial)
		if _, err := os.Stat(o.outputPath); err != nil {
			// This proves that the path is writable before anything is paid.
			if err := replaceFile(o.outputPath, journal.WriteResults); err != nil {
				return err
			}
		}
		if cost.RowCount > 0 && !isJSON(command) {
			command.PrintErrf("Paying %s.\n", o.formatCost(cost))
		}
		bar = newProgressBar(command, initial.RowCount-initial.StatusCounts[client.StatusSettled], "Paying")
		return nil
	}
	o.run.OnProgress = func() { _ = bar.Add(1) }
	runErr := payout.Run(command.Context(), journal, payer, o.run)
	if bar == nil {
		return runErr
	}
	_ = bar.Clear()
	if err := replaceFile(o.outputPath, journal.WriteResults); err != nil {
		return errors.Join(runErr, err)
	}
	if err := errors.Join(runErr, o.reportSummary(command, journal.Summarize())); err != nil {
		return err
	}
	return journal.RecordFinish()
}

// reportSummary prints summary, and returns an error unless every row is settled.
func (o *payOptions) reportSummary(command *cobra.Command, summary payout.Summary) error {
	err := o.printOutput(command, payoutOutput{Summary: summary, ResultsPath: o.outputPath},
		fmt.Sprintf("%s: %s. Settled %s of %s, with %s in fees.\nResults: %s", formatCount(summary.RowCount, "row"),
			formatStatusCounts(summary), o.formatAmount(summary.SettledAmount), o.formatAmount(summary.Total), o.formatAmount(summary.Fees),
			o.outputPath))
	rejectedCount := summary.StatusCounts[client.StatusRejected]
	openCount := summary.RowCount - summary.StatusCounts[client.StatusSettled] - rejectedCount
	switch {
	case openCount > 0:
		return fmt.Errorf("no final result for %s; run the same command again, which pays no row twice", formatCount(openCount, "row"))
	case rejectedCount > 0:
		return fmt.Errorf("the ledger rejected %s; see %s, and then run again with --retry-rejected",
			formatCount(rejectedCount, "row"), o.outputPath)
	}
	return err
}

func formatStatusCounts(summary payout.Summary) string {
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(summary.StatusCounts)) {
		counts = append(counts, fmt.Sprint(summary.StatusCounts[status], " ", status))
	}
	return strings.Join(counts, ", ")
}
