package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// firmFixture has a fee of 2. Its firm owns the validators, and has the union's keys as its quorum and a daily limit of 100.
type firmFixture struct {
	*ledgertest.Chain
	t         *testing.T
	peer      *ledgertest.Chain
	firm      ledgertest.Account // With its operating key.
	submitter ledgertest.Account
	nodeKey   protocol.PublicKey
}

func newFirmFixture(t *testing.T) *firmFixture {
	f := &firmFixture{t: t}
	f.Chain, f.peer = newChains(t,
		ledgertest.Options{Fee: 2, CanFreeze: true, EpochDuration: time.Hour, Stakes: []uint64{10, 10, 10, 10, 10}})
	f.firm, f.submitter, f.nodeKey = f.GetAccount(0), f.GetAccount(1), f.Network.GetNodeKey(0, 0).PublicKey()
	firstKey := f.firm.Key
	f.firm.Key = f.Network.DeriveKey("operating")
	settings := protocol.QuorumSettings{Quorum: f.Network.Genesis.Union, OperatingKey: f.firm.Key.PublicKey(), DailyLimit: 100}
	f.requireReason(protocol.ReasonNone, f.signOrder(protocol.NewSetQuorumOperation(settings), firstKey))
	return f
}

func (f *firmFixture) newOrder(operation protocol.Operation) *protocol.Order {
	order := &protocol.Order{OrderContent: protocol.OrderContent{
		Network: f.Network.ID, Account: f.firm.Address, Nonce: 1, ValidUntil: protocol.MaxBlockTime,
	}}
	if account, _ := f.State.GetAccount(f.firm.Address); account.Controls != nil {
		order.Nonce += account.Controls.OrderCount
	}
	if order.SetOperation(operation); operation.Kind == protocol.KindTransfer {
		order.Recipient = f.peer.GetAccount(3).Address
	}
	return order
}

func (f *firmFixture) signOrder(operation protocol.Operation, approvers ...*protocol.PrivateKey) *protocol.Transaction {
	order := f.newOrder(operation)
	for _, key := range approvers {
		order.Approve(key)
	}
	return f.SignOperation(f.submitter, protocol.NewOrderOperation(order))
}

func (f *firmFixture) signApproved(operation protocol.Operation) *protocol.Transaction {
	return f.signOrder(operation, f.Network.UnionKeys[:2]...)
}

func (f *firmFixture) signPayment(amount uint64) *protocol.Transaction {
	return f.SignTransfer(f.firm, f.peer.GetAccount(3).Address, amount)
}

func (f *firmFixture) requireReason(expected protocol.RejectionReason, transaction *protocol.Transaction) {
	f.t.Helper()
	result := f.AppendTransactions(transaction)
	require.Empty(f.t, result.Skipped)
	require.Equal(f.t, expected.String(), result.Receipts[0].Reason.String())
	requireSupply(f.t, f.Chain)
}

func (f *firmFixture) requireSkip(expected error, transaction *protocol.Transaction) {
	f.t.Helper()
	result := f.AppendTransactions(transaction)
	require.Empty(f.t, result.Receipts)
	require.ErrorIs(f.t, result.Skipped[0].Err, expected)
}

// listStakingOperations returns one operation of each kind on the validator with nodeKey.
func (f *firmFixture) listStakingOperations() []protocol.Operation {
	proof := protocol.NewKeyProof(f.Network.ID, f.firm.Address, f.Network.GetNodeKey(0, 0), f.Network.DeriveKey("next consensus key"))
	return []protocol.Operation{
		protocol.NewRegisterOperation(proof, 1), protocol.NewBondOperation(f.nodeKey, 1), protocol.NewUnbondOperation(f.nodeKey, 1),
		protocol.NewChangeValidatorKeysOperation(f.nodeKey, proof), protocol.NewLeaveOperation(f.nodeKey),
	}
}

func TestDailyLimitCountsFeesAndOutlastsEpochsAndKeyChanges(t *testing.T) {
	f := newFirmFixture(t)
	f.requireReason(protocol.ReasonNone, f.signPayment(60))
	f.CloseEpoch(f.SignAllReady()...)
	f.requireReason(protocol.ReasonDailyLimit, f.signPayment(37))
	f.requireReason(protocol.ReasonDailyLimit, f.SignOperation(f.firm, f.ApproveAction(protocol.ActionRedeem, f.firm.Address, 35)))

	f.firm.Key = f.Network.DeriveKey("next operating key")
	f.requireReason(protocol.ReasonNone, f.signApproved(protocol.NewSetQuorumOperation(protocol.QuorumSettings{
		Quorum: f.Network.Genesis.Union, OperatingKey: f.firm.Key.PublicKey(), DailyLimit: 100,
	})))
	f.requireReason(protocol.ReasonNone, f.signPayment(32))
	require.EqualValues(t, 1_000_000-100, f.GetBalance(f.firm.Address))
	f.requireSkip(ledger.ErrDailyLimit, f.SignOperation(f.firm, protocol.Operation{Kind: protocol.KindCancel}))
	f.requireReason(protocol.ReasonNone, f.signApproved(protocol.Operation{Amount: 5000}))

	midnight, pending := f.Network.Genesis.Time.Add(24*time.Hour), protocol.Body{Transactions: []*protocol.Transaction{f.signPayment(98)}}
	require.ErrorIs(t, f.AppendBlockAt(midnight-1, pending).Skipped[0].Err, ledger.ErrDailyLimit)
	require.Equal(t, protocol.ReceiptDebit, f.AppendBlockAt(midnight, pending).Receipts[0].Kind)
	f.requireSkip(ledger.ErrDailyLimit, f.signPayment(1))
}

func TestKeyChangesAndStakingNeedTheQuorum(t *testing.T) {
	f := newFirmFixture(t)
	f.requireSkip(ledger.ErrWrongKey, f.SignTransfer(f.GetAccount(0), f.submitter.Address, 1))
	f.requireSkip(ledger.ErrWrongKey,
		f.SignTransfer(ledgertest.Account{Address: f.firm.Address, Key: f.Network.UnionKeys[0]}, f.submitter.Address, 1))
	setKeys := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: f.firm.Key.PublicKey()})
	for _, operation := range append(f.listStakingOperations(), setKeys) {
		f.requireSkip(ledger.ErrQuorumRequired, f.SignOperation(f.firm, operation))
		f.requireReason(protocol.ReasonNotApproved, f.signOrder(operation, f.Network.UnionKeys[0], f.firm.Key))
		if operation.Kind == protocol.KindRegister {
			f.requireReason(protocol.ReasonAlreadyMember, f.signApproved(operation))
		} else {
			f.requireReason(protocol.ReasonNone, f.signApproved(operation))
		}
	}
	require.EqualValues(t, 1_000_000-1, f.GetBalance(f.firm.Address))
	f.requireReason(protocol.ReasonNone, f.signPayment(5000))
}

func TestOrderNeedsDistinctApprovalsOfItsOwnContent(t *testing.T) {
	f := newFirmFixture(t)
	order := f.newOrder(protocol.Operation{Amount: 5000})
	submit := func(expected protocol.RejectionReason) {
		f.requireReason(expected, f.SignOperation(f.submitter, protocol.NewOrderOperation(order)))
	}
	order.Approve(f.Network.UnionKeys[0])
	order.Approvals = append(order.Approvals, order.Approvals[0])
	submit(protocol.ReasonNotApproved)
	order.Approve(f.Network.UnionKeys[0])
	order.Approve(f.Network.UnionKeys[1])
	order.Amount++
	submit(protocol.ReasonNotApproved)
	order.Amount--
	submit(protocol.ReasonNone)
	submit(protocol.ReasonOrderNonce)

	credit := f.peer.ReceiveFrom(f.Chain).Receipts[0]
	require.Equal(t, []any{protocol.HashValue(order), f.firm.Address, uint64(5000)},
		[]any{credit.TransactionID, credit.Counterparty, credit.Amount})
}

func TestFreezeStopsEveryDebitAndNoCredit(t *testing.T) {
	f := newFirmFixture(t)
	freeze := f.SignOperation(f.submitter, f.ApproveAction(protocol.ActionFreeze, f.firm.Address, 0))
	result := f.AppendTransactions(f.signPayment(10), freeze, f.signPayment(10))
	require.Equal(t, []protocol.ReceiptKind{protocol.ReceiptDebit, protocol.ReceiptDebit, protocol.ReceiptFrozen, protocol.ReceiptFees},
		listReceiptKinds(result))
	require.ErrorIs(t, result.Skipped[0].Err, ledger.ErrFrozen)
	f.peer.ReceiveFrom(f.Chain)
	require.EqualValues(t, 1_000_010, f.peer.GetBalance(f.peer.GetAccount(3).Address), "a transfer in flight is credited")

	f.CloseEpoch(f.SignAllReady()...)
	frozenBalance := f.GetBalance(f.firm.Address)
	for _, operation := range append(f.listStakingOperations(), f.ApproveAction(protocol.ActionRedeem, f.firm.Address, 5)) {
		f.requireSkip(ledger.ErrFrozen, f.SignOperation(f.firm, operation))
		f.requireReason(protocol.ReasonFrozen, f.signApproved(operation))
	}
	f.requireReason(protocol.ReasonFrozen, f.signApproved(protocol.Operation{Amount: 1}))
	f.requireSkip(ledger.ErrFrozen, f.SignOperation(f.firm, protocol.Operation{Kind: protocol.KindCancel}))
	f.requireSkip(ledger.ErrFrozen, f.SignOperation(f.firm, f.ApproveAction(protocol.ActionUnfreeze, f.firm.Address, 0)))

	f.firm.Key = f.Network.DeriveKey("replacement")
	f.requireReason(protocol.ReasonNone,
		f.signApproved(protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: f.firm.Key.PublicKey()})))
	f.requireSkip(ledger.ErrFrozen, f.signPayment(1))
	f.requireReason(protocol.ReasonFrozen,
		f.signOrder(protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: f.nodeKey}), f.firm.Key))
	f.peer.AppendTransactions(f.peer.SignTransfer(f.peer.GetAccount(1), f.firm.Address, 7))
	f.ReceiveFrom(f.peer)
	require.Equal(t, frozenBalance+7, f.GetBalance(f.firm.Address))

	f.requireReason(protocol.ReasonNone, f.SignOperation(f.submitter, f.ApproveAction(protocol.ActionUnfreeze, f.firm.Address, 0)))
	f.requireReason(protocol.ReasonNone, f.signPayment(1))
}

func TestUnfrozenAccountReturnsToItsEarlierEncoding(t *testing.T) {
	f := newFirmFixture(t)
	address := f.GetAccount(2).Address
	for _, kind := range []protocol.ActionKind{protocol.ActionFreeze, protocol.ActionUnfreeze} {
		f.requireReason(protocol.ReasonNone, f.SignOperation(f.submitter, f.ApproveAction(kind, address, 0)))
		account, _ := f.State.GetAccount(address)
		require.Equal(t, kind == protocol.ActionFreeze, account.Controls != nil)
	}
}

func TestUnionPowersAreBounded(t *testing.T) {
	f := &firmFixture{t: t}
	f.Chain, f.peer = newChains(t, ledgertest.Options{})
	holder, submitter := f.GetAccount(2), f.GetAccount(1)
	f.requireReason(protocol.ReasonFreezingDisabled, f.SignOperation(submitter, f.ApproveAction(protocol.ActionFreeze, holder.Address, 0)))

	redemption := f.ApproveAction(protocol.ActionRedeem, holder.Address, 5)
	f.requireSkip(protocol.ErrInvalidPayload, f.SignOperation(submitter, redemption))
	f.requireSkip(protocol.ErrInvalidPayload,
		f.SignOperation(submitter, protocol.Operation{Kind: protocol.KindResolution, Payload: redemption.Payload}))
	f.requireSkip(protocol.ErrInvalidPayload,
		f.SignOperation(holder, protocol.Operation{Kind: protocol.KindRedeem, Amount: 1, Payload: redemption.Payload}))
	f.requireReason(protocol.ReasonNone, f.SignOperation(holder, redemption))

	limit := f.Network.Genesis.ComputeIssueLimit()
	require.EqualValues(t, protocol.MaxAmount/2-f.Network.Genesis.Shards[0].Supply, limit)
	f.requireReason(protocol.ReasonSupplyLimit, f.SignOperation(submitter, f.ApproveAction(protocol.ActionIssue, holder.Address, limit+6)))
	f.requireReason(protocol.ReasonNone, f.SignOperation(submitter, f.ApproveAction(protocol.ActionIssue, holder.Address, limit+5)))
	f.requireReason(protocol.ReasonSupplyLimit, f.SignOperation(submitter, f.ApproveAction(protocol.ActionIssue, holder.Address, 1)))
	require.Equal(t, 1_000_000+limit, f.GetBalance(holder.Address))
}

func TestOrdersCountAgainstTheBlockLimit(t *testing.T) {
	f := newFirmFixture(t)
	var transactions []*protocol.Transaction
	for range protocol.MaxBlockStakingOperations + 1 {
		transactions = append(transactions, f.signOrder(protocol.Operation{Amount: 1}))
	}
	skipped := f.AppendTransactions(transactions...).Skipped
	require.Len(t, skipped, 1)
	require.ErrorIs(t, skipped[0].Err, ledger.ErrBlockLimit)
}

func TestSnapshotChunksHoldTheLargestQuorums(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{AccountCount: 2048})
	settings := protocol.QuorumSettings{Quorum: protocol.Union{Threshold: 1}}
	for index := range protocol.MaxQuorumKeys {
		settings.Quorum.Keys = append(settings.Quorum.Keys, protocol.PublicKey{1, byte(index)})
	}
	var transactions []*protocol.Transaction
	for index := 1; index < 2048; index++ {
		owner := chain.GetAccount(index)
		order := &protocol.Order{OrderContent: protocol.OrderContent{
			Network: chain.Network.ID, Account: owner.Address, Nonce: 1, ValidUntil: protocol.MaxBlockTime,
		}}
		order.SetOperation(protocol.NewSetQuorumOperation(settings))
		order.Approve(owner.Key)
		if transactions = append(transactions, chain.SignOperation(owner, protocol.NewOrderOperation(order))); index%128 == 127 {
			require.Empty(t, chain.AppendTransactions(transactions...).Skipped)
			transactions = nil
		}
	}
	restored, _ := restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot()).GetAccount(chain.GetAccount(2047).Address)
	require.Equal(t, settings.Quorum, restored.Controls.Quorum)
}

func TestForgedApprovalRejectsOnlyItsOwnOrderOfABlock(t *testing.T) {
	f := newFirmFixture(t)
	f.State.SetCoreCount(3)
	var transactions []*protocol.Transaction
	var expected []protocol.RejectionReason
	nonce := f.newOrder(protocol.Operation{}).Nonce
	for index := range 200 {
		order := f.newOrder(protocol.Operation{Kind: protocol.KindTransfer, Amount: 1})
		order.Nonce = nonce
		for _, key := range f.Network.UnionKeys[:2] {
			order.Approve(key)
		}
		if index%37 == 27 {
			order.Approvals[index%2].Signature[5] ^= 1
			expected = append(expected, protocol.ReasonNotApproved)
		} else {
			nonce++
			expected = append(expected, protocol.ReasonNone)
		}
		transactions = append(transactions, f.SignOperation(f.submitter, protocol.NewOrderOperation(order)))
	}
	var reasons []protocol.RejectionReason
	for _, receipt := range f.AppendTransactions(transactions...).Receipts {
		if receipt.Operation == protocol.KindOrder {
			reasons = append(reasons, receipt.Reason)
		}
	}
	require.Equal(t, expected, reasons)
}
