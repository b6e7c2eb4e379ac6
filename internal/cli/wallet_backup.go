package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/blinklabs-io/go-bip39"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// phraseWordCount BIP-39 words encode the 32-byte seed of a key.
	phraseWordCount = 24
	maxPhraseBytes  = 4096
)

func newWalletBackupCommand(flags *walletFlags) *cobra.Command {
	return &cobra.Command{
		Use: "backup", Short: "Print the 24 secret words that restore the wallet", Args: cobra.NoArgs,
		Long: "'nalora wallet restore' and the wallet page read them. Anyone who has them can pay from the account.",
		RunE: func(command *cobra.Command, _ []string) error {
			wallet, err := flags.loadSecretWallet(command)
			if err != nil {
				return err
			}
			seed := wallet.Key.Seed()
			phrase, err := bip39.NewMnemonic(seed[:])
			if err != nil {
				return err
			}
			command.PrintErrf("Keep these words private, and write the address down with them: %s\n", wallet.Address)
			return printResult(command, map[string]any{"address": wallet.Address, "phrase": phrase}, "%s", phrase)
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
		phrase, err := readPhrase(command)
		if err != nil {
			return fmt.Errorf("read the recovery words: %w", err)
		}
		key, err := parsePhrase(phrase)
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
func readPhrase(command *cobra.Command) (phrase string, err error) {
	if !isInputTerminal() {
		data, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxPhraseBytes))
		return string(data), err
	}
	for wordCount := 0; wordCount < phraseWordCount; wordCount = len(splitPhrase(phrase)) {
		line, err := promptSecret(command, fmt.Sprintf("Recovery words %d to %d", wordCount+1, phraseWordCount))
		if err != nil || line == "" {
			return phrase, err
		}
		phrase += " " + line
	}
	return phrase, nil
}

// splitPhrase accepts capitals, numbering and any separators.
func splitPhrase(phrase string) []string {
	phrase = strings.ReplaceAll(phrase, "\x00", "") // Windows PowerShell saves text as UTF-16.
	return strings.FieldsFunc(strings.ToLower(phrase), func(character rune) bool { return !unicode.IsLetter(character) })
}

// parsePhrase quotes no word in its errors.
func parsePhrase(phrase string) (*protocol.PrivateKey, error) {
	words := splitPhrase(phrase)
	if len(words) != phraseWordCount {
		return nil, fmt.Errorf("the recovery phrase has %s, expected %d", formatCount(len(words), "word"), phraseWordCount)
	}
	for index, word := range words {
		if _, isKnown := bip39.GetWordIndex(word); !isKnown {
			return nil, fmt.Errorf("word %d of the recovery phrase is not in the BIP-39 word list; check its spelling", index+1)
		}
	}
	seed, err := bip39.EntropyFromMnemonic(strings.Join(words, " "))
	if err != nil {
		return nil, errors.New("the checksum of the recovery phrase does not match: a word is wrong, or the order is")
	}
	return protocol.NewPrivateKey([32]byte(seed)), nil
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
