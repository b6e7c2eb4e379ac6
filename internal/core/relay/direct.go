package relay

import (
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
)

const (
	// directSlicesPerBlock is the number of slices from direct streams that a proposer aims for. Whatever its entries, a slice costs the
	// proposer two packets and the upload of a certificate to every member, and all of them its verification.
	directSlicesPerBlock = 6
	// finalizationTimeWeight is the number of blocks over which the finalization time is averaged.
	finalizationTimeWeight = 16
)

// directPacer spaces the slices of the proposer's direct streams by the duration of its own views, so that a slow machine gets fewer.
type directPacer struct {
	committed *ledger.Version
	// finalizationTime is the moving average of the time from a proposal to its commit, which takes two views.
	finalizationTime time.Duration
}

// computeInterval returns the time between two slices of each of channelCount streams. It must be called after every commit.
func (p *directPacer) computeInterval(now time.Time, committed *ledger.Version, channelCount int) time.Duration {
	if committed != p.committed {
		sample := min(max(0, now.Sub(committed.Header.Time.Time())), renewalInterval)
		p.committed, p.finalizationTime = committed, p.finalizationTime+(sample-p.finalizationTime)/finalizationTimeWeight
	}
	return p.finalizationTime / 2 * time.Duration(channelCount) / directSlicesPerBlock
}

// countAdvancingChannels returns the number of light channels with recent entries. Only a leader tracks that.
func (r *Relay) countAdvancingChannels(now time.Time) (count int) {
	for _, channel := range r.inbound {
		if channel != nil && now.Sub(channel.advancedAt) < renewalInterval && !channel.isHeavy(now) {
			count++
		}
	}
	return count
}
