//go:build version6

package execution

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// checkTestKind skips a pledge as a build of version 5 does, until version 6 is active.
func checkTestKind(rules *protocol.Rules, kind protocol.TransactionKind) error {
	if kind == protocol.KindPledge && !rules.AcceptsPledges {
		return fmt.Errorf("%w: unknown transaction kind %d", protocol.ErrInvalidPayload, kind)
	}
	return nil
}

func (e *execution) applyTestKind(transaction *protocol.Transaction, debit *protocol.Receipt) (_ protocol.RejectionReason,
	isTestKind bool) {
	if transaction.Kind != protocol.KindPledge {
		return protocol.ReasonNone, false
	}
	reason, destination := protocol.ReasonNone, transaction.Recipient.Shard
	switch {
	case destination == e.accounts.Shard:
		e.effects = append(e.effects, &localPledge{newOutboxEntry(transaction, debit.Nonce)})
	case !protocol.FormatVersion(e.parent.GetChannelVersion(destination)).GetRules().AcceptsPledges:
		reason = protocol.ReasonDestinationVersion
	default:
		reason = e.appendOutboxEntry(transaction, debit)
	}
	if reason == protocol.ReasonNone {
		e.staking.RecordPledge()
	}
	return reason, true
}

// localPledge delivers a pledge to a recipient on the sender's shard.
type localPledge struct{ entry protocol.OutboxEntry }

func (p *localPledge) applyEffect(e *execution) { e.creditTransfer(&p.entry) }

// describeTestEntry turns the credit of a pledge, whose amount is 0, into its own kind of receipt.
func describeTestEntry(entry *protocol.OutboxEntry, receipt *protocol.Receipt) {
	if amount := entry.GetPledgedAmount(); amount > 0 {
		receipt.Kind, receipt.Amount, receipt.Reference = protocol.ReceiptPledged, amount, nil
	}
}
