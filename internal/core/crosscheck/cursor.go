package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// RequireCursors makes the query go on until each other shard has proved its channel in a block from since[shard] or later.
func (c *Checker) RequireCursors(since []protocol.Timestamp) { c.cursorsSince = since }

// GetCursor returns the newest proved record that shard keeps of its channel with this shard. It is nil until a quorum of that
// shard has responded, which includes a holder of each of its final blocks. See RequireCursors.
func (c *Checker) GetCursor(shard protocol.ShardID) *protocol.Channel {
	q, committee := &c.query, c.config.Directory.GetCommittee(shard)
	if !q.isStarted || q.cursors[shard] == nil {
		return nil
	}
	var stake uint64
	for index, id := range committee.Directory.NodeKeys {
		if slices.Contains(q.responders, id) {
			stake += committee.Document.Members[index].Stake
		}
	}
	if !protocol.IsQuorum(stake, committee.Document.SumStake()) {
		return nil
	}
	return &q.cursors[shard].Channel.Channel
}

// recordCursor ignores a cursor, which may be nil, that is too old or whose committee is unknown.
func (c *Checker) recordCursor(shard protocol.ShardID, cursor *Cursor) error {
	if c.cursorsSince == nil || cursor == nil || shard == c.shard {
		return nil
	}
	known, header := c.query.cursors[shard], &cursor.Tip.Header
	if header.Time < c.cursorsSince[shard] || (known != nil && known.Tip.Header.Height >= header.Height) {
		return nil
	}
	if change := c.config.Directory.GetEpochChange(shard, header.Epoch); change == nil || change.Closing.Header != *header {
		document := &c.config.Directory.GetCommittee(shard).Document
		if header.Epoch != document.Epoch {
			return nil
		}
		if err := cursor.Tip.Verify(c.network, document); err != nil {
			return err
		}
	}
	err := cursor.Channel.Verify(header, c.shard)
	if err == nil {
		c.query.cursors[shard] = cursor
	}
	return err
}
