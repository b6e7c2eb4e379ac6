package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// An account with 15 gaps takes about 2.4 kB, as much as eight without any.
func TestAccountsWithNonceGapsAreEvictedByTheirSize(t *testing.T) {
	const accountCount, transferCount, nonceStep, residentLimit = 640, 16, 16_384, 1000
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: accountCount}).NewChain(t, 0)
	validUntil := reference.State.Head().Header.Time.Add(time.Hour)
	for round := range uint64(transferCount) {
		transfers := make([]*protocol.Transaction, accountCount)
		for index := range transfers {
			transfers[index] = reference.Network.SignTransfer(
				reference.GetAccount(index), reference.GetAccount(0).Address, 1, 1+round*nonceStep, validUntil)
		}
		require.Empty(t, reference.AppendTransactions(transfers...).Skipped)
	}
	reference.AppendTransactions()
	unlimitedCount := reference.State.CountResidentAccounts()
	require.Greater(t, unlimitedCount, 8*accountCount)

	limits := chain.Limits{ResidentAccounts: residentLimit, PinnedRecords: 8 * accountCount}
	node := chaintest.NewNode(t, reference, chain.Config{Limits: limits})
	node.AdvanceToTip()
	for _, node := range []*chaintest.Node{node, node.LosePower()} {
		node.AdvanceToTip()
		for index := range accountCount {
			address := reference.GetAccount(index).Address
			require.Equal(t, reference.State.ProveAccount(address), node.State().ProveAccount(address))
		}
		node.RunJobs()
		require.LessOrEqual(t, node.State().CountResidentAccounts(), residentLimit)
		require.Less(t, node.State().CountPinnedRecords(), 2*accountCount)
	}
}
