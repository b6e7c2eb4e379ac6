package gateway_test

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/gateway"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/lightclient"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// cluster is two shards of four validators and three gateways, on loopback and in this process.
type cluster struct {
	*devnet.Network
	t         testing.TB
	ctx       context.Context
	gateways  []*devnet.Node // Of shard 0.
	overrides gateway.Overrides
	stoppers  map[*devnet.Node]func()
	// watchesFiles starts nodes from their files, as the command line does.
	watchesFiles bool
}

func newCluster(t *testing.T, configure func(*cluster)) *cluster {
	t.Parallel()
	return startCluster(t, testTimeout, configure)
}

// startCluster starts the validators of shard 0, after configure has edited the nodes' settings.
func startCluster(t testing.TB, timeout time.Duration, configure func(*cluster)) *cluster {
	return startSizedCluster(t, timeout, 4, configure)
}

func startSizedCluster(t testing.TB, timeout time.Duration, validatorsPerShard int, configure func(*cluster)) *cluster {
	return startClusterWithEpochs(t, timeout, validatorsPerShard, time.Hour, configure)
}

func startClusterWithEpochs(
	t testing.TB, timeout time.Duration, validatorsPerShard int, epochDuration time.Duration, configure func(*cluster),
) *cluster {
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount:         2,
		ValidatorsPerShard: validatorsPerShard,
		GatewaysPerShard:   3,
		EpochDuration:      epochDuration,
	})
	require.NoError(t, err)
	network, err := devnet.New(t.TempDir(), spec)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	require.NoError(t, network.PlaceLocally())
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	c := &cluster{
		Network:  network,
		t:        t,
		ctx:      ctx,
		gateways: network.ListNodes(devnet.RoleGateway)[:3],
		stoppers: map[*devnet.Node]func(){},
	}
	for _, node := range network.Nodes {
		node.Config.LogLevel = slog.LevelError
	}
	configure(c)
	require.NoError(t, network.Write(network.Nodes))
	c.startNodes(network.ListNodes(devnet.RoleValidator)[:validatorsPerShard]...)
	return c
}

func (c *cluster) startNodes(nodes ...*devnet.Node) {
	for _, node := range nodes {
		if c.watchesFiles {
			var err error
			node.Config, err = config.Load(node.ConfigPath())
			require.NoError(c.t, err)
		}
		ctx, cancel := context.WithCancel(c.ctx)
		var running sync.WaitGroup
		running.Go(func() {
			if node.Role == devnet.RoleGateway {
				assert.NoError(c.t, gateway.RunWithOverrides(ctx, node.Config, c.overrides))
			} else {
				assert.NoError(c.t, validator.Run(ctx, node.Config, validator.Options{}))
			}
		})
		c.stoppers[node] = func() {
			cancel()
			running.Wait()
		}
		c.t.Cleanup(c.stoppers[node])
	}
}

func (c *cluster) stopNodes(nodes ...*devnet.Node) {
	for _, node := range nodes {
		c.stoppers[node]()
	}
}

func connectAPI(node *devnet.Node) api.GatewayServiceClient {
	return api.NewGatewayServiceClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, node.APIURL())
}

func (c *cluster) waitForStatus(node *devnet.Node, isExpected func(*api.GetStatusResponse) bool) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		status, err := connectAPI(node).GetStatus(context.WithoutCancel(c.ctx), &api.GetStatusRequest{})
		require.NoError(attempt, err)
		require.True(attempt, isExpected(status), "%s has the conditions %v", node.Name, status.GetConditions())
	}, testTimeout, pollInterval)
}

// waitForAllVotes waits until node counts every member. One that is still recovering cannot finish during a stall.
func (c *cluster) waitForAllVotes(node *devnet.Node) {
	c.waitForStatus(node, func(status *api.GetStatusResponse) bool { return status.GetOnlineStake() == status.GetTotalStake() })
}

// openAccount returns the first account of shard 0, through a client that knows only one gateway.
func (c *cluster) openAccount(node *devnet.Node, options client.Options) *client.Account {
	c.waitForStatus(node, func(*api.GetStatusResponse) bool { return true })
	network, err := client.NewNetwork(c.Genesis, []client.Gateway{{URL: node.APIURL(), Operator: node.Name}})
	require.NoError(c.t, err)
	options.Witnesses = lightclient.NoWitnesses
	connection, err := client.New(network, options)
	require.NoError(c.t, err)
	c.t.Cleanup(connection.Close)
	key, address := c.Spec.DeriveAccount(0)
	return connection.OpenAccount(client.AccountConfig{
		Address: address, Signer: client.NewKeySigner(key),
	})
}

func (c *cluster) settlePayment(account *client.Account) client.Result {
	_, recipient := c.Spec.DeriveAccount(2)
	result, err := account.Pay(c.ctx, client.Payment{Recipient: recipient, Amount: 5})
	require.NoError(c.t, err)
	require.Equal(c.t, client.StatusSettled, result.Status)
	return result
}
