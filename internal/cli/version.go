package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/protocol"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this build and the newest protocol version that it supports", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := node.GetRelease()
			return printResult(command, map[string]any{"version": version, "protocol_version": protocol.Version, "go": runtime.Version()},
				"nalora %s, protocol version %d, %s", version, protocol.Version, runtime.Version())
		},
	}
}
