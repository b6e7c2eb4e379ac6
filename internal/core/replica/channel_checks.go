package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// After a ceremony of either shard, the two records of a channel can rest on different histories. A shard continues only if each
// inbox is a prefix of the other side's outbox, and neither side has deleted an entry that the other has yet to credit.

// checkChannel compares both directions of the channel with shard, for the order of this validator.
func (a *application) checkChannel(now time.Time, head *ledger.Version, shard protocol.ShardID) error {
	remote := a.checker.GetCursor(shard)
	if remote == nil {
		if stalled, isUncovered := a.checker.FindUncoveredShard(shard); isUncovered {
			return fmt.Errorf("shard %d has accepted a block of the stalled shard %d, which that shard has not shown", shard, stalled)
		}
		return fmt.Errorf("it waits for shard %d to record and execute the order, and to prove its cursor", shard)
	}
	return cmp.Or(a.checkRemoteRecord(head, shard, remote), a.requireOwnRecord(now, head, shard))
}

// checkRemoteRecord fails if remote, the record that shard keeps, rests on a block that neither head nor the abandoned branch has.
func (r *Replica) checkRemoteRecord(head *ledger.Version, shard protocol.ShardID, remote *protocol.Channel) error {
	own, document, abandoned := &head.Channels[shard], &head.Committee.Document, r.config.AbandonedBranch
	isPrefix, err := r.chain.HasOutboxPrefix(shard, remote.Inbox)
	// A shard that lacks deleted entries keeps the branch of a fork, and compares its inbox with this outbox itself.
	hasOtherBlock := (!isPrefix && remote.Inbox.Size >= outbox.CountDeletedEntries(own)) || remote.PeerEpoch > document.Epoch ||
		(remote.PeerEpoch == document.Epoch && remote.PeerDocumentHash != protocol.HashValue(document))
	switch {
	case err != nil:
		return err
	case abandoned == nil && (hasOtherBlock || remote.Acknowledged > own.Inbox.Size):
		return fmt.Errorf("shard %d has accepted a certified block that is missing, and the shard does not continue without it", shard)
	case hasOtherBlock:
		return fmt.Errorf("shard %d has accepted a transfer or an epoch change that this branch lacks", shard)
	case abandoned != nil && remote.Acknowledged > max(own.Inbox.Size, abandoned.GetCommitted().Channels[shard].Inbox.Size):
		return fmt.Errorf("shard %d has paid into blocks that the directory of --abandoned-branch lacks", shard)
	}
	return nil
}

// requireOwnRecord is checkOwnRecord, and requests what a failed check may lack.
func (a *application) requireOwnRecord(now time.Time, head *ledger.Version, shard protocol.ShardID) error {
	err := a.checkOwnRecord(head, shard)
	if err != nil {
		a.indexAbandonedBranch(now)
		a.requestTick(a.checker.RequestOutboxProof(now, head, shard))
	}
	return err
}

// checkOwnRecord fails unless shard has proved that the record of head rests on its own history.
func (r *Replica) checkOwnRecord(head *ledger.Version, shard protocol.ShardID) error {
	own, proof := &head.Channels[shard], r.checker.GetOutboxProof(shard)
	unprovedErr := fmt.Errorf("it waits for shard %d to prove that its outbox holds the transfers that this shard has credited", shard)
	if proof == nil {
		return unprovedErr
	}
	remote, epoch := &proof.Channel.Channel, proof.Source.Header.Epoch
	if proof.Source.Header.IsClosing() {
		epoch++
	}
	if own.Inbox.Size > remote.Outbox.Size || own.PeerEpoch > epoch ||
		outbox.CountDeletedEntries(own) > max(remote.Inbox.Size, proof.AvailableCount) {
		return fmt.Errorf("it waits for shard %d, which lacks a block that this shard has accepted", shard)
	}
	remainder, isProved := r.sliceReplay.proveRemainder(shard, own.Inbox.Size, proof)
	if !isProved {
		return cmp.Or(r.sliceReplay.err, unprovedErr)
	}
	if head.Inboxes[shard].VerifyPrefix(remote.Outbox, remainder) != nil {
		return fmt.Errorf("this shard has credited a transfer that shard %d has reverted", shard)
	}
	return nil
}

// checkParent postpones a block on top of parent while a lost node may have brought back a credit that another shard's order has
// reverted. This shard can regain a third of complete vote logs with that node, and then holds no ceremony.
func (a *application) checkParent(now time.Time, parentHash protocol.Hash) error {
	if a.parentErr = nil; !a.checker.IsNamedAsStalled() {
		return nil
	}
	if err := a.chain.MoveHead(parentHash); errors.Is(err, chain.ErrExecutionBehind) {
		return consensus.ErrNotReady
	} else if err != nil {
		return err
	}
	for _, shard := range a.checker.ListRestartedShards(a.chain.State().Head()) {
		a.parentErr = cmp.Or(a.parentErr, a.requireOwnRecord(now, a.chain.State().Head(), shard))
	}
	if a.parentErr != nil {
		return consensus.ErrNotReady
	}
	return nil
}
