// Package jsonview defines the JSON forms of verified results that the commands and the proxy share.
// Amounts are strings of minor units, because they can exceed the precision of JSON numbers.
package jsonview

import (
	"cmp"
	"encoding/hex"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// Reference is a payment reference. Exactly one field is set unless it is empty.
type Reference struct {
	Text string `json:"reference,omitzero"`
	Hex  string `json:"reference_hex,omitzero"` // Of a reference that is not UTF-8.
}

func newReference(reference []byte) Reference {
	if utf8.Valid(reference) {
		return Reference{Text: string(reference)}
	}
	return Reference{Hex: hex.EncodeToString(reference)}
}

// Result is the state of a transaction.
type Result struct {
	Key      string        `json:"key,omitzero"`
	ID       protocol.Hash `json:"id,omitzero"`
	Nonce    uint64        `json:"nonce,omitzero"`
	Status   client.Status `json:"status"`
	IsFinal  bool          `json:"final"`
	ISO20022 string        `json:"iso20022"`
	Reason   string        `json:"reason,omitzero"`
	// The remaining fields come from the transaction's own receipt.
	Sender    protocol.Address `json:"sender,omitzero"`
	Recipient protocol.Address `json:"recipient,omitzero"`
	Amount    uint64           `json:"amount,string,omitzero"`
	Fee       uint64           `json:"fee,string,omitzero"`
	Reference
	Time           time.Time           `json:"time,omitzero"`
	PaymentKeyHash protocol.PaymentKey `json:"payment_key_hash,omitzero"` // As in Entry.
	// AuthorizationID is that of the authorization that the transaction has created. It then has no Recipient.
	AuthorizationID *protocol.AuthorizationID `json:"authorization_id,omitzero"`
}

// NewResult converts result.
func NewResult(result client.Result) Result {
	output := Result{
		Key:      result.Key,
		ID:       result.ID,
		Nonce:    result.Nonce,
		Status:   result.Status,
		IsFinal:  result.Status.IsFinal(),
		ISO20022: result.Status.GetISO20022Code(),
	}
	switch receipt := cmp.Or(result.Receipt, result.Credit); {
	case errors.Is(result.Err, client.ErrOrderUndecided):
		output.Reason = receipt.Reason.String()
	case errors.Is(result.Err, client.ErrUnknownPayload) && receipt.PaymentKey.IsZero():
		output.Reason = "nonce_used_by_" + receipt.TransactionID.String()
	case result.Status == client.StatusConflict, errors.Is(result.Err, client.ErrUnknownPayload):
		output.Reason = "key_used_by_" + receipt.TransactionID.String()
	case result.Status == client.StatusNotExecuted && receipt.Kind == protocol.ReceiptCancelled:
		output.Reason, output.Fee, output.Time = receipt.Kind.String(), receipt.Fee, receipt.Time.Time()
		output.PaymentKeyHash = receipt.PaymentKey
	case result.Status == client.StatusNotExecuted && receipt.Kind == protocol.ReceiptVoid:
		output.Reason = "nonce_void"
	case result.Status == client.StatusNotExecuted:
		output.Reason = "nonce_used_by_" + receipt.TransactionID.String()
	case receipt != nil:
		output.Sender, output.Recipient = receipt.Account, receipt.Counterparty
		if receipt.Kind == protocol.ReceiptCredit {
			output.Sender, output.Recipient = receipt.Counterparty, receipt.Account
		}
		if output.AuthorizationID = findAuthorizationID(receipt); output.AuthorizationID != nil {
			output.Recipient = protocol.Address{}
		}
		output.Amount = receipt.Amount
		output.Fee, output.PaymentKeyHash = receipt.Fee, receipt.PaymentKey
		output.Reference = newReference(receipt.Reference)
		output.Time = cmp.Or(result.Credit, receipt).Time.Time()
		if result.Status == client.StatusRejected {
			output.Reason = receipt.Reason.String()
		}
	default:
		if refusal, isRefusal := errors.AsType[*client.RefusalError](result.Err); isRefusal {
			output.Reason = refusal.GetCodeName()
		}
	}
	return output
}

// Tariff is a shard's fee and currency.
type Tariff struct {
	Fee      uint64            `json:"fee,string"`
	Currency protocol.Currency `json:"currency,omitzero"`
}

// Balance is a verified balance with the block that proves it.
type Balance struct {
	Address     protocol.Address   `json:"address"`
	Balance     uint64             `json:"balance,string"`
	Exists      bool               `json:"exists"`
	RecoveryKey protocol.PublicKey `json:"recovery_key,omitzero"`
	IsStale     bool               `json:"stale"`
	Shard       protocol.ShardID   `json:"shard"`
	Epoch       uint64             `json:"epoch"`
	Height      uint64             `json:"height"`
	Time        time.Time          `json:"time"`
	IsFrozen    bool               `json:"frozen,omitzero"`
	OrderCount  uint64             `json:"order_count,omitzero"`
	Quorum      *Quorum            `json:"quorum,omitzero"`
	// Reserved is in holds, and not in Balance. It is nil if the gateway has not proved it.
	Reserved           *uint64 `json:"reserved,string,omitzero"`
	AuthorizationCount int     `json:"authorization_count,omitzero"`
}

// Quorum is the keys and the limit of an account under m-of-n keys.
type Quorum struct {
	protocol.Union
	OperatingKey protocol.PublicKey `json:"operating_key,omitzero"`
	DailyLimit   uint64             `json:"daily_limit,string"`
	Allowance    uint64             `json:"allowance,string"` // What remains of DailyLimit on the day of the block.
}

// NewBalance converts balance. isStale states that it came from a lightclient.StaleError.
func NewBalance(balance *client.Balance, isStale bool) Balance {
	account, header := &balance.Account, &balance.Header
	output := Balance{
		Address: account.Address, Balance: account.Balance, Exists: balance.Exists, RecoveryKey: account.RecoveryKey, IsStale: isStale,
		Shard: header.Shard, Epoch: header.Epoch, Height: header.Height, Time: header.Time.Time(),
	}
	if controls := account.Controls; controls != nil {
		if output.IsFrozen, output.OrderCount = controls.IsFrozen, controls.OrderCount; controls.HasQuorum() {
			output.Quorum = &Quorum{controls.Quorum, account.Key, controls.DailyLimit, controls.ComputeAllowance(header.Time)}
		}
	}
	return output
}

// Entry is one line of an account's history.
type Entry struct {
	Sequence      uint64           `json:"sequence"`
	Time          time.Time        `json:"time"`
	Kind          string           `json:"kind"`
	Counterparty  protocol.Address `json:"counterparty,omitzero"`
	Amount        uint64           `json:"amount,string"`
	Fee           uint64           `json:"fee,string"`
	BalanceChange int64            `json:"balance_change,string"`
	Reference
	ID     protocol.Hash `json:"id,omitzero"`
	Nonce  uint64        `json:"nonce,omitzero"`  // The payer's.
	Reason string        `json:"reason,omitzero"` // Of a rejection.
	// PaymentKeyHash is protocol.HashPaymentKey of the account and the payment's key. Only the payer's entry has it.
	PaymentKeyHash protocol.PaymentKey `json:"payment_key_hash,omitzero"`
	// AuthorizationID is set in the payer's entries that open, reduce or close an authorization. They have no Counterparty.
	AuthorizationID *protocol.AuthorizationID `json:"authorization_id,omitzero"`
	IsCapture       bool                      `json:"capture,omitzero"` // The debit or credit is one leg of a capture.
}

// NewEntry converts receipt.
func NewEntry(receipt *protocol.Receipt) Entry {
	entry := Entry{
		Sequence: receipt.Sequence, Time: receipt.Time.Time(), Kind: receipt.GetEntryKind(), Counterparty: receipt.Counterparty,
		Amount: receipt.Amount, Fee: receipt.Fee, BalanceChange: receipt.ComputeBalanceChange(),
		Reference: newReference(receipt.Reference), ID: receipt.TransactionID, Nonce: receipt.Nonce, PaymentKeyHash: receipt.PaymentKey,
	}
	if entry.AuthorizationID, entry.IsCapture = findAuthorizationID(receipt), receipt.IsCaptureLeg(); entry.AuthorizationID != nil {
		entry.Counterparty = protocol.Address{}
	}
	if receipt.Kind == protocol.ReceiptRejected {
		entry.Reason = receipt.Reason.String()
	}
	return entry
}

// Statement summarizes entries that are proved to be all those of a period.
type Statement struct {
	Address       protocol.Address `json:"address"`
	EntryCount    uint64           `json:"entry_count"`
	LastSequence  uint64           `json:"last_sequence"`
	CompleteUntil time.Time        `json:"complete_until"`
	BalanceChange int64            `json:"balance_change,string"`
	// UnknownEntryCount counts the entries of the kind "unknown", whose effect BalanceChange lacks.
	UnknownEntryCount uint64 `json:"unknown_entry_count,omitzero"`
	// OpeningBalance and ClosingBalance are nil if entries after the period have not been read. So is the former after an unknown entry.
	OpeningBalance *uint64 `json:"opening_balance,string,omitzero"`
	ClosingBalance *uint64 `json:"closing_balance,string,omitzero"`
}

// NewStatement converts statement.
func NewStatement(statement *client.Statement) Statement {
	account := &statement.Current.Account
	output := Statement{
		Address: account.Address, EntryCount: statement.EntryCount, LastSequence: statement.LastSequence,
		CompleteUntil: statement.CompleteUntil, BalanceChange: statement.BalanceChange, UnknownEntryCount: statement.UnknownEntryCount,
	}
	if statement.LastSequence == account.EntryCount {
		output.SetClosingBalance(account.Balance)
	}
	return output
}

// SetClosingBalance also derives the opening balance, if the effect of every entry is known.
func (s *Statement) SetClosingBalance(balance uint64) {
	if s.ClosingBalance = &balance; s.UnknownEntryCount == 0 {
		s.OpeningBalance = new(balance - uint64(s.BalanceChange))
	}
}
