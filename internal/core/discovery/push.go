package discovery

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	contactsPerShardPair = 2
	minPushInterval      = 50 * time.Millisecond
)

// selectContact returns the member that holds one slot of its shard's link with otherShard.
func selectContact(members []peer.ID, otherShard protocol.ShardID, slot int) peer.ID {
	return members[(int(otherShard)*contactsPerShardPair+slot)%len(members)]
}

// listCounterparts returns the contacts in shard with which this node exchanges updates. The contacts of the
// previous committee keep their slots, because they have open connections when an epoch ends.
func (d *Directory) listCounterparts(shard protocol.ShardID) (counterparts []peer.ID) {
	if shard == d.config.Shard {
		return nil
	}
	own := &d.shards[d.config.Shard]
	for slot := range contactsPerShardPair {
		wasContact := len(own.previousMembers) > 0 && selectContact(own.previousMembers, shard, slot) == d.self
		if wasContact || selectContact(own.listMembers(), shard, slot) == d.self {
			counterparts = append(counterparts, selectContact(d.shards[shard].listMembers(), d.config.Shard, slot))
		}
	}
	return slices.Compact(counterparts)
}

func (d *Directory) isContactFor(shard protocol.ShardID) bool {
	return len(d.listCounterparts(shard)) > 0
}

func (d *Directory) listAllCounterparts() (counterparts []peer.ID) {
	for shard := range d.shards {
		counterparts = append(counterparts, d.listCounterparts(protocol.ShardID(shard))...)
	}
	return counterparts
}

func (d *Directory) queueRecordPush(shard protocol.ShardID, id peer.ID) {
	if state := &d.shards[shard]; slices.Contains(state.listMembers(), id) && !slices.Contains(state.unpushedRecords, id) {
		state.unpushedRecords = append(state.unpushedRecords, id)
		d.hasUnpushedUpdates = true
	}
}

// pushUpdates sends updates of the own shard to the counterparts, updates of other shards to the own shard, and both to
// the followers. It returns the time of the next push, or zero.
func (d *Directory) pushUpdates(now time.Time) time.Time {
	if !d.hasUnpushedUpdates {
		return time.Time{}
	}
	if now.Before(d.nextPushAt) {
		return d.nextPushAt
	}
	d.hasUnpushedUpdates, d.nextPushAt = false, now.Add(minPushInterval)
	var outbound, inbound []Section
	for index := range d.shards {
		switch updated := d.takeUnpushedUpdates(now, protocol.ShardID(index)); {
		case len(updated.Changes)+len(updated.Records) == 0:
		case updated.Shard == d.config.Shard:
			outbound = append(outbound, updated)
		default:
			inbound = append(inbound, updated)
		}
	}
	if len(outbound) > 0 {
		d.sendMessage(packSections(outbound), append(d.listAllCounterparts(), d.config.Followers...)...)
	}
	if len(inbound) > 0 && d.isValidator(d.self) {
		d.sendMessage(packSections(inbound), append(d.listShardPeers(), d.config.Followers...)...)
	}
	return time.Time{}
}

func (d *Directory) takeUnpushedUpdates(now time.Time, shard protocol.ShardID) Section {
	state := &d.shards[shard]
	updated := Section{Shard: shard, Epoch: d.shards[shard].committee.Document.Epoch}
	owners := state.unpushedRecords
	// A change whose epoch has already ended comes from catching up, and is not new to anyone else.
	if newest := state.listNewestChanges(1); state.hasUnpushedChange && len(newest) > 0 && now.Before(state.getOverdueTime()) {
		updated.Changes = newest
		owners = slices.DeleteFunc(slices.Clone(state.listMembers()), func(id peer.ID) bool {
			return slices.Contains(state.previousMembers, id) && !slices.Contains(state.unpushedRecords, id)
		})
	}
	updated.Records = d.listRecords(owners)
	state.hasUnpushedChange, state.unpushedRecords = false, nil
	return updated
}
