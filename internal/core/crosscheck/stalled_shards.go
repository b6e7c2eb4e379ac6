package crosscheck

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// A lost node of a stalled shard can return after that shard has confirmed an order. A third shard that has yet to record the order
// then credits its blocks, which may spend a credit that the order reverts. So the third shard's confirmation counts only once the
// stalled shard has proved its channel under a header that is no older than those blocks.

// viewPosition is the epoch and the view of a certificate.
type viewPosition struct{ epoch, view uint64 }

func (p *viewPosition) code(c *codec.Codec) {
	c.Varint(&p.epoch)
	c.Varint(&p.view)
}

// getViewPosition returns the zero position if header is nil.
func getViewPosition(header *protocol.CertifiedHeader) viewPosition {
	if header == nil {
		return viewPosition{}
	}
	return viewPosition{epoch: header.Header.Epoch, view: header.Certificate.Vote.View}
}

func (p viewPosition) isBefore(other viewPosition) bool {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.view, other.view)) < 0
}

func (c *Checker) listStalledPositions(order *ceremony.Order) (positions []viewPosition) {
	for _, shard := range order.StalledShards {
		positions = append(positions, getViewPosition(pickHigher(c.credited[shard], c.findPendingHeader(shard))))
	}
	return positions
}

// coversStalledPositions reports whether the cursors of the stalled shards have reached the positions in the response of a member of shard.
func (c *Checker) coversStalledPositions(from peer.ID, shard protocol.ShardID, response *message) bool {
	if c.ownOrder == nil || shard == c.shard {
		return true
	}
	stalledShards := c.ownOrder.StalledShards
	delete(c.query.uncoveredShards, from)
	for index, position := range response.stalledPositions[:min(len(response.stalledPositions), len(stalledShards))] {
		stalled := stalledShards[index]
		if cursor := c.query.cursors[stalled]; stalled != c.shard && cursor == nil && position != (viewPosition{}) {
			return false
		} else if cursor != nil && getViewPosition(&cursor.Tip).isBefore(position) {
			c.query.uncoveredShards[from] = stalled
			return false
		}
	}
	return true
}

// FindUncoveredShard returns a stalled shard of which a member of shard has accepted a later block than that of its cursor.
func (c *Checker) FindUncoveredShard(shard protocol.ShardID) (stalled protocol.ShardID, isFound bool) {
	for _, id := range c.config.Directory.GetCommittee(shard).Directory.NodeKeys {
		if stalled, isFound = c.query.uncoveredShards[id]; isFound {
			break
		}
	}
	return stalled, isFound
}

func (c *Checker) needsLaterCursor(stalled protocol.ShardID) bool {
	return slices.Contains(slices.Collect(maps.Values(c.query.uncoveredShards)), stalled)
}
