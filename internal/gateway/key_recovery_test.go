package gateway_test

import (
	"flag"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/lightclient"
)

var recoveredKeyCount = flag.Int("recovered-keys", 10_000_000, "the number of payments in BenchmarkKeyRecovery")

// startHost returns the first account of shard 0 on a new client with stateDirectory, which knows only node.
func (c *cluster) startHost(node *devnet.Node, stateDirectory string) (account *client.Account, stop func()) {
	network, err := client.NewNetwork(c.Genesis, []client.Gateway{{URL: node.APIURL(), Operator: node.Name}})
	require.NoError(c.t, err)
	options := client.Options{Witnesses: lightclient.NoWitnesses, Checkpoints: client.NewFileStore(stateDirectory)}
	connected, err := client.New(network, options)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	key, address := c.Spec.DeriveAccount(0)
	return connected.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)}), connected.Close
}

// payKeys settles one payment under each decimal number from first up to end, on a host with stateDirectory.
func (c *cluster) payKeys(node *devnet.Node, stateDirectory string, first, end int) {
	const signerCount = 4
	account, stop := c.startHost(node, stateDirectory)
	defer stop()
	_, recipient := c.Spec.DeriveAccount(2)
	var pending sync.WaitGroup
	pending.Add(end - first)
	recordResult := func(result client.Result) {
		assert.Equal(c.t, client.StatusSettled, result.Status, result.Err)
		pending.Done()
	}
	for signer := range signerCount {
		go func() {
			for number := first + signer; number < end; number += signerCount {
				payment := client.Payment{Key: strconv.Itoa(number), Recipient: recipient, Amount: 1}
				if err := account.SubmitPayment(c.ctx, payment, client.Callbacks{OnResult: recordResult}); err != nil {
					recordResult(client.Result{Err: err})
				}
			}
		}()
	}
	pending.Wait()
}

// requireUsedKeys checks about sampleCount numbers each below and above keyCount.
func (c *cluster) requireUsedKeys(t testing.TB, account *client.Account, keyCount, sampleCount int) {
	var names []string
	var expected []bool
	for number := 0; number < 2*keyCount; number += keyCount / sampleCount {
		names, expected = append(names, strconv.Itoa(number)), append(expected, number < keyCount)
	}
	areUsed, err := account.ListUsedKeys(c.ctx, names)
	require.NoError(t, err)
	require.Equal(t, expected, areUsed)
}

func TestKeysAreServedAfterARestartAndAfterASnapshot(t *testing.T) {
	const keyCount = 300
	c := newCluster(t, func(c *cluster) { c.overrides.MaxCatchUpBytes = 1 })
	restarted, late := c.gateways[0], c.gateways[1]
	c.startNodes(restarted)
	c.waitForStatus(restarted, (*api.GetStatusResponse).GetHistoryComplete)
	c.payKeys(restarted, t.TempDir(), 0, keyCount)
	c.stopNodes(restarted)
	c.startNodes(restarted, late)
	for _, node := range []*devnet.Node{restarted, late} {
		c.waitForStatus(node, (*api.GetStatusResponse).GetHistoryComplete)
		account, _ := c.startHost(node, t.TempDir())
		c.requireUsedKeys(t, account, keyCount, keyCount)
	}
}

// BenchmarkKeyRecovery first makes the payments of one account through a real validator and gateway, which takes minutes
// and about 1 KB of disk for each. It then times hosts from their start until they can sign, and until they have exited.
func BenchmarkKeyRecovery(b *testing.B) {
	keyCount := *recoveredKeyCount
	oldCount := keyCount - keyCount/100
	c := startSizedCluster(b, time.Hour, 1, func(c *cluster) {
		c.gateways[0].Config.Gateway.UnlimitedNetworks = []netip.Prefix{} // The hosts have the limits of a remote client.
	})
	node, oldDirectory, currentDirectory := c.gateways[0], b.TempDir(), b.TempDir()
	c.startNodes(node)
	c.waitForStatus(node, (*api.GetStatusResponse).GetHistoryComplete)
	c.payKeys(node, oldDirectory, 0, oldCount)
	require.NoError(b, os.CopyFS(currentDirectory, os.DirFS(oldDirectory)))
	c.payKeys(node, currentDirectory, oldCount, keyCount)

	measureStart := func(name, copiedDirectory string, missingCount int) {
		b.Run(name, func(b *testing.B) {
			var untilReady, untilExit time.Duration
			directory := filepath.Join(b.TempDir(), "state")
			for b.Loop() {
				b.StopTimer()
				require.NoError(b, os.RemoveAll(directory))
				require.NoError(b, os.CopyFS(directory, os.DirFS(copiedDirectory)))
				b.StartTimer()
				startedAt := time.Now()
				account, stop := c.startHost(node, directory)
				require.NoError(b, account.SyncKeys(c.ctx))
				untilReady += time.Since(startedAt)
				stop()
				untilExit += time.Since(startedAt)
			}
			b.ReportMetric(untilReady.Seconds()*1000/float64(b.N), "ready-ms")
			b.ReportMetric(float64(missingCount*b.N)/untilReady.Seconds(), "ready-keys/s")
			b.ReportMetric(float64(missingCount*b.N)/untilExit.Seconds(), "stored-keys/s")
			account, stop := c.startHost(node, directory)
			defer stop()
			c.requireUsedKeys(b, account, keyCount, 1000)
		})
	}
	measureStart("EmptyDisk", b.TempDir(), keyCount)
	measureStart("OldDisk", oldDirectory, keyCount-oldCount)
	measureStart("CurrentDisk", currentDirectory, 0)
}
