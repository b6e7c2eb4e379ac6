package discovery

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// maxRecentChanges is the number of epoch changes per shard that a node keeps for its peers.
const maxRecentChanges = 4

// shardState is what a node knows about one shard.
type shardState struct {
	committee       *protocol.Committee
	previousMembers []peer.ID
	// recentChanges are consecutive, and the last one introduces committee. Any goroutine may read them.
	recentChanges atomic.Pointer[[]*protocol.EpochChange]
	// anchor is a verified document at least two epochs after committee. It vouches for its predecessor, which
	// verifies the change that names the anchor's node keys, so no earlier change is needed.
	anchor       *protocol.StakeDocument
	baseDocument *protocol.StakeDocument // The predecessor of the last anchor, kept for peers with the same anchor.

	referrals []referralList // At most one per source, in the order of their turns.

	hasUnpushedChange bool
	unpushedRecords   []peer.ID
}

func (s *shardState) listMembers() []peer.ID { return s.committee.Directory.NodeKeys }

// getNextClosedEpoch returns the epoch whose change this node needs next.
func (s *shardState) getNextClosedEpoch() uint64 {
	if s.anchor != nil {
		return s.anchor.Epoch - 1
	}
	return s.committee.Document.Epoch
}

// findDocument returns the document of epoch if it is kept, or nil.
func (s *shardState) findDocument(epoch uint64) *protocol.StakeDocument {
	if s.baseDocument != nil && s.baseDocument.Epoch == epoch {
		return s.baseDocument
	}
	if changes := s.listChangesFrom(epoch - 1); len(changes) > 0 {
		return &changes[0].Next.Document
	}
	return nil
}

// buildSection returns the changes that a peer with known lacks, if they are kept.
func (s *shardState) buildSection(known Summary) Section {
	built := Section{Shard: s.committee.Document.Shard, Epoch: s.committee.Document.Epoch}
	if known.LacksDocument {
		built.Document = s.findDocument(known.Epoch)
	}
	if !known.LacksDocument || built.Document != nil {
		built.Changes = s.listChangesFrom(known.Epoch)
	}
	return built
}

// getOverdueTime returns the time after which a newer committee should have been known.
func (s *shardState) getOverdueTime() time.Time {
	return s.committee.Document.EndsAt.Time().Add(overdueDelay)
}

func (s *shardState) adoptChange(change *protocol.EpochChange) (isNew bool) {
	epoch := change.Next.Document.Epoch
	if epoch <= s.committee.Document.Epoch {
		return false
	}
	s.previousMembers = s.listMembers()
	kept := s.listNewestChanges(maxRecentChanges - 1)
	if epoch != s.committee.Document.Epoch+1 {
		s.previousMembers, kept = nil, nil
	}
	s.committee = &change.Next
	if s.anchor != nil && s.anchor.Epoch <= epoch+1 {
		s.anchor = nil
	}
	s.referrals = slices.DeleteFunc(s.referrals, func(list referralList) bool { return list.epoch <= epoch })
	s.recentChanges.Store(new(append(slices.Clip(kept), change)))
	return true
}

// listChangesFrom returns the changes from the one that closes epoch onwards, or nil if that one is not kept.
func (s *shardState) listChangesFrom(epoch uint64) []*protocol.EpochChange {
	changes := s.listNewestChanges(maxRecentChanges)
	for index, change := range changes {
		if change.Next.Document.Epoch-1 == epoch {
			return changes[index:]
		}
	}
	return nil
}

func (s *shardState) listNewestChanges(maxCount int) []*protocol.EpochChange {
	if changes := s.recentChanges.Load(); changes != nil {
		return (*changes)[max(0, len(*changes)-maxCount):]
	}
	return nil
}

func (d *Directory) indexMembers() {
	d.memberShards = make(map[peer.ID]protocol.ShardID, len(d.memberShards))
	// The own shard comes last, so that no other shard can claim the node key of one of its members.
	for offset := range d.shards {
		shard := (int(d.config.Shard) + 1 + offset) % len(d.shards)
		for _, id := range slices.Concat(d.shards[shard].previousMembers, d.shards[shard].listMembers()) {
			d.memberShards[id] = protocol.ShardID(shard)
		}
	}
}

// listRecordOwners returns the nodes of shard whose records this node exchanges with a peer of peerShard.
// Only a shard's own nodes know its candidates.
func (d *Directory) listRecordOwners(shard, peerShard protocol.ShardID) []peer.ID {
	if shard == d.config.Shard && peerShard == d.config.Shard {
		return slices.Concat(d.shards[shard].listMembers(), d.candidates)
	}
	return d.shards[shard].listMembers()
}

// listShardPeers returns the other members and candidates of this node's shard.
func (d *Directory) listShardPeers() []peer.ID {
	return slices.DeleteFunc(d.listRecordOwners(d.config.Shard, d.config.Shard), func(id peer.ID) bool { return id == d.self })
}

func (d *Directory) listRecords(owners []peer.ID) (records []Record) {
	for _, id := range owners {
		if found := d.records[id]; found != nil && len(records) < maxSectionRecords {
			records = append(records, *found)
		}
	}
	return records
}

// computeDigest summarizes the versions of the records of owners.
func (d *Directory) computeDigest(owners []peer.ID) uint64 {
	input := make([]byte, 0, 8*len(owners))
	for _, id := range owners {
		input = binary.BigEndian.AppendUint64(input, d.getSequence(id))
	}
	digest := sha256.Sum256(input)
	return binary.BigEndian.Uint64(digest[:])
}
