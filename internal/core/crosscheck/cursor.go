package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// RequireCursors makes the query go on until each other shard has confirmed order, and has proved its channel.
func (c *Checker) RequireCursors(order *ceremony.Order) { c.ownOrder = newOrderRecord(order) }

// GetCursor returns the newest proved record that shard keeps of its channel with this shard. It is nil until a quorum of that
// shard has recorded the order, which includes a holder of each of its final blocks. See RequireCursors.
func (c *Checker) GetCursor(shard protocol.ShardID) *protocol.Channel {
	if cursor := c.getProvedCursor(shard); cursor != nil {
		return &cursor.Channel.Channel
	}
	return nil
}

func (c *Checker) getProvedCursor(shard protocol.ShardID) *Cursor {
	q := &c.query
	if !q.isStarted || q.cursors[shard] == nil ||
		!protocol.IsQuorum(c.sumStake(shard, func(id peer.ID) bool { return slices.Contains(q.responders, id) })) {
		return nil
	}
	return q.cursors[shard]
}

// coversResponder reports whether the recorded cursor of shard includes every slice that the sender of response has accepted.
func (c *Checker) coversResponder(shard protocol.ShardID, response *message) bool {
	known := c.query.cursors[shard]
	return !response.hasPendingSlices && known != nil && response.cursor != nil && !isEarlier(&known.Tip, &response.cursor.Tip)
}

// recordCursor ignores a cursor, which may be nil, that is older than the known one or whose committee is unknown.
func (c *Checker) recordCursor(shard protocol.ShardID, cursor *Cursor) error {
	if c.ownOrder == nil || cursor == nil || shard == c.shard {
		return nil
	}
	if known := c.query.cursors[shard]; known != nil && !isEarlier(&known.Tip, &cursor.Tip) {
		return nil
	}
	isVerified, err := c.verifyCursor(shard, cursor, nil)
	if isVerified {
		c.query.cursors[shard] = cursor
	}
	return err
}

// verifyCursor returns false without an error if neither document, which may be nil, nor the directory has the committee that
// has certified cursor.
func (c *Checker) verifyCursor(shard protocol.ShardID, cursor *Cursor, document *protocol.StakeDocument) (isVerified bool, err error) {
	header := &cursor.Tip.Header
	if change := c.config.Directory.GetEpochChange(shard, header.Epoch); change == nil || change.Closing.Header != *header {
		if document == nil || header.Epoch != document.Epoch {
			document = &c.config.Directory.GetCommittee(shard).Document
		}
		if header.Epoch != document.Epoch {
			return false, nil
		}
		if err := cursor.Tip.Verify(c.network, document); err != nil {
			return false, err
		}
	}
	err = cursor.Channel.Verify(header, c.shard)
	return err == nil, err
}
