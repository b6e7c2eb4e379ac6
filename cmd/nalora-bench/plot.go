package main

import (
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

func newPlotCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use: "plot REPORT.json... --output FILE.svg", Args: cobra.MinimumNArgs(1),
		Short: "Draw the p50 and p99 of several runs against their settled rates",
		RunE:  func(_ *cobra.Command, arguments []string) error { return report.WriteRatePlot(outputPath, arguments) },
	}
	addRequiredFlag(command, &outputPath, "output", "the SVG `FILE` to write")
	return command
}
