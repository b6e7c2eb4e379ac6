package cli_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

var drillAccountCount = flag.Int("drill-accounts", 1000, "the accounts of each shard in TestLostRegionDrill")

const (
	drillPayerCount = 8 // Concurrent payments on each route.
	drillFee        = 1
)

// drillRoute is a pair of accounts that no other route uses. Shard 0 has those with even indexes.
type drillRoute struct{ payerIndex, payeeIndex int }

// The routes lead from shard 0 to shard 1, from shard 1 to shard 0, and within shard 0.
var drillRoutes = [...]drillRoute{{0, 3}, {1, 2}, {4, 6}}

// regionDrill is a network of real processes whose shard 0 loses its site.
type regionDrill struct {
	*terminal
	network    *devnet.Network
	supervisor *devnet.Supervisor
	validators []*devnet.Node // Of shard 0, like the next two.
	lostNodes  []*devnet.Node
	offsite    *devnet.Node
	// settledCounts holds the payments of each route whose result a client has verified.
	settledCounts [len(drillRoutes)]atomic.Uint64
}

// TestLostRegionDrill follows "A lost region" in docs/operate/recovery.md.
func TestLostRegionDrill(t *testing.T) {
	t.Setenv(programVariable, "1")
	d := startRegionDrill(t)
	stopLoad := d.startLoad()
	d.waitUntil("the archive has a snapshot and a later segment", d.hasArchivedSnapshot)
	d.waitForPayments(20, 0, 1, 2)
	// The off-site gateway stops first, so that the region takes final blocks with it, and slices that must not have left.
	keptCount := d.settledCounts[2].Load()
	keptHeight := d.readValidatorHeight()
	d.waitUntil("the off-site gateway has synced those payments", func() bool { return d.readDurableHeight() >= keptHeight })
	d.supervisor.GetProcess(d.offsite).Kill()
	d.waitForPayments(drillPayerCount+1, 2)
	d.destroyRegion()
	stopLoad()

	startedAt := time.Now()
	d.startNode(d.offsite, devnet.StartOptions{})
	isArchiveAhead := d.restoreNodes()
	restoredAt := time.Now()
	d.holdCeremony(isArchiveAhead)
	connection := d.connectClient()
	for _, route := range drillRoutes {
		require.NoError(t, d.sendPayment(t.Context(), d.openAccount(connection, route.payerIndex), route))
	}
	t.Logf("restore_seconds=%.1f drill_seconds=%.1f", restoredAt.Sub(startedAt).Seconds(), time.Since(startedAt).Seconds())

	for index, minCount := range []uint64{d.settledCounts[0].Load(), d.settledCounts[1].Load(), keptCount} {
		paidCount := d.waitUntilBalanced(connection, drillRoutes[index])
		t.Logf("route %d: %d payments were verified before the loss, and %d are final", index, d.settledCounts[index].Load(), paidCount-1)
		require.Greater(t, paidCount, minCount)
	}
	d.requireRestoreOfNewBranch()
	d.supervisor.Close()
	otherShardPath := d.network.FindNode(devnet.RoleGateway, devnet.ValidatorID{Shard: 1}).ConfigPath()
	for _, node := range []*devnet.Node{d.offsite, d.validators[0]} {
		output := d.runCommand("audit", "--network", d.network.ClientConfigPath(), node.ConfigPath(), otherShardPath)
		require.Contains(t, output, "The audit passed.", node.Name)
	}
}

func startRegionDrill(t *testing.T) *regionDrill {
	t.Helper()
	d := &regionDrill{terminal: newTerminal(t)}
	d.supervisor = &devnet.Supervisor{OnCrash: func(_ *devnet.Process, err error) { t.Error(err) }}
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount: 2, ValidatorsPerShard: 4, GatewaysPerShard: 3, Fee: drillFee, EpochDuration: 24 * time.Hour,
	})
	require.NoError(t, err)
	spec.AccountCount, spec.FirmCount, spec.WalletBalance = 2**drillAccountCount, 0, 1_000_000_000
	d.network, err = devnet.New(d.joinPath("net"), spec)
	require.NoError(t, err)
	t.Cleanup(d.network.Close)
	t.Cleanup(d.supervisor.Close)
	t.Cleanup(d.printLogsAfterFailure)
	d.network.HasArchive = true
	require.NoError(t, d.network.PlaceLocally())
	for _, node := range d.network.Nodes {
		// A starved machine must not look like the failure of the off-site gateway, after which slices no longer wait.
		node.Config.Testing.ArchiveSegmentMillis, node.Config.OffsiteWaitMillis = 500, new(uint32(time.Hour.Milliseconds()))
		switch {
		case node.Shard != 0:
		case node.IsOffsite():
			d.offsite = node
		default:
			d.lostNodes = append(d.lostNodes, node)
		}
	}
	d.validators = d.lostNodes[:len(spec.Stakes)]
	require.NoError(t, d.network.Write(d.network.Nodes))
	for _, node := range d.network.Nodes {
		d.startNode(node, devnet.StartOptions{})
	}
	require.NoError(t, d.supervisor.WaitUntilReady(t.Context(), d.network.Nodes))
	return d
}

func (d *regionDrill) printLogsAfterFailure() {
	for _, node := range append(slices.Clone(d.lostNodes), d.offsite) {
		if d.t.Failed() {
			log, err := os.ReadFile(node.LogPath)
			d.t.Logf("%s: %v\n%s", node.Name, err, log[max(0, len(log)-4096):])
		}
	}
}

func (d *regionDrill) startNode(node *devnet.Node, options devnet.StartOptions) {
	_, err := d.supervisor.Start(node, options)
	require.NoError(d.t, err)
}

// connectClient returns a client without checkpoints.
func (d *regionDrill) connectClient() *client.Client {
	network, err := client.LoadNetwork(d.network.ClientConfigPath())
	require.NoError(d.t, err)
	connection, err := client.New(network, client.Options{})
	require.NoError(d.t, err)
	d.t.Cleanup(connection.Close)
	return connection
}

func (d *regionDrill) openAccount(connection *client.Client, index int) *client.Account {
	key, address := d.network.Spec.DeriveAccount(index)
	return connection.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)})
}

func (d *regionDrill) sendPayment(ctx context.Context, payer *client.Account, route drillRoute) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	_, payee := d.network.Spec.DeriveAccount(route.payeeIndex)
	result, err := payer.Pay(ctx, client.Payment{Recipient: payee, Amount: 1})
	if err == nil && result.Status != client.StatusSettled {
		return fmt.Errorf("payment %s is %s", result.ID, result.Status)
	}
	return err
}

// startLoad pays on every route. stopLoad abandons the payments in progress.
func (d *regionDrill) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	connection := d.connectClient()
	var workers sync.WaitGroup
	for index, route := range drillRoutes {
		payer := d.openAccount(connection, route.payerIndex)
		for range drillPayerCount {
			workers.Go(func() {
				for ctx.Err() == nil {
					if err := d.sendPayment(ctx, payer, route); err == nil {
						d.settledCounts[index].Add(1)
					} else if ctx.Err() == nil && !assert.NoError(d.t, err) {
						return
					}
				}
			})
		}
	}
	d.t.Cleanup(workers.Wait)
	return func() {
		cancel()
		workers.Wait()
		connection.Close()
	}
}

func (d *regionDrill) waitForPayments(count uint64, routeIndexes ...int) {
	for _, index := range routeIndexes {
		expected := d.settledCounts[index].Load() + count
		d.waitUntil(fmt.Sprint("payments settle on route ", index), func() bool { return d.settledCounts[index].Load() >= expected })
	}
}

func (d *regionDrill) getShardArchivePath(copyIndex int) string {
	return filepath.Join(d.offsite.Config.Archive.Copies[copyIndex].Directory, d.network.Genesis.ComputeNetworkID().String(), "shard-0")
}

func (d *regionDrill) hasArchivedSnapshot() bool {
	markers, _ := filepath.Glob(filepath.Join(d.getShardArchivePath(1), "v1", "snapshot-markers", "0*")) // The pattern is valid.
	return len(markers) > 0
}

// readStatus is GET /status of a validator, which is zero if the request fails.
func (d *regionDrill) readStatus(node *devnet.Node) (status validator.Status) {
	if response, err := http.Get(node.AdminURL() + "/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&status) // A node that is starting responds with text.
	}
	return status
}

// readValidatorHeight returns the height of the highest validator, which is at least that of any result.
func (d *regionDrill) readValidatorHeight() (height uint64) {
	for _, node := range d.validators {
		d.waitUntil(node.Name+" responds", func() bool {
			own := d.readStatus(node).Height
			height = max(height, own)
			return own > 0
		})
	}
	return height
}

func (d *regionDrill) readDurableHeight() uint64 { return d.readStatus(d.validators[0]).OffsiteHeight }

// destroyRegion kills the nodes of the site, and leaves of each only the backup that the guide asks for. One archive copy is lost too.
func (d *regionDrill) destroyRegion() {
	var kills sync.WaitGroup
	for _, node := range d.lostNodes {
		kills.Go(d.supervisor.GetProcess(node).Kill)
	}
	kills.Wait()
	require.NoError(d.t, os.RemoveAll(d.getShardArchivePath(0)))
	for _, node := range d.lostNodes {
		require.NoError(d.t, os.RemoveAll(node.Config.DataDirectory))
		entries, err := os.ReadDir(node.Config.SignerDirectory)
		require.NoError(d.t, err)
		for _, entry := range entries {
			if entry.Name() != keys.NodeKeyFile && entry.Name() != keys.ConsensusKeyFile {
				require.NoError(d.t, os.RemoveAll(filepath.Join(node.Config.SignerDirectory, entry.Name())))
			}
		}
	}
}

// moveNodes gives the lost nodes new peer addresses, of which no other node knows.
func (d *regionDrill) moveNodes() {
	for _, node := range d.lostNodes {
		port, err := d.network.ReservePorts(1)
		require.NoError(d.t, err)
		node.Config.Advertise = fmt.Sprint("127.0.0.1:", port)
		node.Config.Listen = node.Config.Advertise
	}
	for _, node := range d.lostNodes {
		for index, seed := range node.Config.Seeds {
			for _, moved := range d.lostNodes {
				if moved.Keys.Node.PublicKey() == seed.NodeKey {
					node.Config.Seeds[index] = config.Peer{NodeKey: seed.NodeKey, Address: moved.Config.Advertise}
				}
			}
		}
		require.NoError(d.t, node.WriteConfig())
	}
}

// restoreNodes restores every lost node but one validator and one gateway, which sync from the others, and starts all. It reports
// whether the archive ends with blocks that lack their own certificate.
func (d *regionDrill) restoreNodes() bool {
	d.moveNodes()
	var isArchiveAhead atomic.Bool
	var restores sync.WaitGroup
	for index, node := range d.lostNodes {
		restores.Go(func() {
			if index != 1 && index != len(d.lostNodes)-1 {
				stdout, stderr, err := d.tryCommand("restore", "--config", node.ConfigPath(), "--json")
				var result struct {
					SnapshotHeight uint64 `json:"snapshot_height"`
					Warnings       []string
				}
				assert.NoError(d.t, err, stderr)
				assert.NoError(d.t, json.Unmarshal([]byte(stdout), &result))
				assert.Positive(d.t, result.SnapshotHeight)
				isArchiveAhead.CompareAndSwap(false, len(result.Warnings) > 0)
			}
			_, err := d.supervisor.Start(node, devnet.StartOptions{})
			assert.NoError(d.t, err)
		})
	}
	restores.Wait()
	require.False(d.t, d.t.Failed())
	return isArchiveAhead.Load()
}

// requireRestoreOfNewBranch empties a validator, and restores it up to a block from after the ceremony.
func (d *regionDrill) requireRestoreOfNewBranch() {
	node := d.validators[1]
	height := d.readStatus(node).Height
	d.supervisor.GetProcess(node).Stop()
	require.NoError(d.t, os.RemoveAll(node.Config.DataDirectory))
	d.waitUntil("the archive has the ceremony and the segment after it", func() bool {
		restarts, _ := filepath.Glob(filepath.Join(d.getShardArchivePath(1), "v1", "restarts", "[0-9]*")) // The pattern is valid.
		stdout, _, err := d.tryCommand("restore", "--config", node.ConfigPath(), "--json")
		var result struct{ Height uint64 }
		return len(restarts) == 1 && err == nil && json.Unmarshal([]byte(stdout), &result) == nil && result.Height >= height
	})
}

func (d *regionDrill) holdCeremony(isArchiveAhead bool) {
	d.waitUntil("all validators report vote_logs_lost and the same restart_block, and no node is absent", func() bool {
		positions := map[string]bool{}
		for _, node := range d.validators {
			status := d.readStatus(node)
			isStalled := slices.ContainsFunc(status.Conditions, func(found health.Condition) bool {
				return found.Code == health.CodeVoteLogsLost
			})
			if !isStalled || len(status.AbsentNodes) > 0 || (len(status.AbsentArchives) > 0 && !isArchiveAhead) {
				return false
			}
			positions[fmt.Sprint(status.Epoch, status.Height, status.NotarizedView, status.RestartBlock)] = true
		}
		return len(positions) == 1
	})
	d.runCommand("validator", "propose-restart", "--config", d.validators[0].ConfigPath(), fmt.Sprint("--lost-archive=", isArchiveAhead))
	for index, key := range devnet.DeriveUnionKeys(d.network.Spec.Seed)[:devnet.UnionThreshold] {
		path := d.joinPath(fmt.Sprintf("union-%d.key", index))
		require.NoError(d.t, keys.CreateFile(vfs.Default, path, key))
		d.runCommand("union", "approve-restart", "restart.json", "--key", path)
	}
	for _, node := range d.validators {
		d.supervisor.GetProcess(node).Stop()
		d.startNode(node, devnet.StartOptions{RestartOrder: d.joinPath("restart.json")})
	}
	for _, node := range d.validators {
		d.waitUntil(node.Name+" has recovered", func() bool { return d.readStatus(node).Phase == consensus.PhaseRecovered.String() })
	}
}

// waitUntilBalanced returns the number of payments on route, once the payee has received exactly what the payer has paid.
func (d *regionDrill) waitUntilBalanced(connection *client.Client, route drillRoute) (paidCount uint64) {
	payer, payee := d.openAccount(connection, route.payerIndex), d.openAccount(connection, route.payeeIndex)
	initial := d.network.Spec.WalletBalance
	d.waitUntil(fmt.Sprintf("the balances of route %v agree", route), func() bool {
		received, payeeErr := payee.GetBalance(d.t.Context())
		remaining, payerErr := payer.GetBalance(d.t.Context())
		if payeeErr != nil || payerErr != nil {
			return false
		}
		paidCount = received.Account.Balance - initial
		return initial-remaining.Account.Balance == paidCount*(1+drillFee)
	})
	return paidCount
}
