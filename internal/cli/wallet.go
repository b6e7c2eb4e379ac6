package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const defaultWalletTimeout = 30 * time.Second

// walletFlags are the flags of every command that uses a wallet file and a network.
type walletFlags struct {
	networkFlags
	agentFlags
	passphraseFlags
	walletPath, stateDirectory string
	delegation                 string
}

func (f *walletFlags) addFlags(command *cobra.Command) {
	f.networkFlags.addFlags(command)
	f.addAgentFlag(command)
	f.addPassphraseFlag(command)
	flags := command.PersistentFlags()
	flags.StringVar(&f.walletPath, "wallet", cmp.Or(os.Getenv("NALORA_WALLET"), "wallet.key"),
		"`file` with the address and its key ($NALORA_WALLET)")
	flags.StringVar(&f.stateDirectory, "state", os.Getenv("NALORA_STATE"),
		"`directory` of the account's checkpoints and caches "+
			"($NALORA_STATE, or ADDRESS.state beside the wallet file)")
	flags.StringVar(&f.delegation, "delegation", "",
		"read the account that signed this `text` of 'nalora wallet delegate' for the wallet's key")
}

// getStateDirectory names the default after the address, so that it outlasts a key rotation and a renamed wallet file.
func (f *walletFlags) getStateDirectory(walletPath string, address protocol.Address) string {
	return cmp.Or(f.stateDirectory, filepath.Join(filepath.Dir(walletPath), address.String()+".state"))
}

func (f *walletFlags) loadWalletKey(command *cobra.Command) (walletfile.Wallet, error) {
	key, err := f.loadWalletFile(command, f.walletPath)
	pathErr, isPathErr := errors.AsType[*fs.PathError](err)
	if isPathErr && pathErr.Path == f.walletPath && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass --wallet, or run 'nalora wallet new'", err)
	}
	return key, err
}

// openedWallet is an account with its client.
type openedWallet struct {
	client         *client.Client
	account        *client.Account
	publicKey      protocol.PublicKey // Of the wallet file.
	signer         client.Signer
	stateDirectory string
}

// openWallet performs no network I/O. The caller closes the client.
func (f *walletFlags) openWallet(command *cobra.Command) (*openedWallet, error) {
	return f.openWalletWithTimeout(command, func() (context.Context, context.CancelFunc) { return context.WithCancel(command.Context()) })
}

// openWalletWithin is openWalletWithTimeout for a command that has no overall timeout.
func (f *walletFlags) openWalletWithin(command *cobra.Command, timeout time.Duration) (*openedWallet, error) {
	return f.openWalletWithTimeout(command, func() (context.Context, context.CancelFunc) {
		return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("no response from the SSH agent within %s", timeout))
	})
}

// openWalletWithTimeout is openWallet with a bound on the request to an SSH agent.
func (f *walletFlags) openWalletWithTimeout(
	command *cobra.Command, startTimeout func() (context.Context, context.CancelFunc),
) (*openedWallet, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return nil, err
	}
	key, err := f.loadWalletKey(command)
	if err != nil {
		return nil, err
	}
	wallet := &openedWallet{publicKey: key.PublicKey, stateDirectory: f.getStateDirectory(f.walletPath, key.Address)}
	ctx, cancel := startTimeout()
	defer cancel()
	if wallet.signer, err = f.openSigner(ctx, key.PublicKey, key.Key); err != nil {
		return nil, err
	}
	config := client.AccountConfig{Address: key.Address, Signer: wallet.signer}
	if f.delegation != "" {
		config.Delegation = &protocol.Delegation{}
		if err := config.Delegation.UnmarshalText([]byte(f.delegation)); err != nil {
			return nil, fmt.Errorf("--delegation: %w", err)
		}
		if delegate := config.Delegation.Delegate; delegate != wallet.publicKey {
			return nil, fmt.Errorf("--delegation is for the key %s, but %s holds %s", delegate, f.walletPath, wallet.publicKey)
		}
		config.Address = config.Delegation.Address
	}
	if wallet.client, err = f.newClient(network, client.Options{Checkpoints: client.NewFileStore(wallet.stateDirectory)}); err != nil {
		return nil, err
	}
	wallet.account = wallet.client.OpenAccount(config)
	return wallet, nil
}

// getCommandDirectory returns the path of the state of one command for this network and account.
func (w *openedWallet) getCommandDirectory(commandName string) string {
	return filepath.Join(w.stateDirectory, fmt.Sprintf("%s-%s.%s", w.client.GetNetwork().ID, w.account.GetAddress(), commandName))
}

// readCurrency returns the zero currency if it cannot be read, so that a result is then shown in minor units.
func (w *openedWallet) readCurrency(ctx context.Context) protocol.Currency {
	tariff, _ := w.client.GetTariff(ctx, w.account.GetAddress().Shard)
	return tariff.Currency
}

// lockCommandDirectory creates and locks the state of one command for this network and account.
func (w *openedWallet) lockCommandDirectory(commandName string) (directory string, lock io.Closer, err error) {
	directory = w.getCommandDirectory(commandName)
	if err := store.MakeDirectory(vfs.Default, directory); err != nil {
		return "", nil, err
	}
	directoryLock := store.NewDirectoryLock(directory)
	if isLocked, err := directoryLock.TryLock(); err != nil {
		return "", nil, fmt.Errorf("lock %s: %w", directory, err)
	} else if !isLocked {
		return "", nil, fmt.Errorf("another 'nalora %s' is running for the account %s", commandName, w.account.GetAddress())
	}
	return directory, directoryLock, nil
}

// walletRun is the environment of one wallet command.
type walletRun struct {
	*openedWallet
	command   *cobra.Command
	arguments []string
	// startTimeout starts another --timeout, for the work that follows a prompt.
	startTimeout func() (context.Context, context.CancelFunc)
}

// setWalletAction makes command open the wallet and call runAction within --timeout.
func (f *walletFlags) setWalletAction(command *cobra.Command, runAction func(context.Context, walletRun) error) *cobra.Command {
	startTimeout := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		wallet, err := f.openWalletWithTimeout(command, startTimeout)
		if err != nil {
			return err
		}
		defer wallet.client.Close()
		ctx, cancel := startTimeout()
		defer cancel()
		return runAction(ctx, walletRun{openedWallet: wallet, command: command, arguments: arguments, startTimeout: startTimeout})
	}
	return command
}

func newWalletCommand() *cobra.Command {
	flags := &walletFlags{}
	command := newCommandGroup("wallet", "Create a wallet, send payments and read verified balances",
		newWalletNewCommand(flags), newWalletAddressCommand(flags), newWalletRotateCommand(flags),
		newWalletBackupCommand(flags), newWalletRestoreCommand(flags), newWalletEncryptCommand(flags), newWalletAgentCommand(flags),
		newWalletBalanceCommand(flags), newWalletSendCommand(flags), newWalletStatusCommand(flags), newWalletFundCommand(flags),
		newWalletRequestCommand(flags), newWalletRequestStatusCommand(flags), newWalletPayRequestCommand(flags),
		newWalletRefundCommand(flags), newWalletRefundsCommand(flags),
		newWalletAuthorizeCommand(flags), newWalletAuthorizationsCommand(flags), newWalletCaptureCommand(flags),
		newWalletReleaseCommand(flags),
		newWalletCancelCommand(flags), newWalletUpgradeCommand(flags), newWalletSignCommand(flags),
		newWalletTokenCommand(flags), newWalletDelegateCommand(flags), newWalletHashKeyCommand(flags))
	command.Long = command.Short +
		".\n\nEvery result is verified against the signatures of the shard's committee. Arguments and JSON count minor units."
	flags.addFlags(command)
	return command
}
