package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func newHoldTerms(chain *ledgertest.Chain, amount uint64, lifetime time.Duration) *protocol.AuthorizationTerms {
	return &protocol.AuthorizationTerms{
		CaptureKey: chain.Network.DeriveKey("capture").PublicKey(), Amount: amount, IsReserved: true,
		ExpiresAt: chain.State.Head().Header.Time.Add(lifetime),
	}
}

// createAuthorizations commits one block in which payer signs terms count times.
func createAuthorizations(
	chain *ledgertest.Chain, payer ledgertest.Account, terms *protocol.AuthorizationTerms, count int,
) (ids []protocol.AuthorizationID, result *ledger.Result) {
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		transactions[index] = chain.SignOperation(payer, protocol.NewAuthorizeOperation(terms))
	}
	result = chain.AppendTransactions(transactions...)
	for index := range result.Receipts {
		if id, isPresent := result.Receipts[index].GetAuthorizationID(); isPresent && result.Receipts[index].Kind == protocol.ReceiptDebit {
			ids = append(ids, id)
		}
	}
	return ids, result
}

// newCapture is not signed, because execution verifies no signature.
func newCapture(chain *ledgertest.Chain, capture protocol.Capture, number uint64) *protocol.Transaction {
	content := capture.NewContent(chain.Network.ID, number, 10, chain.State.Head().Header.Time.Add(time.Hour))
	content.Key = chain.Network.DeriveKey("capture").PublicKey()
	return content.AttachSignature(protocol.Signature{})
}

func readReserve(chain *ledgertest.Chain, payer protocol.Address) protocol.Reserve {
	account, _ := chain.State.GetAccount(protocol.ComputeReserveAddress(payer))
	return account.Attachment
}

func TestCaptureCreditsAnotherShardLikeATransfer(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{Fee: 2, Balance: 1000})
	payer, local, remote := source.GetAccount(1), source.GetAccount(2).Address, destination.GetAccount(2).Address
	ids, _ := createAuthorizations(source, payer, newHoldTerms(source, 100, time.Hour), 1)
	require.EqualValues(t, 898, source.GetBalance(payer.Address))
	require.EqualValues(t, 100, readReserve(source, payer.Address).GetHeldAmount())
	requireSupply(t, source)

	source.AppendTransactions(newCapture(source, protocol.Capture{Authorization: ids[0], IsFinal: true, Legs: []protocol.CaptureLeg{
		{Recipient: local, Amount: 10}, {Recipient: remote, Amount: 60, Reference: []byte("order")},
	}}, 1))
	credit := destination.ReceiveFrom(source).Receipts[0]
	require.Equal(t, protocol.Receipt{
		Kind: protocol.ReceiptCredit, Account: remote, Sequence: 1, Time: credit.Time, TransactionID: ids[0].ComputeLegID(1, 1),
		Counterparty: payer.Address, Nonce: protocol.CaptureNonceBase + 2, Amount: 58, Reference: []byte("order"),
	}, credit)
	require.EqualValues(t, []uint64{928, 1008}, []uint64{source.GetBalance(payer.Address), source.GetBalance(local)})
	require.Zero(t, readReserve(source, payer.Address).GetHeldAmount())
	account, _ := source.State.GetAccount(payer.Address)
	require.Empty(t, account.Attachment, "a released wallet could not decode the account")
	require.Nil(t, account.Controls)
	requireSupply(t, source, destination)
}

func TestAuthorizationsAndExpiriesAreBounded(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{Balance: 1_000_000})
	payer := chain.GetAccount(1)
	ids, result := createAuthorizations(chain, payer, newHoldTerms(chain, 3, time.Second), protocol.MaxOpenAuthorizations+1)
	require.Len(t, ids, protocol.MaxOpenAuthorizations)
	require.Equal(t, protocol.ReasonAuthorizationLimit, result.Receipts[protocol.MaxOpenAuthorizations].Reason)
	require.Equal(t, chain.State.Head().Hash, restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot()).Head().Hash)
	accountCount := chain.State.Head().CountAccounts()

	// The last one has expired although the block does not close it.
	late := newCapture(chain, protocol.Capture{
		Authorization: ids[len(ids)-1], Legs: []protocol.CaptureLeg{{Recipient: chain.GetAccount(2).Address, Amount: 3}},
	}, 1)
	result = chain.AppendBlockAt(chain.State.Head().Header.Time.Add(time.Second),
		protocol.Body{Transactions: []*protocol.Transaction{late}})
	require.ErrorIs(t, result.Skipped[0].Err, ledger.ErrCaptureTerms)
	for remaining := len(ids) - protocol.MaxBlockExpiries; remaining >= 0; remaining -= protocol.MaxBlockExpiries {
		require.Len(t, result.Receipts, 2*protocol.MaxBlockExpiries)
		require.Equal(t, remaining, readReserve(chain, payer.Address).CountSlots())
		requireSupply(t, chain)
		result = chain.AppendTransactions()
	}
	require.Empty(t, result.Receipts)
	require.EqualValues(t, 1_000_000, chain.GetBalance(payer.Address))

	ids, _ = createAuthorizations(chain, payer, newHoldTerms(chain, 3, time.Second), protocol.MaxOpenAuthorizations)
	require.Equal(t, accountCount, chain.State.Head().CountAccounts(), "closed slots are reused")
	require.EqualValues(t, []uint32{protocol.MaxOpenAuthorizations - 1, 1}, []uint32{ids[len(ids)-1].Slot, ids[len(ids)-1].Generation})
}

func TestLegsPerBlockAndCapturesPerAuthorizationAreBounded(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{Balance: 1_000_000})
	ids, _ := createAuthorizations(chain, chain.GetAccount(1), newHoldTerms(chain, 200_000, time.Hour), 1)
	leg := protocol.CaptureLeg{Recipient: chain.GetAccount(2).Address, Amount: 1}
	capture := protocol.Capture{Authorization: ids[0], Legs: []protocol.CaptureLeg{leg, leg}}
	const blockCount = protocol.MaxBlockCaptureLegs / 2
	for first := uint64(1); first <= protocol.MaxCaptures; first += blockCount {
		var transactions []*protocol.Transaction
		for number := first; number <= min(first+blockCount, protocol.MaxCaptures); number++ {
			transactions = append(transactions, newCapture(chain, capture, number))
		}
		if result := chain.AppendTransactions(transactions...); len(transactions) > blockCount {
			require.Equal(t, []ledger.Skip{{ID: transactions[len(transactions)-1].ID, Err: ledger.ErrBlockLimit}}, result.Skipped)
		}
	}
	require.Zero(t, readReserve(chain, chain.GetAccount(1).Address).CountSlots())
	require.EqualValues(t, 1_000_000-2*protocol.MaxCaptures, chain.GetBalance(chain.GetAccount(1).Address))
	requireSupply(t, chain)
}

// Anybody can pay the address of a slot, a reserve or a node before or after the ledger uses it.
func TestCreditsToKeylessRecordsChangeNoAuthorization(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{Balance: 1000})
	payer, stranger := chain.GetAccount(1), chain.GetAccount(2)
	payRecords := func() {
		chain.AppendTransactions(chain.SignTransfer(stranger, protocol.ComputeSlotAddress(0, 0), 7),
			chain.SignTransfer(stranger, protocol.ComputeReserveAddress(payer.Address), 7),
			chain.SignTransfer(stranger, protocol.Address{KeyHash: [20]byte{5, 0, 0, 0, 'N', 'A', 'I', 1}}, 7))
	}
	payRecords()
	createAuthorizations(chain, payer, newHoldTerms(chain, 100, time.Second), 1)
	payRecords()
	require.EqualValues(t, 100, readReserve(chain, payer.Address).GetHeldAmount())
	chain.AppendBlockAt(chain.State.Head().Header.Time.Add(time.Second), protocol.Body{})
	require.EqualValues(t, 1000, chain.GetBalance(payer.Address))
	requireSupply(t, chain)
}

func TestFreezesOfPayersAreCopiedToTheirSlotsAndBounded(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{Balance: 1_000_000, CanFreeze: true})
	large, small, submitter := chain.GetAccount(1), chain.GetAccount(2), chain.GetAccount(3)
	largeIDs, _ := createAuthorizations(chain, large, newHoldTerms(chain, 3, time.Hour), protocol.MaxOpenAuthorizations)
	smallIDs, _ := createAuthorizations(chain, small, newHoldTerms(chain, 3, time.Hour), 2)
	countFrozen := func(ids []protocol.AuthorizationID) (count int) {
		for _, id := range ids {
			if slot, _ := chain.State.GetAccount(id.ComputeAddress()); protocol.DecodeAuthorization(slot.Attachment).IsPayerFrozen {
				count++
			}
		}
		return count
	}
	signAction := func(kind protocol.ActionKind, payer ledgertest.Account) *protocol.Transaction {
		return chain.SignOperation(submitter, chain.ApproveAction(kind, payer.Address, 0))
	}

	first, second := signAction(protocol.ActionFreeze, large), signAction(protocol.ActionFreeze, small)
	require.Equal(t, []ledger.Skip{{ID: second.ID, Err: ledger.ErrBlockLimit}}, chain.AppendTransactions(first, second).Skipped)
	require.Equal(t, []int{len(largeIDs), 0}, []int{countFrozen(largeIDs), countFrozen(smallIDs)})
	chain.AppendTransactions(signAction(protocol.ActionFreeze, small))
	chain.AppendTransactions(signAction(protocol.ActionUnfreeze, large))
	require.Equal(t, []int{0, len(smallIDs)}, []int{countFrozen(largeIDs), countFrozen(smallIDs)})
	requireSupply(t, chain)
}
