package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/host"
)

func newHostCommand() *cobra.Command {
	var flags hostFlags
	var inventoryPath, startText string
	options := &flags.options
	command := &cobra.Command{
		Use: "host SCENARIO.toml --inventory FILE --name HOST --start TIME --data DIRECTORY --output DIRECTORY", Args: cobra.ExactArgs(1),
		Short: "Run this host's processes of a scenario on several machines",
		Long: "Run this host's processes of a scenario on several machines, and write its records for the merge command.\n" +
			"After a crash or power loss, the same command restarts the host's nodes and continues its record.",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Start, err = parseStartTime(startText); err != nil {
				return err
			}
			if options.Scenario, options.Schedule, err = flags.readScenario(arguments[0]); err != nil {
				return err
			}
			if options.Scenario.Network.HistoryEpochs > 0 && options.HistoryPath == "" {
				return errors.New("network.history_epochs is above 0, so --history must name the output of the history command")
			}
			if options.Inventory, err = benchmark.ReadInventory(inventoryPath, options.Scenario); err != nil {
				return err
			}
			if err := flags.completeOptions(command); err != nil {
				return err
			}
			// Each run has its own subdirectory, so that consecutive runs can be given the same directories.
			runName := "run-" + strconv.FormatInt(options.Start.Unix(), 10)
			journalRoot := cmp.Or(options.JournalDirectory, options.DataDirectory)
			if options.JournalDirectory, err = filepath.Abs(filepath.Join(journalRoot, runName)); err != nil {
				return err
			}
			options.DataDirectory = filepath.Join(options.DataDirectory, runName)
			options.RecordDirectory = options.OutputDirectory
			return host.Run(command.Context(), *options)
		},
	}
	flags.register(command)
	addRequiredFlag(command, &inventoryPath, "inventory", "the inventory `FILE`")
	addRequiredFlag(command, &options.HostName, "name", "the `HOST`'s name in the inventory")
	addRequiredFlag(command, &startText, "start", "the common start `TIME`, in RFC 3339 or Unix seconds")
	addRequiredFlag(command, &options.DataDirectory, "data", "`DIRECTORY` for the nodes' disks")
	command.Flags().StringVar(&options.HistoryPath, "history", "",
		"the `FILE` from the history command, which a scenario with history_epochs requires")
	command.Flags().StringVar(&options.CacheDirectory, "cache", "",
		"`DIRECTORY` that keeps the genesis accounts, so that a later run does not derive their keys again")
	command.Flags().StringVar(&options.JournalDirectory, "journal", "",
		"`DIRECTORY` for commit logs and process events, if the data disk is under test (default: --data)")
	return command
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
		return time.Unix(int64(seconds), 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil || start.Unix() < 0 {
		return start, fmt.Errorf("--start: expected a time such as 2027-01-31T12:00:00Z, or Unix seconds, got %.40q", text)
	}
	return start, nil
}
