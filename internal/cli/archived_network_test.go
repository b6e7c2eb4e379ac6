package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
)

const archivedGateway = "gateway-0-0"

// archivedNetwork is one shard of a devnet whose nodes have a small disk budget and short segments, and run as separate commands.
type archivedNetwork struct {
	*runningDevnet
	user      *terminal
	processes map[string]*exec.Cmd
}

func (s *terminal) startArchivedNetwork(budgetMiB int, segmentMillis uint32) *archivedNetwork {
	n := &archivedNetwork{s.startDevnet("--shards", "1", "--validators", "4", "--gateways", "1"), s, map[string]*exec.Cmd{}}
	require.NoError(s.t, n.command.Process.Signal(syscall.SIGTERM))
	_ = n.command.Wait() // The nodes have ended with it.
	for _, node := range n.Nodes {
		n.editConfig(node.Name, func(settings *config.Node) {
			settings.DiskBudgetMiB, settings.Testing.ArchiveSegmentMillis = budgetMiB, segmentMillis
		})
		n.startNode(node.Name)
	}
	return n
}

func (n *archivedNetwork) getConfigPath(name string) string {
	return n.user.joinPath("net", name, "config.toml")
}

func (n *archivedNetwork) editConfig(name string, edit func(*config.Node)) {
	var settings config.Node
	require.NoError(n.user.t, configfile.DecodeFile(n.getConfigPath(name), &settings))
	edit(&settings)
	require.NoError(n.user.t, configfile.EncodeFile(n.getConfigPath(name), &settings))
}

func (n *archivedNetwork) startNode(name string) {
	subcommand := map[bool]string{true: "gateway", false: "node"}[name == archivedGateway]
	n.processes[name] = n.user.startCommand(nil, subcommand, "--config", n.getConfigPath(name))
}

func (n *archivedNetwork) killNode(name string) {
	require.NoError(n.user.t, n.processes[name].Process.Kill())
	_ = n.processes[name].Wait() // It reports the signal.
}

// readGatewayMetric returns 0 while the gateway does not respond.
func (n *archivedNetwork) readGatewayMetric(name string) (value float64) {
	settings, err := config.Load(n.getConfigPath(archivedGateway))
	require.NoError(n.user.t, err)
	if response, err := http.Get("http://" + settings.AdminListen + "/metrics"); err == nil {
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
		_, _ = fmt.Sscan(rest, &value)
	}
	return value
}

// waitForArchive returns the gateway's height once that has caught up, and the archive has reached it.
func (n *archivedNetwork) waitForArchive() (height float64) {
	n.user.waitUntil("the gateway serves a balance", func() bool {
		_, _, err := n.user.tryCommand("wallet", "balance")
		return err == nil
	})
	height = n.readGatewayMetric("nalora_chain_height")
	require.Positive(n.user.t, height)
	n.waitForArchiveHeight(height)
	return height
}

func (n *archivedNetwork) waitForArchiveHeight(height float64) {
	n.user.waitUntil(fmt.Sprint("the archive has height ", height), func() bool {
		return n.readGatewayMetric("nalora_archive_height") >= height
	})
}

// emptyGatewayDisk starts the gateway without data and with the edited configuration, and waits until it serves the history so far.
func (n *archivedNetwork) emptyGatewayDisk(edit func(*config.Node)) {
	height := n.waitForArchive()
	n.killNode(archivedGateway)
	require.NoError(n.user.t, os.RemoveAll(n.user.joinPath("net", archivedGateway, "data")))
	n.editConfig(archivedGateway, edit)
	n.startNode(archivedGateway)
	n.waitForArchiveHeight(height)
}

// copyWallet returns the path of a copy of the devnet's wallet that has no state directory.
func (n *archivedNetwork) copyWallet() string {
	content, err := os.ReadFile(n.Wallet)
	require.NoError(n.user.t, err)
	path := filepath.Join(n.user.t.TempDir(), "copy.key")
	require.NoError(n.user.t, os.WriteFile(path, content, 0o600))
	return path
}

func (n *archivedNetwork) requireStatement(entryCount int, flags ...string) {
	lines := n.user.runCommand(append([]string{"statement", "--wallet", n.copyWallet()}, flags...)...)
	require.Equal(n.user.t, 1+entryCount, strings.Count(lines, "\n"), "a heading and the entries")
}

// requireAuditFromGenesis kills the gateway.
func (n *archivedNetwork) requireAuditFromGenesis(minTransactionCount int) {
	n.killNode(archivedGateway)
	shard := n.user.runJSON("audit", n.getConfigPath(archivedGateway))["shards"].([]any)[0].(map[string]any)
	require.EqualValues(n.user.t, 0, shard["executed_from"])
	require.GreaterOrEqual(n.user.t, shard["verified_transactions"], float64(minTransactionCount))
}

func TestVersion3ArchiveAndReceiptStoreOpenWhole(t *testing.T) { checkOldArchive(t, *version3Program) }

func TestVersion4ArchiveAndReceiptStoreOpenWhole(t *testing.T) { checkOldArchive(t, *version4Program) }

// The gateway first serves the old program's archive, receipts, keys and indexes, and then only the archive.
func checkOldArchive(t *testing.T, oldProgram string) {
	if oldProgram == "" {
		t.Skip("it needs a released program: run `make check-upgrade`")
	}
	const rowCount, recordEntryCount, paymentCount = 2000, 2, 20
	user := newTerminal(t)
	user.program = oldProgram
	n, payee := user.startArchivedNetwork(16, 1), user.createWallet("payee.key", "0")
	n.waitForArchive()
	send := func(key string, flags ...string) any {
		return user.runJSON(append([]string{"wallet", "send", payee, "5", "--key", key}, flags...)...)["id"]
	}
	ids, entryCount := map[string]any{"oldest": send("oldest")}, 2
	firstReceiptFile := user.joinPath("net", archivedGateway, "data/archive/receipts/0000000000000000.v1")
	require.FileExists(t, firstReceiptFile)
	var batches [][]string
	user.waitUntil("the gateway has deleted receipts, and the archive has a summary", func() bool {
		name, rows := fmt.Sprint("batch-", len(batches)), "recipient,amount,reference\n"
		for index := range rowCount {
			rows += fmt.Sprintf("%s,1,%s row %d\n", payee, name, index)
		}
		user.writeFile(name+".csv", rows)
		batches = append(batches, []string{"pay", name + ".csv", "--batch", name})
		user.runCommand(batches[len(batches)-1]...)
		for index := range paymentCount {
			send(fmt.Sprint(name, " payment ", index))
		}
		entryCount += rowCount + recordEntryCount + paymentCount
		summaries, _ := filepath.Glob(user.joinPath("net/archive-1/*/shard-0/v1/summaries/0*"))
		_, err := os.Stat(firstReceiptFile)
		return len(summaries) > 0 && err != nil
	})
	ids["newest"] = send("newest")
	n.requireStatement(entryCount)
	balance := user.readBalance("payee.key")
	for _, node := range n.Nodes {
		n.killNode(node.Name)
	}

	user.program = ""
	for _, node := range n.Nodes {
		n.startNode(node.Name)
	}
	requireHistory := func() {
		n.requireStatement(entryCount)
		for key, id := range ids {
			require.Equal(t, id, send(key, "--wallet", n.copyWallet()))
		}
		user.runCommand(append(batches[0], "--wallet", n.copyWallet())...)
		require.Equal(t, balance, user.readBalance("payee.key"))
	}
	n.waitForArchive()
	requireHistory()
	n.emptyGatewayDisk(func(*config.Node) {})
	requireHistory()
	n.requireAuditFromGenesis(len(batches) * (rowCount + paymentCount))
}
