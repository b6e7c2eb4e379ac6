package consensus

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// handleOtherEpoch keeps a message of the next epoch, or tells a sender that is waiting in an earlier
// epoch to catch up.
func (e *Engine) handleOtherEpoch(from peer.ID, message *Message, byteCount int) {
	isNullify := func(vote SignedVote) bool { return vote.Vote.Kind == protocol.VoteNullify }
	if index, isMember := e.epoch.memberIndexes[from]; isMember && message.Sender.Epoch < e.epoch.number && !message.Sender.CanPropose {
		e.epoch.members[index].status = SenderStatus{} // It has restarted from an old disk.
	}
	switch epoch := message.Sender.Epoch; {
	case epoch > e.epoch.number:
		if !slices.Contains(e.laterEpochSources, from) {
			e.laterEpochSources = append(e.laterEpochSources, from)
		}
		if epoch == e.epoch.number+1 {
			e.earlyMessages.addMessage(from, message, byteCount, from == e.epoch.getLeader().id)
		}
	case message.ProbeNonce != 0 || message.RequestView != 0 || slices.ContainsFunc(message.Votes, isNullify):
		e.sendMessage(from, &Message{})
	}
}

// HasNextEpochStarted reports whether members of next, the committee of the next epoch, have sent messages of that epoch with a third
// of its stake. An honest member has then committed the closing block, and can serve it to those that lack its finalization.
func (e *Engine) HasNextEpochStarted(next *protocol.Committee) bool {
	var stake uint64
	for index, id := range next.Directory.NodeKeys {
		isFromMember := func(early earlyMessage) bool {
			return early.from == id && early.message.Sender.Epoch == next.Document.Epoch
		}
		if slices.ContainsFunc(e.earlyMessages.messages, isFromMember) {
			stake += next.Document.Members[index].Stake
		}
	}
	return protocol.IntersectsQuorums(stake, next.Document.SumStake())
}

type earlyMessage struct {
	from      peer.ID
	message   *Message
	byteCount int
}

// earlyMessageBuffer holds messages of the next epoch that overtook the closing certificate.
type earlyMessageBuffer struct {
	messages []earlyMessage
}

// addMessage keeps more messages of the leader, which continues in the next epoch. A member that trails would otherwise download
// the blocks of its proposals.
func (b *earlyMessageBuffer) addMessage(from peer.ID, message *Message, byteCount int, isFromLeader bool) {
	maxMessageCount, maxByteCount := maxEarlyMessagesPerSender, maxEarlyBytesPerSender
	if isFromLeader {
		maxMessageCount, maxByteCount = 2*maxQueuedProposals, MaxProposalBytes
	}
	senderMessageCount, senderByteCount := 1, byteCount
	for _, early := range b.messages {
		if early.from == from {
			senderMessageCount++
			senderByteCount += early.byteCount
		}
	}
	if senderMessageCount <= maxMessageCount && senderByteCount <= maxByteCount {
		b.messages = append(b.messages, earlyMessage{from, message, byteCount})
	}
}

// takeMessages empties the buffer and returns the messages that belong to epoch.
func (b *earlyMessageBuffer) takeMessages(epoch uint64) []earlyMessage {
	messages := b.messages
	*b = earlyMessageBuffer{}
	return slices.DeleteFunc(messages, func(early earlyMessage) bool { return early.message.Sender.Epoch != epoch })
}
