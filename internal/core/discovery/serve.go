package discovery

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// unknownReadsPerSecond limits the archive reads for all unknown peers. Further requests get no history, and are repeated.
	unknownReadsPerSecond = 100
	// maxSectionsBytes leaves room for the fields of a message other than its sections.
	maxSectionsBytes = peer.MaxDirectoryPayloadBytes - 64
)

// serveRequest replies with what the requester's summaries lack, if anything.
func (d *Directory) serveRequest(now time.Time, from peer.ID, request *Message) {
	known := request.Summaries[d.config.Shard]
	own := d.shards[d.config.Shard].buildSection(known)
	if known.Epoch >= own.Epoch || len(own.Changes) > 0 || d.archiveReaders[from] ||
		(d.identifySource(from) != from && !d.unknownReadLimiter.AllowN(now, 1)) {
		d.sendReply(from, request, own)
		return
	}
	d.archiveReaders[from] = true
	d.config.Executor.Go(func() { readHistory(d.config.Archive, known, &own) }, func(time.Time) {
		delete(d.archiveReaders, from)
		d.sendReply(from, request, own)
	})
}

// readHistory fills own with one message's worth of changes. It stops at the first that the archive lacks, which
// is normal while the node itself catches up.
func readHistory(archive Archive, known Summary, own *Section) {
	if known.LacksDocument {
		change, err := archive.ReadEpochChange(known.Epoch - 1)
		if err != nil || change == nil {
			return
		}
		own.Document = &change.Next.Document
	}
	byteCount := 0
	for epoch := known.Epoch; epoch < own.Epoch && len(own.Changes) < maxSectionChanges && byteCount < maxSectionsBytes; epoch++ {
		change, err := archive.ReadEpochChange(epoch)
		if err != nil || change == nil {
			break
		}
		own.Changes = append(own.Changes, change)
		byteCount += len(codec.Encode(change))
	}
}

func (d *Directory) sendReply(to peer.ID, request *Message, own Section) {
	var sections []Section
	// A random first shard ensures that truncation omits no shard for ever.
	firstShard := d.config.Random.IntN(len(d.shards))
	for offset := range d.shards {
		shard := protocol.ShardID((firstShard + offset) % len(d.shards))
		known, next := request.Summaries[shard], own
		if shard != own.Shard {
			next = d.shards[shard].buildSection(known)
		}
		owners := d.listRecordOwners(shard, request.Shard)
		if known.Epoch > next.Epoch || (known.Epoch == next.Epoch && (known.LacksDocument || known.Digest == d.computeDigest(owners))) {
			continue
		}
		next.Records = d.listRecords(owners)
		sections = append(sections, next)
	}
	if len(sections) > 0 {
		d.sendMessage(packSections(sections), to)
	}
}

// packSections returns a message with as much of sections as fits, preferring changes to records.
func packSections(sections []Section) *Message {
	packed, freeBytes := &Message{}, maxSectionsBytes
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
		packed.Sections = append(packed.Sections, next)
		freeBytes -= byteCount
	}
	return packed
}
