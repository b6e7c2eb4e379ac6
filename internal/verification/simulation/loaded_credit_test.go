package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// measureLoadedCreditWait returns the time from the debit of creditCount transfers to their credit. The destination has 25 equal stakes,
// round trips of 2 ms, and the whole load allowance. Its current leader and the next seven hide the credits, and have behavior too.
func measureLoadedCreditWait(t *testing.T, seed uint64, creditCount int, behavior byzantine.Name) time.Duration {
	const faultyCount, memberCount = 8, 25
	p := drawPlan(seed)
	p.roundTrip, p.maxClockSkew, p.fullBlockWork, p.hasFullBlocks = 2*time.Millisecond, 0, 1, true
	p.faultPeriod, p.epochDuration, p.shards = time.Minute, 24*time.Hour, nil
	for _, count := range []int{memberCount, 4} {
		p.shards = append(p.shards, shardPlan{
			profile: profileByzantine, stakes: slices.Repeat([]uint64{10}, count), gatewayBehaviors: make([]byzantine.Name, 1),
			behaviors: make([]byzantine.Name, count), mayLoseDisk: make([]bool, count),
		})
	}
	copy(p.shards[0].behaviors[firstFaultyIndex:], slices.Repeat([]byzantine.Name{behavior}, faultyCount))
	w := newWorld(p, nil)
	destination, source := w.shards[0], w.shards[1]
	for _, h := range w.hosts {
		h.disk.maxLatency = 8 * time.Millisecond
		h.installSigner(true)
		h.startProcess()
	}
	signTransfer := func(s *shard) *protocol.Transaction {
		return s.signTransfer(s.accounts[0], s.drawTransfer(s.accounts[0], destination))
	}
	destination.repeatAtRandom(200*time.Millisecond, func() { destination.submitBatch(signTransfer(destination)) })
	w.RunFor(2 * time.Second)
	leader, _ := destination.findLeader()
	require.Equal(t, firstFaultyIndex, leader.index)
	for _, faulty := range destination.validators[firstFaultyIndex:][:faultyCount] {
		faulty.process.component = channelCensor{faulty.process.component, source}
	}
	w.RunFor(2*time.Second + time.Duration(seed%7)*70*time.Millisecond) // The relayers change with the time.
	transactions := make([]*protocol.Transaction, creditCount)
	for index := range transactions {
		transactions[index] = signTransfer(source)
	}
	source.submitBatch(transactions...)
	credit := source.progress.waits[len(source.progress.waits)-1].submitted
	require.True(t, w.RunUntil(certificationLimit, func() bool { return credit.isDebited }))
	debitedAt := w.Now()
	w.RunUntil(2*certificationLimit, func() bool { return w.ledger.isFinal(credit) })
	require.Nil(t, w.violation)
	return w.Now() - debitedAt
}

// A relayer that does not lead offers the credit to the leaders after a grace period, and they to all members after another.
func TestLoadAllowanceLeavesTimeForBothOffersOfACredit(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const gatewayAllowance = 100 * time.Millisecond
	for _, seed := range []uint64{91000004, 91000013} {
		require.Less(t, measureLoadedCreditWait(t, seed, 1, ""), certificationLimit-gatewayAllowance, "seed %d", seed)
	}
}

// The offers of 400 credits are only announced, and the faulty members' announcements suppress all requests but one.
func TestFalseAnnouncementsAndRequestsKeepACreditWithinTheBound(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	require.Less(t, measureLoadedCreditWait(t, 91000009, 400, "false_broadcasts"), certificationLimit)
}
