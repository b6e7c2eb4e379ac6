// Command timeprofile runs a fault-free benchmark scenario on one Linux machine, and prints where the time of its transfers,
// blocks and processes goes. It needs perf, and root privileges. journal/where-the-time-goes.md defines the output.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/cli"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/host"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// warmupDuration is the start of the load period, which the phases and the usage exclude.
const warmupDuration = 2 * time.Second

func main() {
	root := &cobra.Command{
		Use: "timeprofile SCENARIO.toml [KEY=VALUE]...", Args: cobra.MinimumNArgs(1),
		Short: "Run a scenario with its data in TMPDIR, and print where the time goes",
		RunE: func(command *cobra.Command, arguments []string) error {
			scenario, err := benchmark.ReadFile(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			if scenario.Duration.Duration <= warmupDuration {
				return fmt.Errorf("duration is %s, expected more than the warm-up of %s", scenario.Duration, warmupDuration)
			}
			directory, err := os.MkdirTemp("", "timeprofile-")
			if err != nil {
				return err
			}
			return errors.Join(profileScenario(command.Context(), scenario, directory), os.RemoveAll(directory))
		},
	}
	root.AddCommand(cli.NewNodeCommand(), cli.NewGatewayCommand()) // host.Run starts each node by executing this program.
	os.Exit(cli.Execute(root))
}

func profileScenario(ctx context.Context, scenario *benchmark.Scenario, directory string) error {
	schedule, err := workload.NewSchedule(scenario)
	if err != nil {
		return err
	}
	fsyncMillis, err := measureFsync(filepath.Join(directory, "fsync"))
	if err != nil {
		return err
	}
	// host.Run announces the start of the load only in its log, as the attribute "at".
	loadStarted := make(chan struct{}, 1)
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == "at" {
			loadStarted <- struct{}{}
		}
		return attribute
	}}))
	inventory, dataDirectory := benchmark.NewLocalInventory(scenario), filepath.Join(directory, "network")
	var hostRecord *record.Host
	var measured *usage
	group, runContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if err := os.Mkdir(dataDirectory, 0o700); err != nil {
			return err
		}
		hostRecord, err = host.Run(runContext, host.Options{
			Scenario: scenario, Schedule: schedule, Inventory: inventory, HostName: inventory.Hosts[0].Name, PinValidators: true,
			DataDirectory: dataDirectory, JournalDirectory: dataDirectory, OutputDirectory: directory, Logger: logger,
		})
		return err
	})
	group.Go(func() (err error) {
		select {
		case <-runContext.Done():
			return nil
		case <-loadStarted:
		}
		if err := raisePriority(); err != nil {
			return err
		}
		time.Sleep(warmupDuration)
		measured, err = measureUsage(runContext, scenario.Duration.Duration-warmupDuration, filepath.Join(directory, "perf.data"))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	merged, err := history.Merge(scenario, schedule, []*record.Host{hostRecord}, 1)
	if err != nil {
		return err
	}
	printSummary(report.Build(merged), fsyncMillis)
	printTransfers(merged, fsyncMillis)
	printBlocks(merged, measured)
	measured.printStates()
	return measured.printCPUShares(ctx)
}

// raisePriority keeps hundreds of runnable nodes from starving the load generator and the sampler, which run in this process.
func raisePriority() error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = errors.Join(err, syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, -15))
	}
	return err
}

func printSummary(result *report.Report, fsyncMillis float64) {
	var failures []string
	for _, name := range slices.Sorted(maps.Keys(result.Promises)) {
		if verdict := result.Promises[name]; !verdict.Held {
			failures = append(failures, name+" violated")
		} else if verdict.Undecided > 0 {
			failures = append(failures, name+" undecided")
		}
	}
	fmt.Printf("settled %.0f/s %v failures %v errors %d; idle fsync %.2f; send lag %.0f; "+
		"us/transfer: validator %.1f gateways %.0f load %.0f\n",
		result.SettledPerSecond, result.Results, failures, len(result.Errors), fsyncMillis, result.LoadMaxSendLag,
		result.ValidatorCPUPerTransfer, result.GatewayCPUPerTransfer, result.LoadCPUPerTransfer)
}

// measureFsync returns the median time in milliseconds to append 4 KiB to path and sync it.
func measureFsync(path string) (float64, error) {
	file, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var durations series
	for range 200 {
		start := time.Now()
		_, err := file.Write(make([]byte, 4096))
		if err := errors.Join(err, file.Sync()); err != nil {
			return 0, err
		}
		durations = append(durations, time.Since(start).Seconds()*1e3)
	}
	return durations.getQuantile(0.5), nil
}
