package relay

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const relayerCount = 2

// Leaders is what consensus knows about this shard's leaders.
type Leaders struct {
	// Online lists the leaders that can propose, or all if none can. It is sorted by node key, so a new term does not move the relayers.
	Online   []peer.ID
	Proposer peer.ID // Probably builds the next block.
	// NonLeaders has an element for each other member. It is zero if that member is offline or behind, so a failure moves no other relayer.
	NonLeaders []peer.ID
}

// findNonLeaderRelayer returns the first relayer of the channel from source, or zero if no non-leader is available. It never
// changes at the same time as the second.
func (l *Leaders) findNonLeaderRelayer(now time.Time, source protocol.ShardID) peer.ID {
	step := uint64(now.Add(relayerTerm/4).UnixMicro()) / uint64(relayerTerm.Microseconds())
	for offset := range uint64(len(l.NonLeaders)) {
		if member := l.NonLeaders[(uint64(source)+step+offset)%uint64(len(l.NonLeaders))]; member != (peer.ID{}) {
			return member
		}
	}
	return peer.ID{}
}

// findRelayerSlot returns 0 if this validator is the first relayer of channel, 1 if it is the second, and otherwise -1. The first
// broadcasts, so it is a non-leader if possible: the leaders have the most stake, and a quorum waits for them. The leaders fill the
// remaining slots in rotation. The proposer's turn goes to the next leader, since it subscribes to every light channel anyway.
func (r *Relay) findRelayerSlot(now time.Time, channel *inboundChannel, leaders Leaders) int {
	online, slot := leaders.Online, 0
	if first := leaders.findNonLeaderRelayer(now, channel.source); first == r.config.Self {
		return 0
	} else if first != (peer.ID{}) {
		slot++
	}
	skipsProposer := len(online) > relayerCount
	step := uint64(now.UnixMicro()) / uint64((relayerTerm / relayerCount).Microseconds())
	for offset := 0; offset < len(online) && slot < relayerCount; offset++ {
		switch leader := online[(uint64(channel.source)+step+uint64(offset))%uint64(len(online))]; {
		case leader == leaders.Proposer && skipsProposer:
		case leader == r.config.Self:
			return slot
		default:
			slot++
		}
	}
	return -1
}
