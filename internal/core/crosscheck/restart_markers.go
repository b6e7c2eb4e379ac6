package crosscheck

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
)

// Views start anew in each epoch, and block time can be ahead of an order, so a header of a later epoch does not show its branch.
// The child of the order's block therefore appends a restart marker to every outbox. A destination reaches a later epoch only at the
// end of the outbox of the order's epoch, and its inbox is then no prefix of an abandoned outbox.

// findContinuedOrder returns the newest order of this shard under which a child of parentHash is the first new block, or nil.
func (c *Checker) findContinuedOrder(parentHash protocol.Hash) *orderRecord {
	closingOrderView := c.FindClosingOrderView(c.config.Chain.Tip())
	return c.findNewestOwnOrder(func(record *orderRecord) bool {
		isAhead := record.IssuedAt.Time().Sub(c.tickedAt) > protocol.MaxClockDrift // The other members refuse to record such an order.
		hasClosed := record.Epoch < c.getDocument().Epoch && ((closingOrderView == 0 && !isAhead) || record.view == closingOrderView)
		return record.BlockHash == parentHash && (hasClosed || c.hasPassedOrder(record))
	})
}

// ListRestartNotices returns the notices with which a child of parentHash must begin.
func (c *Checker) ListRestartNotices(parentHash protocol.Hash) []protocol.Notice {
	if record := c.findContinuedOrder(parentHash); record != nil {
		return []protocol.Notice{{RestartOrderHash: new(record.hash), RestartView: record.view}}
	}
	return nil
}

// CheckRestartNotice checks the notices of a proposed child of parentHash. It returns consensus.ErrNotReady for an unknown order.
func (c *Checker) CheckRestartNotice(parentHash protocol.Hash, notices []protocol.Notice) error {
	var named *orderRecord
	if len(notices) > 0 && notices[0].RestartOrderHash != nil {
		if named = c.findOrder(*notices[0].RestartOrderHash); named == nil {
			return consensus.ErrNotReady
		} else if named.BlockHash != parentHash || named.view != notices[0].RestartView {
			return fmt.Errorf("the restart notice has view %d and the parent %s, expected view %d and the parent %s",
				notices[0].RestartView, parentHash, named.view, named.BlockHash)
		}
	}
	if expected := c.findContinuedOrder(parentHash); expected != nil && (named == nil || named.view < expected.view) {
		return fmt.Errorf("the first block after the restart order %s lacks its notice", expected.hash)
	}
	return nil
}

// LacksRestartMarker reports whether slice is of a later epoch than a recorded order, and could be credited before that order's marker.
// The marker is itself of a later epoch if the order's block closes the epoch.
func (c *Checker) LacksRestartMarker(slice *protocol.Slice) bool {
	header := &slice.Source.Header
	return c.matchOrders(header.Shard, func(record *orderRecord) bool {
		if record.Shard != header.Shard || header.Epoch <= record.Epoch {
			return false
		}
		credited, channel := c.credited[header.Shard], &c.config.Chain.GetCommitted().Channels[header.Shard]
		// After a snapshot the inbox can extend beyond the outbox under credited, and then holds the marker.
		endsAtOrderBlock := credited != nil && credited.Certificate.Vote.HeaderHash == record.BlockHash &&
			channel.Inbox.Size <= c.outboxSizes[header.Shard]
		mayLackMarker := channel.PeerEpoch <= record.Epoch || endsAtOrderBlock
		return mayLackMarker && !slices.ContainsFunc(c.orders, func(named *orderRecord) bool {
			return len(slice.Entries) > 0 && slice.Entries[0].TransactionID == named.hash && named.view >= record.view
		})
	})
}
