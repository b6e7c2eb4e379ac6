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

func TestNewWalletAsksForAPassphraseAtATerminal(t *testing.T) {
	const passphrase = "a long enough passphrase"
	for input, isEncrypted := range map[string]bool{passphrase + "\n" + passphrase + "\n": true, "\n": false} {
		user, device := newTerminal(t), openPseudoterminal(t, input)
		command := user.buildCommand("wallet", "new", "--shard", "0", "--wallet", "new.key")
		command.Stdin, command.Stdout, command.Stderr = device, device, device
		require.NoError(t, command.Run())
		needsPassphrase := false
		_, err := walletfile.Load(user.joinPath("new.key"), func() (string, error) {
			needsPassphrase = true
			return passphrase, nil
		})
		require.NoError(t, err)
		require.Equal(t, isEncrypted, needsPassphrase)
	}
}
