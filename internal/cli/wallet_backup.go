package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/phrase"
	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const maxPhraseBytes = 4096

func newWalletBackupCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use: "backup", Short: "Print the 24 secret words that restore the wallet", Args: cobra.NoArgs,
		Long: "'nalora wallet restore' and the wallet page read them. Anyone who has them can pay from the account.",
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := flags.loadSecretWallet(command)
			if err != nil {
				return err
			}
			words, err := phrase.Format(wallet.Key)
			if err != nil {
				return err
			}
			command.PrintErrf("Keep these words private, and write the address down with them: %s\n", wallet.Address)
			return printResult(command, map[string]any{"address": wallet.Address, "phrase": words}, "%s", words)
		},
	}
}

func newWalletRestoreCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "restore", Short: "Create a wallet file from 24 recovery words, and print its address", Args: cobra.NoArgs,
		Long: "Read the words of 'nalora wallet backup' or of the wallet page from standard input, and find their account on the network.",
	}
	address := command.Flags().String("address", "", "the account's `address`, which is needed offline, before its first credit, "+
		"and after rotate-key")
	startTimeout, createFile := addTimeoutFlag(command), flags.addEncryptFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		words, err := readPhrase(command)
		if err != nil {
			return fmt.Errorf("read the recovery words: %w", err)
		}
		key, err := phrase.Parse(words)
		if err != nil {
			return err
		}
		ctx, cancel := startTimeout()
		defer cancel()
		account, err := flags.locateAccount(ctx, key, *address)
		if err != nil {
			return err
		}
		return createFile(walletfile.New(account, key))
	}
	return command
}

// readPhrase reads a terminal without echo, until it has enough words or an empty line.
func readPhrase(command *cobra.Command) (words string, err error) {
	if !isInputTerminal() {
		data, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxPhraseBytes))
		return string(data), err
	}
	for wordCount := 0; wordCount < phrase.WordCount; wordCount = len(phrase.Split(words)) {
		line, err := promptSecret(command, fmt.Sprintf("Recovery words %d to %d", wordCount+1, phrase.WordCount))
		if err != nil || line == "" {
			return words, err
		}
		words += " " + line
	}
	return words, nil
}

// locateAccount returns the address in addressText if key belongs to it. If addressText is empty, it returns the only
// existing account whose first key is key.
func (f *walletFlags) locateAccount(ctx context.Context, key *protocol.PrivateKey, addressText string) (protocol.Address, error) {
	var candidates []protocol.Address
	if addressText != "" {
		address, err := protocol.ParseAddress(addressText)
		if err != nil || address == protocol.NewAddress(address.Shard, key.PublicKey()) {
			return address, err
		}
		candidates = append(candidates, address)
	}
	network, err := f.loadNetwork()
	if err != nil {
		return protocol.Address{}, err
	}
	if addressText == "" {
		for shard := range network.Genesis.Shards {
			candidates = append(candidates, protocol.NewAddress(protocol.ShardID(shard), key.PublicKey()))
		}
	}
	switch accounts, err := f.listReadableAccounts(ctx, network, key, candidates); {
	case len(accounts) == 1:
		return accounts[0], nil
	case addressText != "":
		return protocol.Address{}, errors.Join(fmt.Errorf("the network does not confirm that the words are a key of %s", addressText), err)
	case err != nil:
		return protocol.Address{}, fmt.Errorf("find the account, or pass --address: %w", err)
	case len(accounts) == 0:
		return protocol.Address{}, errors.New("no account with these words has received money on this network; pass --address")
	default:
		return protocol.Address{}, fmt.Errorf("the words have several accounts; pass --address with one of %s", formatList("%s", accounts))
	}
}

// listReadableAccounts returns those of addresses that exist. It fails unless key can read all of them.
func (f *walletFlags) listReadableAccounts(
	ctx context.Context, network *client.Network, key *protocol.PrivateKey, addresses []protocol.Address,
) ([]protocol.Address, error) {
	connection, err := f.newClient(network, client.Options{})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	var group errgroup.Group
	existing := make([]protocol.Address, len(addresses))
	for index, address := range addresses {
		group.Go(func() error {
			balance, err := connection.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)}).GetBalance(ctx)
			if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
				balance, err = stale.Balance, nil
			}
			if err == nil && balance.Exists {
				existing[index] = address
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(existing, func(address protocol.Address) bool { return address == protocol.Address{} }), nil
}
