// Package cli implements the commands of the nalora program.
//
// Each command has its own file, with a constructor that NewRootCommand calls. A command prints its
// result with printResult, so that --json applies to it.
package cli

import (
	"context"
	"encoding"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// NewRootCommand returns the nalora command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "nalora", Short: "A sharded, stake-weighted payment ledger"}
	root.PersistentFlags().Bool(jsonFlag, false, "print results and errors as JSON")
	root.AddCommand(
		newWalletCommand(),
		newPayCommand(),
		newStatementCommand(),
		newProxyCommand(),
		newGenesisCommand(),
		newDevnetCommand(),
		NewNodeCommand(),
		NewGatewayCommand(),
		newValidatorCommand(),
		newUnionCommand(),
		newAuditCommand(),
		newVersionCommand(),
	)
	return root
}

// Execute runs root until it returns, and returns the exit code. SIGINT and SIGTERM cancel the
// command's context; a second signal ends the process at once.
func Execute(root *cobra.Command) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if isJSON(command) {
		_ = writeJSON(root.ErrOrStderr(), map[string]string{"error": err.Error()})
	} else {
		root.PrintErrf("%s: %v\n", root.Name(), err)
	}
	return 1
}

// isJSON reports whether the user passed --json.
func isJSON(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(jsonFlag)
	return isSet
}

// printResult writes result to standard output as one line of JSON under --json, and otherwise the
// formatted text and a newline.
func printResult(command *cobra.Command, result any, format string, arguments ...any) error {
	if isJSON(command) {
		return writeJSON(command.OutOrStdout(), result)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addTextFlag adds a flag without a default value that parses into target.
func addTextFlag(command *cobra.Command, name string, target encoding.TextUnmarshaler, usage string) {
	command.Flags().Func(name, usage, func(text string) error { return target.UnmarshalText([]byte(text)) })
}

// newCommandGroup returns a command that only holds subcommands, and refuses an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}
