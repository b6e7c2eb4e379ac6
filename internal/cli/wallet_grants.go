package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/protocol"
)

// addGrantFlags adds --scope and --lifetime, and returns the function that validates them.
func addGrantFlags(command *cobra.Command, defaultLifetime, maxLifetime time.Duration) func() (protocol.Scope, time.Time, error) {
	scopeName := command.Flags().String("scope", "balance", "\"balance\", or \"history\" to include statements and the feed")
	var lifetime time.Duration
	addDurationFlag(command, &lifetime, "lifetime", defaultLifetime, "time until it expires")
	return func() (protocol.Scope, time.Time, error) {
		scope := map[string]protocol.Scope{"balance": protocol.ScopeBalance, "history": protocol.ScopeHistory}[*scopeName]
		if scope == 0 {
			return 0, time.Time{}, fmt.Errorf("--scope is %q, expected \"balance\" or \"history\"", *scopeName)
		}
		if lifetime > maxLifetime {
			return 0, time.Time{}, fmt.Errorf("--lifetime is %s, expected at most %s", lifetime, maxLifetime)
		}
		return scope, time.Now().Add(lifetime), nil
	}
}

func newWalletTokenCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Print a read token for the gateway API", Args: cobra.NoArgs}
	parseGrant := addGrantFlags(command, time.Hour, protocol.MaxTokenLifetime)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		scope, expiresAt, err := parseGrant()
		if err != nil {
			return err
		}
		token, err := run.account.SignToken(ctx, scope, expiresAt)
		if err != nil {
			return err
		}
		text, _ := token.MarshalText()
		return printResult(run.command, map[string]any{"token": token, "expires_at": token.ExpiresAt.Time()}, "%s", text)
	})
}

func newWalletDelegateCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "delegate PUBLIC_KEY",
		Short: "Let the holder of another key read this account",
		Args:  cobra.ExactArgs(1),
	}
	parseGrant := addGrantFlags(command, 30*24*time.Hour, protocol.MaxDelegationLifetime)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		var delegate protocol.PublicKey
		if err := parseText(&delegate, run.arguments[0]); err != nil {
			return fmt.Errorf("PUBLIC_KEY: %w", err)
		}
		scope, expiresAt, err := parseGrant()
		if err != nil {
			return err
		}
		delegation, err := run.account.SignDelegation(ctx, delegate, scope, expiresAt)
		if err != nil {
			return err
		}
		text, _ := delegation.MarshalText()
		return printResult(run.command, map[string]any{"delegation": delegation, "expires_at": delegation.ExpiresAt.Time()}, "%s", text)
	})
}
