package cli_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedWalletsVerifyBothSidesOfACapture(t *testing.T) {
	if *version4Program == "" {
		t.Skip("it needs the released programs: run `make check-upgrade`")
	}
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "1")
	payer := user.createWallet("payer.key", "0")
	user.createWallet("shop.key", "1")
	user.runCommand("wallet", "send", payer, "1000")
	authorize := []string{"wallet", "authorize", readPublicKey(user, "shop.key"), "300", "--wallet", "payer.key"}
	user.runCommand(append(authorize, "--mandate")...)
	id := user.runJSON(authorize...)["authorization_id"].(string)
	user.runCommand("wallet", "capture", id, "100", "--number", "1", "--reference", "night 1", "--wallet", "shop.key")
	for _, program := range []string{*version2Program, *version3Program, *version4Program} {
		runOldProgram := func(wallet string, arguments ...string) string {
			command := exec.CommandContext(t.Context(), program, append(arguments, "--wallet", wallet, "--state", t.TempDir())...)
			command.Dir, command.Env = user.directory, append(os.Environ(), user.environment...)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s: %s", program, output)
			return string(output)
		}
		require.Regexp(t, `^698 \(verified`, runOldProgram("payer.key", "wallet", "balance"))
		require.Regexp(t, `^99 \(verified`, runOldProgram("shop.key", "wallet", "balance"))
		require.Contains(t, runOldProgram("shop.key", "statement"), ",credit,"+payer+",99,0,99,night 1,")
		require.Regexp(t, `(?s),300,1,-301,.*,release,.*,100,0,100,.*,99,1,-100,night 1,`, runOldProgram("payer.key", "statement"))
	}
}
