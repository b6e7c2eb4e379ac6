package simulation

import (
	"regexp"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// overloadRun is a shard of one-core machines under more load than it can settle. A third of its transfers cross to a second shard,
// whose work takes no time, and as many come back.
type overloadRun struct {
	seed        uint64
	stakes      []uint64
	duration    time.Duration
	rate        int     // Offered per second.
	maxSpeed    float64 // The slowest machine has half of it.
	stolenShare float64 // Of the machine that loses most time.
}

type overloadResult struct {
	rate, termCount int
	longestGap      time.Duration
	idleShare       float64
	reasonCounts    map[string]int // Of the nullify votes.
}

// reasonCounter is a trace that counts the reasons of nullify votes.
type reasonCounter map[string]int

var reasonPattern = regexp.MustCompile(`s0v\d+ INFO voting to end the term reason=(.*) epoch`)

func (c reasonCounter) Write(line []byte) (int, error) {
	if match := reasonPattern.FindSubmatch(line); match != nil {
		c[string(match[1])]++
	}
	return len(line), nil
}

// offerTransfers gives each gateway its part of rate, unless its pool has a backlog. One in crossInterval goes to the other shard.
func (s *shard) offerTransfers(rate, crossInterval int) {
	const interval, maxBacklog = 5 * time.Millisecond, 30000
	for index, h := range s.gateways {
		p, sender := h.process, s.accounts[index]
		if p.gateway.pool.GetStats().Size > maxBacklog {
			continue
		}
		transactions := make([]*protocol.Transaction, rate/len(s.gateways)/int(time.Second/interval))
		for index := range transactions {
			destination := s
			if index%crossInterval == 0 {
				destination = s.shards[1-s.id]
			}
			content := s.drawTransfer(sender, destination)
			content.Amount = 1
			transactions[index] = s.signTransfer(sender, content)
		}
		p.handleInput(func(now time.Time) { p.gateway.pool.Add(now, subscription.New(), transactions) })
	}
	s.RunAfter(interval, func() { s.offerTransfers(rate, crossInterval) })
}

func (r overloadRun) start() *shard {
	p := drawPlan(r.seed)
	p.hasFullBlocks, p.checkpointBlocks, p.maxCatchUpBytes, p.fee = true, 4096, 1<<30, 0
	p.faultPeriod, p.epochDuration, p.maxClockSkew, p.roundTrip, p.shards = time.Hour, 24*time.Hour, 0, 16*time.Millisecond, nil
	for index, stakes := range [][]uint64{r.stakes, {1}} {
		p.shards = append(p.shards, shardPlan{
			profile: profileFaultless, stakes: stakes, behaviors: make([]byzantine.Name, len(stakes)),
			gatewayBehaviors: make([]byzantine.Name, 3-2*index), mayLoseDisk: make([]bool, len(stakes)),
		})
	}
	w := newWorld(p, nil)
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	s := w.shards[0]
	for _, h := range s.validators {
		machine, stolenShare := &core{process: h.process, speed: r.maxSpeed / (1 + w.random.Float64())}, r.stolenShare*w.random.Float64()
		const meanStolenTime = 20 * time.Millisecond
		w.repeatAtRandom(time.Duration(float64(meanStolenTime)/stolenShare), func() {
			machine.stealTime(time.Duration(w.random.ExpFloat64() * float64(meanStolenTime)))
		})
		h.process.core = machine
	}
	w.RunFor(3 * time.Second)
	s.offerTransfers(r.rate, 3)
	w.shards[1].offerTransfers(min(r.rate, int(60000*r.maxSpeed))/4, 1)
	return s
}

func (r overloadRun) measure(t *testing.T, s *shard) (result overloadResult) {
	t.Helper()
	result.reasonCounts = map[string]int{}
	s.trace = reasonCounter(result.reasonCounts)
	height, term := len(s.history), consensus.GetTerm(s.votes.newestNotarized.view)
	for _, h := range s.validators {
		if h.process != nil {
			h.process.core.idleTime = 0
		}
	}
	s.progress.committedAt = s.Now()
	for endAt := s.Now() + r.duration; s.Now() < endAt; s.RunFor(10 * time.Millisecond) {
		result.longestGap = max(result.longestGap, s.Now()-s.progress.committedAt)
	}
	for _, block := range s.history[height:] {
		result.rate += len(block.Block.Body.Transactions)
	}
	for _, h := range s.validators {
		if h.process != nil {
			result.idleShare += h.process.core.idleTime.Seconds() / r.duration.Seconds() / float64(len(s.validators))
		}
	}
	result.rate = int(float64(result.rate) / r.duration.Seconds())
	result.termCount = int(consensus.GetTerm(s.votes.newestNotarized.view) - term)
	t.Logf("seed %d: %d blocks, %+v", r.seed, len(s.history)-height, result)
	require.Nil(t, s.violation)
	return result
}

func TestOverloadOnUnequalMachinesRemovesNoLeader(t *testing.T) {
	skipIfShort(t)
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // The run holds about 2 GB.
	r := overloadRun{
		seed: 1, stakes: []uint64{20, 15, 12, 12, 11, 10, 10, 10}, duration: 6 * time.Second, rate: 60000, maxSpeed: 1, stolenShare: 0.3,
	}
	result := r.measure(t, r.start())
	require.Zero(t, result.termCount)
	require.Less(t, result.rate, r.rate*3/4, "the shard must be overloaded")
	require.Less(t, result.idleShare, 0.5)
}
