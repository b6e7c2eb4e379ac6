package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/storage/diskbudget"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

func hasConditions(codes ...health.Code) func(*api.GetStatusResponse) bool {
	return func(status *api.GetStatusResponse) bool {
		matchCount := 0
		for _, condition := range status.GetConditions() {
			if slices.Contains(codes, health.Code(condition.GetCode())) {
				matchCount++
			}
		}
		return matchCount == len(codes)
	}
}

// payUntilStopped pays at most 2,000 keys a second, named from "1" on. stop returns their number once all have settled.
func (c *cluster) payUntilStopped(account *client.Account) (stop func() int) {
	var isStopped atomic.Bool
	paidCount := make(chan int, 1)
	_, recipient := c.Spec.DeriveAccount(2)
	go func() {
		count := 0
		for ; !isStopped.Load() && c.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			var payments sync.WaitGroup
			for range 200 {
				count++
				payment := client.Payment{
					Key: fmt.Sprint(count), Recipient: recipient, Amount: 1,
					Reference: bytes.Repeat([]byte("r"), protocol.MaxReferenceBytes),
				}
				payments.Go(func() { _, _ = account.Pay(c.ctx, payment) }) // The statement shows the results.
			}
			payments.Wait()
		}
		paidCount <- count
	}()
	return func() int {
		isStopped.Store(true)
		return <-paidCount
	}
}

func TestDiskBudgetHoldsThroughAnOutageOfTheArchiveWhichThenServesANewGateway(t *testing.T) {
	const budgetMiB = 8
	copies := []config.ArchiveCopy{{Directory: t.TempDir()}, {Directory: t.TempDir()}}
	c := newCluster(t, func(c *cluster) {
		for _, member := range c.Nodes {
			member.Config.Archive.Copies, member.Config.DiskBudgetMiB, member.Config.Testing.ArchiveSegmentMillis = copies, budgetMiB, 200
		}
	})
	require.NoError(t, os.Remove(copies[1].Directory))
	first, second := c.gateways[0], c.gateways[1]
	c.startNodes(first)
	payer := c.openAccount(first, client.Options{})
	oldest, stopPaying := c.settlePayment(payer), c.payUntilStopped(payer)

	// The usage falls when a checkpoint replaces another, so the gateway can have room again after it has reported none.
	admittedCount := 0
	for ; ; admittedCount++ {
		c.waitForStatus(first, hasConditions(health.CodeArchiveFailing, health.CodeDiskBudgetReached))
		nonce := uint64(admittedCount) + 1
		probe, err := payer.SignPayment(c.ctx, client.Payment{Recipient: oldest.Receipt.Counterparty, Amount: 1, Nonce: nonce})
		require.NoError(t, err)
		if _, err = connectAPI(first).SubmitOne(c.ctx, &api.SubmitOneRequest{Transaction: probe.Bytes()}); err != nil {
			require.ErrorContains(t, err, "disk")
			break
		}
		require.Less(t, admittedCount, 3, "the gateway keeps admitting transfers while it reports no room")
		time.Sleep(time.Second) // The conditions are evaluated twice a second.
	}
	usedBytes, err := diskbudget.MeasureDirectory(first.Config.DataDirectory)
	require.NoError(t, err)
	require.LessOrEqual(t, usedBytes, uint64(budgetMiB<<20))

	require.NoError(t, os.Mkdir(copies[1].Directory, 0o700))
	paidCount := stopPaying() + admittedCount
	c.settlePayment(payer)
	c.overrides.MaxCatchUpBytes = 1
	c.startNodes(second)
	c.waitForStatus(second, (*api.GetStatusResponse).GetHistoryComplete)
	c.stopNodes(first)
	reader := c.openAccount(second, client.Options{})
	statement, err := reader.ReadStatement(c.ctx, client.Period{}, func(*protocol.Receipt) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, paidCount+2, statement.EntryCount)
	for _, lookUp := range []func(context.Context) (client.Result, error){
		func(ctx context.Context) (client.Result, error) { return reader.LookUpID(ctx, oldest.ID) },
		func(ctx context.Context) (client.Result, error) { return reader.LookUpKey(ctx, oldest.Key) },
		func(ctx context.Context) (client.Result, error) { // It downloads all keys first.
			return reader.Pay(ctx, client.Payment{Key: oldest.Key, Recipient: oldest.Receipt.Counterparty, Amount: oldest.Receipt.Amount})
		},
	} {
		found, err := lookUp(c.ctx)
		require.NoError(t, err)
		assert.Equal(t, oldest.Receipt, found.Receipt)
	}
	require.NoError(t, reader.SyncKeys(c.ctx))

	c.stopNodes(second)
	audited := node.NewChainConfig(second.Config, c.Genesis)
	report, err := audit.VerifyChains(c.ctx, []chain.Config{audited}, func(uint64, uint64) {})
	require.NoError(t, err)
	require.Positive(t, report.Shards[0].ExecutedFrom, "the gateway must not have copied the history")
	audited.Archive, err = node.OpenArchive(c.ctx, second.Config, c.Genesis)
	require.NoError(t, err)
	report, err = audit.VerifyChains(c.ctx, []chain.Config{audited}, func(uint64, uint64) {})
	require.NoError(t, err)
	require.Zero(t, report.Shards[0].ExecutedFrom)
	require.EqualValues(t, paidCount+2, report.Shards[0].TransactionCount)
}

func TestGatewayKeepsPayingWithoutRoomForAWholeSegment(t *testing.T) {
	const budgetMiB, paymentCount = 4, 10000
	copies := []config.ArchiveCopy{{Directory: t.TempDir()}, {Directory: t.TempDir()}}
	c, payer := startGatewayWithPayer(t, func(c *cluster) {
		for _, member := range c.Nodes {
			member.Config.Archive.Copies, member.Config.Testing.ArchiveSegmentMillis = copies, 3_600_000
		}
		c.gateways[0].Config.DiskBudgetMiB = budgetMiB
	})
	oldest, stopPaying := c.settlePayment(payer), c.payUntilStopped(payer)
	require.Eventually(t, func() bool {
		found, err := payer.LookUpKey(c.ctx, fmt.Sprint(paymentCount))
		return err == nil && found.Receipt != nil
	}, testTimeout, 200*time.Millisecond)
	paidCount := stopPaying()
	statement, err := payer.ReadStatement(c.ctx, client.Period{}, func(*protocol.Receipt) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, paidCount+1, statement.EntryCount)
	found, err := payer.LookUpID(c.ctx, oldest.ID)
	require.NoError(t, err)
	require.Equal(t, oldest.Receipt, found.Receipt)
}

func TestGatewayWithRoomRefusesTransfersWhileValidatorsAreAtTheirBudget(t *testing.T) {
	copies := []config.ArchiveCopy{{Directory: t.TempDir()}, {Directory: t.TempDir()}}
	c := newCluster(t, func(c *cluster) {
		for _, member := range c.Nodes {
			member.Config.Archive.Copies, member.Config.Testing.ArchiveSegmentMillis = copies, 200
		}
		for _, member := range c.ListNodes(devnet.RoleValidator)[:2] {
			member.Config.DiskBudgetMiB = 4
		}
	})
	require.NoError(t, os.Remove(copies[1].Directory))
	c.startNodes(c.gateways[0])
	payer := c.openAccount(c.gateways[0], client.Options{})
	oldest, stopPaying := c.settlePayment(payer), c.payUntilStopped(payer)

	var nonce uint64
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		nonce++
		transfer, err := payer.SignPayment(c.ctx, client.Payment{Recipient: oldest.Receipt.Counterparty, Amount: 1, Nonce: nonce})
		require.NoError(attempt, err)
		_, err = connectAPI(c.gateways[0]).SubmitOne(c.ctx, &api.SubmitOneRequest{Transaction: transfer.Bytes()})
		require.ErrorContains(attempt, err, "disk")
	}, testTimeout, 100*time.Millisecond)
	c.waitForStatus(c.gateways[0], hasConditions(health.CodeArchiveFailing))

	require.NoError(t, os.Mkdir(copies[1].Directory, 0o700))
	stopPaying()
	c.settlePayment(payer)
}
