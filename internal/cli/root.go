// Package cli implements the commands of the nalora program.
//
// Each command has its own file, with a constructor that NewRootCommand calls. A command prints its
// result with printResult, so that --json applies to it.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/node"
)

const (
	jsonFlag = "json"
	// maxSuggestionDistance is the edit distance within which a mistyped command gets a suggestion.
	maxSuggestionDistance = 2
)

// NewRootCommand returns the nalora command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := newCommandGroup("nalora", "A sharded, stake-weighted payment ledger", newDevnetCommand(), newVersionCommand())
	root.Version = node.GetRelease()
	root.Example = "  nalora devnet    # starts a local network, and prints the commands to try next"
	root.PersistentFlags().Bool(jsonFlag, false, "print results and errors as JSON")
	addHelpSection(root, "Commands for accounts:", newWalletCommand(), newPayCommand(), newOrderCommand(),
		newStatementCommand(), newProofCommand(), newProxyCommand(), newStatusCommand())
	addHelpSection(root, "Commands for operators:",
		newGenesisCommand(), NewNodeCommand(), NewGatewayCommand(), newValidatorCommand(), newUnionCommand(), newAuditCommand(),
		newRestoreCommand())
	return root
}

func addHelpSection(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		parent.AddCommand(command)
	}
}

// Execute runs root until it returns, and returns the exit code. SIGINT and SIGTERM cancel the
// command's context; a second signal ends the process at once.
func Execute(root *cobra.Command) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)
	// A command outlives the reader of its output: a node keeps voting, and a payout finishes. Child processes do not inherit this.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	addUsageToArgumentErrors(root)
	makeIntegerFlagsDecimal(root)
	refuseEmptyFlags(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	err = explainRevertedState(err)
	// Parsing stops at an invalid flag, which can precede --json.
	if isJSON(command) || slices.Contains(os.Args[1:], "--"+jsonFlag) {
		_ = writeJSON(root.ErrOrStderr(), map[string]string{"error": err.Error()})
	} else {
		root.PrintErrf("%s: %v\n", root.Name(), err)
	}
	return 1
}

// addUsageToArgumentErrors applies to command and all its descendants.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validateArguments := command.Args; validateArguments != nil && command.HasParent() && !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if validateArguments(command, arguments) != nil {
				return fmt.Errorf("got %s, expected '%s'", formatCount(len(arguments), "argument"), command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// newCommandGroup returns a command that only holds subcommands, and refuses an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.ArbitraryArgs, SuggestionsMinimumDistance: maxSuggestionDistance,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %q; did you mean '%s %s'?",
					arguments[0], command.CommandPath(), strings.Join(suggestions, "' or '"))
			}
			return fmt.Errorf("unknown command %q; see '%s --help'", arguments[0], command.CommandPath())
		},
	}
	group.AddCommand(subcommands...)
	return group
}
