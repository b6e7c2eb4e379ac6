package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/internal/verification/simulation"
	"github.com/nalora/nalora/protocol/signature"
)

const (
	maxListedFailures = 100
	progressInterval  = 10 * time.Second
	// simulationGCPercent trades memory for time: the live heap of most seeds is a few megabytes.
	simulationGCPercent = 800
	// workerMemoryBytes is about three times the live heap of a long seed.
	workerMemoryBytes = 512 << 20
)

// simulationSummary is the outcome of a range of seeds.
type simulationSummary struct {
	SeedCount    int                 `json:"seed_count"`
	FailureCount int                 `json:"failure_count"`
	Failures     []simulation.Result `json:"failures"` // At most maxListedFailures.
	Counts       map[string]int      `json:"counts"`
	// TraceHash is the sum of the seeds' trace hashes.
	TraceHash uint64 `json:"trace_hash,string"`
}

func newSimulateCommand() *cobra.Command {
	var seeds string
	var workerCount int
	var isTraced, isJSON bool
	var behavior byzantine.Name
	command := &cobra.Command{
		Use: "simulate --seeds FIRST..LAST", Args: cobra.NoArgs,
		Short:   "Run the deterministic simulator; exit with 0 only if every seed kept every promise",
		Example: "  nalora-bench simulate --seeds 1..1000\n  nalora-bench simulate --seeds 417 --trace",
		RunE: func(command *cobra.Command, _ []string) error {
			first, last, err := parseSeedRange(seeds)
			if err != nil {
				return err
			}
			if isTraced && first != last {
				return fmt.Errorf("--trace needs a single seed, got %q", seeds)
			}
			names := simulation.ListBehaviors(byzantine.RoleValidator | byzantine.RoleGateway)
			if behavior != "" && !slices.Contains(names, behavior) {
				return fmt.Errorf("--behavior is %q, expected one of %v", behavior, names)
			}
			signature.EnableCache()
			debug.SetGCPercent(simulationGCPercent)
			debug.SetMemoryLimit(int64(max(1, workerCount)) * workerMemoryBytes)
			summary := simulationSummary{Failures: []simulation.Result{}, Counts: map[string]int{}}
			reportedAt := time.Now()
			addResult := func(result simulation.Result) {
				summary.addResult(command.ErrOrStderr(), result)
				if time.Since(reportedAt) >= progressInterval {
					reportedAt = time.Now()
					command.PrintErrf("%d seeds run, %d failed\n", summary.SeedCount, summary.FailureCount)
				}
			}
			if isTraced {
				addResult(simulation.RunSeed(first, behavior, command.ErrOrStderr()))
			} else {
				err = simulation.RunSeeds(command.Context(), first, last, behavior, workerCount, addResult)
			}
			if summary.FailureCount > 0 {
				err = errors.Join(err, fmt.Errorf("%d of %d seeds failed; replay one with --seeds %d --trace",
					summary.FailureCount, summary.SeedCount, summary.Failures[0].Seed))
			}
			return errors.Join(err, summary.writeSummary(command.OutOrStdout(), isJSON))
		},
	}
	addRequiredFlag(command, &seeds, "seeds", "one seed, or the inclusive `RANGE` FIRST..LAST")
	command.Flags().StringVar((*string)(&behavior), "behavior", "", "give the first shard of every seed only this Byzantine `BEHAVIOR`")
	command.Flags().IntVar(&workerCount, "workers", runtime.GOMAXPROCS(0), "the number of seeds that run at once")
	command.Flags().BoolVar(&isTraced, "trace", false, "write the faults, votes, commits and logs of one seed to standard error")
	command.Flags().BoolVar(&isJSON, "json", false, "write the summary as JSON")
	return command
}

func parseSeedRange(text string) (first, last uint64, err error) {
	firstText, lastText, isRange := strings.Cut(text, "..")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first > last {
		return 0, 0, fmt.Errorf("--seeds is %q, expected a number or an ascending range such as 1..1000", text)
	}
	return first, last, nil
}

// addResult prints a failure to output at once.
func (s *simulationSummary) addResult(output io.Writer, result simulation.Result) {
	s.SeedCount++
	s.TraceHash += result.TraceHash
	for name, count := range result.Counts {
		s.Counts[name] += count
	}
	if violation := result.Violation; violation != nil {
		fmt.Fprintf(output, "seed %d violates %s %s\n", result.Seed, violation.Tag, violation.Message)
		s.FailureCount++
		if len(s.Failures) < maxListedFailures {
			result.Counts = nil
			s.Failures = append(s.Failures, result)
		}
	}
}

func (s *simulationSummary) writeSummary(output io.Writer, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(s)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Counts)) {
		fmt.Fprintf(output, "%12d  %s\n", s.Counts[name], name)
	}
	_, err := fmt.Fprintf(output, "%d seeds run, %d failed, trace hash %016x\n", s.SeedCount, s.FailureCount, s.TraceHash)
	return err
}
