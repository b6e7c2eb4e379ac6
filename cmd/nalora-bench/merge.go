package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

func newMergeCommand() *cobra.Command {
	var flags scenarioFlags
	var inventoryPath, outputDirectory string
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
			hosts, err := readRecords(arguments[1:], inventory.ComputeFingerprint(s))
			if err != nil {
				return err
			}
			if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
				return err
			}
			return checkRecords(command, s, schedule, inventory, hosts, outputDirectory)
		},
	}
	flags.register(command)
	addRequiredFlag(command, &inventoryPath, "inventory", "the inventory `FILE`")
	addRequiredFlag(command, &outputDirectory, "output", "`DIRECTORY` for the output files")
	return command
}

// readRecords reads every record under paths. Of two copies of one host's record it keeps the later path's.
func readRecords(paths []string, fingerprint string) (hosts []*record.Host, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != record.FileExtension {
				return err
			}
			host, err := record.ReadFile(path)
			if err != nil {
				return err
			}
			if host.Fingerprint != fingerprint {
				return fmt.Errorf("record %s is from another scenario or inventory, or from other --set values", path)
			}
			isEarlierCopy := func(other *record.Host) bool { return other.Name == host.Name && other.Start == host.Start }
			hosts = append(slices.DeleteFunc(hosts, isEarlierCopy), host)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

var errUndecided = errors.New("the run violates no promise, but leaves one undecided")

// checkRecords writes the output files and the summary. It returns an error unless the run passed.
func checkRecords(
	command *cobra.Command, s *benchmark.Scenario, schedule *workload.Schedule,
	inventory *benchmark.Inventory, hosts []*record.Host, outputDirectory string,
) error {
	merged, err := history.Merge(s, schedule, inventory, hosts)
	if err != nil {
		return err
	}
	result := report.Build(merged)
	if err := report.WriteFiles(outputDirectory, merged, result); err != nil {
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
