//go:build external

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// measureCreditWait returns how long a credit waits after its debit. Both shards have 25 equal stakes, and every round trip within them
// is 50 ms, with writes of up to 8 ms. The destination's current leader and the next seven hide all credits. Eight members of the
// source, from firstSourceIndex on, relay nothing.
func measureCreditWait(t *testing.T, seed uint64, firstSourceIndex int) (wait time.Duration) {
	t.Helper()
	const faultyCount, memberCount, firstLeaderIndex = 8, 25, 2
	p := drawPlan(seed)
	p.roundTrip, p.maxClockSkew = time.Millisecond, 0
	p.faultPeriod, p.epochDuration, p.shards = time.Minute, 24*time.Hour, nil
	for range 2 {
		p.shards = append(p.shards, shardPlan{
			profile: profileByzantine, stakes: slices.Repeat([]uint64{10}, memberCount), gatewayBehaviors: make([]byzantine.Name, 1),
			behaviors: make([]byzantine.Name, memberCount), mayLoseDisk: make([]bool, memberCount),
		})
	}
	copy(p.shards[0].behaviors[firstLeaderIndex:], slices.Repeat([]byzantine.Name{"censor"}, faultyCount))
	w := newWorld(p, nil)
	source := w.shards[1]
	w.network.addRule(p.faultPeriod, func(from, to *host) time.Duration {
		index := slices.Index(source.validators, from)
		switch {
		case from.shard == to.shard:
			return 49 * time.Millisecond / 2
		case index >= 0 && (index-firstSourceIndex+memberCount)%memberCount < faultyCount && w.Now() > 2*time.Second:
			return dropMessage
		}
		return 0
	})
	for _, h := range w.hosts {
		h.disk.maxLatency = 8 * time.Millisecond
		h.installSigner(true)
		h.startProcess()
	}
	w.RunFor(4 * time.Second)
	for range 16 {
		source.submitBatch(source.drawTransaction())
	}
	var credit *submission
	require.True(t, w.RunUntil(certificationLimit, func() bool {
		for _, waiting := range source.progress.waits {
			if waiting.submitted.Recipient.Shard == 0 && waiting.submitted.isDebited {
				credit = waiting.submitted
			}
		}
		return credit != nil
	}))
	debitedAt := w.Now()
	require.True(t, w.RunUntil(3*certificationLimit, func() bool { return w.ledger.isFinal(credit) }))
	require.Nil(t, w.violation)
	return w.Now() - debitedAt
}

// About one run in six exceeds the bound, depending on the relayers and their source members.
func TestKnownIssueFaultyMembersOfTwoShardsDelayACredit(t *testing.T) {
	var wait time.Duration
	for index := 0; index < 75 && wait < certificationLimit; index++ {
		wait = measureCreditWait(t, 81000001+uint64(index), index%25)
	}
	assert.Less(knownissue.ExpectFailure(t), wait, certificationLimit)
}

// The validators cannot tell this power loss from a rollback whose later blocks only the gateway holds.
func TestKnownIssueRestartedShardNeedsAGateway(t *testing.T) {
	s := startQuietWorld(t, 3, 24*time.Hour)
	s.disconnectHosts(s.gateways[0])
	for _, h := range s.validators {
		h.cutPower(time.Millisecond)
	}
	height := len(s.history)
	s.RunFor(certificationLimit)
	require.Nil(t, s.violation)
	assert.Greater(knownissue.ExpectFailure(t), len(s.history), height)
}
