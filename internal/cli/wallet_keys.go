package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

func printWalletKey(command *cobra.Command, wallet client.WalletKey) error {
	return printResult(command, map[string]any{"address": wallet.Address, "shard": wallet.Address.Shard, "public_key": wallet.Key.PublicKey()}, "%s", wallet.Address)
}

func newWalletNewCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "new", Short: "Create a wallet file and print its address", Args: cobra.NoArgs}
	shard := command.Flags().Uint16("shard", 0, "`index` of the shard of the account")
	address := command.Flags().String("address", "", "make a further key for this existing `address`, for rotate-key or as its recovery key")
	command.MarkFlagsMutuallyExclusive("shard", "address")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		wallet := client.WalletKey{Key: protocol.GeneratePrivateKey()}
		wallet.Address = protocol.NewAddress(protocol.ShardID(*shard), wallet.Key.PublicKey())
		if *address != "" {
			if wallet.Address, err = protocol.ParseAddress(*address); err != nil {
				return err
			}
		}
		// A key can be made offline, so the network is consulted only if it is available.
		if network, err := flags.loadNetwork(); err == nil && int(wallet.Address.Shard) >= len(network.Genesis.Shards) {
			return fmt.Errorf("%w %d: the network has %d shards", protocol.ErrUnknownShard, wallet.Address.Shard, len(network.Genesis.Shards))
		}
		if err := client.CreateWalletFile(flags.walletPath, wallet); err != nil {
			return err
		}
		return printWalletKey(command, wallet)
	}
	return command
}

func newWalletAddressCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use: "address", Short: "Print the wallet's address, and with --json its public key", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := client.LoadWalletFile(flags.walletPath)
			if err != nil {
				return err
			}
			return printWalletKey(command, wallet)
		},
	}
}

func newWalletRotateCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "rotate-key NEW_WALLET", Short: "Make the key in NEW_WALLET the key of this account", Args: cobra.ExactArgs(1),
		Long: "Create NEW_WALLET with 'nalora wallet new --address'. If the account has a recovery key, pass that as --wallet.\n" +
			"The recovery key stays unless --recovery-key is given. Rotation revokes the old key's tokens and delegations.",
	}
	recoveryKey := command.Flags().String("recovery-key", "", "public `key` that alone can rotate keys from now on, or \"none\"")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		next, err := client.LoadWalletFile(run.arguments[0])
		if err != nil {
			return err
		}
		if next.Address != run.account.GetAddress() {
			return fmt.Errorf("%s is for %s, expected %s; create it with 'nalora wallet new --address'", run.arguments[0], next.Address, run.account.GetAddress())
		}
		keys := protocol.AccountKeys{Key: next.Key.PublicKey()}
		switch *recoveryKey {
		case "none":
		case "":
			balance, err := run.account.GetBalance(ctx)
			if err != nil {
				return err
			}
			keys.RecoveryKey = balance.Account.RecoveryKey
		default:
			if err := keys.RecoveryKey.UnmarshalText([]byte(*recoveryKey)); err != nil {
				return fmt.Errorf("--recovery-key: %w", err)
			}
		}
		result, _ := run.account.ExecuteOperation(ctx, protocol.NewSetAccountKeysOperation(keys))
		return reportSettlement(run.command, result)
	})
}

// addGrantFlags adds --scope and --lifetime, and returns the function that validates them.
func addGrantFlags(command *cobra.Command, defaultLifetime, maxLifetime time.Duration) func() (protocol.Scope, time.Time, error) {
	scopeName := command.Flags().String("scope", "balance", "\"balance\", or \"history\" to include statements and the feed")
	lifetime := command.Flags().Duration("lifetime", defaultLifetime, "time until it expires")
	return func() (protocol.Scope, time.Time, error) {
		scope := map[string]protocol.Scope{"balance": protocol.ScopeBalance, "history": protocol.ScopeHistory}[*scopeName]
		if scope == 0 {
			return 0, time.Time{}, fmt.Errorf("--scope is %q, expected \"balance\" or \"history\"", *scopeName)
		}
		if *lifetime <= 0 || *lifetime > maxLifetime {
			return 0, time.Time{}, fmt.Errorf("--lifetime is %s, expected more than 0 and at most %s", *lifetime, maxLifetime)
		}
		return scope, time.Now().Add(*lifetime), nil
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
	command := &cobra.Command{Use: "delegate PUBLIC_KEY", Short: "Let the holder of another key read this account", Args: cobra.ExactArgs(1)}
	parseGrant := addGrantFlags(command, 30*24*time.Hour, protocol.MaxDelegationLifetime)
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		var delegate protocol.PublicKey
		if err := delegate.UnmarshalText([]byte(run.arguments[0])); err != nil {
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
