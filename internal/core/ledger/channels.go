package ledger

import (
	"github.com/nalora/nalora/protocol"
)

// appendOutboxEntry hands a transfer to the channel of its recipient's shard, unless that channel is full.
func (e *execution) appendOutboxEntry(transaction *protocol.Transaction, debit *protocol.Receipt) protocol.RejectionReason {
	destination := transaction.Recipient.Shard
	channel := &e.version.Channels[destination]
	if channel.CountBacklog() >= protocol.MaxChannelBacklog {
		return protocol.ReasonChannelFull
	}
	debit.OutboxIndex = channel.Outbox.Size
	channel.Outbox.Size++ // extendOutboxes computes the root.
	channel.SentAmount += transaction.Amount
	e.result.Outbox[destination] = append(e.result.Outbox[destination], newOutboxEntry(transaction, debit.Nonce))
	return protocol.ReasonNone
}

func (e *execution) extendOutboxes() {
	for destination, entries := range e.result.Outbox {
		if len(entries) == 0 {
			continue
		}
		leaves := protocol.HashEach(entries)
		e.result.OutboxLeaves[destination] = leaves
		e.version.Outboxes[destination] = e.version.Outboxes[destination].Extend(leaves...)
		e.version.Channels[destination].Outbox = e.version.Outboxes[destination].ComputeTree()
	}
}
