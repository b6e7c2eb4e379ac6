package cli_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli"
)

// programVariable makes the test binary act as the nalora program, also in a devnet's child processes.
const programVariable = "NALORA_TEST_PROGRAM"

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		os.Exit(cli.Execute(cli.NewRootCommand()))
	}
	os.Exit(m.Run())
}

// terminal runs nalora commands as a user would: each in its own process, in one working directory.
type terminal struct {
	t           testing.TB
	directory   string
	environment []string
	program     string // Unless empty, the path of another build of nalora.
}

func newTerminal(t testing.TB) *terminal { return &terminal{t: t, directory: t.TempDir()} }

func (s *terminal) joinPath(elements ...string) string {
	return filepath.Join(append([]string{s.directory}, elements...)...)
}

func (s *terminal) writeFile(name, content string) {
	require.NoError(s.t, os.WriteFile(s.joinPath(name), []byte(content), 0o600))
}

func (s *terminal) buildCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(s.t, err)
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*waitTimeout)
	s.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, cmp.Or(s.program, executable), arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Dir = s.directory
	command.Env = append(append(os.Environ(), programVariable+"=1", "SSH_AUTH_SOCK=", "NALORA_ENCRYPT=false"), s.environment...)
	return command
}

func (s *terminal) tryCommand(arguments ...string) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	command := s.buildCommand(arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

// runCommand requires success and returns standard output.
func (s *terminal) runCommand(arguments ...string) string {
	s.t.Helper()
	stdout, stderr, err := s.tryCommand(arguments...)
	require.NoError(s.t, err, "%v: %s%s", arguments, stdout, stderr)
	return stdout
}

func (s *terminal) runJSON(arguments ...string) (result map[string]any) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(append(arguments, "--json")...)), &result))
	return result
}

// requireFailure requires exit code 1 with expected on standard error.
func (s *terminal) requireFailure(expected string, arguments ...string) {
	s.t.Helper()
	_, stderr, err := s.tryCommand(arguments...)
	require.EqualError(s.t, err, "exit status 1", "%v: %s", arguments, stderr)
	require.Contains(s.t, stderr, expected)
}

// startCommand runs a command until the test ends, and decodes its first line into result unless that is nil.
func (s *terminal) startCommand(result any, arguments ...string) *exec.Cmd {
	s.t.Helper()
	var stderr bytes.Buffer
	command := s.buildCommand(append(arguments, "--json")...)
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		_ = command.Wait()
		if s.t.Failed() {
			s.t.Logf("%v: %s", arguments, stderr.String())
		}
	})
	if result != nil {
		line, err := bufio.NewReader(stdout).ReadBytes('\n')
		require.NoError(s.t, err)
		require.NoError(s.t, json.Unmarshal(line, result))
	}
	go func() { _, _ = io.Copy(io.Discard, stdout) }() // A full pipe would block the command.
	return command
}

// waitUntil polls isDone on the test's goroutine.
func (s *terminal) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

type devnetNode struct {
	Name     string
	PID      int
	AdminURL string `json:"admin_url"`
}

type runningDevnet struct {
	Network, Wallet string
	Nodes           []devnetNode
	command         *exec.Cmd
}

// startDevnet starts a devnet in the directory net, and points later commands at it and its wallet.
func (s *terminal) startDevnet(arguments ...string) *runningDevnet {
	network := &runningDevnet{}
	network.command = s.startCommand(network, append([]string{"devnet", "--dir", "net"}, arguments...)...)
	s.environment = []string{"NALORA_NETWORK=" + network.Network, "NALORA_WALLET=" + network.Wallet}
	return network
}

// startReadyDevnet is startDevnet, and waits until every node is ready. A devnet waits only for its gateways, and so for a quorum:
// another validator may not listen yet, and cannot finish its recovery once two others are stopped.
func (s *terminal) startReadyDevnet(arguments ...string) *runningDevnet {
	network := s.startDevnet(arguments...)
	for _, node := range network.Nodes {
		s.waitUntil(node.Name+" is ready", func() bool {
			response, err := http.Get(node.AdminURL + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	return network
}

// openDevnetAccount opens the wallet of network through the SDK.
func openDevnetAccount(t testing.TB, network *runningDevnet) (*client.Client, *client.Account) {
	loaded, err := client.LoadNetwork(network.Network)
	require.NoError(t, err)
	wallet, err := client.LoadWalletFile(network.Wallet)
	require.NoError(t, err)
	connection, err := client.New(loaded, client.Options{Checkpoints: client.NewFileStore(t.TempDir())})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection, connection.OpenAccount(client.AccountConfig{Address: wallet.Address, Signer: client.NewKeySigner(wallet.Key)})
}

func (s *terminal) signalNodes(network *runningDevnet, signal syscall.Signal, names ...string) {
	for _, node := range network.Nodes {
		if slices.Contains(names, node.Name) {
			require.NoError(s.t, syscall.Kill(node.PID, signal))
		}
	}
}

// createWallet returns the address of a new wallet file.
func (s *terminal) createWallet(path, shard string) string {
	return s.runJSON("wallet", "new", "--wallet", path, "--shard", shard)["address"].(string)
}

func (s *terminal) readBalance(walletPath string) string {
	return s.runJSON("wallet", "balance", "--wallet", walletPath)["balance"].(string)
}
