package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedRequestLogDoesNotStopTheProxy(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	path := user.joinPath("requests.log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	idleReader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer idleReader.Close()
	proxy := user.startProxy("--request-log", path)
	for range 400 { // Their lines exceed the pipe's 64 KiB.
		require.Equal(t, "unknown_endpoint", proxy.sendRequest(t, "/"+strings.Repeat("a", 300), "", "")["code"])
	}
}
