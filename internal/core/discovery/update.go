package discovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// update is the part of a section that is new to this node.
type update struct {
	shard        protocol.ShardID
	baseDocument *protocol.StakeDocument
	changes      []*protocol.EpochChange
	records      []Record
	referrals    referralList
}

// verifyMessage returns the verified updates in received, and changes nothing.
func (d *Directory) verifyMessage(now time.Time, from peer.ID, received *Message) ([]update, error) {
	updates := make([]update, len(received.Sections))
	acceptsReferrals := !received.IsTruncated && slices.Contains(d.poller.recentTargets, from)
	source := d.identifySource(from)
	for index := range received.Sections {
		next, offered := &updates[index], &received.Sections[index]
		if err := d.verifyChanges(next, offered); err != nil {
			return nil, fmt.Errorf("shard %d: %w", offered.Shard, err)
		}
		next.referrals.source = source
		d.selectRecords(now, next, offered, acceptsReferrals)
		// One at a time, so that a message of forged records costs one verification.
		for _, signed := range next.records {
			if !signed.NodeKey.Verify(signed.EncodeStatement(d.network), &signed.Signature) {
				return nil, fmt.Errorf("%w on the address record of %s", protocol.ErrInvalidSignature, signed.NodeKey)
			}
		}
	}
	return updates, nil
}

func (d *Directory) verifyChanges(next *update, offered *Section) error {
	state := &d.shards[offered.Shard]
	document := &state.committee.Document
	next.shard = offered.Shard
	if state.anchor != nil && offered.Document != nil && offered.Document.Epoch == state.getNextClosedEpoch() {
		if protocol.HashValue(offered.Document) != state.anchor.PreviousHash {
			return fmt.Errorf("%w: it is not the predecessor of epoch %d", protocol.ErrInvalidDocument, state.anchor.Epoch)
		}
		document, next.baseDocument = offered.Document, offered.Document
	}
	for _, change := range offered.Changes {
		if change.Closing.Header.Epoch != document.Epoch {
			continue
		}
		if err := change.Verify(d.network, document); err != nil {
			return fmt.Errorf("change of epoch %d: %w", document.Epoch, err)
		}
		next.changes = append(next.changes, change)
		document = &change.Next.Document
	}
	for len(next.changes) > 0 && d.isAbandoned != nil && d.isAbandoned(&next.changes[len(next.changes)-1].Closing) {
		next.changes = next.changes[:len(next.changes)-1]
	}
	return nil
}

// selectRecords picks the referrals, and the new records whose owners this node will know after next.
func (d *Directory) selectRecords(now time.Time, next *update, offered *Section, acceptsReferrals bool) {
	state := &d.shards[offered.Shard]
	var newMembers []peer.ID
	if len(next.changes) > 0 {
		newMembers = next.changes[len(next.changes)-1].Next.Directory.NodeKeys
	} else if acceptsReferrals && !state.hasReferralsFrom(next.referrals.source) && offered.Epoch > state.getNextClosedEpoch() {
		next.referrals.epoch = offered.Epoch
		for _, index := range d.config.Random.Perm(len(offered.Records))[:min(maxReferrals, len(offered.Records))] {
			next.referrals.ids = append(next.referrals.ids, offered.Records[index].NodeKey)
		}
	}
	for _, received := range offered.Records {
		id := received.NodeKey
		isKnownOwner := d.isValidator(id) || slices.Contains(newMembers, id) || slices.Contains(next.referrals.ids, id) ||
			slices.Contains(d.config.Followers, id)
		stored := cmp.Or(d.records[id], new(Record))
		isRepeated := slices.ContainsFunc(next.records, func(selected Record) bool { return selected.NodeKey == id })
		if isKnownOwner && received.Sequence > stored.Sequence && !now.Before(stored.replaceableAt) && !isRepeated {
			next.records = append(next.records, received)
		}
	}
}

// applyUpdate adopts next, and queues the pushes that it calls for.
func (d *Directory) applyUpdate(now time.Time, next *update, isFromOtherShard bool) (hasUpdates bool) {
	state := &d.shards[next.shard]
	state.baseDocument = cmp.Or(next.baseDocument, state.baseDocument)
	for _, change := range next.changes {
		state.adoptChange(change)
	}
	hasUpdates = len(next.changes) > 0
	if hasUpdates {
		d.handleCommitteeChange(next.shard, isFromOtherShard)
	}
	for _, received := range next.records {
		if d.records[received.NodeKey] != nil {
			received.replaceableAt = now.Add(minRecordInterval)
		}
		if d.storeRecord(received) && d.isValidator(received.NodeKey) {
			hasUpdates = true
			if next.shard == d.config.Shard || (isFromOtherShard && d.isContactFor(next.shard)) {
				d.queueRecordPush(next.shard, received.NodeKey)
			}
		}
	}
	if len(next.referrals.ids) > 0 {
		state.referrals = append(state.referrals, next.referrals)
		d.areRoutesStale = true
		d.poller.hasReferrals = true
	}
	return hasUpdates
}

// isValidator reports whether id is a member of a newest or previous committee, or a candidate.
func (d *Directory) isValidator(id peer.ID) bool {
	_, isMember := d.memberShards[id]
	return isMember || d.IsCandidate(id)
}
