package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/protocol"
)

func getBuildVersion() string {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		return info.Main.Version
	}
	return "unknown"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this build and the newest protocol version that it supports", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := getBuildVersion()
			return printResult(command, map[string]any{"version": version, "protocol_version": protocol.Version, "go": runtime.Version()},
				"nalora %s, protocol version %d, %s", version, protocol.Version, runtime.Version())
		},
	}
}
