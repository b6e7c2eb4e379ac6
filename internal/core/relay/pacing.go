package relay

import (
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
)

const (
	// directSlicesPerBlock is the number of slices from direct streams that a proposer aims for. Whatever its entries, a slice costs the
	// proposer two packets and the upload of a certificate to every member, and all of them its verification.
	directSlicesPerBlock = 6
	// heavySlicesPerBlock is that number for the heavy channels, whose slices cost every member the packets and a second verification.
	heavySlicesPerBlock = 3
	// pacingWeight is the number of commits over which the pacer averages.
	pacingWeight = 16
)

// slicePacer spaces the slices of this validator's streams by the duration of the shard's views, so that a slow shard gets fewer.
type slicePacer struct {
	committed *ledger.Version
	// finalizationTime is the moving average of the time from a proposal to its commit, which takes two views. Only the proposer
	// has both from one clock.
	finalizationTime time.Duration
	blockInterval    time.Duration // The moving average of the difference between consecutive block times.
}

// recordCommit must be called after every commit. It is cheap to repeat.
func (p *slicePacer) recordCommit(now time.Time, committed *ledger.Version) {
	if committed == p.committed {
		return
	}
	addSample := func(average *time.Duration, sample time.Duration) {
		*average += (min(max(0, sample), renewalInterval) - *average) / pacingWeight
	}
	blockTime := committed.Header.Time.Time()
	addSample(&p.finalizationTime, now.Sub(blockTime))
	if previous := p.committed; previous != nil && previous.Header.Height < committed.Header.Height {
		blockCount := committed.Header.Height - previous.Header.Height
		addSample(&p.blockInterval, blockTime.Sub(previous.Header.Time.Time())/time.Duration(blockCount))
	}
	p.committed = committed
}

// computeDirectInterval returns the time between two slices of each of channelCount direct streams.
func (p *slicePacer) computeDirectInterval(channelCount int) time.Duration {
	return min(p.finalizationTime/2*time.Duration(channelCount)/directSlicesPerBlock, deliveryInterval)
}

// computeHeavyInterval returns the time between two slices of each of channelCount heavy channels.
func (p *slicePacer) computeHeavyInterval(channelCount int) time.Duration {
	return min(max(p.blockInterval*time.Duration(channelCount)/heavySlicesPerBlock, deliveryInterval), heavyDeliveryInterval)
}

// countChannels returns the number of light channels with recent entries, which only a leader tracks, and that of the heavy ones.
func (r *Relay) countChannels(now time.Time) (advancingCount, heavyCount int) {
	for _, channel := range r.inbound {
		switch {
		case channel == nil:
		case channel.isHeavy(now):
			heavyCount++
		case now.Sub(channel.advancedAt) < renewalInterval:
			advancingCount++
		}
	}
	return advancingCount, heavyCount
}
