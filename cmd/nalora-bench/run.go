package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/host"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// hostFlags are the flags of the commands that start processes.
type hostFlags struct {
	scenarioFlags
	options     host.Options
	archivePath string
	profiles    []string
}

func (f *hostFlags) register(command *cobra.Command) {
	f.scenarioFlags.register(command)
	addRequiredFlag(command, &f.options.OutputDirectory, "output", "`DIRECTORY` for the output files and the nodes' logs")
	command.Flags().StringSliceVar(&f.profiles, "profile", nil,
		"write CPU profiles of these `PROCESSES`, such as validator-0-1,gateway-0-0,load-0")
	command.Flags().StringVar(&f.archivePath, "archive", "", "`FILE` with the [archive] table of this host's nodes")
	command.Flags().BoolVar(&f.options.PinValidators, "pin", true, "pin each validator to its own cores if the machine has enough")
}

// completeOptions fills the options that follow from the flags, given their Scenario and Inventory.
func (f *hostFlags) completeOptions(command *cobra.Command) (err error) {
	endpoints := f.options.Inventory.ListEndpoints()
	for _, name := range f.profiles {
		var process benchmark.Process
		if err := process.UnmarshalText([]byte(name)); err != nil {
			return fmt.Errorf("--profile: %w", err)
		}
		if _, exists := endpoints[process]; !exists {
			return fmt.Errorf("--profile: the run has no process %s", process)
		}
		if !slices.Contains(f.options.Profiles, process) {
			f.options.Profiles = append(f.options.Profiles, process)
		}
	}
	for _, program := range f.options.Scenario.ListPrograms() {
		if *program == "" {
			continue
		}
		if *program, err = filepath.Abs(*program); err == nil {
			_, err = exec.LookPath(*program)
		}
		if err != nil {
			return fmt.Errorf("the scenario's program: %w", err)
		}
	}
	if f.archivePath != "" {
		if f.archivePath, err = filepath.Abs(f.archivePath); err == nil {
			f.options.Archive, err = config.ReadArchive(f.archivePath)
		}
		if err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
	}
	f.options.Logger = newLogger(command)
	if f.options.OutputDirectory, err = filepath.Abs(f.options.OutputDirectory); err != nil {
		return err
	}
	return os.MkdirAll(f.options.OutputDirectory, 0o750)
}

func newRunCommand() *cobra.Command {
	var flags hostFlags
	var keepsData bool
	command := &cobra.Command{
		Use: "run SCENARIO.toml --output DIRECTORY", Args: cobra.ExactArgs(1),
		Short: "Run a scenario on this machine; exit with 0 only if every promise held",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options := &flags.options
			if options.Scenario, options.Schedule, err = flags.readScenario(arguments[0]); err != nil {
				return err
			}
			options.Inventory = benchmark.NewLocalInventory(options.Scenario, options.Schedule.CountLoadProcesses())
			options.HostName = options.Inventory.Hosts[0].Name
			if err := flags.completeOptions(command); err != nil {
				return err
			}
			// A run that fails to start must not leave an earlier run's results looking like its own.
			for _, name := range []string{report.HistoryFile, report.BalancesFile, report.JSONFile, report.HTMLFile, report.TimeFile} {
				if err := os.Remove(filepath.Join(options.OutputDirectory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
					return err
				}
			}
			if options.DataDirectory, err = os.MkdirTemp(options.OutputDirectory, "network-"); err != nil {
				return err
			}
			options.JournalDirectory, options.RecordDirectory = options.DataDirectory, options.DataDirectory
			if !keepsData {
				defer func() { err = errors.Join(err, os.RemoveAll(options.DataDirectory)) }()
			}
			if err := host.Run(command.Context(), *options); err != nil {
				return err
			}
			return checkRecords(command, options.Scenario, options.Schedule, options.Inventory, []string{options.RecordDirectory},
				options.OutputDirectory, true)
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&keepsData, "keep-data", false, "keep the nodes' directories and commit logs in the output directory")
	return command
}
