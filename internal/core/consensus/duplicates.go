package consensus

import (
	"cmp"
	"maps"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// This file keeps two processes with one key from both voting. A validator accepts the messages of one instance of each
// peer, the holder of that peer's claim. Any other instance gets no probe reply, so it cannot set a fence and sign.

// Instance identifies the process that sent a message.
type Instance struct {
	ID peer.InstanceID
	// FenceEpoch and FenceView are the probed view of the first fence that the instance has set since it was last a duplicate, or zero.
	// They serve as a fencing token.
	FenceEpoch, FenceView uint64
	// LacksKey means that the instance is a member in its epoch, and has no consensus key for it.
	LacksKey bool
}

func (i *Instance) code(c *codec.Codec) {
	codeInstanceID(c, &i.ID)
	c.Varint(&i.FenceEpoch)
	c.Varint(&i.FenceView)
	c.Bool(&i.LacksKey)
}

func codeInstanceID(c *codec.Codec, id *peer.InstanceID) { c.Varint((*uint64)(id)) }

// hasPriorityOver is a total order, so members that hear the same instances choose the same one. An instance that lacks the key
// comes last, and one with a fence precedes one that is still probing. Of two fences the later one wins, since it was set while the
// other instance was unreachable.
func (i *Instance) hasPriorityOver(other *Instance) bool {
	if i.LacksKey != other.LacksKey {
		return other.LacksKey
	}
	return cmp.Or(cmp.Compare(i.FenceEpoch, other.FenceEpoch), cmp.Compare(i.FenceView, other.FenceView), cmp.Compare(i.ID, other.ID)) > 0
}

// instanceState outlives epochs.
type instanceState struct {
	self        Instance
	peers       map[peer.ID]*peerInstances
	isDuplicate bool // A third of the stake refuses this instance.
}

// peerInstances records which instance of a peer this validator accepts, and whether that peer accepts this one.
type peerInstances struct {
	holder Instance
	// challengerID, unless zero, is another instance that has been heard since the holder's last message.
	challengerID     peer.InstanceID
	challengedSince  time.Time
	challengeSentAt  time.Time
	isRefusing       bool      // The peer has refused this instance, and has not accepted it since.
	refusalExpiresAt time.Time // Set when isRefusing is cleared.
}

// ensurePeerInstances returns the record of id. The first instance that is heard becomes its holder.
func (s *instanceState) ensurePeerInstances(id peer.ID, instance *Instance) *peerInstances {
	if s.peers[id] == nil {
		s.peers[id] = &peerInstances{holder: *instance}
	}
	return s.peers[id]
}

// isChallenger reports whether instance neither holds the claim of id nor may take it over.
func (e *Engine) isChallenger(now time.Time, id peer.ID, sender *peerInstances, instance *Instance) bool {
	return instance.ID != sender.holder.ID && !instance.hasPriorityOver(&sender.holder) && e.isClaimValid(now, id, sender)
}

// acceptHolder gives the claim to the instance that sent message.
func (e *Engine) acceptHolder(now time.Time, from peer.ID, sender *peerInstances, message *Message) {
	instance := &message.Sender.Instance
	if instance.ID == sender.holder.ID && sender.challengerID != 0 { // The holder is heard after the challenger, so both are running.
		e.sendMessage(from, &Message{RefusedInstanceID: sender.challengerID})
	}
	sender.holder, sender.challengerID = *instance, 0
	e.applyInstanceFields(now, from, sender, message)
}

// isClaimValid reports whether the holder may still be running. A challenged one that stays silent for pingInterval is not.
func (e *Engine) isClaimValid(now time.Time, id peer.ID, sender *peerInstances) bool {
	hasTimedOut := sender.challengerID != 0 && now.Sub(sender.challengedSince) >= pingInterval
	return !hasTimedOut && e.config.Instances.IsInstanceConnected(id, sender.holder.ID)
}

// challengeHolder requests a message from the holder. If its machine has rebooted, the request closes its connection instead.
func (e *Engine) challengeHolder(now time.Time, id peer.ID, sender *peerInstances, challengerID peer.InstanceID) {
	if sender.challengerID == 0 {
		sender.challengedSince = now
	}
	sender.challengerID = challengerID
	if !hasRespondedRecently(now, sender.challengeSentAt) {
		sender.challengeSentAt = now
		e.sendMessage(id, &Message{IsChallenge: true})
	}
}

// getHolderID returns the instance of id whose messages this validator accepts, or zero.
func (e *Engine) getHolderID(id peer.ID) peer.InstanceID {
	if recipient := e.instances.peers[id]; recipient != nil {
		return recipient.holder.ID
	}
	return 0
}

// applyInstanceFields handles what message says about this validator's instances, all of which receive it.
func (e *Engine) applyInstanceFields(now time.Time, from peer.ID, sender *peerInstances, message *Message) {
	switch selfID := e.instances.self.ID; {
	case message.RefusedInstanceID == selfID:
		sender.isRefusing = true
		e.applyRefusal(now)
	case message.RecipientInstanceID == selfID:
		if sender.isRefusing { // A member that has restarted may hear this instance before the holder reconnects to it.
			sender.isRefusing, sender.refusalExpiresAt = false, now.Add(activeReplyTimeout)
		}
		if message.IsChallenge {
			e.sendMessage(from, &Message{})
		}
	case message.RecipientInstanceID != 0:
		message.Pong = nil // Its PingTime is from another instance's clock.
	}
}

// applyRefusal discards the fence once a third of the stake refuses this instance, since an honest member then hears
// another one. The log stays complete until this instance sees a vote that the other has signed.
func (e *Engine) applyRefusal(now time.Time) {
	if e.updateInstances(now); e.instances.isDuplicate {
		e.instances.self = Instance{ID: e.instances.self.ID, LacksKey: e.instances.self.LacksKey}
		e.recovery = recoveryState{nextProbeAt: now.Add(e.timing.getGracePeriod())}
	}
}

// updateInstances forgets former validators and expired refusals.
func (e *Engine) updateInstances(now time.Time) {
	epoch, peers := e.epoch, e.instances.peers
	maps.DeleteFunc(peers, func(id peer.ID, _ *peerInstances) bool { return !e.isKnownValidator(id) })
	refusingStake := epoch.sumStake(func(index int) bool {
		member := peers[epoch.members[index].id]
		return member != nil && (member.isRefusing || now.Before(member.refusalExpiresAt))
	})
	e.instances.isDuplicate = protocol.IntersectsQuorums(refusingStake, epoch.totalStake)
}

// updateFencingToken runs between setting a fence and signing anything. It tells the members at once, because a
// candidate sends them nothing else.
func (e *Engine) updateFencingToken(now time.Time) {
	self, previous := &e.instances.self, e.instances.self
	self.LacksKey = e.epoch.keyErr != nil
	if self.FenceView == 0 && e.recovery.phase != PhaseProbing {
		self.FenceEpoch, self.FenceView = e.epoch.number, e.recovery.probedView
	}
	if *self != previous {
		e.broadcastMessage(now, &Message{})
	}
}
