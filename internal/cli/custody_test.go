package cli_test

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/client/sshagent"
	"github.com/nalora/nalora/internal/testnet/agenttest"
	"github.com/nalora/nalora/protocol"
)

// checkAgentCommands pays and approves with the key of id.pub, which the agent at socket holds, and with the devnet's key.
func checkAgentCommands(t *testing.T, user *terminal, socket string) {
	user.startDevnet("--shards", "1", "--gateways", "1")
	firm := user.runJSON("wallet", "new", "--ssh-key", "id.pub", "--wallet", "firm.key")
	payee := user.createWallet("payee.key", "0")
	user.runCommand("wallet", "add-to-agent", "faucet.key", "--agent", socket, "--lifetime", "1h")
	for _, name := range []string{"firm.key", "faucet.key"} {
		content, err := os.ReadFile(user.joinPath(name))
		require.NoError(t, err)
		require.NotContains(t, string(content), "seed")
	}
	user.requireFailure("pass --agent", "wallet", "send", payee, "1", "--wallet", "faucet.key")
	user.requireFailure("lacks the key", "wallet", "send", payee, "1", "--wallet", "faucet.key", "--agent", agenttest.Start(t).Socket)
	user.requireFailure("has no private key", "wallet", "backup", "--wallet", "firm.key")
	user.runCommand("wallet", "send", firm["address"].(string), "1000", "--wallet", "faucet.key", "--agent", socket)

	user.environment = append(user.environment, "SSH_AUTH_SOCK="+socket)
	user.writeFile("payroll.csv", fmt.Sprintf("recipient,amount,reference\n%s,20,a\n%[1]s,30,b\n", payee))
	user.runCommand("pay", "payroll.csv", "--total", "50", "--yes", "--wallet", "firm.key")
	stoppedAgent, err := net.Listen("unix", filepath.Join(filepath.Dir(socket), "stopped"))
	require.NoError(t, err)
	defer stoppedAgent.Close()
	for _, command := range [][]string{{"pay", "payroll.csv"}, {"proxy"}} {
		command = append(command, "--wallet", "firm.key", "--agent", stoppedAgent.Addr().String(), "--timeout", "100ms")
		user.requireFailure("no response from the SSH agent within 100ms", command...)
	}
	proxy := user.startProxy("--wallet", user.joinPath("firm.key"))
	payment := fmt.Sprintf(`{"recipient":%q,"amount":"5"}`, payee)
	require.Equal(t, "settled", proxy.sendRequest(t, "/v1/payments", "first", payment)["status"])
	require.Equal(t, "55", user.readBalance("payee.key"))

	writeSSHPublicKey(user, "absent.pub", protocol.NewPrivateKey([32]byte{2}))
	user.runCommand("wallet", "new", "--ssh-key", "absent.pub", "--address", firm["address"].(string), "--wallet", "absent.key")
	user.requireFailure("lacks the key", "wallet", "rotate-key", "absent.key", "--wallet", "firm.key")

	require.Equal(t, firm["public_key"], user.runJSON("union", "public-key", "id.pub")["public_key"])
	user.runCommand("union", "propose", "fee.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1",
		"--fee", "1", "--epoch-duration", "1h")
	user.runCommand("union", "approve", "fee.json", "--key", "id.pub")
	user.runCommand("union", "approve", "fee.json", "--key", "id.pub")
	approvals := user.runJSON("union", "show", "fee.json")["approvals"].([]any) // It verifies them.
	require.Len(t, approvals, 1)
	require.Subset(t, approvals[0], map[string]any{"key": firm["public_key"]})
}

func writeSSHPublicKey(user *terminal, name string, key *protocol.PrivateKey) {
	publicKey := key.PublicKey()
	sshKey, err := ssh.NewPublicKey(ed25519.PublicKey(publicKey[:]))
	require.NoError(user.t, err)
	user.writeFile(name, string(ssh.MarshalAuthorizedKey(sshKey)))
}

func TestCommandsSignThroughAgent(t *testing.T) {
	user, socket, key := newTerminal(t), agenttest.Start(t).Socket, protocol.NewPrivateKey([32]byte{1})
	require.NoError(t, sshagent.AddKey(t.Context(), socket, key, "", 0))
	writeSSHPublicKey(user, "id.pub", key)
	checkAgentCommands(t, user, socket)
	_, err := client.LoadWalletFile(user.joinPath("firm.key"))
	require.ErrorContains(t, err, "an SSH agent holds its key")
	user.requireFailure("expected an OpenSSH public key", "wallet", "new", "--ssh-key", "payee.key", "--wallet", "other.key")
}

func TestEncryptedWallet(t *testing.T) {
	user := newTerminal(t)
	user.writeFile("first.txt", "first passphrase\n")
	user.writeFile("first-windows.txt", "\ufefffirst passphrase\r\n")
	user.writeFile("second.txt", "second passphrase")
	user.writeFile("short.txt", "short\n")
	user.writeFile("lines.txt", "first passphrase\nsecond line\n")
	user.createWallet("plain.key", "0")
	phrase := user.runCommand("wallet", "backup", "--wallet", "plain.key")
	require.NoError(t, os.Symlink("plain.key", user.joinPath("wallet.key")))

	user.requireFailure("at least 12 characters", "wallet", "encrypt", "--passphrase-file", "short.txt")
	user.requireFailure("expected one line", "wallet", "encrypt", "--passphrase-file", "lines.txt")
	user.runCommand("wallet", "encrypt", "--passphrase-file", "first.txt")
	_, err := client.LoadWalletFile(user.joinPath("plain.key"))
	require.ErrorContains(t, err, "is encrypted")
	user.requireFailure("pass the passphrase with --passphrase-file", "wallet", "backup")
	user.runCommand("wallet", "encrypt", "--passphrase-file", "first-windows.txt", "--new-passphrase-file", "second.txt")
	user.requireFailure("the passphrase is wrong", "wallet", "backup", "--passphrase-file", "first.txt")
	require.Equal(t, phrase, user.runCommand("wallet", "backup", "--passphrase-file", "second.txt"))
	require.NoError(t, os.Chmod(user.joinPath("second.txt"), 0o644))
	user.requireFailure("mode 0640", "wallet", "backup", "--passphrase-file", "second.txt")

	user.requireFailure("--passphrase-file", "wallet", "new", "--encrypt", "--wallet", "new.key")
	require.NoFileExists(t, user.joinPath("new.key"))
	address := user.runJSON("wallet", "new", "--wallet", "new.key", "--passphrase-file", "first.txt")["address"]
	promptCount := 0
	wallet, err := client.LoadEncryptedWalletFile(user.joinPath("new.key"), func() (string, error) {
		promptCount++
		return "first passphrase", nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, promptCount)
	require.Equal(t, address, wallet.Address.String())

	encrypted, err := os.ReadFile(user.joinPath("new.key"))
	require.NoError(t, err)
	user.writeFile("new.key", string(encrypted[:len(encrypted)-50]))
	user.requireFailure("damaged", "wallet", "address", "--wallet", "new.key", "--passphrase-file", "first.txt")
}
