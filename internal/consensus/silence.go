package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// silenceLog records, by node key, for how long each probed member has sent nothing. It outlives probe rounds
// and epochs, so that the wait for active responders runs while this validator, or another, is catching up.
type silenceLog map[peer.ID]silence

type silence struct {
	heardAt time.Time // Of the newest message, whatever its epoch. Zero if there was none.
	// since is that time or, if later, the first probe or the last time at which no quorum was audible.
	since time.Time
}

func (l silenceLog) recordMessage(now time.Time, from peer.ID) {
	if _, isProbed := l[from]; isProbed {
		l[from] = silence{heardAt: now, since: now}
	}
}

// updateSilences runs in every Tick of a probe round. Silence counts only while a quorum is audible, because
// otherwise this validator's own connections may be the cause.
func (e *Engine) updateSilences(now time.Time) {
	epoch, audibleSince := e.epoch, now.Add(-2*e.timeouts.getResendInterval())
	audibleStake := epoch.sumStake(func(index int) bool {
		return index == epoch.selfIndex || e.silences[epoch.members[index].id].heardAt.After(audibleSince)
	})
	for _, id := range epoch.otherMemberIDs {
		if entry, isProbed := e.silences[id]; !isProbed || !protocol.IsQuorum(audibleStake, epoch.totalStake) {
			e.silences[id] = silence{heardAt: entry.heardAt, since: now}
		}
	}
}

// isAbsent reports whether the member at memberIndex has ignored probes for warmWait.
func (e *Engine) isAbsent(now time.Time, memberIndex int) bool {
	since := e.silences[e.epoch.members[memberIndex].id].since
	return e.isDue(now, peer.PickLatest(since, e.timeouts.resumedAt).Add(warmWait))
}
