package cli_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora/nalora/internal/sdk/walletfile"
)

// openPseudoterminal returns the terminal of a process, on which input has been typed.
func openPseudoterminal(t *testing.T, input string) *os.File {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	device, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(device.Close(), controller.Close())) })
	_, err = controller.WriteString(input)
	require.NoError(t, err)
	return device
}

// Standard output is captured, as in ADDRESS=$(nalora wallet new).
func TestNewWalletAsksForAPassphraseAtATerminal(t *testing.T) {
	const passphrase = "a long enough passphrase"
	user := newTerminal(t)
	user.environment = []string{"NALORA_ENCRYPT="}
	createWallet := func(input string) error {
		command, device := user.buildCommand("wallet", "new", "--shard", "0", "--wallet", "new.key"), openPseudoterminal(t, input)
		command.Stdin, command.Stderr = device, device
		return command.Run()
	}
	for _, input := range []string{"\n", passphrase + "\nanother long passphrase\n"} {
		require.Error(t, createWallet(input))
		require.NoFileExists(t, user.joinPath("new.key"))
	}
	require.NoError(t, createWallet(passphrase+"\n"+passphrase+"\n"))
	needsPassphrase := false
	_, err := walletfile.Load(user.joinPath("new.key"), func() (string, error) {
		needsPassphrase = true
		return passphrase, nil
	})
	require.NoError(t, err)
	require.True(t, needsPassphrase)
}
