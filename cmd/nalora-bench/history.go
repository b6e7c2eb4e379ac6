package main

import (
	"bytes"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/host"
)

func newHistoryCommand() *cobra.Command {
	var flags scenarioFlags
	var inventoryPath, startText, outputPath string
	command := &cobra.Command{
		Use: "history SCENARIO.toml --inventory FILE --start TIME --output FILE", Args: cobra.ExactArgs(1),
		Short: "Generate a scenario's past epochs once, so that each host builds only its own shards",
		RunE: func(command *cobra.Command, arguments []string) error {
			start, err := parseStartTime(startText)
			if err != nil {
				return err
			}
			s, err := benchmark.ReadFile(arguments[0], flags.overrides)
			if err != nil {
				return err
			}
			inventory, err := benchmark.ReadInventory(inventoryPath, s)
			if err != nil {
				return err
			}
			newLogger(command).Info("generating the history", "shards", s.Network.Shards, "epochs", s.Network.HistoryEpochs)
			var content bytes.Buffer
			if err := host.WriteHistory(&content, s, inventory, start); err != nil {
				return err
			}
			return atomicfile.WriteBytes(outputPath, content.Bytes(), 0o644)
		},
	}
	flags.register(command)
	addRequiredFlag(command, &inventoryPath, "inventory", "the inventory `FILE`")
	addRequiredFlag(command, &startText, "start", "the common start `TIME`, in RFC 3339 or Unix seconds")
	addRequiredFlag(command, &outputPath, "output", "the history `FILE` to write")
	return command
}
