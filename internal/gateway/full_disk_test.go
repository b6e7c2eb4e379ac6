package gateway_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

func hasFailedWrite(status *api.GetStatusResponse) bool {
	return slices.ContainsFunc(status.GetConditions(), func(condition *api.Condition) bool {
		return condition.GetCode() == string(health.CodeWriteFailed)
	})
}

func TestGatewayReportsAFullDiskAndResumes(t *testing.T) {
	c, disk := newCluster(t, func(*cluster) {}), storetest.NewDisk()
	healthy, full := c.gateways[0], c.gateways[1]
	c.startNodes(healthy)
	payer := c.openAccount(healthy, client.Options{})
	c.overrides = gateway.Overrides{FS: disk, MaxBufferedBytes: 1}
	c.startNodes(full)
	reader, early := c.openAccount(full, client.Options{}), c.settlePayment(payer)
	requireReceipt := func(expected client.Result) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			found, err := reader.LookUpID(c.ctx, expected.ID)
			require.NoError(attempt, err)
			require.Equal(attempt, expected.Receipt, found.Receipt)
		}, testTimeout, pollInterval)
	}
	requireReceipt(early)

	disk.FailAfter(0)
	c.settlePayment(payer)
	c.waitForStatus(full, hasFailedWrite)
	require.Eventually(t, func() bool {
		_, err := connectAPI(full).SubmitOne(c.ctx, &api.SubmitOneRequest{})
		return api.FindRefusal(err).GetCode() == api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP
	}, testTimeout, pollInterval)
	late := c.settlePayment(payer)
	_, err := connectAPI(full).GetReceipt(c.ctx, &api.GetReceiptRequest{TransactionId: late.ID.String()})
	require.Equal(t, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, api.FindRefusal(err).GetCode(), "it must buffer no further block")
	requireReceipt(early)

	disk.RemoveLimit()
	c.waitForStatus(full, func(status *api.GetStatusResponse) bool {
		return !hasFailedWrite(status) && status.GetHistoryComplete()
	})
	requireReceipt(late)
	c.settlePayment(reader)
}
