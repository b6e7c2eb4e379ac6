package cli_test

import (
	"regexp"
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
	user.requireFailure("this command executed nothing", append(bond, "--key", announcement[1])...)
	require.Len(t, user.runJSON("statement", "--format", "json")["entries"], 1)
}
