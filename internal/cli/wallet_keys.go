package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/protocol"
)

func printWalletKey(command *cobra.Command, wallet walletfile.Wallet) error {
	return printResult(command, map[string]any{
		"address":    wallet.Address,
		"shard":      wallet.Address.Shard,
		"public_key": wallet.PublicKey,
	}, "%s", wallet.Address)
}

func newWalletNewCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "new", Short: "Create a wallet file and print its address", Args: cobra.NoArgs}
	shard := command.Flags().Uint16("shard", 0, "`index` of the shard of the account")
	address := command.Flags().String("address", "",
		"make a further key for this existing `address`, for rotate-key, as its recovery key or for its quorum")
	command.MarkFlagsMutuallyExclusive("shard", "address")
	createFile := flags.addEncryptFlag(command)
	sshKeyPath := command.Flags().String("ssh-key", "", "use the key that an SSH agent holds, and whose public half is in this .pub `file`")
	command.MarkFlagsMutuallyExclusive("ssh-key", "encrypt")
	command.RunE = func(*cobra.Command, []string) (err error) {
		var wallet walletfile.Wallet
		if *sshKeyPath == "" {
			wallet = walletfile.New(protocol.Address{}, protocol.GeneratePrivateKey())
		} else if wallet.PublicKey, err = readSSHPublicKey(*sshKeyPath); err != nil {
			return err
		}
		wallet.Address = protocol.NewAddress(protocol.ShardID(*shard), wallet.PublicKey)
		if *address != "" {
			if wallet.Address, err = protocol.ParseAddress(*address); err != nil {
				return err
			}
		}
		// A key can be made offline, so the network is consulted only if it is available.
		if network, err := flags.loadNetwork(); err == nil {
			if err := wallet.Address.Shard.Validate(len(network.Genesis.Shards)); err != nil {
				return err
			}
		}
		return createFile(wallet)
	}
	return command
}

func newWalletAddressCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use: "address", Short: "Print the wallet's address, and with --json its public key", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := flags.loadWalletKey(command)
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
		next, err := flags.loadWalletFile(run.command, run.arguments[0])
		if err == nil {
			_, err = flags.openSigner(ctx, next.PublicKey, next.Key) // A key that no agent holds would lock the account.
		}
		if err != nil {
			return err
		}
		if next.Address != run.account.GetAddress() {
			return fmt.Errorf("%s is for %s, expected %s; create it with 'nalora wallet new --address'",
				run.arguments[0], next.Address, run.account.GetAddress())
		}
		current, err := run.account.GetBalance(ctx)
		if err != nil {
			return err
		}
		if current.Account.Controls.HasQuorum() {
			return errors.New("the account has a quorum, so a change of its keys takes 'nalora order propose'")
		}
		keys := protocol.AccountKeys{Key: next.PublicKey, RecoveryKey: current.Account.RecoveryKey}
		if keys.RecoveryKey != (protocol.PublicKey{}) && keys.RecoveryKey != run.publicKey {
			return fmt.Errorf("only the account's recovery key %s can rotate its keys; pass that key's file as --wallet", keys.RecoveryKey)
		}
		if *recoveryKey == "none" {
			keys.RecoveryKey = protocol.PublicKey{}
		} else if *recoveryKey != "" {
			if err := keys.RecoveryKey.UnmarshalText([]byte(*recoveryKey)); err != nil {
				return fmt.Errorf("--recovery-key: %w", err)
			}
		}
		nextStep := fmt.Sprintf("Pay with --wallet %s from now on.", run.arguments[0])
		return executeOperation(ctx, run, protocol.NewSetAccountKeysOperation(keys), nextStep)
	})
}
