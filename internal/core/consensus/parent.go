package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// fetchDueParent asks the signers for the block that the current view extends, once a block is due. Faulty leaders could otherwise
// certify their blocks without the honest leader and some of its voters, and its term would time out while they fetch them.
// The deadlines of a validator that lags or is short of CPU time say nothing about the shard, and its input probably holds the block.
func (e *Engine) fetchDueParent(now time.Time) {
	epoch := e.epoch
	epoch.isParentOverdue = false
	if epoch.isLagging || e.isOverrunRecent() || !e.pollDeadline(now, e.getDueTime()) {
		return
	}
	if parentView, isKnown := epoch.findParentView(); isKnown && parentView > epoch.committedView {
		certificate := epoch.getBlockCertificate(parentView)
		isHeld := e.config.Application.FetchBlock(now, certificate.Vote.HeaderHash, e.selectSigners(certificate))
		epoch.isParentOverdue = !isHeld && now.Sub(epoch.notarizedAt) > e.timing.getGracePeriod()+activeReplyTimeout
	}
}

// selectSigners returns signers of certificate with a third of the stake, so that one is honest and holds its block. It
// starts after this validator's index, so that the members ask different ones.
func (e *Engine) selectSigners(certificate *protocol.Certificate) (signers []peer.ID) {
	epoch, stake := e.epoch, uint64(0)
	for offset := 1; offset < len(epoch.members) && !protocol.IntersectsQuorums(stake, epoch.totalStake); offset++ {
		if index := (epoch.selfIndex + offset) % len(epoch.members); certificate.HasSigner(index) {
			signers, stake = append(signers, epoch.members[index].id), stake+epoch.members[index].stake
		}
	}
	return signers
}
