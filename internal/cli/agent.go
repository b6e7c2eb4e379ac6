package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/client/sshagent"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxSSHKeyBytes = 16 << 10

// agentFlags name the SSH agents. Only a key file without a private key makes a command contact them.
type agentFlags struct{ agentSockets []string }

func (f *agentFlags) addAgentFlag(command *cobra.Command) {
	command.PersistentFlags().StringArrayVar(&f.agentSockets, "agent", nil,
		"`socket` of the SSH agent, if one holds the key; repeatable ($SSH_AUTH_SOCK)")
}

func (f *agentFlags) listAgentSockets() ([]string, error) {
	if len(f.agentSockets) > 0 {
		return f.agentSockets, nil
	}
	if socket := os.Getenv("SSH_AUTH_SOCK"); socket != "" {
		return []string{socket}, nil
	}
	return nil, errors.New("this key needs an SSH agent; pass --agent, or set SSH_AUTH_SOCK")
}

// openSigner signs with key or, if that is nil, through the agents, of which one must hold publicKey now.
func (f *agentFlags) openSigner(ctx context.Context, publicKey protocol.PublicKey, key *protocol.PrivateKey) (client.Signer, error) {
	if key != nil {
		return client.NewKeySigner(key), nil
	}
	sockets, err := f.listAgentSockets()
	if err != nil {
		return nil, err
	}
	signer, err := sshagent.NewSigner(publicKey, sockets...)
	if err != nil {
		return nil, err
	}
	return signer, signer.CheckKey(ctx)
}

func readSSHPublicKey(path string) (protocol.PublicKey, error) {
	data, err := readTextFile(path, maxSSHKeyBytes)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	publicKey, err := sshagent.ParsePublicKey([]byte(data))
	if err != nil {
		return publicKey, fmt.Errorf("%s: %w", path, err)
	}
	return publicKey, nil
}

func newWalletAgentCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "add-to-agent [AGENT_WALLET]", Short: "Give the wallet's key to an SSH agent", Args: cobra.MaximumNArgs(1),
		Long: "Give the wallet's key to each SSH agent, and create AGENT_WALLET, a wallet file without the key that signs through them.\n" +
			"An agent forgets its keys when it stops, so keep --wallet, and repeat the command without AGENT_WALLET then.",
	}
	var lifetime time.Duration
	addDurationFlag(command, &lifetime, "lifetime", 0, "time after which the agent forgets the key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		sockets, err := flags.listAgentSockets()
		if err != nil {
			return err
		}
		wallet, err := flags.loadSecretWallet(command)
		if err != nil {
			return err
		}
		for _, socket := range sockets {
			if err := sshagent.AddKey(command.Context(), socket, wallet.Key, "nalora "+wallet.Address.String(), lifetime); err != nil {
				return err
			}
		}
		if wallet.Key = nil; len(arguments) > 0 {
			if err := walletfile.Create(arguments[0], wallet, ""); err != nil {
				return err
			}
		}
		return printWalletKey(command, wallet)
	}
	return command
}

// loadUnionKey returns a nil key for an OpenSSH .pub file.
func loadUnionKey(path string) (publicKey protocol.PublicKey, key *protocol.PrivateKey, err error) {
	if filepath.Ext(path) == ".pub" {
		publicKey, err = readSSHPublicKey(path)
	} else if key, err = keys.ReadFile(vfs.Default, path); err == nil {
		publicKey = key.PublicKey()
	}
	return publicKey, key, err
}

func newUnionPublicKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "public-key FILE", Short: "Print the public half of a union key file or of an OpenSSH .pub file", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKey, _, err := loadUnionKey(arguments[0])
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"public_key": publicKey}, "%s", publicKey)
		},
	}
}

// addApprovalFlags adds --key and --agent, and returns the function that adds that key's approval in place of an earlier one.
func addApprovalFlags(command *cobra.Command) func(approvals *[]protocol.Approval, content codec.Value) error {
	var agents agentFlags
	agents.addAgentFlag(command)
	keyPath := command.Flags().String("key", "", "the union key `file`, or the .pub file of a key in the SSH agent")
	requireFlags(command, "key")
	return func(approvals *[]protocol.Approval, content codec.Value) error {
		publicKey, key, err := loadUnionKey(*keyPath)
		if err != nil {
			return err
		}
		signer, err := agents.openSigner(command.Context(), publicKey, key)
		if err != nil {
			return err
		}
		signature, err := signer.Sign(command.Context(), codec.Encode(content))
		if err != nil {
			return err
		}
		*approvals = slices.DeleteFunc(*approvals, func(approval protocol.Approval) bool { return approval.Key == publicKey })
		*approvals = append(*approvals, protocol.Approval{Key: publicKey, Signature: signature})
		return nil
	}
}
