package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

const maxReferrals = 8 // Per shard.

// update is the part of a section that is new to this node.
type update struct {
	shard         protocol.ShardID
	baseDocument  *protocol.StakeDocument
	changes       []*protocol.EpochChange
	records       []Record
	referrals     []peer.ID
	referralEpoch uint64
}

// verifyMessage returns the verified updates in received, and changes nothing.
func (d *Directory) verifyMessage(from peer.ID, received *Message) ([]update, error) {
	updates := make([]update, len(received.Sections))
	acceptsReferrals := !received.IsTruncated && slices.Contains(d.poller.recentTargets, from)
	var items []signature.Item
	for index := range received.Sections {
		next, offered := &updates[index], &received.Sections[index]
		if err := d.verifyChanges(next, offered); err != nil {
			return nil, fmt.Errorf("shard %d: %w", offered.Shard, err)
		}
		d.selectRecords(next, offered, acceptsReferrals)
		for recordIndex := range next.records {
			signed := &next.records[recordIndex]
			items = append(items, signed.NodeKey.NewBatchItem(signed.EncodeStatement(d.network), &signed.Signature))
		}
	}
	if invalidIndexes := signature.FindInvalid(items); len(invalidIndexes) > 0 {
		return nil, fmt.Errorf("%w on the address record of %x", protocol.ErrInvalidSignature, *items[invalidIndexes[0]].PublicKey)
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
	return nil
}

// selectRecords picks the referrals, and the new records whose owners this node will know after next.
func (d *Directory) selectRecords(next *update, offered *Section, acceptsReferrals bool) {
	state := &d.shards[offered.Shard]
	var newMembers []peer.ID
	if len(next.changes) > 0 {
		newMembers = next.changes[len(next.changes)-1].Next.Directory.NodeKeys
	} else if acceptsReferrals && len(state.referrals) == 0 && offered.Epoch > state.getNextClosedEpoch() {
		next.referralEpoch = offered.Epoch
		for _, index := range d.config.Random.Perm(len(offered.Records))[:min(maxReferrals, len(offered.Records))] {
			next.referrals = append(next.referrals, offered.Records[index].NodeKey)
		}
	}
	for _, received := range offered.Records {
		id := received.NodeKey
		isKnownOwner := d.isValidator(id) || slices.Contains(newMembers, id) || slices.Contains(next.referrals, id)
		if isKnownOwner && received.Sequence > d.getSequence(id) {
			next.records = append(next.records, received)
		}
	}
}

// applyUpdate adopts next, and queues the pushes that it calls for.
func (d *Directory) applyUpdate(next *update, isFromOtherShard bool) (hasUpdates bool) {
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
		if d.storeRecord(received) && d.isValidator(received.NodeKey) {
			hasUpdates = true
			if next.shard == d.config.Shard || (isFromOtherShard && d.isContactFor(next.shard)) {
				d.queueRecordPush(next.shard, received.NodeKey)
			}
		}
	}
	if len(next.referrals) > 0 {
		state.referrals = next.referrals
		state.referralEpoch = next.referralEpoch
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
