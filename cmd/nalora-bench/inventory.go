package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/host"
)

const defaultFirstPort = 7400

func newInventoryCommand() *cobra.Command {
	var flags scenarioFlags
	var hostsPath, outputPath string
	var firstPort int
	command := &cobra.Command{
		Use: "inventory SCENARIO.toml --hosts FILE --output FILE", Args: cobra.ExactArgs(1),
		Short: "Assign the processes of a scenario to a list of hosts",
		RunE: func(command *cobra.Command, arguments []string) error {
			s, schedule, err := flags.readScenario(arguments[0])
			if err != nil {
				return err
			}
			text, err := os.ReadFile(hostsPath)
			if err != nil {
				return err
			}
			machines, err := benchmark.ParseMachines(text)
			if err != nil {
				return fmt.Errorf("%s: %w", hostsPath, err)
			}
			inventory, err := benchmark.AssignProcesses(s, machines, schedule.CountLoadProcesses(), firstPort)
			if err != nil {
				return fmt.Errorf("%s: %w", hostsPath, err)
			}
			spec := host.NewSpec(s, time.Now())
			inventory.AllocationsHashes = spec.ComputeAllocationsHashes()
			command.Printf("%d nodes, %d load and %d wallet processes on %d hosts\n",
				len(s.ListNodes()), inventory.CountProcesses(benchmark.RoleLoad),
				inventory.CountProcesses(benchmark.RoleWallets), len(machines))
			return configfile.EncodeFile(outputPath, inventory)
		},
	}
	flags.register(command)
	addRequiredFlag(command, &hostsPath, "hosts", "`FILE` with one host per line: NAME CORES [ROLE,...]")
	addRequiredFlag(command, &outputPath, "output", "the inventory `FILE` to write")
	command.Flags().IntVar(&firstPort, "first-port", defaultFirstPort, "the lowest `PORT` on each host")
	return command
}
