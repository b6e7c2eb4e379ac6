package crosscheck

import "github.com/nalora/nalora/protocol"

// FindClosingOrderView returns the view of the newest order that names the closing block of tip and has taken effect, or 0. No block
// of the order's epoch can record that view, so the next epoch takes it from here. tip may be nil.
func (c *Checker) FindClosingOrderView(tip *protocol.CertifiedHeader) uint64 {
	if tip == nil || !tip.Header.IsClosing() {
		return 0
	}
	vote := &tip.Certificate.Vote
	record := c.findNewestOwnOrder(func(record *orderRecord) bool {
		return record.Epoch == vote.Epoch && record.BlockHash == vote.HeaderHash && record.view < vote.View
	})
	if record == nil {
		return 0
	}
	return record.view
}
