package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const defaultWalletTimeout = 30 * time.Second

// walletFlags are the flags of every command that uses a wallet file and a network.
type walletFlags struct {
	networkPath, walletPath string
	delegation              string
	isStrict                bool
}

func (f *walletFlags) addFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&f.networkPath, "network", cmp.Or(os.Getenv("NALORA_NETWORK"), "network.toml"), "`file` that lists the genesis and the gateways ($NALORA_NETWORK)")
	flags.StringVar(&f.walletPath, "wallet", cmp.Or(os.Getenv("NALORA_WALLET"), "wallet.key"), "`file` with the address and its key ($NALORA_WALLET)")
	flags.StringVar(&f.delegation, "delegation", "", "read the account that signed this `text` of 'nalora wallet delegate' for the wallet's key")
	flags.BoolVar(&f.isStrict, "strict", false, "verify every stake document instead of hops")
}

// getStateDirectory returns the directory of the wallet's checkpoints and nonce counter.
func (f *walletFlags) getStateDirectory() string { return f.walletPath + ".state" }

func (f *walletFlags) loadNetwork() (*client.Network, error) {
	network, err := client.LoadNetwork(f.networkPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass --network with the network.toml that 'nalora devnet' prints", err)
	}
	return network, err
}

// openAccount performs no network I/O. The caller closes the client.
func (f *walletFlags) openAccount() (*client.Client, *client.Account, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return nil, nil, err
	}
	wallet, err := client.LoadWalletFile(f.walletPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%w; pass --wallet, or run 'nalora wallet new'", err)
	} else if err != nil {
		return nil, nil, err
	}
	config := client.AccountConfig{
		Address: wallet.Address, Signer: client.NewKeySigner(wallet.Key),
		Nonces: client.NewFileAllocator(f.getStateDirectory(), network.ID, wallet.Address),
	}
	if f.delegation != "" {
		config.Delegation = &protocol.Delegation{}
		if err := config.Delegation.UnmarshalText([]byte(f.delegation)); err != nil {
			return nil, nil, fmt.Errorf("--delegation: %w", err)
		}
		config.Address = config.Delegation.Address
	}
	options := client.Options{Checkpoints: client.NewFileStore(f.getStateDirectory())}
	if f.isStrict {
		options.Mode = protocol.ChainStrict
	}
	connected, err := client.New(network, options)
	if err != nil {
		return nil, nil, err
	}
	return connected, connected.OpenAccount(config), nil
}

// walletRun is the environment of one wallet command.
type walletRun struct {
	command   *cobra.Command
	arguments []string
	client    *client.Client
	account   *client.Account
}

// setWalletAction makes command open the wallet and call runAction within --timeout.
func (f *walletFlags) setWalletAction(command *cobra.Command, runAction func(context.Context, walletRun) error) *cobra.Command {
	timeout := command.Flags().Duration("timeout", defaultWalletTimeout, "how long to wait for the network")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		connected, account, err := f.openAccount()
		if err != nil {
			return err
		}
		defer connected.Close()
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout of %s passed", *timeout))
		defer cancel()
		return runAction(ctx, walletRun{command, arguments, connected, account})
	}
	return command
}

func newWalletCommand() *cobra.Command {
	flags := &walletFlags{}
	command := newCommandGroup("wallet", "Create a wallet, send payments and read verified balances",
		newWalletNewCommand(flags), newWalletAddressCommand(flags), newWalletRotateCommand(flags),
		newWalletBalanceCommand(flags), newWalletSendCommand(flags), newWalletStatusCommand(flags), newWalletFundCommand(flags),
		newWalletSignCommand(flags), newWalletTokenCommand(flags), newWalletDelegateCommand(flags))
	command.Long = "Every result is verified against the signatures of the shard's committee. Amounts are in minor units.\n" +
		"The directory WALLET.state holds the wallet's checkpoints and its nonce counter."
	flags.addFlags(command)
	return command
}
