package directory

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxArchiveReads = 16 // In progress at once. Further requests get no history, and are repeated.
	// maxSectionsBytes leaves room for the fields of a message other than its sections.
	maxSectionsBytes = peer.MaxDirectoryPayloadBytes - 64
)

// serveRequest replies with what the requester's summaries lack, if anything.
func (d *Directory) serveRequest(from peer.ID, request *message) {
	state := &d.shards[d.config.Shard]
	firstEpoch, endEpoch := request.Summaries[d.config.Shard].Epoch, state.committee.Document.Epoch
	if firstEpoch >= endEpoch || state.listChangesFrom(firstEpoch) != nil || d.archiveReadCount == maxArchiveReads {
		d.sendReply(from, request, nil)
		return
	}
	d.archiveReadCount++
	var history []*protocol.EpochChange
	d.config.Executor.Go(func() { history = readHistory(d.config.Archive, firstEpoch, endEpoch) }, func(time.Time) {
		d.archiveReadCount--
		d.sendReply(from, request, history)
	})
}

// readHistory reads one message's worth of changes. It stops at the first that the archive lacks, which is
// normal while the node itself catches up.
func readHistory(archive Archive, firstEpoch, endEpoch uint64) (history []*protocol.EpochChange) {
	for epoch, byteCount := firstEpoch, 0; epoch < endEpoch && len(history) < maxSectionChanges && byteCount < maxSectionsBytes; epoch++ {
		change, err := archive.ReadEpochChange(epoch)
		if err != nil || change == nil {
			break
		}
		history = append(history, change)
		byteCount += len(codec.Encode(change))
	}
	return history
}

func (d *Directory) sendReply(to peer.ID, request *message, history []*protocol.EpochChange) {
	var sections []section
	// A random first shard ensures that truncation omits no shard for ever.
	firstShard := d.config.Random.IntN(len(d.shards))
	for offset := range d.shards {
		shard := protocol.ShardID((firstShard + offset) % len(d.shards))
		state, known := &d.shards[shard], request.Summaries[shard]
		next := section{Shard: shard, Epoch: state.committee.Document.Epoch, Changes: state.listChangesFrom(known.Epoch)}
		owners := d.listRecordOwners(shard, request.Shard)
		if known.Epoch > next.Epoch || known.Epoch == next.Epoch && !known.LacksDirectory && known.Digest == d.computeDigest(owners) {
			continue
		}
		if known.Epoch == next.Epoch && known.LacksDirectory {
			next.Directory = &state.committee.Directory
		}
		if shard == d.config.Shard && len(history) > 0 {
			next.Changes = history
		}
		next.Records = d.listRecords(owners)
		sections = append(sections, next)
	}
	if len(sections) > 0 {
		d.sendMessage(packSections(sections), to)
	}
}

// packSections returns a message with as much of sections as fits, preferring changes to records.
func packSections(sections []section) *message {
	packed, freeBytes := &message{}, maxSectionsBytes
	for _, next := range sections {
		byteCount := len(codec.Encode(&next))
		for byteCount > freeBytes && len(next.Records)+len(next.Changes) > 0 {
			packed.IsTruncated = true
			if len(next.Records) > 0 {
				next.Records = next.Records[:len(next.Records)/2]
			} else {
				next.Changes = next.Changes[:len(next.Changes)-1]
			}
			byteCount = len(codec.Encode(&next))
		}
		if byteCount > freeBytes {
			packed.IsTruncated = true
			break
		}
		packed.Sections, freeBytes = append(packed.Sections, next), freeBytes-byteCount
	}
	return packed
}
