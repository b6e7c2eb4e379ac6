package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

func newMergeCommand() *cobra.Command {
	var flags scenarioFlags
	var inventoryPath, outputDirectory string
	var writesRows bool
	command := &cobra.Command{
		Use: "merge SCENARIO.toml RECORDS... --inventory FILE --output DIRECTORY", Args: cobra.MinimumNArgs(2),
		Short: "Merge and check the hosts' records, given as files or directories; exit with 0 only if every promise held",
		RunE: func(command *cobra.Command, arguments []string) error {
			s, schedule, err := flags.readScenario(arguments[0])
			if err != nil {
				return err
			}
			inventory, err := benchmark.ReadInventory(inventoryPath, s)
			if err != nil {
				return err
			}
			if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
				return err
			}
			return checkRecords(command, s, schedule, inventory, arguments[1:], outputDirectory, writesRows)
		},
	}
	flags.register(command)
	addRequiredFlag(command, &inventoryPath, "inventory", "the inventory `FILE`")
	addRequiredFlag(command, &outputDirectory, "output", "`DIRECTORY` for the output files")
	command.Flags().BoolVar(&writesRows, "rows", true, "write "+report.HistoryFile+", which takes about 130 bytes per transfer")
	return command
}

// mergeGCPercent keeps the heap near its live size. Its large tables hold no pointers, so a collection is cheap.
const mergeGCPercent = 15

var errUndecided = errors.New("the run violates no promise, but leaves one undecided")

// checkRecords writes the output files and the summary. It returns an error unless the run passed.
func checkRecords(
	command *cobra.Command, s *benchmark.Scenario, schedule *workload.Schedule,
	inventory *benchmark.Inventory, recordPaths []string, outputDirectory string, writesRows bool,
) error {
	defer debug.SetGCPercent(debug.SetGCPercent(mergeGCPercent))
	merged, err := history.Merge(s, schedule, inventory, recordPaths)
	if err != nil {
		return err
	}
	var rowWriter errgroup.Group
	if writesRows {
		rowWriter.Go(func() error { return report.WriteRows(outputDirectory, merged) })
	}
	result := report.Build(merged)
	if err := errors.Join(report.WriteFiles(outputDirectory, merged, result), rowWriter.Wait()); err != nil {
		return err
	}
	result.WriteTimeTables(command.OutOrStdout())
	result.WriteSummary(command.OutOrStdout())
	if path := filepath.Join(outputDirectory, report.HTMLFile); result.IsUndecided() {
		return fmt.Errorf("%w; see %s", errUndecided, path)
	} else if !result.Passed {
		return fmt.Errorf("the run failed; see %s", path)
	}
	return nil
}
