package ledger_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// modelAuthorizations is the part of model for authorizations. It keeps every one with all its captures, and derives the slots,
// the reserves and the index from that log.
type modelAuthorizations struct {
	authorizations []modelAuthorization
	// attachedAddresses holds the accounts whose attachment the block has written.
	attachedAddresses []protocol.Address
}

type modelAuthorization struct {
	created  protocol.Authorization // Without captures.
	id       protocol.AuthorizationID
	captures []modelCapture
	isClosed bool
}

type modelCapture struct {
	time time.Time
	legs []protocol.CaptureLeg
}

func (a *modelAuthorization) countPeriods(instant time.Time) (count uint64) {
	period := time.Duration(a.created.PeriodSeconds) * time.Second
	for period > 0 && !a.created.StartsAt.Time().Add(time.Duration(count+1)*period).After(instant) {
		count++
	}
	return count
}

func sumLegs(legs []protocol.CaptureLeg) (amount uint64) {
	for _, leg := range legs {
		amount += leg.Amount
	}
	return amount
}

// sumCaptures returns the amount captured in the period of instant.
func (a *modelAuthorization) sumCaptures(instant time.Time) (amount uint64) {
	for _, capture := range a.captures {
		if a.countPeriods(capture.time) == a.countPeriods(instant) {
			amount += sumLegs(capture.legs)
		}
	}
	return amount
}

func (a *modelAuthorization) computeHeld() uint64 {
	if !a.created.IsReserved {
		return 0
	}
	return a.created.Amount - a.sumCaptures(time.Time{})
}

// listOpen returns the open authorizations for which isSelected holds, by slot.
func (m *model) listOpen(isSelected func(*modelAuthorization) bool) (open []*modelAuthorization) {
	for index := range m.authorizations {
		if candidate := &m.authorizations[index]; !candidate.isClosed && isSelected(candidate) {
			open = append(open, candidate)
		}
	}
	slices.SortFunc(open, func(first, second *modelAuthorization) int { return cmp.Compare(first.id.Slot, second.id.Slot) })
	return open
}

func (m *model) findOpen(id protocol.AuthorizationID) *modelAuthorization {
	return cmp.Or(m.listOpen(func(candidate *modelAuthorization) bool { return candidate.id == id })...)
}

func (m *model) countLegs(payer protocol.Address) (count uint64) {
	for _, authorization := range m.authorizations {
		for _, capture := range authorization.captures {
			if authorization.created.Payer == payer {
				count += uint64(len(capture.legs))
			}
		}
	}
	return count
}

func (m *model) writeAttachment(address protocol.Address, attachment []byte) {
	if m.createAccount(address); !bytes.Equal(m.findAccount(address).Attachment, attachment) {
		m.findAccount(address).Attachment, m.attachedAddresses = attachment, append(m.attachedAddresses, address)
	}
}

// rebuildAttachments follows a change of one authorization.
func (m *model) rebuildAttachments(changed *modelAuthorization) {
	var encoded []byte
	if stored := changed.created; !changed.isClosed {
		if count := len(changed.captures); count > 0 {
			last := changed.captures[count-1].time
			stored.Captured, stored.PeriodIndex = changed.sumCaptures(last), changed.countPeriods(last)
		}
		encoded = codec.Encode(&stored)
	}
	m.writeAttachment(changed.id.ComputeAddress(), encoded)

	payer, order := changed.created.Payer, binary.BigEndian
	var held uint64
	var slots []byte
	for _, open := range m.listOpen(func(candidate *modelAuthorization) bool { return candidate.created.Payer == payer }) {
		held, slots = held+open.computeHeld(), order.AppendUint32(slots, open.id.Slot)
	}
	m.writeAttachment(protocol.ComputeReserveAddress(payer),
		append(order.AppendUint64(order.AppendUint64([]byte("NRV\x01"), held), m.countLegs(payer)), slots...))

	for level := range uint32(6) {
		prefix, address := changed.id.Slot>>(5*level+5), protocol.Address{Shard: m.shard}
		copy(address.KeyHash[:], append(binary.LittleEndian.AppendUint32(nil, prefix<<3|level), "NAI\x01"...))
		var fullMask uint32
		var expiries []byte
		for child := range uint32(32) {
			var earliest protocol.Timestamp
			subtree := m.listOpen(func(candidate *modelAuthorization) bool { return candidate.id.Slot>>(5*level) == prefix<<5|child })
			for _, open := range subtree {
				earliest = min(cmp.Or(earliest, open.created.ExpiresAt), open.created.ExpiresAt)
			}
			if expiries = order.AppendUint64(expiries, uint64(earliest)); len(subtree) == 1<<(5*level) {
				fullMask |= 1 << child
			}
		}
		m.writeAttachment(address, append(order.AppendUint32([]byte("NAI\x01"), fullMask), expiries...))
	}
}

func (m *model) findAuthorizationRejection(content *protocol.TransactionContent) protocol.RejectionReason {
	switch payload, _ := content.DecodePayload(); payload := payload.(type) {
	case *protocol.AuthorizationTerms:
		if lifetime := payload.ExpiresAt.Time().Sub(m.blockTime.Time()); lifetime <= 0 ||
			(payload.IsReserved && lifetime > 366*24*time.Hour) {
			return protocol.ReasonAuthorizationExpiry
		}
	case *protocol.AuthorizationID:
		if open := m.findOpen(*payload); open == nil || open.created.Payer != content.Sender {
			return protocol.ReasonAuthorizationClosed
		} else if open.created.IsReserved && open.created.ExpiresAt >= m.blockTime {
			return protocol.ReasonAuthorizationReserved
		}
	}
	return protocol.ReasonNone
}

// createAuthorization completes receipt.
func (m *model) createAuthorization(transaction *protocol.Transaction, terms *protocol.AuthorizationTerms, receipt *protocol.Receipt) {
	added := modelAuthorization{
		created: protocol.Authorization{AuthorizationTerms: *terms, Payer: transaction.Sender, TransactionID: transaction.ID},
		id:      protocol.AuthorizationID{Shard: m.shard, Secret: [16]byte(transaction.ID[:])},
	}
	if added.created.StartsAt = cmp.Or(terms.StartsAt, m.blockTime); !terms.IsReserved {
		added.created.SignerKey = transaction.Key
	}
	for len(m.listOpen(func(other *modelAuthorization) bool { return other.id.Slot == added.id.Slot })) > 0 {
		added.id.Slot++
	}
	for _, other := range m.authorizations {
		if other.id.Slot == added.id.Slot {
			added.id.Generation++
		}
	}
	m.authorizations = append(m.authorizations, added)
	m.rebuildAttachments(&added)
	receipt.Counterparty, receipt.OutboxIndex = added.id.ComputeAddress(), uint64(added.id.Slot)<<32+uint64(added.id.Generation)
}

func (a *modelAuthorization) newReleaseReceipt(operation protocol.TransactionKind, amount uint64) protocol.Receipt {
	return protocol.Receipt{
		Kind: protocol.ReceiptRelease, Operation: operation, Account: a.created.Payer, TransactionID: a.created.TransactionID,
		Counterparty: a.id.ComputeAddress(), Amount: amount, OutboxIndex: a.id.GetPosition(), Reference: a.created.Reference,
	}
}

func (a *modelAuthorization) computeNextNonce() uint64 {
	return uint64(a.id.Generation)<<16 + uint64(len(a.captures)) + 1
}

func (m *model) voidCaptures(closed *modelAuthorization) {
	closed.isClosed = true
	address, last := closed.id.ComputeAddress(), uint64(closed.id.Generation+1)<<16
	m.findAccount(address).Nonces.Highest = last
	m.appendReceipt(protocol.Receipt{
		Kind: protocol.ReceiptVoid, Account: address, Voided: protocol.NonceRanges{{First: closed.computeNextNonce(), Last: last}},
	})
}

func (m *model) releaseAuthorization(open *modelAuthorization) {
	m.appendReceipt(open.newReleaseReceipt(protocol.KindRelease, open.computeHeld()))
	m.voidCaptures(open)
	m.rebuildAttachments(open)
}

func (m *model) expireAuthorizations() {
	expired := m.listOpen(func(candidate *modelAuthorization) bool { return candidate.created.ExpiresAt < m.blockTime })
	slices.SortStableFunc(expired, func(first, second *modelAuthorization) int {
		return cmp.Compare(first.created.ExpiresAt, second.created.ExpiresAt)
	})
	for _, open := range expired {
		m.releaseAuthorization(open)
	}
}

// copyFreezes ends a block.
func (m *model) copyFreezes() {
	for _, open := range m.listOpen(func(*modelAuthorization) bool { return true }) {
		if isFrozen := m.readControls(open.created.Payer).IsFrozen; isFrozen != open.created.IsPayerFrozen {
			open.created.IsPayerFrozen = isFrozen
			m.rebuildAttachments(open)
		}
	}
}

func decodeCapture(transaction *protocol.Transaction) (capture protocol.Capture) {
	_ = codec.Decode(transaction.Payload, &capture)
	return capture
}

func (m *model) canCapture(transaction *protocol.Transaction) bool {
	capture := decodeCapture(transaction)
	open, amount := m.findOpen(capture.Authorization), sumLegs(capture.Legs)
	if open == nil || open.created.CaptureKey != transaction.Key || transaction.Nonce != open.computeNextNonce() ||
		transaction.ValidUntil < m.blockTime {
		return false
	}
	if len(capture.Legs) == 0 {
		return true
	}
	terms, payer, hashLock := &open.created, m.findAccount(open.created.Payer), protocol.Hash{}
	if capture.Preimage != nil {
		hashLock = sha256.Sum256(capture.Preimage[:])
	}
	return transaction.MaxFee >= m.fee && terms.StartsAt <= m.blockTime && m.blockTime <= terms.ExpiresAt && hashLock == terms.HashLock &&
		open.sumCaptures(m.blockTime.Time())+amount <= terms.Amount && !m.readControls(terms.Payer).IsFrozen &&
		(terms.IsReserved || amount <= payer.Balance) &&
		(terms.SignerKey == protocol.PublicKey{} || (payer.HasKey(terms.SignerKey) && !m.exceedsLimit(terms.Payer, amount))) &&
		!slices.ContainsFunc(capture.Legs, func(leg protocol.CaptureLeg) bool {
			return leg.Amount <= m.fee || (len(terms.Payees) > 0 && !slices.Contains(terms.Payees, leg.Recipient))
		})
}

func (m *model) executeCapture(transaction *protocol.Transaction) {
	capture := decodeCapture(transaction)
	open := m.findOpen(capture.Authorization)
	payer, held, legCount := open.created.Payer, open.computeHeld(), m.countLegs(open.created.Payer)
	open.captures = append(slices.Clip(open.captures), modelCapture{m.blockTime.Time(), capture.Legs})
	receipt := newModelDebit(transaction, transaction.Nonce, 0)
	digest := sha256.Sum256(slices.Concat([]byte("NCD\x01"), transaction.Key[:], transaction.Payload))
	receipt.Reference, m.findAccount(transaction.Sender).Nonces.Highest = digest[:], transaction.Nonce
	m.appendReceipt(receipt)

	isClosing := capture.IsFinal || (open.created.PeriodSeconds == 0 && open.sumCaptures(m.blockTime.Time()) == open.created.Amount)
	if receipt = open.newReleaseReceipt(protocol.KindCapture, sumLegs(capture.Legs)); isClosing {
		receipt = open.newReleaseReceipt(protocol.KindRelease, held)
	}
	if capture.Preimage != nil {
		receipt.Reference = []byte(capture.Preimage.String())
	}
	if isClosing || open.created.IsReserved {
		m.appendReceipt(receipt)
	}
	for index, leg := range capture.Legs {
		transfer := &protocol.Transaction{
			TransactionContent: protocol.TransactionContent{
				Sender: payer, Recipient: leg.Recipient, Amount: leg.Amount - m.fee, Payload: leg.Reference,
			},
			ID: open.id.ComputeLegID(uint64(len(open.captures)), index),
		}
		debit := newModelDebit(transfer, protocol.CaptureNonceBase+legCount+uint64(index)+1, m.fee)
		if m.executeContent(transfer, debit); open.created.SignerKey != (protocol.PublicKey{}) {
			debit.Nonce, debit.Time = 1, m.blockTime // It counts like a transaction of that key.
			m.recordSpending(&debit)
		}
	}
	if isClosing {
		m.voidCaptures(open)
	}
	m.rebuildAttachments(open)
}

var modelPreimage = protocol.Hash{7}

func (m *modelMachine) drawTerms(t *rapid.T, blockTime protocol.Timestamp) protocol.Operation {
	terms := &protocol.AuthorizationTerms{
		CaptureKey: m.network.DeriveKey("capture").PublicKey(), Amount: rapid.SampledFrom([]uint64{12, 12, 30, 200}).Draw(t, "amount"),
		IsReserved: rapid.Bool().Draw(t, "is reserved"), Reference: rapid.SampledFrom([][]byte{nil, []byte("order")}).Draw(t, "reference"),
		ExpiresAt: blockTime.Add(rapid.SampledFrom([]time.Duration{time.Hour, time.Hour, time.Hour, 2000, 1000, 5000, 0,
			protocol.MaxHoldLifetime, protocol.MaxHoldLifetime + 1000}).Draw(t, "lifetime")),
	}
	switch rapid.IntRange(0, 7).Draw(t, "variant") {
	case 0, 1, 2:
		if terms.PeriodSeconds = 1; terms.IsReserved {
			terms.PeriodSeconds, terms.HashLock = 0, sha256.Sum256(modelPreimage[:])
		}
		terms.StartsAt = blockTime.Add(-time.Second) + 3 // The second period starts a few blocks later.
	case 3:
		terms.Payees = []protocol.Address{m.drawAccount(t, 0).Address, m.drawAccount(t, 1).Address}
	case 4:
		terms.StartsAt = min(blockTime+2, terms.ExpiresAt-1)
	}
	return protocol.NewAuthorizeOperation(terms)
}

// drawAuthorization prefers recent ones, which can be closed or belong to a block that was rolled back.
func (m *modelMachine) drawAuthorization(t *rapid.T) modelAuthorization {
	return m.authorized[max(0, len(m.authorized)-1-rapid.IntRange(0, 5).Draw(t, "age"))]
}

// drawPayerOperation returns an operation for sender, or for another account that it also returns.
func (m *modelMachine) drawPayerOperation(
	t *rapid.T, sender protocol.Address, blockTime protocol.Timestamp,
) (protocol.Operation, protocol.Address) {
	frozen := m.models[len(m.models)-1].listOpen(func(open *modelAuthorization) bool { return open.created.IsPayerFrozen })
	if len(frozen) > 0 && rapid.Bool().Draw(t, "unfreezes") {
		return m.drawResolution(t, protocol.ActionUnfreeze, frozen[0].created.Payer), sender
	} else if len(m.authorized) > 0 && rapid.IntRange(0, 7).Draw(t, "freezes") == 7 {
		return m.drawResolution(t, protocol.ActionFreeze, m.drawAuthorization(t).created.Payer), sender
	}
	if len(m.authorized) == 0 || rapid.IntRange(0, 3).Draw(t, "releases") < 3 {
		return m.drawTerms(t, blockTime), sender
	}
	released := m.drawAuthorization(t)
	if rapid.IntRange(0, 3).Draw(t, "rotates") == 3 {
		return protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: m.network.DeriveKey("rotated").PublicKey()}),
			released.created.Payer
	}
	return protocol.NewReleaseOperation(released.id),
		rapid.SampledFrom([]protocol.Address{released.created.Payer, released.created.Payer, sender}).Draw(t, "releaser")
}

func (m *modelMachine) drawCapture(t *rapid.T, blockTime protocol.Timestamp) protocol.TransactionContent {
	drawn := m.drawAuthorization(t)
	drawn = *cmp.Or(m.models[len(m.models)-1].findOpen(drawn.id), &drawn)
	capture, fault := &protocol.Capture{Authorization: drawn.id}, rapid.IntRange(0, 23).Draw(t, "fault")
	legCount, amounts := rapid.SampledFrom([]int{1, 1, 1, 2, 3, 8, 0}).Draw(t, "leg count"), []uint64{3, 3, 6, 12, 2, 13, 150}
	if legCount == protocol.MaxCaptureLegs {
		amounts = amounts[:1]
	}
	for range legCount {
		leg := protocol.CaptureLeg{
			Recipient: m.drawAccount(t, protocol.ShardID(rapid.IntRange(0, 1).Draw(t, "shard"))).Address,
			Amount:    rapid.SampledFrom(amounts).Draw(t, "amount"), Reference: drawn.created.Reference,
		}
		if len(drawn.created.Payees) > 0 && fault < 12 {
			leg.Recipient = rapid.SampledFrom(drawn.created.Payees).Draw(t, "payee")
		}
		capture.Legs = append(capture.Legs, leg)
	}
	capture.IsFinal = len(capture.Legs) == 0 || rapid.IntRange(0, 4).Draw(t, "is final") == 4
	if len(capture.Legs) > 0 && drawn.created.HashLock.IsZero() == (fault == 23) {
		capture.Preimage = rapid.SampledFrom([]*protocol.Hash{&modelPreimage, &modelPreimage, {8}}).Draw(t, "preimage")
	}
	if fault == 22 {
		capture.Authorization.Secret[0]++
	}
	number := max(1, len(drawn.captures)+rapid.SampledFrom([]int{1, 1, 1, 1, 2, 0}).Draw(t, "number"))
	content := capture.NewContent(m.network.ID, uint64(number), rapid.SampledFrom([]uint64{2, 2, 2, 9, 1}).Draw(t, "fee limit"),
		blockTime+rapid.SampledFrom([]protocol.Timestamp{1000, 1000, 1000, 0, -1}).Draw(t, "validity"))
	if content.Key = drawn.created.CaptureKey; fault == 21 {
		content.Key = m.drawAccount(t, 0).Key.PublicKey()
	}
	return content
}

func (m *modelMachine) drawAuthorizationTransaction(t *rapid.T, blockTime protocol.Timestamp) *protocol.Transaction {
	var content protocol.TransactionContent
	if len(m.authorized) > 0 && rapid.IntRange(0, 2).Draw(t, "captures") < 2 {
		content = m.drawCapture(t, blockTime)
	} else {
		operation, sender := m.drawPayerOperation(t, m.drawAccount(t, 0).Address, blockTime)
		account, _ := m.state.GetAccount(sender)
		if account.Controls.HasQuorum() && operation.Kind != protocol.KindResolution && rapid.Bool().Draw(t, "is order") {
			order := &protocol.Order{OrderContent: protocol.OrderContent{
				Network: m.network.ID, Account: sender, Nonce: account.Controls.OrderCount + 1, ValidUntil: blockTime,
			}}
			order.SetOperation(operation)
			order.Approve(m.network.UnionKeys[0])
			order.Approve(m.network.UnionKeys[1])
			operation = protocol.NewOrderOperation(order)
		}
		content = operation.NewContent(m.network.ID, sender, account.Nonces.Highest+rapid.Uint64Range(1, 9).Draw(t, "nonce"), blockTime)
		if content.HasMaxFee, content.MaxFee = true, 2; rapid.IntRange(0, 3).Draw(t, "has key") == 3 {
			content.PaymentKey, content.Nonce = protocol.PaymentKey{2, byte(len(m.signed)), byte(len(m.signed) >> 8)}, 0
			content.KeyPoint = uint64(len(listKeys(m.models[0].usedKeys, sender)))
		}
		for index := range modelAddressCount {
			if owner := m.network.GetAccount(0, firstModelAccount+index); owner.Address == sender {
				content.Key = owner.Key.PublicKey()
			}
		}
	}
	m.signed = append(m.signed, content.AttachSignature(protocol.Signature{}))
	return m.signed[len(m.signed)-1]
}

// recordAuthorizations follows the block that has led from parent to next.
func (m *modelMachine) recordAuthorizations(parent, next *model) {
	m.authorized = append(m.authorized, next.authorizations[len(parent.authorizations):]...)
	for index, authorization := range next.authorizations {
		count := len(authorization.captures)
		for outcome, hasOccurred := range map[string]bool{
			"slot reused": authorization.id.Generation > 0 && count > 0,
			"expired":     authorization.isClosed && index < len(parent.authorizations) && authorization.created.ExpiresAt < next.blockTime,
			"renewed": count > 1 && authorization.countPeriods(authorization.captures[0].time) <
				authorization.countPeriods(authorization.captures[count-1].time),
			"payer frozen": authorization.created.IsPayerFrozen,
			"payer unfrozen": !authorization.created.IsPayerFrozen && index < len(parent.authorizations) &&
				parent.authorizations[index].created.IsPayerFrozen,
			"unlocked": count > 0 && len(authorization.captures[0].legs) > 0 && !authorization.created.HashLock.IsZero(),
			"split":    count > 0 && len(authorization.captures[0].legs) == protocol.MaxCaptureLegs,
			"ordered":  count > 0 && !authorization.created.IsReserved && authorization.created.SignerKey == protocol.PublicKey{},
		} {
			if hasOccurred {
				m.outcomeCounts[outcome]++
			}
		}
	}
}

func TestAuthorizationsMatchTheNaiveModel(t *testing.T) {
	midnight := protocol.NewTimestamp(time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC))
	const maxRoundCount = 200
	terms, unfunded := ledger.ErrCaptureTerms.Error()+": ", ledger.ErrCaptureUnfunded.Error()+": "
	outcomeCounts, roundCount := map[string]int{}, 0
	for _, outcome := range []string{
		"slot reused", "expired", "renewed", "unlocked", "split", "ordered", "payer frozen", "payer unfrozen",
		"authorization_expiry", "authorization_closed", "authorization_reserved",
		terms + "it has expired, or has not started", terms + "the legs exceed the remaining amount",
		terms + "the preimage does not match the hash lock", terms + "a recipient is not among its payees",
		terms + "the amount of a leg does not exceed the fee", unfunded + "insufficient funds",
		unfunded + "the key that signed the mandate has been replaced",
		unfunded + "it exceeds the daily limit of the key that signed the mandate",
	} {
		for ; outcomeCounts[outcome] == 0 && roundCount < maxRoundCount; roundCount++ {
			for name, count := range checkMachine(t, ledgertest.Options{CanFreeze: true, Time: midnight - 8}, true) {
				outcomeCounts[name] += count
			}
		}
		require.Positive(t, outcomeCounts[outcome], outcome)
		t.Log(outcome, outcomeCounts[outcome])
	}
}
