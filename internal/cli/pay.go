package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/payout"
	"github.com/nalora/nalora/internal/spreadsheet"
	"github.com/nalora/nalora/internal/store"
)

const progressInterval = 250 * time.Millisecond

type payOptions struct {
	wallet                walletFlags
	format                spreadsheet.AmountFormat
	run                   payout.Options
	outputPath, batchName string
	isDryRun              bool
}

func newPayCommand() *cobra.Command {
	options := &payOptions{}
	command := &cobra.Command{
		Use:   "pay FILE.csv",
		Short: "Pay every row of a CSV file exactly once",
		Long: `Pay every row of a CSV file exactly once.

The file has the columns recipient, amount and optionally reference. It is validated completely before
anything is paid. After a crash or a timeout, run the same command again: no row is paid twice. The exit
code is 0 only if every row is settled.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return options.payFile(command, arguments[0]) },
	}
	options.wallet.addFlags(command)
	flags := command.Flags()
	flags.StringVarP(&options.outputPath, "output", "o", "", "the results `file` (default FILE.results.csv)")
	flags.IntVar(&options.format.Decimals, "decimals", 0, "read amounts as major units with this many decimals (default: whole minor units)")
	flags.StringVar(&options.format.DecimalSeparator, "decimal-separator", "", `"." or ",", for amounts such as 1,234 that are otherwise ambiguous`)
	flags.StringVar(&options.batchName, "batch", "", "a `name` that makes this a new payout, even if the same rows were paid before")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "validate the file and print its totals, without using the network")
	flags.BoolVar(&options.run.RetryRejected, "retry-rejected", false, "pay the rows that the ledger rejected in an earlier run")
	flags.DurationVar(&options.run.ProgressTimeout, "timeout", defaultWalletTimeout, "stop after this long without a result")
	return command
}

// lockWalletDirectory creates and locks a directory of the wallet's state for one network and account.
func lockWalletDirectory(wallet *walletFlags, connected *client.Client, account *client.Account, purpose string) (string, io.Closer, error) {
	directory := filepath.Join(wallet.getStateDirectory(), fmt.Sprintf("%s-%s.%s", connected.GetNetwork().ID, account.GetAddress(), purpose))
	if err := errors.Join(os.MkdirAll(wallet.getStateDirectory(), 0o700), store.MakeDirectory(vfs.Default, directory)); err != nil {
		return "", nil, err
	}
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := lock.TryLock(); !isLocked {
		return "", nil, errors.Join(fmt.Errorf("another 'nalora %s' is running with the wallet %s", purpose, wallet.walletPath), err)
	}
	return directory, lock, nil
}

func (o *payOptions) payFile(command *cobra.Command, path string) (err error) {
	connected, account, err := o.wallet.openAccount()
	if err != nil {
		return err
	}
	defer connected.Close()
	if o.wallet.delegation != "" {
		return client.ErrReadOnly
	}
	file, err := payout.ReadFile(path, o.format, len(connected.GetNetwork().Genesis.Shards))
	if err != nil {
		return err
	}
	directory, lock, err := lockWalletDirectory(&o.wallet, connected, account, "pay")
	if err != nil {
		return err
	}
	defer lock.Close()
	journal, err := payout.OpenJournal(vfs.Default, directory, file, o.batchName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	o.outputPath = cmp.Or(o.outputPath, strings.TrimSuffix(path, filepath.Ext(path))+".results.csv")
	if err := o.checkOutputPath(journal); err != nil {
		return err
	}
	if o.isDryRun {
		return printPayoutSummary(command, journal.Summarize(), "")
	}
	return o.runPayout(command, journal, payout.NewPayer(connected, account))
}

// checkOutputPath also detects a payout that was started with another copy of the wallet's state.
func (o *payOptions) checkOutputPath(journal *payout.Journal) error {
	outputInfo, err := os.Stat(o.outputPath)
	if err != nil {
		return nil // Writing reports any problem with the path.
	}
	if inputInfo, err := os.Stat(journal.File.Path); err == nil && os.SameFile(inputInfo, outputInfo) {
		return errors.New("--output names the input file")
	}
	if !journal.IsStarted() {
		return fmt.Errorf("%s exists, but %s has no record of this payout; if these rows are certainly unpaid, move that file or pass another --output",
			o.outputPath, o.wallet.getStateDirectory())
	}
	return nil
}

func (o *payOptions) runPayout(command *cobra.Command, journal *payout.Journal, payer payout.Payer) error {
	initial := journal.Summarize()
	var bar *progressbar.ProgressBar
	o.run.OnStart = func() error {
		if paidCount := initial.StatusCounts[client.StatusSettled]; paidCount > 0 && !isJSON(command) {
			command.PrintErrf("An earlier run settled %d of these %d rows; they are not paid again.\n", paidCount, initial.RowCount)
		}
		remainingCount := initial.RowCount - initial.StatusCounts[client.StatusSettled]
		bar = progressbar.NewOptions(max(1, remainingCount), progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(!isJSON(command)),
			progressbar.OptionThrottle(progressInterval), progressbar.OptionShowCount(), progressbar.OptionSetDescription("Paying"))
		if _, err := os.Stat(o.outputPath); err == nil {
			return nil
		}
		return journal.WriteResults(o.outputPath) // Proves that the path is writable, and marks the file as started.
	}
	o.run.OnProgress = func() { _ = bar.Add(1) } // A broken terminal must not end a payout.
	runErr := payout.Run(command.Context(), journal, payer, o.run)
	if bar == nil {
		return runErr
	}
	_ = bar.Clear()
	summary := journal.Summarize()
	if err := errors.Join(journal.WriteResults(o.outputPath), printPayoutSummary(command, summary, o.outputPath)); err != nil {
		return errors.Join(runErr, err)
	}
	rejectedCount := summary.StatusCounts[client.StatusRejected]
	if openCount := summary.RowCount - summary.StatusCounts[client.StatusSettled] - rejectedCount; openCount > 0 {
		return errors.Join(runErr, fmt.Errorf("%d rows are not settled yet; run the same command again, which pays no row twice", openCount))
	} else if rejectedCount > 0 {
		return fmt.Errorf("%d rows were rejected; see %s, and then run again with --retry-rejected", rejectedCount, o.outputPath)
	}
	return nil
}

func printPayoutSummary(command *cobra.Command, summary payout.Summary, resultsPath string) error {
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(summary.StatusCounts)) {
		counts = append(counts, fmt.Sprint(summary.StatusCounts[status], " ", status))
	}
	text := fmt.Sprintf("%d rows: %s. Settled %d of %d minor units, with %d in fees.", summary.RowCount, strings.Join(counts, ", "), summary.SettledAmount, summary.Total, summary.Fees)
	if resultsPath != "" {
		text += "\nResults: " + resultsPath
	}
	return printResult(command, struct {
		payout.Summary
		Results string `json:"results,omitzero"`
	}{summary, resultsPath}, "%s", text)
}
