// Package agenttest runs SSH agents for tests, each on a socket of its own.
package agenttest

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh/agent"
)

// Agent is an SSH agent in the test's process.
type Agent struct {
	Socket string
	// Stop closes the socket and all connections. It can be repeated.
	Stop func()
}

// NewSocketPath does not use t.TempDir, whose path can exceed the 104 bytes of a socket address.
func NewSocketPath(t testing.TB) string {
	directory, err := os.MkdirTemp("", "agent")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

// Start runs an agent without keys until the test ends.
func Start(t testing.TB) *Agent { return Serve(t, NewSocketPath(t), agent.NewKeyring()) }

// Serve runs keyring at socket until the test ends.
func Serve(t testing.TB, socket string, keyring agent.Agent) *Agent {
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			goroutines.Go(func() { _ = agent.ServeAgent(keyring, connection) })
		}
	})
	stop := func() {
		_ = listener.Close()
		cancel()
		goroutines.Wait()
	}
	t.Cleanup(stop)
	return &Agent{Socket: socket, Stop: stop}
}

// StartOpenSSH runs the ssh-agent on PATH until the test ends, and returns its socket.
func StartOpenSSH(t testing.TB) string {
	socket := NewSocketPath(t)
	command := exec.Command("ssh-agent", "-D", "-a", socket)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	require.Eventually(t, func() bool {
		connection, err := net.Dial("unix", socket)
		return err == nil && connection.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return socket
}
