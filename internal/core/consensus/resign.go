package consensus

import "time"

// SetResigned tells the members whether this validator is about to stop. They then skip its terms at once, instead of after a
// timeout, and choose other relayers. It still votes. SetResigned reports whether it has just resigned.
func (e *Engine) SetResigned(now time.Time, isResigned bool) (isNew bool) {
	if isNew = isResigned && e.resignedAt.IsZero(); isNew {
		e.resignedAt = now
	} else if !isResigned {
		e.resignedAt = time.Time{}
	}
	return isNew
}

// HasHandedOver reports whether a validator that has resigned can stop: another member leads and the others have had a grace period
// to fetch what only this one holds, or no other member can lead.
func (e *Engine) HasHandedOver(now time.Time) bool {
	epoch := e.epoch
	if !epoch.isMember() || e.isShortOfActiveStake(now) {
		return true
	}
	for _, index := range epoch.leaderIndexes {
		if e.canLead(now, index, epoch.view) {
			return epoch.getLeaderIndex(epoch.view) != epoch.selfIndex && now.Sub(e.resignedAt) >= BaseGracePeriod
		}
	}
	return true
}
