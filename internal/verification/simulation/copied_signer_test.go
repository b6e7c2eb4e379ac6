package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommitteeThatWasCopiedBackWaitsForSlowWitnesses(t *testing.T) {
	for _, lastLoss := range []diskLoss{diskCopied, diskOld} {
		t.Run(string(lastLoss), func(t *testing.T) {
			t.Parallel()
			startQuietWorld(t, 3, 24*time.Hour).requireWaitOfCopies(t, diskCopied, diskCopied, diskCopied, lastLoss)
		})
	}
}

func (s *shard) requireWaitOfCopies(t *testing.T, losses ...diskLoss) {
	const witnessOutage = 6 * time.Second
	s.backUpDisks()
	s.RunFor(1500 * time.Millisecond)
	for index, h := range s.validators {
		h.restartProcess(time.Second)
		h.loseDisk(losses[index])
	}
	s.cutOffHost(s.gateways[0], witnessOutage)
	s.injectIsolation(witnessOutage)
	s.requireNoVotes(t, witnessOutage-time.Second)
	assert.Contains(t, s.validators[0].describeConditions(), "this vote log is a copy")
	s.requireNoVotes(t, witnessOutage)
	assert.Equal(t, s.gateways[0].getHeight(), s.validators[0].getHeight())
}

func TestMovedValidatorsRestartAsUsual(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 3, 24*time.Hour)
	requireRestart := func(moved ...*host) {
		t.Helper()
		for _, h := range moved {
			h.disk.copiedAt = s.Now()
		}
		for _, h := range s.validators[:3] {
			h.restartProcess(time.Millisecond)
		}
		height := len(s.history)
		require.True(t, s.RunUntil(certificationLimit, func() bool { return len(s.history) > height }))
		s.RunFor(certificationLimit)
		require.Nil(t, s.violation)
	}
	s.validators[3].killProcess()
	requireRestart(s.validators...)
	silent := s.createHost(s.generateKey(), nil) // The validators list it from their next start on.
	s.gateways = append(s.gateways, silent)
	s.injectIsolation(disasterPeriod)
	requireRestart()
	requireRestart(s.validators[0])
	requireRestart(s.validators[:2]...)
}

// A validator cannot tell any of these disks from its own.
func TestRolledBackShardWaitsForOneGateway(t *testing.T) {
	const witnessOutage = 6 * time.Second
	for name, losses := range map[string][]diskLoss{
		"snapshots": {diskOld, diskOld, diskOld, diskOld}, "copies of half the stake": {diskCopied, diskCopied, diskOld},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 3, 24*time.Hour)
			s.backUpDisks()
			s.RunFor(1500 * time.Millisecond)
			// A log counts as current unless a certificate shows that it lacks a vote, so the first three must have signed the newest.
			require.True(t, s.RunUntil(5*time.Second, func() bool {
				tip := s.gateways[0].process.replica.Chain().Tip()
				return tip.Header.Height == uint64(len(s.history)) && !tip.Certificate.HasSigner(3)
			}))
			for index, loss := range losses {
				s.validators[index].restartProcess(time.Second)
				s.validators[index].loseDisk(loss)
			}
			for _, h := range s.validators[len(losses):] {
				h.restartProcess(witnessOutage)
			}
			s.cutOffHost(s.gateways[0], witnessOutage)
			s.injectIsolation(disasterPeriod)
			s.RunFor(witnessOutage - time.Second)
			assert.Contains(t, s.validators[0].describeConditions(), "once a gateway in followers has responded")
			s.requireNoVotes(t, witnessOutage)
			assert.Equal(t, s.gateways[0].getHeight(), s.validators[0].getHeight())
		})
	}
}

func TestStoppedShardResumesOnceAGatewayReachesOneMember(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 3, 24*time.Hour)
	s.injectIsolation(disasterPeriod)
	reconnectGateway := s.disconnectHosts(s.gateways[0])
	for _, h := range s.validators {
		h.cutPower(time.Millisecond)
	}
	s.requireNoVotes(t, 5*time.Second)
	s.dropMessages(func(from, to *host) bool { return from.isGateway() && to != s.validators[0] })
	reconnectGateway()
	height := len(s.history)
	require.True(t, s.RunUntil(certificationLimit, func() bool { return len(s.history) > height }))
	require.Nil(t, s.violation)
}
