package cli_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

var (
	version5Program = flag.String("version5-program", "", "the nalora program of this commit; see scripts/check-rolling-upgrade")
	version6Program = flag.String("version6-program", "", "the same with the build tag version6")
)

// The test itself is a client of version 5, so it repeats the numbers of protocol/version6.go.
const (
	kindPledge               protocol.TransactionKind = 200
	reasonDestinationVersion protocol.RejectionReason = 200
)

const (
	upgradeShardCount                  = 3
	stalledShard      protocol.ShardID = 2
	leftBehindMessage                  = `runs version 6 in epoch \d+, and this release supports only up to version 5; install`
)

// upgradeNetwork has shards of three validators with 30% of the stake each, one with 10%, and three gateways.
type upgradeNetwork struct {
	*terminal
	local       *devnet.Local
	pledgeNonce uint64
}

func startUpgradeNetwork(t *testing.T) *upgradeNetwork {
	n := &upgradeNetwork{terminal: newTerminal(t)}
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount: upgradeShardCount, ValidatorsPerShard: 4, GatewaysPerShard: 3, Fee: 1, EpochDuration: 5 * time.Second,
	})
	require.NoError(t, err)
	spec.Stakes, spec.AccountCount = []uint64{30, 30, 30, 10}, upgradeShardCount*(firstLoadAccount+loadAccountsPerShard)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	n.local, err = devnet.StartLocal(ctx, n.joinPath("net"), spec, &devnet.Supervisor{Executable: *version5Program})
	require.NoError(t, err)
	t.Cleanup(n.local.Close)
	n.program, n.environment = *version5Program, []string{"NALORA_NETWORK=" + n.local.Network.ClientConfigPath()}
	n.waitUntilReady(n.local.Network.Nodes...)
	return n
}

// findNodes returns the nodes with the names that format gives for shards, or by default for all of them.
func (n *upgradeNetwork) findNodes(format string, shards ...protocol.ShardID) []*devnet.Node {
	return slices.DeleteFunc(slices.Clone(n.local.Network.Nodes), func(node *devnet.Node) bool {
		return node.Name != fmt.Sprintf(format, node.Shard) || (len(shards) > 0 && !slices.Contains(shards, node.Shard))
	})
}

func (n *upgradeNetwork) waitUntilReady(nodes ...*devnet.Node) {
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(n.t, n.local.Supervisor.WaitUntilReady(ctx, nodes))
}

func (n *upgradeNetwork) startNode(program string, node *devnet.Node) *devnet.Process {
	process, err := n.local.Supervisor.Start(node, devnet.StartOptions{Executable: program})
	require.NoError(n.t, err)
	return process
}

// replaceNodes follows docs/operate/upgrades.md for nodes, of which each is in another shard.
func (n *upgradeNetwork) replaceNodes(program string, nodes []*devnet.Node) {
	for _, node := range nodes {
		if node.Role == devnet.RoleValidator {
			n.waitUntil(node.Name+" can pause", func() bool { return n.readNodeStatus(node).CanPause })
		}
		if process := n.local.Supervisor.GetProcess(node); process != nil {
			process.Stop()
		}
		n.startNode(program, node)
	}
	n.waitUntilReady(nodes...)
}

type nodeStatus struct {
	Epoch    uint64
	Upgrade  health.Upgrade
	CanPause bool `json:"can_pause"`
}

// readAdminPath returns "" unless the node responds with success.
func (n *upgradeNetwork) readAdminPath(node *devnet.Node, path string) string {
	response, err := http.Get(node.AdminURL() + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

// readNodeStatus waits until the node responds. A node that is not running has a status in which CanPause holds.
func (n *upgradeNetwork) readNodeStatus(node *devnet.Node) (status nodeStatus) {
	n.waitUntil(node.Name+" returns its status", func() bool {
		status.CanPause = n.local.Supervisor.GetProcess(node) == nil
		return status.CanPause || json.Unmarshal([]byte(n.readAdminPath(node, "/status")), &status) == nil
	})
	return status
}

func (n *upgradeNetwork) readShardStatus(shard protocol.ShardID) nodeStatus {
	return n.readNodeStatus(n.findNodes("gateway-%d-1", shard)[0])
}

// requireNoActivation waits until every shard reports prerequisite, and then lets a whole epoch pass.
func (n *upgradeNetwork) requireNoActivation(prerequisite health.Prerequisite, expectedText string) {
	var lastEpoch uint64
	for shard := range protocol.ShardID(upgradeShardCount) {
		n.waitUntil(fmt.Sprintf("shard %d waits for %s", shard, prerequisite), func() bool {
			return n.readShardStatus(shard).Upgrade.WaitsFor == prerequisite
		})
		lastEpoch = max(lastEpoch, n.readShardStatus(shard).Epoch+1)
	}
	n.waitUntil("nalora status and the metrics name the prerequisite", func() bool {
		text, _, _ := n.tryCommand("status")
		return strings.Contains(text, expectedText) && strings.Contains(n.readAdminPath(n.findNodes("validator-%d-1")[0], "/metrics"),
			fmt.Sprintf(`nalora_upgrade_waits_for{prerequisite="%s"} 1`, prerequisite))
	})
	for shard := range protocol.ShardID(upgradeShardCount) {
		n.waitUntil("an epoch has passed", func() bool { return n.readShardStatus(shard).Epoch > lastEpoch })
		require.EqualValues(n.t, 5, n.readShardStatus(shard).Upgrade.ActiveVersion)
	}
}

func (n *upgradeNetwork) waitForActivation(shard protocol.ShardID) {
	n.waitUntil(fmt.Sprintf("shard %d runs version 6", shard), func() bool { return n.readShardStatus(shard).Upgrade.ActiveVersion == 6 })
}

// requireLeftBehind expects the node to stop by itself, and the old program to refuse its directories from then on.
func (n *upgradeNetwork) requireLeftBehind(node *devnet.Node) {
	n.waitUntil(node.Name+" has stopped", func() bool { return n.local.Supervisor.GetProcess(node) == nil })
	require.Regexp(n.t, leftBehindMessage, n.readLog(node))
	n.requireRefusedStart(node)
}

func (n *upgradeNetwork) requireRefusedStart(node *devnet.Node) {
	offset := len(n.readLog(node))
	require.Equal(n.t, 1, n.startNode(*version5Program, node).Wait().ExitCode())
	require.Regexp(n.t, `^nalora: unsupported protocol version: shard \d `+leftBehindMessage, n.readLog(node)[offset:])
}

func (n *upgradeNetwork) readLog(node *devnet.Node) string {
	text, err := os.ReadFile(node.LogPath)
	require.NoError(n.t, err)
	return string(text)
}

// openAccount returns the account with the index firstIndex*upgradeShardCount+shard, which is on shard.
func (n *upgradeNetwork) openAccount(connection *client.Client, shard protocol.ShardID, firstIndex int) *client.Account {
	key, address := n.local.Network.Spec.DeriveAccount(firstIndex*upgradeShardCount + int(shard))
	return connection.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)})
}

func (n *upgradeNetwork) resolveVersion6(shard protocol.ShardID) {
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: n.local.Client.GetNetwork().ID, Shard: shard, Nonce: 1, ProtocolVersion: 6,
		ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
	}}
	for _, key := range devnet.DeriveUnionKeys(n.local.Network.Spec.Seed) {
		resolution.Approve(key)
	}
	result, err := n.openAccount(n.local.Client, shard, 1).ExecuteOperation(n.t.Context(), protocol.NewResolutionOperation(resolution))
	require.NoError(n.t, err)
	require.Equal(n.t, client.StatusSettled, result.Status)
}

// submitPledge sends a pledge from shard 0. It returns its verified receipt, or nil if the gateway does not know its kind.
func (n *upgradeNetwork) submitPledge(recipient protocol.Address) (receipt *protocol.Receipt) {
	key, sender := n.local.Network.Spec.DeriveAccount(pledgeAccount * upgradeShardCount)
	n.pledgeNonce++
	transaction := protocol.TransactionContent{
		Network: n.local.Client.GetNetwork().ID, Kind: kindPledge, Sender: sender, Recipient: recipient, Nonce: n.pledgeNonce,
		ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)), Payload: binary.BigEndian.AppendUint64(nil, 1_000_000),
	}.Sign(key)
	service := api.NewGatewayServiceClient(http.DefaultClient, n.findNodes("gateway-%d-1", 0)[0].APIURL())
	n.waitUntil("the pledge has a result", func() bool {
		stream, err := service.Submit(n.t.Context(), &api.SubmitRequest{Transactions: [][]byte{transaction.Bytes()}})
		require.NoError(n.t, err)
		defer stream.Close()
		for stream.Receive() {
			refusals := stream.Msg().GetRefusals()
			if len(refusals) > 0 && strings.Contains(refusals[0].GetMessage(), "unknown transaction kind") {
				return true
			}
		}
		result, _ := n.openAccount(n.local.Client, 0, pledgeAccount).LookUpNonce(n.t.Context(), n.pledgeNonce)
		receipt = result.Receipt
		return receipt != nil
	})
	return receipt
}

// deliverPledge repeats a pledge until shard 0 has seen the destination's activation.
func (n *upgradeNetwork) deliverPledge(recipient protocol.Address) {
	n.waitUntil("a pledge executes", func() bool { return n.submitPledge(recipient).Kind == protocol.ReceiptDebit })
}

// TestRollingUpgradeToVersion6 replaces the nodes of each shard one at a time, and the shards side by side.
func TestRollingUpgradeToVersion6(t *testing.T) {
	if *version6Program == "" {
		t.Skip("it needs a program with the build tag version6: run `make check-rolling-upgrade`")
	}
	n := startUpgradeNetwork(t)
	wallets := n.createSleepingWallets()
	load := startUpgradeLoad(t, n)
	for shard := range protocol.ShardID(upgradeShardCount) {
		n.resolveVersion6(shard)
	}

	t.Log("90% of the stake is upgraded, and no gateway")
	for _, format := range []string{"validator-%d-0", "validator-%d-1", "validator-%d-2"} {
		n.replaceNodes(*version6Program, n.findNodes(format))
	}
	n.requireNoActivation(health.PrerequisiteGateways, "Version 6 waits for gateways")

	t.Log("a validator and a gateway of each shard roll back")
	n.replaceNodes(*version6Program, n.findNodes("gateway-%d-0"))
	n.replaceNodes(*version5Program, n.findNodes("validator-%d-0"))
	n.replaceNodes(*version5Program, n.findNodes("gateway-%d-0"))
	n.replaceNodes(*version6Program, n.findNodes("gateway-%d-1"))
	n.replaceNodes(*version6Program, n.findNodes("gateway-%d-2"))
	n.replaceNodes(*version6Program, n.findNodes("gateway-%d-0", 0, 2))
	n.replaceNodes(*version6Program, n.findNodes("validator-%d-3", 1, 2))
	n.requireNoActivation(health.PrerequisiteMembers, "Version 6 waits for members: 70.0% of the stake supports it")
	require.Nil(t, n.submitPledge(wallets[0].address))

	t.Log("two shards activate while the third is stalled, and each leaves a node behind")
	stopped := slices.Concat(n.findNodes("validator-%d-1", stalledShard), n.findNodes("validator-%d-2", stalledShard))
	load.stallStart = time.Now()
	for _, node := range stopped {
		n.local.Supervisor.GetProcess(node).Kill()
	}
	n.replaceNodes(*version6Program, n.findNodes("validator-%d-0", 0, 1))
	n.waitForActivation(0)
	n.waitForActivation(1)
	leftBehind := slices.Concat(n.findNodes("validator-%d-3", 0), n.findNodes("gateway-%d-0", 1))
	for _, node := range leftBehind {
		n.requireLeftBehind(node)
	}
	for _, wallet := range wallets {
		n.deliverPledge(wallet.address)
	}
	lateRecipient := n.openAccount(n.local.Client, stalledShard, pledgeAccount).GetAddress()
	require.Equal(t, reasonDestinationVersion, n.submitPledge(lateRecipient).Reason)

	t.Log("the third shard resumes in version 5, and then activates")
	for _, node := range stopped {
		n.startNode(*version6Program, node)
	}
	n.waitUntilReady(stopped...)
	load.waitForEarlierTransfers()
	load.stallEnd = time.Now()
	require.Equal(t, reasonDestinationVersion, n.submitPledge(lateRecipient).Reason)
	n.replaceNodes(*version6Program, n.findNodes("validator-%d-0", stalledShard))
	n.replaceNodes(*version6Program, leftBehind)
	n.waitForActivation(stalledShard)
	n.deliverPledge(lateRecipient)

	t.Log("no node can roll back, and each restarts from records of version 6")
	for _, node := range slices.Concat(n.findNodes("validator-%d-3", 0), n.findNodes("gateway-%d-2", 0)) {
		n.local.Supervisor.GetProcess(node).Stop()
		n.requireRefusedStart(node)
		n.replaceNodes(*version6Program, []*devnet.Node{node})
	}
	load.stopAndCheck()
	n.wakeWallets(wallets)
	n.checkLogs()

	audited := []string{"audit", leftBehind[0].ConfigPath(), leftBehind[1].ConfigPath(), stopped[0].ConfigPath()}
	n.requireFailure("unsupported", audited...)
	n.program = *version6Program
	t.Log(n.runCommand(audited...))
}

type sleepingWallet struct {
	*terminal
	path    string
	address protocol.Address
}

// createSleepingWallets returns wallets on shard 1, of version 5 and if possible of version 4, whose checkpoints precede the upgrade.
func (n *upgradeNetwork) createSleepingWallets() (wallets []sleepingWallet) {
	for index, program := range []string{*version5Program, *version4Program} {
		if program == "" {
			continue
		}
		user := &terminal{t: n.t, directory: n.directory, environment: n.environment, program: program}
		path := fmt.Sprintf("wallet-%d.key", index)
		address, err := protocol.ParseAddress(user.createWallet(path, "1"))
		require.NoError(n.t, err)
		user.runCommand("wallet", "fund", "1000", "--wallet", path)
		require.Equal(n.t, "1000", user.readBalance(path))
		wallets = append(wallets, sleepingWallet{user, path, address})
	}
	return wallets
}

func (n *upgradeNetwork) wakeWallets(wallets []sleepingWallet) {
	recipient := n.openAccount(n.local.Client, 0, pledgeAccount).GetAddress().String()
	for _, wallet := range wallets {
		require.Equal(n.t, "1000", wallet.readBalance(wallet.path))
		require.Regexp(n.t, "^settled", wallet.runCommand("wallet", "send", recipient, "99", "--wallet", wallet.path))
		require.Equal(n.t, "900", wallet.readBalance(wallet.path))
	}
	current := wallets[0]
	statement := current.runJSON("statement", "--wallet", current.path)
	require.Subset(n.t, statement["entries"].([]any)[1], map[string]any{"kind": "unknown", "amount": "1000000", "balance_change": "0"})
	require.Subset(n.t, statement["summary"], map[string]any{"balance_change": "900", "unknown_entry_count": 1.0, "closing_balance": "900"})
	require.NotContains(n.t, statement["summary"], "opening_balance")
	current.requireFailure("entries are of an unknown kind", "statement", "--balances", "--wallet", current.path)
}

// checkLogs requires that the additions of version 6 have reached the new programs, and no old one.
func (n *upgradeNetwork) checkLogs() {
	for _, node := range n.local.Network.Nodes {
		for line := range strings.Lines(n.readLog(node)) {
			assert.NotContains(n.t, line, "malformed", node.Name)
		}
	}
	text := n.readLog(n.findNodes("validator-%d-1", 0)[0])
	for _, expected := range []string{"received the field of version 6", "received the message of version 6"} {
		assert.True(n.t, strings.Contains(text, expected), expected)
	}
}
