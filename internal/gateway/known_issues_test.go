//go:build external

package gateway_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueAbsentArchiveCopyStopsPayments(t *testing.T) {
	copies := []config.ArchiveCopy{{Directory: t.TempDir()}, {Directory: t.TempDir()}}
	c, payer := startGatewayWithPayer(t, func(c *cluster) {
		for _, member := range c.Nodes {
			member.Config.Archive.Copies, member.Config.DiskBudgetMiB, member.Config.Testing.ArchiveSegmentMillis = copies, 8, 200
		}
	})
	require.NoError(t, os.Rename(copies[1].Directory, copies[1].Directory+".unmounted"))
	c.payUntilStopped(payer)
	assert.Never(knownissue.ExpectFailure(t), func() bool {
		status, err := connectAPI(c.gateways[0]).GetStatus(c.ctx, &api.GetStatusRequest{})
		return err == nil && hasConditions(health.CodeDiskBudgetReached)(status)
	}, 50*time.Second, 100*time.Millisecond, "a gateway with this condition refuses transfers")
}

func TestKnownIssueFreeTransfersFillTheDisk(t *testing.T) {
	c, payer := startGatewayWithPayer(t, func(c *cluster) { c.gateways[0].Config.DiskBudgetMiB = 4 })
	require.Zero(t, c.Genesis.Parameters.Fee)
	c.payUntilStopped(payer)
	assert.Never(knownissue.ExpectFailure(t), func() bool {
		status, err := connectAPI(c.gateways[0]).GetStatus(c.ctx, &api.GetStatusRequest{})
		return err == nil && hasConditions(health.CodeDiskBudgetReached)(status)
	}, 50*time.Second, 100*time.Millisecond, "one account has made the gateway refuse all others, and paid no fee")
}
