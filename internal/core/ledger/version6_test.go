//go:build version6

package ledger_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func activateVersion6(chain *ledgertest.Chain) {
	resolution := chain.ApproveResolution(protocol.ResolutionContent{ProtocolVersion: protocol.Version})
	chain.AppendTransactions(chain.SignOperation(chain.GetAccount(0), protocol.NewResolutionOperation(resolution)))
	chain.CloseEpoch(chain.SignAllReady()...)
}

func appendPledge(chain *ledgertest.Chain, recipient protocol.Address) *ledger.Result {
	sender := chain.GetAccount(1)
	content := chain.SignTransfer(sender, recipient, 0).TransactionContent
	content.Kind, content.Payload = protocol.KindPledge, binary.BigEndian.AppendUint64(nil, 77)
	return chain.AppendTransactions(content.Sign(sender.Key))
}

func TestUpgradeUsesANewChannelEntryOnlyAfterBothShardsHaveCertifiedItsVersion(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2, EpochDuration: 5 * time.Second})
	source, destination := network.NewChain(t, 0), network.NewChain(t, 1)
	local, remote := source.GetAccount(2).Address, destination.GetAccount(2).Address
	require.ErrorIs(t, appendPledge(source, local).Skipped[0].Err, protocol.ErrInvalidPayload)

	activateVersion6(source)
	require.Equal(t, protocol.ReceiptPledged, appendPledge(source, local).Receipts[1].Kind)
	require.Equal(t, protocol.ReasonDestinationVersion, appendPledge(source, remote).Receipts[0].Reason)
	activateVersion6(destination)
	require.Equal(t, protocol.ReasonDestinationVersion, appendPledge(source, remote).Receipts[0].Reason)

	source.ReceiveFrom(destination)
	require.Equal(t, protocol.ReasonNone, appendPledge(source, remote).Receipts[0].Reason)
	require.Equal(t, uint64(2), source.State.Head().Registry.PledgeCount)
	balance := destination.GetBalance(remote)
	destination.ReceiveFrom(source) // It ends the source's first epoch.
	receipt := destination.ReceiveFrom(source).Receipts[0]
	require.Equal(t, []any{protocol.ReceiptPledged, uint64(77), int64(0)},
		[]any{receipt.Kind, receipt.Amount, receipt.ComputeBalanceChange()})
	require.Equal(t, balance, destination.GetBalance(remote))
}
