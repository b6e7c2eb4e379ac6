package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runChecksUntilViolation runs check at the checkers' interval, and returns the time until the first violation, or timeout.
func (s *shard) runChecksUntilViolation(timeout time.Duration, check func()) time.Duration {
	startedAt := s.Now()
	for s.violation == nil && s.Now()-startedAt < timeout {
		s.RunFor(checkInterval)
		check()
	}
	return s.Now() - startedAt
}

// The validators stay healthy and exchange no message, so the shard certifies nothing.
func TestOnlyTheCatchUpTimeWithoutAFastMajorityExtendsTheLivenessBound(t *testing.T) {
	const jobDelay = time.Second
	for slowCount, expectedBound := range map[int]time.Duration{1: certificationLimit, 2: certificationLimit + jobDelay} {
		s := startQuietShards(t, 8, 24*time.Hour, 1)
		s.disconnectHosts(s.validators...)
		for _, h := range s.validators[:slowCount] {
			s.RunAfter(time.Second, func() { h.process.delayJob(jobDelay, func() {}, func(time.Time) {}) })
		}
		s.runChecksUntilViolation(3*certificationLimit, s.checkLiveness)
		require.NotNil(t, s.violation, "slowCount=%d", slowCount)
		assert.InDelta(t, expectedBound, s.Now()-s.progress.committedAt, float64(checkInterval), "slowCount=%d", slowCount)
	}
}

func TestTransferAtACutOffGatewayHasTheBoundFromItsReconnection(t *testing.T) {
	const cutOffDuration = 4 * time.Second
	for _, isReconnected := range []bool{true, false} {
		s := startQuietShards(t, 8, 24*time.Hour, 1)
		if s.cutOffHost(s.gateways[0], cutOffDuration); !isReconnected {
			s.disconnectHosts(s.gateways[0])
		}
		elapsed := s.runChecksUntilViolation(cutOffDuration+2*certificationLimit, s.checkTransferWaits)
		if isReconnected {
			assert.Nil(t, s.violation)
		} else {
			assert.Equal(t, cutOffDuration+certificationLimit, elapsed)
		}
	}
}

// Two of four members have lost their data, and receive nothing.
func TestOnlyInterruptedDownloadsOfNeededMembersSuspendTheIsolationBound(t *testing.T) {
	for interruptedCount, isViolationExpected := range map[int]bool{1: true, 2: false} {
		s := startQuietShards(t, 8, 24*time.Hour, 1)
		s.disconnectHosts(s.validators[:2]...)
		for index, h := range s.validators[:2] {
			h.restartProcess(time.Millisecond)
			h.loseDisk(diskEmptyData)
			h.hasInterruptedDownload = index < interruptedCount
		}
		s.runChecksUntilViolation(settlementLimit+time.Second, s.checkSettlementTimes)
		assert.Equal(t, isViolationExpected, s.violation != nil, "interruptedCount=%d: %v", interruptedCount, s.violation)
	}
}

func TestCatchUpTimeBelongsToTheCommitteeInOffice(t *testing.T) {
	s := startQuietShards(t, 8, 24*time.Hour, 1)
	startedAt := s.Now()
	for _, h := range s.validators[:2] {
		h.process.delayJob(time.Second, func() {}, func(time.Time) {})
	}
	s.RunFor(600 * time.Millisecond)
	s.recordCatchUps(s.getCommittee())
	s.RunFor(time.Second)
	assert.Equal(t, time.Second, s.sumCatchUpTime(startedAt, startedAt), "a member of both committees counts once")
	s.validators[0].slow.busyIntervals = nil // As if an idle candidate had replaced it.
	assert.Equal(t, 600*time.Millisecond, s.sumCatchUpTime(startedAt, startedAt))
	assert.Equal(t, 100*time.Millisecond, s.sumCatchUpTime(startedAt+500*time.Millisecond, startedAt))
}
