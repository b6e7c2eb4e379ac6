package gateway_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// BenchmarkPaymentsBesideOrders reports the latency of a wallet while another client of its gateway keeps 4,096 orders pending. Each
// has the most approvals, which every validator verifies before it rejects the order for its nonce.
func BenchmarkPaymentsBesideOrders(b *testing.B) {
	const pendingOrderCount, flooderIndex = 4096, 2
	c := startCluster(b, 5*time.Minute, func(*cluster) {})
	c.startNodes(c.gateways[0])
	wallet := c.openAccount(c.gateways[0], client.Options{})
	c.settlePayment(wallet)

	network, err := client.NewNetwork(c.Genesis, []client.Gateway{{URL: c.gateways[0].APIURL(), Operator: "first"}})
	require.NoError(b, err)
	connection, err := client.New(network, client.Options{Witnesses: lightclient.NoWitnesses})
	require.NoError(b, err)
	b.Cleanup(connection.Close)
	flooderKey, flooderAddress := c.Spec.DeriveAccount(flooderIndex)
	flooder := connection.OpenAccount(client.AccountConfig{Address: flooderAddress, Signer: client.NewKeySigner(flooderKey)})

	ownerKey, owner := c.Spec.DeriveAccount(4)
	content := protocol.OrderContent{Network: network.ID, Account: owner, Nonce: 1, ValidUntil: protocol.MaxBlockTime}
	settings := protocol.QuorumSettings{Quorum: protocol.Union{Threshold: 1}}
	replayed := protocol.Order{OrderContent: content}
	replayed.SetOperation(protocol.Operation{Kind: protocol.KindCancel})
	for index := range byte(protocol.MaxQuorumKeys) {
		key := protocol.NewPrivateKey([32]byte{1, index})
		settings.Quorum.Keys = append(settings.Quorum.Keys, key.PublicKey())
		replayed.Approve(key)
	}
	slices.SortFunc(settings.Quorum.Keys, func(first, second protocol.PublicKey) int { return slices.Compare(first[:], second[:]) })
	setup := protocol.Order{OrderContent: content}
	setup.SetOperation(protocol.NewSetQuorumOperation(settings))
	setup.Approve(ownerKey)
	result, err := flooder.ExecuteOrder(c.ctx, setup)
	require.NoError(b, err)
	require.Equal(b, client.StatusSettled, result.Status)

	ctx, cancel := context.WithCancel(c.ctx)
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer cancel()
	for range pendingOrderCount {
		flooding.Go(func() {
			for ctx.Err() == nil {
				_, _ = flooder.ExecuteOperation(ctx, protocol.NewOrderOperation(&replayed)) // Each pays a fee, or is refused.
			}
		})
	}
	time.Sleep(time.Second)
	var latencies []time.Duration
	for b.Loop() {
		startedAt := time.Now()
		c.settlePayment(wallet)
		latencies = append(latencies, time.Since(startedAt))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)-1].Milliseconds()), "max-ms")
}
