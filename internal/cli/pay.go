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
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/protocol"
)

type payOptions struct {
	wallet                   walletFlags
	file                     payout.FileOptions
	run                      payout.Options
	outputPath, batchName    string
	followUpPath             string
	accountsPath, reportPath string
	isConfirmed              bool
	maxFee                   uint64
	duplicateDays            int
}

// payoutOutput is the JSON result of pay.
type payoutOutput struct {
	BatchName string `json:"batch"`
	payout.Summary
	Currency    protocol.Currency `json:"currency,omitzero"`
	ResultsPath string            `json:"results,omitzero"`
	// ReportPath is the pain.002 file.
	ReportPath string `json:"status_report,omitzero"`
	// FollowUpPath is the file with the withdrawn rows.
	FollowUpPath string `json:"follow_up,omitzero"`
	// IsFollowUpKept states that the file existed, and so can have corrections.
	IsFollowUpKept bool `json:"follow_up_kept,omitzero"`
	// A dry run has either what a real run would pay, or why it could check only the file.
	Unpaid       *payout.Cost `json:"unpaid,omitzero"`
	NetworkError string       `json:"network_error,omitzero"`
}

func newPayCommand() *cobra.Command {
	options := new(payOptions)
	command := &cobra.Command{
		Use:   "pay FILE",
		Short: "Pay every row of a CSV, .xlsx or pain.001 file exactly once",
		Long: `Pay every row of a CSV, .xlsx or pain.001 file exactly once.

The file has a column of addresses, a column of amounts and optionally references. It is paid only if exactly one
column, in major or minor units, adds up to --total, for which a terminal asks. The file is validated completely before
anything is paid, and the ledger then records its rows under the batch's name. After a crash or a timeout, run the
same command again, on any host: no row is paid twice. Other rows under that name are refused; to correct unpaid rows,
use --withdraw. A file that repeats recent payments is refused, and so is a finished one without --batch.
An ISO 20022 pain.001 file has its own control sum, its MsgId names the batch, and it is answered with a pain.002 file.
The exit code is 0 only if every row is settled, or with --withdraw if every unpaid row is withdrawn.`,
		Example: `  nalora pay may.csv --total "13771.00 EUR" --dry-run
  nalora pay may.csv --total "13771.00 EUR"
  nalora pay may.csv --total "13771.00 EUR" --batch june --duplicate-days 20  # the same rows as last month
  nalora pay may.csv --total "13771.00 EUR" --withdraw  # writes the unpaid rows to may.csv.follow-up.xlsx
  nalora pay erp.xml --accounts accounts.csv            # writes erp.pain.002.xml`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return options.payFile(command, arguments[0]) },
	}
	options.wallet.addFlags(command)
	addInputFlags(command, &options.file)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "",
		"the results `file` (default: may.results.csv beside may.csv, or NAME.results.csv with --batch NAME)")
	addAccountsFlag(command, &options.accountsPath)
	flags.StringVar(&options.reportPath, "status-report", "", "pain.001: the pain.002 `file` (default: erp.pain.002.xml beside erp.xml)")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false,
		"pay without asking although a recipient has no account, or its shard does not certify blocks")
	flags.StringVar(&options.batchName, "batch", "",
		"the `name` of this payout; a name has one set of rows, and pays each once (default: the name of FILE)")
	flags.Uint64Var(&options.maxFee, "max-fee", 0,
		"the highest fee per row, in minor `units` (default: the fee in force when the batch started)")
	flags.BoolVar(&options.run.Withdraw, "withdraw", false,
		"cancel every unpaid row, for one fee each, and write those rows to a follow-up file")
	flags.BoolVar(&options.run.IsDryRun, "dry-run", false, "make every check and print the totals and fees, but pay nothing")
	flags.BoolVar(&options.run.AllowDuplicates, "allow-duplicates", false,
		"pay this batch's unpaid rows even if they resemble recent payments")
	flags.IntVar(&options.duplicateDays, "duplicate-days", payout.DefaultDuplicateDays,
		"refuse rows that resemble payments of this many `days`; for a recurring payout, fewer than its interval")
	flags.StringArrayVar(&options.run.IgnoredBatchIDs, "ignore-batch", nil,
		"pay although the batch with this `ID` is unfinished, because no host is running it (repeatable)")
	flags.BoolVar(&options.run.RetryRejected, "retry-rejected", false, "pay the rows that the ledger rejected in an earlier run")
	addDurationFlag(command, &options.run.ProgressTimeout, "timeout", defaultWalletTimeout, "stop after this long without a result")
	command.MarkFlagsMutuallyExclusive("withdraw", "retry-rejected")
	return command
}

// applyDefaults names the batch and its output files after the input file at path.
func (o *payOptions) applyDefaults(command *cobra.Command, path string) {
	if command.Flags().Changed("max-fee") {
		o.run.MaxFee = &o.maxFee
	}
	// An empty --batch, as from an unset variable, is an error and not the default.
	if o.run.IsBatchExplicit = command.Flags().Changed("batch"); !o.run.IsBatchExplicit {
		o.batchName = filepath.Base(path)
	}
	stem := o.batchName
	if !o.run.IsBatchExplicit || filepath.IsAbs(stem) {
		stem = strings.TrimSuffix(filepath.Base(stem), filepath.Ext(stem))
	}
	o.outputPath = cmp.Or(o.outputPath, filepath.Join(filepath.Dir(path), strings.ReplaceAll(stem, "/", "-")+".results.csv"))
	o.followUpPath = filepath.Join(filepath.Dir(path), payout.BuildFollowUpName(o.batchName))
}

func (o *payOptions) payFile(command *cobra.Command, path string) (err error) {
	if o.wallet.delegation != "" {
		return client.ErrReadOnly
	}
	if err := o.run.Complete(o.duplicateDays); err != nil {
		return err
	}
	o.run.OnWait = func() {
		command.PrintErrf("Waiting %s, until the rows that the ignored batch may have signed have expired.\n", o.run.SigningLifetime)
	}
	o.applyDefaults(command, path)
	if err := o.checkOutputPath(path); err != nil {
		return err
	}
	if o.file.Accounts, err = readAccountTable(o.accountsPath); err != nil {
		return err
	}
	wallet, err := o.wallet.openWalletWithin(command, o.run.ProgressTimeout)
	if err != nil {
		return err
	}
	defer wallet.client.Close()
	ctx, cancel := context.WithTimeout(command.Context(), o.run.ProgressTimeout)
	defer cancel()
	readTariff := func() (protocol.Tariff, error) {
		return wallet.client.GetTariff(ctx, wallet.account.GetAddress().Shard)
	}
	var networkErr error
	if o.run.IsDryRun {
		o.run.Tariff, networkErr = readTariff()
	} else if o.run.Tariff, err = retryDuringOutage(ctx, readTariff); err != nil {
		return err
	}
	o.file.Currency, o.file.ShardCount = o.run.Tariff.Currency, len(wallet.client.GetNetwork().Genesis.Shards)
	if networkErr != nil {
		o.file.Currency = wallet.client.GetNetwork().Genesis.Currency
		o.run.Tariff.Currency = o.file.Currency
	}
	o.file.Network, o.file.Payer = wallet.client.GetNetwork().Genesis.ComputeNetworkID(), wallet.account.GetAddress()
	return o.readAndRun(command, wallet, path, networkErr)
}

func (o *payOptions) readAndRun(command *cobra.Command, wallet *openedWallet, path string, networkErr error) error {
	file, err := o.readFile(command, path)
	if err == nil {
		err = o.applyMessage(file)
	}
	switch {
	case err != nil:
		return err
	case file.Refusal == nil:
		printOmissions(command, file.Omissions)
		if err = o.runFile(command, wallet, file, networkErr); file.Message != nil && errors.Is(err, payout.ErrBatchConflict) {
			return fmt.Errorf("%w.\nThe MsgId of a pain.001 file takes the place of --batch, and the rows also depend on --accounts", err)
		}
		return err
	case networkErr != nil:
		return file.Refusal
	}
	if err = o.runFile(command, wallet, file, nil); err == nil || errors.Is(err, file.Refusal) {
		return err
	}
	return errors.Join(file.Refusal, err)
}

// applyMessage names the batch and the status report after the pain.001 message of file, if it is one.
func (o *payOptions) applyMessage(file *payout.File) error {
	switch {
	case file.Message == nil && (o.accountsPath+o.reportPath != "" || o.file.OmitsLongRemittance || o.file.PaysEarly):
		return errors.New("--accounts, --status-report, --omit-long-remittance and --pay-early require a pain.001 file")
	case file.Message == nil:
		return nil
	case o.run.IsBatchExplicit:
		return errors.New("--batch does not apply to a pain.001 file, whose MsgId names the batch")
	}
	o.batchName, o.run.IsBatchExplicit = file.GetMessageBatchName(), true
	o.followUpPath = filepath.Join(filepath.Dir(file.Path), payout.BuildFollowUpName(o.batchName))
	o.reportPath = cmp.Or(o.reportPath, strings.TrimSuffix(file.Path, filepath.Ext(file.Path))+".pain.002.xml")
	if filepath.Clean(o.reportPath) == filepath.Clean(o.outputPath) {
		return errors.New("--status-report and --output name the same file")
	}
	return checkFlagReplaceable("--status-report", o.reportPath, iso20022.StatusReportHeader)
}

// writeResults writes the results file, and the status report of a message.
func (o *payOptions) writeResults(journal *payout.Journal) error {
	err := replaceFile(o.outputPath, journal.WriteResults)
	if o.reportPath != "" {
		err = errors.Join(err, replaceFile(o.reportPath, journal.WriteStatusReport))
	}
	return err
}

// runFile runs the batch of file, or after networkErr only describes it.
func (o *payOptions) runFile(command *cobra.Command, wallet *openedWallet, file *payout.File, networkErr error) (err error) {
	directory, lock, err := wallet.lockCommandDirectory("pay")
	if err != nil {
		return err
	}
	defer lock.Close()
	journal, err := payout.OpenJournal(diskstore.New(vfs.Default, directory), file, o.batchName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	switch {
	case networkErr != nil:
		return o.printDryRun(command, file, payoutOutput{Summary: journal.Summarize(), NetworkError: networkErr.Error()},
			"The fee, the balance and earlier payments are not checked: "+networkErr.Error())
	case o.run.IsDryRun:
		o.run.OnStart = func(cost payout.Cost) error {
			if err := o.confirmRecipients(command, wallet.client, journal); err != nil {
				return err
			}
			detail := "It would pay "
			if o.run.Withdraw {
				detail = "It would withdraw "
			}
			return o.printDryRun(command, file, payoutOutput{Summary: journal.Summarize(), Unpaid: &cost}, detail+o.formatCost(cost))
		}
		return payout.Run(command.Context(), journal, wallet.account, o.run)
	}
	if err = o.runPayout(command, journal, wallet); errors.Is(err, payout.ErrNoResult) {
		return wallet.client.ExplainTimeout(wallet.account.GetAddress().Shard, err)
	}
	return err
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
	return fmt.Sprintf("%s in %s, and %s in fees (%s per row, and once to record the batch)",
		o.formatAmount(cost.Amount), formatCount(cost.RowCount, "row"), o.formatAmount(cost.Fees), o.formatAmount(o.run.Tariff.Fee))
}

// printOutput completes output, and prints it or text.
func (o *payOptions) printOutput(command *cobra.Command, output payoutOutput, text string) error {
	output.BatchName, output.Currency = o.batchName, o.run.Tariff.Currency
	return printResult(command, output, "%s", text)
}

func (o *payOptions) printDryRun(command *cobra.Command, file *payout.File, output payoutOutput, detail string) error {
	o.printNotices(command, file, output.Summary)
	return o.printOutput(command, output, fmt.Sprintf("The file is valid: %s for %s (%s). This run paid nothing.\n%s.",
		formatCount(output.RowCount, "row"), o.formatAmount(output.Total), formatStatusCounts(output.Summary), detail))
}

func (o *payOptions) printNotices(command *cobra.Command, file *payout.File, summary payout.Summary) {
	if isJSON(command) {
		return
	}
	if unit := "minor units"; file.AmountColumn != "" {
		if currency := o.run.Tariff.Currency; file.Format.Decimals == int(currency.Decimals) && !currency.IsZero() {
			unit = currency.Code
		} else if file.Format.Decimals > 0 {
			unit = "major units"
		}
		command.PrintErrf("The amounts are column %s, in %s.\n", file.AmountColumn, unit)
	}
	if summary.IdenticalRowCount > 0 {
		command.PrintErrf("The file has %s identical to an earlier row. Each is a separate payment.\n",
			formatCount(summary.IdenticalRowCount, "row"))
	}
	if settledCount := summary.StatusCounts[client.StatusSettled]; settledCount > 0 {
		name := "--batch name"
		if file.Message != nil {
			name = "MsgId"
		}
		command.PrintErrf("Skipping %s that batch %q had settled by %s. A new payout needs a new %s.\n",
			formatCount(settledCount, "row"), o.batchName, summary.LastSettledTime.Format(time.RFC3339), name)
	}
}

func (o *payOptions) runPayout(command *cobra.Command, journal *payout.Journal, wallet *openedWallet) error {
	var bar *progressbar.ProgressBar
	verb := "Paying"
	if o.run.Withdraw {
		verb = "Withdrawing"
	}
	o.run.OnStart = func(cost payout.Cost) error {
		o.printNotices(command, journal.File, journal.Summarize())
		if err := o.confirmRecipients(command, wallet.client, journal); err != nil {
			return err
		}
		_, resultsErr := os.Stat(o.outputPath)
		if _, reportErr := os.Stat(cmp.Or(o.reportPath, o.outputPath)); resultsErr != nil || reportErr != nil {
			// This proves that the paths are writable before anything is paid.
			if err := o.writeResults(journal); err != nil {
				return err
			}
		}
		if cost.RowCount > 0 && !isJSON(command) {
			command.PrintErrf("%s %s.\n", verb, o.formatCost(cost))
		}
		bar = newProgressBar(command, max(1, cost.RowCount), verb)
		return nil
	}
	o.run.OnProgress = func() { _ = bar.Add(1) }
	runErr := payout.Run(command.Context(), journal, wallet.account, o.run)
	if bar == nil {
		return runErr
	}
	if _ = bar.Clear(); errors.Is(runErr, payout.ErrBatchConflict) || errors.Is(runErr, payout.ErrDuplicates) ||
		errors.Is(runErr, payout.ErrOpenBatch) {
		return runErr
	}
	if err := o.writeResults(journal); err != nil {
		return errors.Join(runErr, err)
	}
	if err := errors.Join(runErr, o.reportSummary(command, journal)); err != nil {
		return err
	}
	return journal.RecordFinish()
}

// reportSummary prints the summary of journal, and returns an error unless the run has completed what it was asked for.
func (o *payOptions) reportSummary(command *cobra.Command, journal *payout.Journal) (err error) {
	summary := journal.Summarize()
	output := payoutOutput{Summary: summary, ResultsPath: o.outputPath, ReportPath: o.reportPath}
	rejectedCount, withdrawnCount := summary.StatusCounts[client.StatusRejected], summary.StatusCounts[payout.StatusWithdrawn]
	var followUpText string
	if o.run.Withdraw && journal.IsClosed() && withdrawnCount > 0 {
		if followUpText, err = o.writeFollowUp(journal, &output); err != nil {
			return err
		}
	}
	if o.reportPath != "" {
		followUpText = "\nStatus report: " + o.reportPath + followUpText
	}
	err = o.printOutput(command, output,
		fmt.Sprintf("%s: %s. Settled %s of %s, with %s in fees.\nResults: %s%s", formatCount(summary.RowCount, "row"),
			formatStatusCounts(summary), o.formatAmount(summary.SettledAmount), o.formatAmount(summary.Total), o.formatAmount(summary.Fees),
			o.outputPath, followUpText))
	openCount := summary.RowCount - summary.StatusCounts[client.StatusSettled] - rejectedCount - withdrawnCount
	switch {
	case o.run.Withdraw && journal.IsClosed():
		return err
	case summary.MissingReceiptCount > 0:
		return fmt.Errorf("no gateway returned the receipt of %s that the batch has executed, so the result is unknown; "+
			"if a repeat does not find it, use a gateway that keeps older receipts", formatCount(summary.MissingReceiptCount, "row"))
	case o.run.Withdraw:
		return errors.New("some unpaid rows are not withdrawn; run the same command again, which then writes the follow-up file")
	case openCount > 0 && openCount == summary.StatusCounts[client.StatusDebited]:
		return fmt.Errorf("the recipient's shard has not yet credited %s, which cannot be withdrawn and will be credited once "+
			"that shard certifies; run the same command again to wait for it", formatCount(openCount, "debited row"))
	case openCount > 0:
		return fmt.Errorf("no final result for %s; run the same command again, which pays no row twice, "+
			"or add --withdraw to cancel what is unpaid", formatCount(openCount, "row"))
	case rejectedCount > 0:
		return fmt.Errorf("the ledger rejected %s; see %s, and then run again with --retry-rejected or --withdraw",
			formatCount(rejectedCount, "row"), o.outputPath)
	case withdrawnCount > 0:
		return fmt.Errorf("this batch will never pay its %s; --withdraw writes the follow-up file",
			formatCount(withdrawnCount, "withdrawn row"))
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
