package statesync

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/pacing"
	"github.com/nalora/nalora/internal/core/peer"
)

const (
	// maxPeerJobs admits a request for blocks, one for parts and one for the backfill.
	maxPeerJobs    = 3
	maxRunningJobs = 2
	// servedBytesPerSecond bounds the share of the core, the disk and the link that all requesters take together.
	// computeServedRate adapts it to the load. Half of the burst admits a snapshot.
	servedBytesPerSecond = 24 << 20
	// Each core beyond the first adds coreBytesPerSecond, which takes about a quarter of it for a snapshot.
	coreBytesPerSecond = 128 << 20
	servedBurstBytes   = 64 << 20
	// Each of those cores also admits responses that are larger by coreWindowBytes.
	coreWindowBytes = 5 << 20
	// A validator serves at least a share of the chain's growth, which is between these.
	minGrowthShare, maxGrowthShare = 0.5, 1.5
	// duplicateCount allows for the sources that serve the same request while all of them wait for their budgets.
	duplicateCount = 4
	// creditBytes estimates the encoding of one outbox entry.
	creditBytes = 128
	// jobOverheadBytes expresses the fixed cost of a job as a size.
	jobOverheadBytes = 64 << 10
	// forgottenBytesPerSecond is the rate at which a requester's usage decays.
	forgottenBytesPerSecond = 1 << 20
)

// jobQueue serves the requester with the lowest recent usage first, within one budget for all.
type jobQueue struct {
	jobs   []*job // In order of arrival.
	budget *rate.Limiter
	// sentJobs holds each requester's last maxPeerJobs jobs with a large response, oldest first.
	sentJobs map[peer.ID][]*job
	// usages holds, for each recent requester, a limiter whose missing tokens are its usage.
	usages map[peer.ID]*rate.Limiter
	// windows holds the size of the responses with blocks or parts, for some of those requesters.
	windows map[peer.ID]pacing.Window
	// grownBytes is the approximate size of the blocks committed since adaptedAt.
	grownBytes int
	adaptedAt  time.Time
}

// job is a request that waits or runs.
type job struct {
	requester  peer.ID
	requestID  uint64
	extraBytes int // The work that the size of the response does not show.
	isRunning  bool
	run        func(now time.Time, done func(now time.Time, response []byte, err error))
}

func newJobQueue() jobQueue {
	return jobQueue{
		budget: rate.NewLimiter(servedBytesPerSecond, servedBurstBytes), usages: map[peer.ID]*rate.Limiter{},
		sentJobs: map[peer.ID][]*job{}, windows: map[peer.ID]pacing.Window{},
	}
}

func (q *jobQueue) getUsage(now time.Time, requester peer.ID) float64 {
	if usage := q.usages[requester]; usage != nil {
		return servedBurstBytes - usage.TokensAt(now)
	}
	return 0
}

func (q *jobQueue) chargeBytes(now time.Time, requester peer.ID, byteCount int) {
	if q.usages[requester] == nil {
		maps.DeleteFunc(q.usages, func(id peer.ID, _ *rate.Limiter) bool { return q.getUsage(now, id) <= 0 })
		q.usages[requester] = rate.NewLimiter(forgottenBytesPerSecond, servedBurstBytes)
	}
	byteCount = min(byteCount, servedBurstBytes)
	q.usages[requester].ReserveN(now, byteCount)
	q.budget.ReserveN(now, byteCount)
}

// advanceWindow returns the size of the next response to requester. It grows while that asks for more within targetInterval.
func (s *Syncer) advanceWindow(now time.Time, requester peer.ID, targetInterval time.Duration) int {
	q := &s.server.jobQueue
	window, isKnown := q.windows[requester]
	if !isKnown {
		maps.DeleteFunc(q.windows, func(id peer.ID, _ pacing.Window) bool { return q.usages[id] == nil })
	}
	byteCount := window.Advance(now, targetInterval, targetRunBytes+(s.chain.GetCoreCount()-1)*coreWindowBytes)
	q.windows[requester] = window
	return byteCount
}

func (q *jobQueue) recordGrowth(results []*ledger.Result) {
	for _, result := range results {
		q.grownBytes += ledger.CountCredits(&result.Block.Body) * creditBytes
		for _, transaction := range result.Block.Body.Transactions {
			q.grownBytes += len(transaction.Bytes())
		}
	}
}

// computeServedRate returns the budget's bytes per second while the chain grows by growthRate.
//
// A node that votes serves only with what its transfers leave of its core, because faulty members can send requests to the whole
// quorum at once. The sourceCount sources of a requester still outpace the chain together, although a request that waits for the
// budget is repeated to other sources, and is then served several times.
func computeServedRate(growthRate float64, isVoting bool, sourceCount int) rate.Limit {
	if isVoting {
		minShare := min(max(maxGrowthShare*duplicateCount/float64(sourceCount), minGrowthShare), maxGrowthShare)
		return rate.Limit(max(servedBytesPerSecond-2*growthRate, minShare*growthRate))
	}
	return rate.Limit(servedBytesPerSecond + growthRate)
}

// adaptBudget sets the budget's rate from the chain's growth, once per statusInterval.
func (q *jobQueue) adaptBudget(now time.Time, isVoting bool, coreCount int, listSources func() []peer.ID) {
	if elapsed := now.Sub(q.adaptedAt); elapsed >= statusInterval {
		servedRate := computeServedRate(float64(q.grownBytes)/elapsed.Seconds(), isVoting, len(listSources()))
		q.budget.SetLimitAt(now, servedRate+rate.Limit((coreCount-1)*coreBytesPerSecond))
		q.grownBytes, q.adaptedAt = 0, now
	}
}

// selectJob returns the waiting job that is next, or nil if there is none or maxRunningJobs are running. A requester gets its responses
// in order, so a refusal tells it that an earlier response is not merely slow.
func (q *jobQueue) selectJob(now time.Time) (selected *job) {
	runningCount := 0
	for index, queued := range q.jobs {
		switch {
		case queued.isRunning:
			runningCount++
		case slices.IndexFunc(q.jobs, func(other *job) bool { return other.requester == queued.requester }) < index:
		case selected == nil || q.getUsage(now, queued.requester) < q.getUsage(now, selected.requester):
			selected = queued
		}
	}
	if runningCount >= maxRunningJobs {
		return nil
	}
	return selected
}

// findSentJob returns the index in sentJobs, or -1.
func (q *jobQueue) findSentJob(requester peer.ID, requestID uint64) int {
	return slices.IndexFunc(q.sentJobs[requester], func(sent *job) bool { return sent.requestID == requestID })
}

// repeatJob serves a request again whose large response was lost.
func (s *Syncer) repeatJob(now time.Time, requester peer.ID, requestID uint64) {
	q := &s.server.jobQueue
	if index := q.findSentJob(requester, requestID); index >= 0 {
		lost := q.sentJobs[requester][index]
		q.sentJobs[requester], lost.isRunning = slices.Delete(q.sentJobs[requester], index, index+1), false
		s.enqueueJob(now, lost)
	}
}

// enqueueJob drops a repeated request, and any beyond maxPeerJobs. It does not repeat a large response, which may still be on its way.
func (s *Syncer) enqueueJob(now time.Time, added *job) {
	if index := s.server.findSentJob(added.requester, added.requestID); index >= 0 {
		s.server.sentJobs[added.requester][index] = added
		s.sendMessage(added.requester, KindSent, added.requestID, nil)
		return
	}
	peerJobCount := 0
	for _, queued := range s.server.jobs {
		if queued.requester == added.requester {
			if peerJobCount++; peerJobCount == maxPeerJobs || queued.requestID == added.requestID {
				return
			}
		}
	}
	s.server.jobs = append(s.server.jobs, added)
	s.startJobs(now)
}

// startJobs returns when the budget admits the next job, or zero if none waits for it.
func (s *Syncer) startJobs(now time.Time) time.Time {
	q := &s.server.jobQueue
	q.adaptBudget(now, !s.follower.isEnabled, s.chain.GetCoreCount(), s.config.ListSources)
	for started := q.selectJob(now); started != nil; started = q.selectJob(now) {
		// A requester leaves as much of the budget as it has used, so that one with less usage does not wait at all.
		reserve := min(q.getUsage(now, started.requester), servedBurstBytes/2)
		if deficit := reserve - q.budget.TokensAt(now); deficit > 0 {
			return now.Add(time.Duration((deficit + jobOverheadBytes) / float64(q.budget.Limit()) * float64(time.Second)))
		}
		started.isRunning = true
		started.run(now, func(now time.Time, response []byte, err error) {
			q.jobs = slices.DeleteFunc(q.jobs, func(queued *job) bool { return queued == started })
			if err != nil {
				s.config.Logger.Debug("refusing a sync request", "peer", started.requester, "reason", err)
				response = s.newEnvelope(KindRefusal, started.requestID).EncodeMessage(nil)
			}
			if sent := q.sentJobs[started.requester]; len(response) >= largeResponseBytes {
				q.sentJobs[started.requester] = append(sent[max(0, len(sent)+1-maxPeerJobs):], started)
			}
			q.chargeBytes(now, started.requester, jobOverheadBytes+started.extraBytes+len(response))
			s.config.Network.Send(started.requester, peer.TopicSync, response)
			s.startJobs(now)
		})
	}
	return time.Time{}
}
