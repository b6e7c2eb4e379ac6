//go:build external

package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

// The tip is of a later epoch and newer than the order. A node that the order names asks whether it has taken effect.
func TestKnownIssueUnnamedNodeMissesAnOlderOrder(t *testing.T) {
	f := newFixture(t, 1)
	order := f.buildOrderAt(1)
	f.Reference.CloseEpoch()
	chaintest.AppendTransfers(f.Reference, 0, 1)
	f.AdvanceToTip()
	f.checker.orders, f.checker.tickedAt = append(f.checker.orders, newOrderRecord(order)), f.Tip().Header.Time.Time().Add(time.Hour)
	order.LostNodes = []protocol.PublicKey{f.checker.config.Self}
	require.NotEmpty(t, f.checker.listRevertingOrders())
	order.LostNodes = nil
	assert.NotEmpty(knownissue.ExpectFailure(t), f.checker.listRevertingOrders())
}

// The order names a closing block, whose slice this validator's snapshot has skipped. The abandoned slice is newer than the order.
func TestKnownIssueSnapshotSkipsAnOrdersClosingSlice(t *testing.T) {
	f := newFixture(t, 2)
	source := f.Reference.Network.NewChain(t, 1)
	source.CloseEpoch()
	closing := source.CertifyTip()
	f.Reference.ReceiveFrom(source)
	f.AdvanceToTip()
	order := f.buildOrderAt(1)
	order.Shard, order.BlockHash, order.IssuedAt = 1, closing.Certificate.Vote.HeaderHash, closing.Header.Time
	f.checker.orders = append(f.checker.orders, newOrderRecord(order))
	chaintest.AppendTransfers(source, 0, 1)
	abandoned := source.BuildSlice(0, 1, 0, 1)
	isRefused := func() bool {
		return f.checker.IsAbandoned(&abandoned.Source) || f.checker.LacksRestartMarker(&abandoned)
	}
	require.True(t, isRefused())
	f.checker.credited[1] = nil
	assert.True(knownissue.ExpectFailure(t), isRefused())
}
