package simulation

import (
	"slices"
	"time"
)

const shardDelay = 100 * time.Millisecond

// injectPartition cuts a subset off from all other hosts, or only drops what it would receive from them.
func (s *shard) injectPartition(duration time.Duration, isSymmetric bool) {
	side := s.drawValidators()
	s.impairHosts(duration, side...)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		isReceiverInside := slices.Contains(side, to)
		if isReceiverInside != slices.Contains(side, from) && (isSymmetric || isReceiverInside) {
			return dropMessage
		}
		return 0
	})
}

// injectBrokenLinks leaves one validator half connected.
func (s *shard) injectBrokenLinks(duration time.Duration) {
	h := s.drawValidator()
	unreachable := s.drawValidators()
	unheard := s.drawValidators()
	s.impairHosts(duration, h)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if (from == h && slices.Contains(unreachable, to)) || (to == h && slices.Contains(unheard, from)) {
			return dropMessage
		}
		return 0
	})
}

// disturbLinks applies getDelay to the messages from and to a random subset, or all validators.
func (s *shard) disturbLinks(duration time.Duration, getDelay func() time.Duration) {
	hosts := drawElement(s.random, s.drawValidators(), slices.Clone(s.validators))
	s.impairHosts(duration+maxInjectedDelay, hosts...)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if slices.Contains(hosts, from) || slices.Contains(hosts, to) {
			return getDelay()
		}
		return 0
	})
}

func (s *shard) injectLoss(duration time.Duration) {
	lossRate := 0.5 * s.random.Float64()
	s.disturbLinks(duration, func() time.Duration {
		if s.random.Float64() < lossRate {
			return dropMessage
		}
		return 0
	})
}

func (s *shard) injectJitter(duration time.Duration) {
	s.disturbLinks(duration, func() time.Duration { return drawDuration(s.random, time.Millisecond, maxInjectedDelay) })
}

// injectSlowLink limits the bandwidth of one validator.
func (s *shard) injectSlowLink(duration time.Duration) {
	h := s.drawValidator()
	h.bytesPerSecond = drawElement(s.random, 4<<10, 32<<10, 256<<10)
	s.impairHosts(duration+2*maxSlowLinkDelay, h)
	s.RunAfter(duration, func() { h.bytesPerSecond = 0 })
}

// injectDelay adds shardDelay between all nodes of the shard, for which the liveness bound is a formula.
func (s *shard) injectDelay(duration time.Duration) {
	if s.Now() < s.progress.delayedUntil {
		return
	}
	s.progress.delayedUntil = s.Now() + duration
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if from.shard == s && to.shard == s {
			return shardDelay
		}
		return 0
	})
}

func (s *shard) injectIsolation(duration time.Duration) {
	s.progress.isolatedUntil = max(s.progress.isolatedUntil, s.Now()+duration)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if (from.shard == s) != (to.shard == s) {
			return dropMessage
		}
		return 0
	})
}
