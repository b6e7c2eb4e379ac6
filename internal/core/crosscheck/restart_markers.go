package crosscheck

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
)

// The child of the order's block records the order's view, with which every later epoch begins. It also appends a restart marker to
// every outbox, so that an inbox that has it is no prefix of an abandoned outbox, even if no validator remembers the order.

// findContinuedOrder returns the newest order of this shard under which a child of parentHash is the first new block, or nil.
func (c *Checker) findContinuedOrder(parentHash protocol.Hash) *orderRecord {
	closingOrderView := c.FindClosingOrderView(c.config.Chain.Tip())
	return c.findNewestOwnOrder(func(record *orderRecord) bool {
		hasClosed := record.Epoch < c.getDocument().Epoch && (closingOrderView == 0 || record.view == closingOrderView)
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
