package ledger_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// outcomeKeysAfterSpending is an order that replaces the keys on a day on which the operating key has spent.
const outcomeKeysAfterSpending = "keys replaced after spending"

// modelControls is the part of model for quorums, limits, freezes and the supply. It derives the totals from complete logs.
type modelControls struct {
	genesis *protocol.Genesis
	// limitedReceipts holds the receipts of all transactions that an operating key has signed.
	limitedReceipts []protocol.Receipt
	resolutions     []*protocol.Resolution // The executed ones.
}

func (m *model) readControls(address protocol.Address) protocol.Controls {
	if account := m.findAccount(address); account != nil && account.Controls != nil {
		return *account.Controls
	}
	return protocol.Controls{}
}

// writeControls never modifies a value that an earlier model shares.
func (m *model) writeControls(address protocol.Address, controls protocol.Controls) {
	if m.findAccount(address).Controls = &controls; controls.OrderCount == 0 && !controls.IsFrozen {
		m.findAccount(address).Controls = nil
	}
}

func (m *model) sumSpentToday(address protocol.Address) (amount uint64) {
	for _, receipt := range m.limitedReceipts {
		if receipt.Account == address && receipt.Time.Time().YearDay() == m.blockTime.Time().YearDay() {
			amount += uint64(-receipt.ComputeBalanceChange())
		}
	}
	return amount
}

func (m *model) exceedsLimit(address protocol.Address, amount uint64) bool {
	controls := m.readControls(address)
	return controls.Quorum.Threshold > 0 && amount > 0 && m.sumSpentToday(address)+amount > controls.DailyLimit
}

func (m *model) isBlockedByControls(transaction *protocol.Transaction) bool {
	controls := m.readControls(transaction.Sender)
	return controls.IsFrozen || m.exceedsLimit(transaction.Sender, m.computeFee(transaction)) ||
		(controls.Quorum.Threshold > 0 && transaction.Kind == protocol.KindSetAccountKeys)
}

func (m *model) recordSpending(receipt *protocol.Receipt) {
	controls := m.readControls(receipt.Account)
	if controls.Quorum.Threshold > 0 && receipt.UsesNonce() && receipt.Nonce < protocol.OrderNonceBase {
		m.limitedReceipts = append(slices.Clip(m.limitedReceipts), *receipt)
		controls.Day, controls.Spent = uint64(m.blockTime.Time().Unix()/86400), m.sumSpentToday(receipt.Account)
		m.writeControls(receipt.Account, controls)
	}
}

func (m *model) sumActions(kind protocol.ActionKind) (amount uint64) {
	for _, resolution := range m.resolutions {
		if resolution.Action.Kind == kind {
			amount += resolution.Action.Amount
		}
	}
	return amount
}

func (m *model) computeSupply() uint64 {
	return m.genesis.Shards[0].Supply + m.sumActions(protocol.ActionIssue) - m.sumActions(protocol.ActionRedeem)
}

// isApproved relies on the generator, which makes only valid and distinct signatures.
func isApproved(approvals []protocol.Approval, approvers protocol.Union) bool {
	return uint64(len(approvals)) >= approvers.Threshold &&
		!slices.ContainsFunc(approvals, func(approval protocol.Approval) bool { return !slices.Contains(approvers.Keys, approval.Key) })
}

// findRejection returns the reason for which content fails after its sender has paid fee.
func (m *model) findRejection(content *protocol.TransactionContent, fee uint64) protocol.RejectionReason {
	if sender := m.findAccount(content.Sender); content.GetDebitAmount() > 0 && sender.Balance-fee < content.Amount {
		return protocol.ReasonInsufficientFunds
	}
	switch payload, _ := content.DecodePayload(); payload := payload.(type) {
	case *protocol.Resolution:
		switch {
		case payload.Action.Kind == protocol.ActionIssue && payload.Action.Amount > protocol.MaxAmount/2:
			return protocol.ReasonSupplyLimit
		case slices.ContainsFunc(m.resolutions, func(executed *protocol.Resolution) bool { return executed.Nonce == payload.Nonce }):
			return protocol.ReasonResolutionNonce
		case payload.Action.ChangesSupply() && slices.ContainsFunc(m.resolutions, func(executed *protocol.Resolution) bool {
			return executed.Action.Kind == payload.Action.Kind && executed.Action.Reference == payload.Action.Reference
		}):
			return protocol.ReasonReferenceUsed
		case !isApproved(payload.Approvals, m.genesis.Union):
			return protocol.ReasonNotApproved
		}
	case *protocol.Order:
		if payload.Account != content.Sender {
			fee = 0
		}
		return cmp.Or(m.findOrderRejection(payload), func() protocol.RejectionReason {
			if m.findAccount(payload.Account) == nil {
				return protocol.ReasonNone
			}
			return m.findRejection(new(payload.BuildContent()), fee)
		}())
	}
	return m.findAuthorizationRejection(content)
}

func (m *model) findOrderRejection(order *protocol.Order) protocol.RejectionReason {
	account, controls := cmp.Or(m.findAccount(order.Account), &protocol.Account{Address: order.Account}), m.readControls(order.Account)
	movesMoney, approvers, isOwnKey := order.Amount > 0 || order.Kind >= protocol.KindAuthorize, controls.Quorum, false
	if approvers.Threshold == 0 {
		approvers = protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{account.RecoveryKey}}
		isOwnKey = account.RecoveryKey == protocol.PublicKey{}
		if isOwnKey && len(order.Approvals) == 1 && account.HasKey(order.Approvals[0].Key) {
			approvers.Keys[0] = order.Approvals[0].Key
		}
	}
	switch {
	case !isApproved(order.Approvals, approvers) || (movesMoney && controls.Quorum.Threshold == 0):
		return protocol.ReasonNotApproved
	case order.Nonce != controls.OrderCount+1:
		return protocol.ReasonOrderNonce
	case order.ValidUntil < m.blockTime:
		return protocol.ReasonOrderExpired
	case controls.IsFrozen && (movesMoney || isOwnKey):
		return protocol.ReasonFrozen
	}
	return protocol.ReasonNone
}

// executeOperation appends the receipts of a successful transaction that has a structured payload.
func (m *model) executeOperation(transaction *protocol.Transaction, receipt protocol.Receipt) {
	decoded, _ := transaction.DecodePayload()
	if resolution, isResolution := decoded.(*protocol.Resolution); isResolution && transaction.Kind == protocol.KindRedeem {
		receipt.Counterparty, receipt.Reference = m.unionAccount, []byte(resolution.Action.Reference)
	}
	if resolution, isResolution := decoded.(*protocol.Resolution); isResolution && resolution.Action.ChangesSupply() {
		m.createAccount(resolution.Action.ComputeRecordAddress())
		m.writeControls(resolution.Action.ComputeRecordAddress(), protocol.Controls{OrderCount: 1})
	}
	if terms, isTerms := decoded.(*protocol.AuthorizationTerms); isTerms {
		m.createAuthorization(transaction, terms, &receipt)
	}
	m.appendReceipt(receipt)
	sender, controls := m.findAccount(transaction.Sender), m.readControls(transaction.Sender)
	switch payload := decoded.(type) {
	case *protocol.AccountKeys:
		sender.Key, sender.RecoveryKey, controls.Quorum, controls.DailyLimit = payload.Key, payload.RecoveryKey, protocol.Union{}, 0
		m.writeControls(transaction.Sender, controls)
	case *protocol.QuorumSettings:
		sender.Key, sender.RecoveryKey = payload.OperatingKey, protocol.PublicKey{}
		controls.Quorum, controls.DailyLimit = payload.Quorum, payload.DailyLimit
		m.writeControls(transaction.Sender, controls)
	case *protocol.AuthorizationID:
		m.releaseAuthorization(m.findOpen(*payload))
	case *protocol.Resolution:
		m.executeAction(payload, transaction.ID)
	case *protocol.Order:
		m.createAccount(payload.Account)
		controls = m.readControls(payload.Account)
		controls.OrderCount++
		m.writeControls(payload.Account, controls)
		ordered := &protocol.Transaction{TransactionContent: payload.BuildContent(), ID: protocol.HashValue(payload)}
		m.executeContent(ordered, newModelDebit(ordered, protocol.OrderNonceBase+payload.Nonce, 0))
	}
}

func (m *model) executeAction(resolution *protocol.Resolution, transactionID protocol.Hash) {
	m.resolutions = append(slices.Clip(m.resolutions), resolution)
	action := resolution.Action
	kind, hasReceipt := map[protocol.ActionKind]protocol.ReceiptKind{
		protocol.ActionIssue: protocol.ReceiptIssued, protocol.ActionFreeze: protocol.ReceiptFrozen,
		protocol.ActionUnfreeze: protocol.ReceiptUnfrozen,
	}[action.Kind]
	if hasReceipt {
		m.appendReceipt(protocol.Receipt{
			Kind: kind, Operation: protocol.KindResolution, Account: action.Account, TransactionID: transactionID,
			Counterparty: m.unionAccount, Nonce: resolution.Nonce, Amount: action.Amount, Reference: []byte(action.Reference),
		})
	}
	if controls := m.readControls(action.Account); !action.ChangesSupply() {
		controls.IsFrozen = action.Kind == protocol.ActionFreeze
		m.writeControls(action.Account, controls)
	}
}

func (m *modelMachine) drawResolution(t *rapid.T, kind protocol.ActionKind, account protocol.Address) protocol.Operation {
	action := &protocol.AccountAction{Kind: kind, Account: account, Reference: rapid.StringMatching("bank [ab]").Draw(t, "reference")}
	if action.ChangesSupply() {
		action.Amount = rapid.SampledFrom([]uint64{1, 25, 1000}).Draw(t, "amount")
	}
	if kind == protocol.ActionIssue && rapid.IntRange(0, 7).Draw(t, "overflows") == 7 {
		action.Amount = protocol.MaxAmount
	}
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: m.network.ID, Nonce: uint64(max(1, len(m.signed)-rapid.IntRange(0, 2).Draw(t, "nonce age"))),
		ValidUntil: protocol.MaxBlockTime, Action: action,
	}}
	for _, key := range m.network.UnionKeys[:rapid.SampledFrom([]int{2, 2, 2, 3, 1}).Draw(t, "approval count")] {
		resolution.Approve(key)
	}
	return protocol.NewResolutionOperation(resolution)
}

func (m *modelMachine) drawOrder(t *rapid.T, blockTime protocol.Timestamp) protocol.Operation {
	owner, officers := m.drawAccount(t, 0), m.network.UnionKeys
	account, _ := m.state.GetAccount(owner.Address)
	order := &protocol.Order{OrderContent: protocol.OrderContent{
		Network: m.network.ID, Account: owner.Address,
		Nonce: max(1, cmp.Or(account.Controls, &protocol.Controls{}).OrderCount+rapid.SampledFrom([]uint64{1, 1, 1, 1, 0, 2}).Draw(t,
			"nonce")),
		ValidUntil: blockTime + rapid.SampledFrom([]protocol.Timestamp{1000, 1000, 0, -1}).Draw(t, "validity"),
	}}
	switch rapid.IntRange(0, 7).Draw(t, "order kind") {
	case 0, 1, 2:
		settings := protocol.QuorumSettings{Quorum: m.network.Genesis.Union}
		if rapid.IntRange(0, 5).Draw(t, "has no operating key") < 5 {
			settings.OperatingKey, settings.DailyLimit = owner.Key.PublicKey(), rapid.SampledFrom([]uint64{7, 35, 3, 0}).Draw(t, "limit")
		}
		order.SetOperation(protocol.NewSetQuorumOperation(settings))
	case 3, 4:
		order.Recipient = m.drawAccount(t, protocol.ShardID(rapid.IntRange(0, 1).Draw(t, "shard"))).Address
		order.Amount = max(1, rapid.SampledFrom([]uint64{40, account.Balance, account.Balance + 1}).Draw(t, "amount"))
	case 5:
		order.SetOperation(m.drawResolution(t, protocol.ActionRedeem, owner.Address))
	case 6:
		order.SetOperation(protocol.NewSetAccountKeysOperation(protocol.AccountKeys{
			Key: owner.Key.PublicKey(), RecoveryKey: m.network.DeriveKey("recovery").PublicKey(),
		}))
	default:
		order.SetOperation(protocol.Operation{Kind: protocol.KindCancel})
	}
	approvers := [][]*protocol.PrivateKey{{owner.Key}, {m.network.DeriveKey("recovery")}, officers[1:], officers[:1],
		{owner.Key, officers[0]}}
	if account.Controls.HasQuorum() {
		approvers = slices.Insert(approvers, 0, officers[:2], officers, officers[:2])
	}
	for _, key := range rapid.SampledFrom(approvers).Draw(t, "approvers") {
		order.Approve(key)
	}
	return protocol.NewOrderOperation(order)
}

// drawControlTransaction returns an order, a resolution or a payment near the daily limit, with a valid nonce and the first key.
func (m *modelMachine) drawControlTransaction(t *rapid.T, blockTime protocol.Timestamp) *protocol.Transaction {
	sender := m.drawAccount(t, 0)
	var operation protocol.Operation
	switch kind := rapid.SampledFrom([]protocol.ActionKind{
		"", "", "", "", protocol.ActionIssue, protocol.ActionUnfreeze, protocol.ActionRedeem, protocol.ActionFreeze,
	}).Draw(t, "action"); kind {
	case "":
		operation = m.drawOrder(t, blockTime)
	case protocol.ActionRedeem:
		operation = m.drawResolution(t, kind, sender.Address)
	default:
		operation = m.drawResolution(t, kind, m.drawAccount(t, 0).Address)
	}
	account, _ := m.state.GetAccount(sender.Address)
	nonce := account.Nonces.Highest + rapid.Uint64Range(1, 9).Draw(t, "nonce")
	content := operation.NewContent(m.network.ID, sender.Address, nonce, blockTime.Add(time.Hour))
	switch {
	case !account.Controls.HasQuorum():
	case rapid.IntRange(0, 7).Draw(t, "replaces its own key") == 7:
		content = protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: sender.Key.PublicKey()}).
			NewContent(m.network.ID, sender.Address, nonce, content.ValidUntil)
	case rapid.Bool().Draw(t, "is operating payment"):
		content.Kind, content.Recipient, content.Payload = protocol.KindTransfer, m.drawAccount(t, 0).Address, nil
		allowance := account.Controls.ComputeAllowance(blockTime)
		content.Amount = rapid.SampledFrom([]uint64{max(allowance, 3) - 1, max(allowance, 3) - 2, 1}).Draw(t, "amount")
	}
	content.Key, content.HasMaxFee, content.MaxFee = sender.Key.PublicKey(), true, 2
	m.signed = append(m.signed, content.AttachSignature(protocol.Signature{}))
	return m.signed[len(m.signed)-1]
}

// commitQuorums puts half of the accounts under the union's quorum, which random orders rarely achieve early in a run.
func (m *modelMachine) commitQuorums(t *rapid.T) {
	blockTime, body := m.state.Head().Header.Time+1, new(protocol.Body)
	for index := range modelAddressCount / 2 {
		owner := m.network.GetAccount(0, firstModelAccount+index)
		order := &protocol.Order{OrderContent: protocol.OrderContent{
			Network: m.network.ID, Account: owner.Address, Nonce: 1, ValidUntil: blockTime,
		}}
		order.SetOperation(protocol.NewSetQuorumOperation(protocol.QuorumSettings{
			Quorum: m.network.Genesis.Union, OperatingKey: owner.Key.PublicKey(), DailyLimit: rapid.Uint64Range(7, 35).Draw(t, "limit"),
		}))
		order.Approve(owner.Key)
		content := protocol.NewOrderOperation(order).NewContent(m.network.ID, owner.Address, 1, blockTime)
		content.HasMaxFee, content.MaxFee = true, 2
		body.Transactions = append(body.Transactions, content.Sign(owner.Key))
	}
	m.executeBody(t, blockTime, body)
	m.commitBlock(t)
	require.True(t, new(m.models[0].readControls(body.Transactions[0].Sender)).HasQuorum())
}

// The genesis is a few blocks before midnight.
func TestControlsMatchTheNaiveModel(t *testing.T) {
	midnight := protocol.NewTimestamp(time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC))
	const maxRoundCount = 200
	outcomeCounts, roundCount := map[string]int{}, 0
	for _, outcome := range []string{
		"issued", "redeemed", "frozen", "unfrozen", "daily_limit", "order_nonce", "not_approved", "reference_used",
		outcomeKeysAfterSpending,
		ledger.ErrQuorumRequired.Error(), ledger.ErrDailyLimit.Error(), ledger.ErrFrozen.Error(),
	} {
		// Every round must match the model. Further rounds only add cases until the rare outcomes have occurred.
		for ; outcomeCounts[outcome] == 0 && roundCount < maxRoundCount; roundCount++ {
			for name, count := range checkAgainstModel(t, ledgertest.Options{CanFreeze: true, Time: midnight - 8}) {
				outcomeCounts[name] += count
			}
		}
		require.Positive(t, outcomeCounts[outcome], outcome)
		t.Log(outcome, outcomeCounts[outcome])
	}
}
