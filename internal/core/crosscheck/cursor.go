package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// RequireCursors makes the query go on until each other shard has proved its channel in a block from since[shard] or later.
func (w *Witness) RequireCursors(since []protocol.Timestamp) { w.cursorsSince = since }

// GetCursor returns the newest proved record that shard keeps of its channel with this shard. It is nil until a quorum of that
// shard has responded, which includes a holder of each of its final blocks. See RequireCursors.
func (w *Witness) GetCursor(shard protocol.ShardID) *protocol.Channel {
	q, committee := &w.query, w.config.Directory.GetCommittee(shard)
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
func (w *Witness) recordCursor(shard protocol.ShardID, cursor *Cursor) error {
	if w.cursorsSince == nil || cursor == nil || shard == w.shard {
		return nil
	}
	known, header := w.query.cursors[shard], &cursor.Tip.Header
	if header.Time < w.cursorsSince[shard] || (known != nil && known.Tip.Header.Height >= header.Height) {
		return nil
	}
	if change := w.config.Directory.GetEpochChange(shard, header.Epoch); change == nil || change.Closing.Header != *header {
		document := &w.config.Directory.GetCommittee(shard).Document
		if header.Epoch != document.Epoch {
			return nil
		}
		if err := cursor.Tip.Verify(w.network, document); err != nil {
			return err
		}
	}
	err := cursor.Channel.Verify(header, w.shard)
	if err == nil {
		w.query.cursors[shard] = cursor
	}
	return err
}
