package execution

import (
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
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
	e.outbox.appendEntry(newOutboxEntry(transaction, debit.Nonce))
	return protocol.ReasonNone
}

// appendRestartMarkers makes every outbox differ from that of any branch that the order with orderHash has abandoned. No slice of
// such a branch verifies for a destination that has credited the marker. A full channel takes it too.
func (e *execution) appendRestartMarkers(orderHash protocol.Hash) {
	for destination := range e.version.Channels {
		if protocol.ShardID(destination) != e.version.Header.Shard {
			e.version.Channels[destination].Outbox.Size++
			e.outbox.appendEntry(protocol.OutboxEntry{
				TransactionID: orderHash, Sender: *e.getUnionAccount(), Recipient: e.genesis.Shards[destination].UnionAccount,
			})
		}
	}
}

// outboxLog collects the outbox entries of the executing block, for all destinations, in buffers that every block reuses.
// It hashes them in batches while their references are in the processor's cache.
type outboxLog struct {
	entries []protocol.OutboxEntry
	leaves  []protocol.Hash // Of a prefix of entries.
}

func (l *outboxLog) appendEntry(entry protocol.OutboxEntry) {
	l.entries = append(l.entries, entry)
	if len(l.entries)-len(l.leaves) == digest.BatchSize {
		l.hashEntries()
	}
}

func (l *outboxLog) hashEntries() {
	unhashed := l.entries[len(l.leaves):]
	l.leaves = slices.Grow(l.leaves, len(unhashed))[:len(l.entries)]
	protocol.HashMessages(l.leaves[len(l.leaves)-len(unhashed):], func(output []byte, position int) []byte {
		return unhashed[position].AppendEncoding(output)
	})
}

// extendOutboxes moves the entries of the outboxLog to the result, and computes the roots of their channels.
func (e *execution) extendOutboxes() {
	log, result, version := &e.outbox, e.result, e.version
	log.hashEntries()
	for destination := range version.Channels {
		if count := version.Channels[destination].Outbox.Size - version.Outboxes[destination].Size; count > 0 {
			result.Outbox[destination] = make([]protocol.OutboxEntry, 0, count)
			result.OutboxLeaves[destination] = make([]protocol.Hash, 0, count)
		}
	}
	for index := range log.entries {
		destination := log.entries[index].Recipient.Shard
		result.Outbox[destination] = append(result.Outbox[destination], log.entries[index])
		result.OutboxLeaves[destination] = append(result.OutboxLeaves[destination], log.leaves[index])
	}
	clear(log.entries) // Their references would keep the block's body in memory.
	log.entries, log.leaves = log.entries[:0], log.leaves[:0]
	for destination, leaves := range result.OutboxLeaves {
		if len(leaves) > 0 {
			version.Outboxes[destination] = version.Outboxes[destination].Extend(leaves...)
			version.Channels[destination].Outbox = version.Outboxes[destination].ComputeTree()
		}
	}
}
