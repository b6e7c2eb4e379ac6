package cli_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStakingCommandPrintsItsKeyAndExecutesOnceUnderIt(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	bond := []string{"validator", "bond", "7", "--config", "net/validator-0-0/config.toml"}
	_, stderr, _ := user.tryCommand(bond...) // The wallet is not the owner, and the rejection uses the key.
	announcement := regexp.MustCompile(`^Sending the bond as --key "(\w+)"`).FindStringSubmatch(stderr)
	require.NotNil(t, announcement, stderr)
	bond = append(bond, "--key", announcement[1])
	user.requireFailure("final result is rejected", bond...)
	user.requireFailure("this command executed nothing", append(bond, "--state", t.TempDir())...)
	require.Len(t, user.runJSON("statement", "--format", "json")["entries"], 1)
}

func TestRepeatedRedemptionNamesItsExecution(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	address := user.createWallet("firm.key", "0")
	user.runCommand("wallet", "send", address, "100")
	user.runCommand("union", "propose", "redeem.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1",
		"--redeem", address, "--amount", "90", "--reference", "BANK-1")
	for _, key := range []string{"net/union-0.key", "net/union-1.key"} {
		user.runCommand("union", "approve", "redeem.json", "--key", key)
	}
	executed := user.runJSON("union", "submit", "redeem.json", "--wallet", "firm.key")
	stdout, stderr, err := user.tryCommand("union", "submit", "redeem.json", "--wallet", "firm.key", "--json")
	require.Error(t, err)
	require.Contains(t, stderr, executed["id"].(string)+" has already redeemed")
	require.Regexp(t, `"final": ?false`, stdout)
}

func TestFlagsRefuseKeysOfSmallOrder(t *testing.T) {
	user := newTerminal(t)
	for _, key := range []string{"01" + strings.Repeat("00", 31), "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"} {
		user.requireFailure("small order", "union", "propose", "union.json", "--union-key", key)
		user.requireFailure("small order", "union", "propose-gateways", "list.json", "--union-key", key)
		user.requireFailure("small order", "order", "propose", "order.json", "--recovery-key", key)
	}
}
