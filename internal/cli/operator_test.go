package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

func reserveAddress(t testing.TB) string {
	var reservations devnet.Network
	t.Cleanup(reservations.Close)
	port, err := reservations.ReservePorts(1)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", port)
}

// waitForStatus waits until the validator of configPath responds with a status that isExpected accepts.
func (s *terminal) waitForStatus(configPath, description string, isExpected func(validator.Status) bool) {
	s.t.Helper()
	s.waitUntil(description, func() bool {
		status, isRunning := s.readValidatorStatus(configPath)
		return isRunning && isExpected(status)
	})
}

func (s *terminal) readValidatorStatus(configPath string) (status validator.Status, isRunning bool) {
	stdout, _, err := s.tryCommand("validator", "status", "--config", configPath, "--json")
	isRunning = err == nil && json.Unmarshal([]byte(stdout), &status) == nil
	return status, isRunning
}

// initializeJoiner creates the directory joiner for a new validator of shard 0 of the devnet.
func (s *terminal) initializeJoiner(owner string) {
	s.runCommand("validator", "init", "joiner", "--owner", owner, "--address",
		reserveAddress(s.t), "--template", "net/validator-0-0/config.toml")
	var settings config.Node
	require.NoError(s.t, configfile.DecodeFile(s.joinPath("joiner", "config.toml"), &settings))
	settings.AdminListen = reserveAddress(s.t)
	require.NoError(s.t, configfile.EncodeFile(s.joinPath("joiner", "config.toml"), &settings))
}

func TestCeremonyStartsWorkingNetwork(t *testing.T) {
	user := newTerminal(t)
	owner, apiAddress := user.createWallet("owner.key", "0"), reserveAddress(t)
	user.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,1000\n", owner))
	inventory := fmt.Sprintf(
		"name = 'test'\ntime = %s\nallocations = 'accounts.csv'\ncurrency = { code = 'EUR', decimals = 2 }\n"+
			"[union]\nthreshold = 1\nkeys = [%q]\naccounts = [%q]\n",
		time.Now().UTC().Format(time.RFC3339), user.runJSON("union", "new-key", "union.key")["public_key"], owner,
	)
	commandNames := map[string]string{"first": "node", "second": "node", "public": "gateway"}
	for name, commandName := range commandNames {
		if commandName == "node" {
			user.runCommand("validator", "init", name, "--owner", owner, "--address", reserveAddress(t))
			inventory += "[[validator]]\nstake = 10\n"
		} else {
			user.runCommand("gateway", "init", name, "--shard", "0", "--address", reserveAddress(t))
			inventory += fmt.Sprintf("[[gateway]]\noperator = 'union'\nurl = 'http://%s'\n", apiAddress)
		}
		inventory += fmt.Sprintf("name = %q\nidentity = '%[1]s/identity.toml'\nadmin_listen = %q\n", name, reserveAddress(t))
	}
	user.writeFile("inventory.toml", inventory)
	created := user.runJSON("genesis", "inventory.toml")
	require.Equal(t, []any{
		"a validator of shard 0 holds 0.10 EUR of its stake of 0.20 EUR, so its failure stalls the shard",
		"a shard has fewer than 3 gateway operators, so network.toml sets witnesses = 0",
	}, created["warnings"])
	for name, commandName := range commandNames {
		require.NoError(t, os.Rename(user.joinPath(name, "signer"), user.joinPath("network", name, "signer")))
		configPath := user.joinPath("network", name, "config.toml")
		require.Equal(t, created["network"], user.runJSON("genesis", "verify", "--config", configPath)["network"])
		user.startCommand(nil, commandName, "--config", configPath)
	}
	user.requireFailure("run it with 'nalora gateway'", "node", "--config", "network/public/config.toml")
	user.requireFailure("run it with 'nalora node'", "gateway", "--config", "network/first/config.toml")
	user.environment = []string{"NALORA_NETWORK=network/network.toml"}
	user.waitUntil("the gateway responds", func() bool {
		_, _, err := user.tryCommand("wallet", "balance", "--wallet", "owner.key")
		return err == nil
	})
	user.runCommand("wallet", "send", user.createWallet("payee.key", "0"), "7", "--wallet", "owner.key")
	require.Equal(t, "7", user.readBalance("payee.key"))
	require.Equal(t, "1", created["fee"], "the default")
	require.Contains(t, user.runCommand("genesis", "verify", "--config", "network/first/config.toml"), "stake 0.10 EUR of 0.20 EUR")
	require.Contains(t, user.runCommand("validator", "status", "--config", "network/first/config.toml"), "0.10 EUR of 0.20 EUR")
	user.requireFailure("would stall its shard", "validator", "status", "--can-pause", "--config", "network/first/config.toml")
}

const joinerConfigPath = "joiner/config.toml"

// startDevnetWithJoiner starts a shard with short epochs, funds owner.key, and initializes a validator that it owns.
func startDevnetWithJoiner(t *testing.T) (user *terminal, owner string) {
	user = newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1", "--epoch-duration", "2s")
	owner = user.createWallet("owner.key", "0")
	user.runCommand("wallet", "send", owner, "900000")
	user.initializeJoiner(owner)
	return user, owner
}

func TestValidatorLifecycle(t *testing.T) {
	const configPath = joinerConfigPath
	user, owner := startDevnetWithJoiner(t)
	process := user.startCommand(nil, "node", "--config", configPath)
	asOwner := func(arguments ...string) []string {
		return append(append([]string{"validator"}, arguments...), "--wallet", "owner.key", "--config", configPath)
	}
	user.requireFailure("rejected (unknown_validator): the union has not admitted", asOwner("join", "500000")...)

	user.runCommand("union", "propose", "first.json", "--genesis", "net/genesis.json",
		"--shard", "0", "--nonce", "1", "--admit", "joiner/identity.toml")
	proposal, err := os.ReadFile(user.joinPath("first.json"))
	require.NoError(t, err)
	user.writeFile("second.json", string(proposal))
	user.runCommand("union", "approve", "first.json", "--key", "net/union-0.key")
	user.runCommand("union", "approve", "second.json", "--key", "net/union-2.key")
	user.requireFailure("rejected", "union", "submit", "first.json", "first.json")
	user.runCommand("union", "submit", "first.json", "second.json")

	user.writeFile("proof.json", user.runCommand("validator", "prove-keys", "--owner", owner, "--config", configPath))
	user.runCommand(asOwner("join", "500000", "--proof", "proof.json")...)
	user.waitForStatus(configPath, "it is a member", func(status validator.Status) bool {
		return status.OwnStake == 500000 && status.CanPause
	})
	user.requireFailure("may not stop for good", "validator", "status", "--can-stop", "--config", configPath)

	user.runCommand(asOwner("bond", "300")...)
	user.runCommand(asOwner("unbond", "100")...)
	consensusKeyPath := user.joinPath("joiner", "signer", keys.ConsensusKeyFile)
	firstKey, err := keys.ReadFile(vfs.Default, consensusKeyPath)
	require.NoError(t, err)
	user.requireFailure("--new-consensus-key", asOwner("rotate-keys", "--proof", "proof.json")...)
	user.runCommand(asOwner("rotate-keys")...)
	user.waitForStatus(configPath, "it votes with the new key and stake", func(status validator.Status) bool {
		storedKey, err := keys.ReadFile(vfs.Default, consensusKeyPath)
		return err == nil && storedKey.PublicKey() != firstKey.PublicKey() && status.Registration.ConsensusKey == storedKey.PublicKey() &&
			status.OwnStake == 500200 && status.OnlineStake == status.TotalStake
	})

	user.runCommand(asOwner("leave")...)
	user.waitForStatus(configPath, "it has retired and erased its key", func(status validator.Status) bool {
		_, err := os.Stat(consensusKeyPath)
		return status.CanStop && os.IsNotExist(err)
	})
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait(), "a validator shuts down cleanly")
}

func TestValidatorMovesToNewNodeAndIsRestored(t *testing.T) {
	const oldConfig, newConfig, ownerWallet = "net/validator-0-0/config.toml", "joiner/config.toml", "net/validator-0-0/owner.key"
	user := newTerminal(t)
	user.startReadyDevnet("--shards", "1", "--gateways", "1", "--epoch-duration", "2s")
	user.initializeJoiner(user.runJSON("wallet", "address", "--wallet", ownerWallet)["address"].(string))
	require.NoError(t, os.CopyFS(user.joinPath("backup"), os.DirFS(user.joinPath("joiner", "signer", "votes.log"))))
	process := user.startCommand(nil, "node", "--config", newConfig)
	oldNodeKey := user.runJSON("validator", "status", "--config", oldConfig)["node_key"].(string)
	user.runCommand("validator", "rotate-keys", "--node-key", oldNodeKey, "--config", newConfig, "--wallet", ownerWallet)
	isVoting := func(status validator.Status) bool {
		return status.Role == replica.RoleMember && status.Phase == "recovered" && status.OnlineStake == status.TotalStake
	}
	user.waitForStatus(newConfig, "the new node votes", isVoting)
	newNodeKey := user.runJSON("validator", "status", "--config", newConfig)["node_key"].(string)
	user.waitForStatus(oldConfig, "the old node may stop", func(status validator.Status) bool { return status.CanStop })
	require.NoFileExists(t, user.joinPath("net", "validator-0-0", "signer", keys.ConsensusKeyFile))

	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
	user.waitUntil("another member names it as offline", func() bool {
		return strings.Contains(user.runCommand("validator", "status", "--config", "net/validator-0-1/config.toml"),
			newNodeKey+", stake 1000000")
	})
	require.NoError(t, os.RemoveAll(user.joinPath("joiner", "data")))
	require.NoError(t, os.RemoveAll(user.joinPath("joiner", "signer", "votes.log")))
	require.NoError(t, os.Rename(user.joinPath("backup"), user.joinPath("joiner", "signer", "votes.log")))
	user.startCommand(nil, "node", "--restored", "--config", newConfig)
	user.waitForStatus(newConfig, "the restored node votes", isVoting)
}
