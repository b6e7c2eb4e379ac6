package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// waitForArchive takes gatewayFault.archiveDelay.
func (g *mockGateway) waitForArchive(ctx context.Context, sendHeartbeat func()) {
	for readyAt := time.Now().Add(g.getFault().archiveDelay); time.Now().Before(readyAt) && failover.Sleep(ctx, api.HeartbeatInterval); {
		sendHeartbeat()
	}
}

// refuseUntilRead returns PENDING for gatewayFault.archiveDelay from its first call, and then starts again.
func (g *mockGateway) refuseUntilRead() error {
	readyAt := g.archiveReadyAt.Swap(nil)
	if readyAt == nil {
		readyAt = new(time.Now().Add(g.getFault().archiveDelay))
	}
	if !time.Now().Before(*readyAt) {
		return nil
	}
	g.archiveReadyAt.Store(readyAt)
	return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_PENDING, "reading the archive").BuildError()
}

// delayArchivedResults refuses a request with an archived receipt if it has skip_archive, and otherwise waits for the archive.
func (g *mockGateway) delayArchivedResults(
	ctx context.Context, request *api.SubmitRequest, send func(*api.SubmitResponse) error,
) (isHandled bool, _ error) {
	fault := g.getFault()
	if fault.archiveDelay == 0 {
		return false, nil
	}
	skipped := api.NewRefusal(api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED, "skipped")
	others := api.NewRefusal(api.RefusalCode_REFUSAL_CODE_PENDING, "repeat the request")
	g.runLocked(ctx, func() {
		for index, transaction := range protocol.DecodeTransactions(request.GetTransactions(), nil) {
			refusal, location := others, g.shard.findConsumer(transaction)
			if fault.claimsArchive || (location.Receipt != nil && location.height < fault.archiveHeight) {
				refusal = skipped
			}
			refusal.Indexes = append(refusal.Indexes, uint32(index))
		}
	})
	if len(skipped.GetIndexes()) > 0 && request.GetSkipArchive() {
		return true, send(&api.SubmitResponse{Refusals: []*api.Refusal{skipped, others}})
	} else if len(skipped.GetIndexes()) > 0 {
		g.waitForArchive(ctx, func() { _ = send(&api.SubmitResponse{}) })
	}
	return false, nil
}

// payConcurrently returns once every payment of keys has settled.
func payConcurrently(t *testing.T, n *mockNetwork, account *client.Account, keys []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	var payers sync.WaitGroup
	for _, key := range keys {
		payers.Go(func() {
			result, err := account.Pay(ctx, n.newPayment(key, 0))
			assert.Equal(t, client.StatusSettled, result.Status, "%s: %v", key, err)
		})
	}
	payers.Wait()
}

// archivePayments makes paymentCount payments whose receipts then take delay on every gateway, and returns their keys.
func archivePayments(t *testing.T, n *mockNetwork, paymentCount int, delay time.Duration) (keys []string) {
	for index := range paymentCount {
		keys = append(keys, fmt.Sprint("old-", index))
	}
	payConcurrently(t, n, n.openHost(), keys)
	header, err := n.shards[0].FetchHeader(t.Context())
	require.NoError(t, err)
	for _, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&gatewayFault{archiveHeight: header.Header.Height + 1, archiveDelay: delay})
	}
	return keys
}

func TestArchivedRepeatsFinishAndDelayNoNewPayment(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		keys, account := archivePayments(t, n, 300, 0), n.openHost()
		require.NoError(t, account.SyncKeys(t.Context()))
		archivePayments(t, n, 0, 10*time.Second)
		var repeats sync.WaitGroup
		defer repeats.Wait()
		repeats.Go(func() { payConcurrently(t, n, account, keys) })
		for index := range 20 {
			time.Sleep(time.Second)
			startedAt := time.Now()
			payConcurrently(t, n, account, []string{fmt.Sprint("new-", index)})
			require.Less(t, time.Since(startedAt), time.Second)
		}
	})
}

func TestOneGatewayCannotSendNewPaymentsToTheArchiveLane(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		payConcurrently(t, n, account, []string{"first", "second", "third"})
		n.shards[0].gateways[0].fault.Store(&gatewayFault{claimsArchive: true, archiveDelay: time.Hour})
		for index := range 20 {
			startedAt := time.Now()
			payConcurrently(t, n, account, []string{fmt.Sprint("new-", index)})
			require.Less(t, time.Since(startedAt), time.Second)
		}
	})
}

func TestReadsOutlastAnArchiveThatIsSlowerThanTheirTimeouts(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		keys := archivePayments(t, n, 3, 40*time.Second)
		require.NoError(t, n.openHost().LookUpKeys(t.Context(), keys, func(_ int, result client.Result) {
			assert.Equal(t, client.StatusSettled, result.Status, "LookUpKeys")
		}))
		_, err := n.openHost().LookUpKey(t.Context(), keys[0])
		require.NoError(t, err)
		areUsed, err := n.openHost().ListUsedKeys(t.Context(), keys)
		require.NoError(t, err)
		require.NotContains(t, areUsed, false)
		amounts, err := readAmounts(t, n.openHost(), client.Period{})
		require.NoError(t, err)
		require.Len(t, amounts, len(keys))
	})
}
