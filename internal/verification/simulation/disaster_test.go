package simulation

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const disasterPeriod = 2 * time.Minute

// startQuietWorld runs two shards of four validators and one gateway under load, without faults, and returns the first.
func startQuietWorld(t *testing.T, seed uint64, epochDuration time.Duration) *shard {
	t.Helper()
	return startQuietShards(t, seed, epochDuration, 2)
}

func startQuietShards(t *testing.T, seed uint64, epochDuration time.Duration, shardCount int) *shard {
	t.Helper()
	return startQuietPlan(t, drawPlan(seed), epochDuration, shardCount)
}

func startQuietPlan(t *testing.T, p *plan, epochDuration time.Duration, shardCount int) *shard {
	t.Helper()
	p.faultPeriod, p.epochDuration, p.meanBatchGap, p.maxClockSkew = disasterPeriod, epochDuration, 100*time.Millisecond, 0
	p.shards = slices.Repeat([]shardPlan{{
		profile: profileByzantine, stakes: []uint64{25, 25, 25, 25}, behaviors: make([]byzantine.Name, 4),
		gatewayBehaviors: make([]byzantine.Name, 1), mayLoseDisk: make([]bool, 4),
	}}, shardCount)
	w := newWorld(p, nil)
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	for _, s := range w.shards {
		s.startLoad()
	}
	w.RunFor(3 * time.Second)
	require.Nil(t, w.violation)
	return w.shards[0]
}

// rollBackAfter takes a snapshot of every validator's disk, and restarts all from it, undeclared, after duration.
func (s *shard) rollBackAfter(duration time.Duration) {
	s.backUpDisks()
	s.RunFor(duration)
	for _, h := range s.validators {
		h.restartProcess(time.Second)
		h.loseDisk(diskOld)
	}
}

// startEmptyGateway follows rollBackAfter. The validators list that gateway in their next start, and it responds to them for 3 s.
func (s *shard) startEmptyGateway() {
	empty := s.createHost(s.generateKey(), nil)
	empty.installSigner(true)
	s.RunAfter(time.Second-time.Millisecond, func() { s.gateways = append(s.gateways, empty) })
	s.RunAfter(time.Second+time.Millisecond, func() {
		s.gateways = s.gateways[:1]
		empty.startProcess()
	})
	s.RunAfter(4*time.Second, func() {
		empty.isRetired = true
		empty.killProcess()
	})
}

// requireMissingBlocks expects the condition on a quorum, which are the signers of the certificate that a witness has shown.
func (s *shard) requireMissingBlocks(t *testing.T) {
	t.Helper()
	require.True(t, hasQuorum(&s.getCommittee().Document, func(index int) bool {
		return slices.Contains(s.validators[index].listConditionCodes(), health.CodeBlocksMissing)
	}))
}

// requireNoVotes runs for duration, and expects that the validators' current processes have signed nothing.
func (s *shard) requireNoVotes(t *testing.T, duration time.Duration) {
	t.Helper()
	s.RunFor(duration)
	require.Nil(t, s.violation)
	for _, h := range s.validators {
		require.Zero(t, h.process.newestVotes, h)
	}
}

func TestRolledBackShardRecoversItsBlocksFromAGatewayAndSignsNothing(t *testing.T) {
	for _, epochDuration := range []time.Duration{2 * time.Second, 24 * time.Hour} {
		s := startQuietWorld(t, 1, epochDuration)
		s.injectIsolation(disasterPeriod)
		s.rollBackAfter(5 * time.Second)
		s.requireNoVotes(t, 10*time.Second)
		for _, h := range s.validators {
			assert.Equal(t, s.gateways[0].getHeight(), h.getHeight())
			assert.Equal(t, []health.Code{health.CodeVoteLogsLost, health.CodeRecovering}, h.listConditionCodes())
		}
	}
}

func TestRolledBackShardHaltsAtTheCertificateOfAnotherShard(t *testing.T) {
	for _, epochDuration := range []time.Duration{2 * time.Second, 24 * time.Hour} {
		s := startQuietWorld(t, 2, epochDuration)
		s.rollBackAfter(5 * time.Second)
		s.cutOffHost(s.gateways[0], disasterPeriod)
		s.RunFor(500 * time.Millisecond)
		for _, h := range s.shards[1].validators { // They find the certificate in their stored blocks.
			h.restartProcess(time.Millisecond)
		}
		s.requireNoVotes(t, 10*time.Second)
		s.requireMissingBlocks(t)
	}
}

func TestEveryNodeThatLearnsOfAForkHalts(t *testing.T) {
	for name, gatewayOutage := range map[string]time.Duration{"gateway": 4 * time.Second, "other shard": disasterPeriod} {
		t.Run(name, func(t *testing.T) {
			s := startQuietWorld(t, 3, 24*time.Hour)
			s.rollBackAfter(1500 * time.Millisecond)
			s.startEmptyGateway()
			s.cutOffHost(s.gateways[0], gatewayOutage)
			halting := s.validators
			if gatewayOutage < disasterPeriod {
				s.injectIsolation(disasterPeriod)
				halting = slices.Concat(s.validators, s.gateways)
			} else {
				s.injectIsolation(30 * time.Second) // The new branch is in a later view than the old one by then.
			}
			s.RunFor(40 * time.Second)
			require.Equal(t, TagFinality, s.violation.Tag, "no witness was reachable")
			s.validators[0].cutPower(time.Millisecond)
			s.validators[0].loseDisk(diskEmptyData)
			s.cutOffHost(s.validators[0], disasterPeriod)
			height := s.validators[1].getHeight()
			s.RunFor(3 * time.Second)
			assert.Equal(t, height, s.validators[1].getHeight())
			for _, h := range halting {
				assert.Equal(t, []health.Code{health.CodeFork}, h.listConditionCodes(), h)
			}
		})
	}
}

// Each restart of all validators takes two terms, so restartCount decides which branch has the later views.
func TestShardThatHasForkedStopsAtACertificateOfTheOldBranch(t *testing.T) {
	for _, restartCount := range []int{0, 2} {
		s := startQuietWorld(t, 4, 24*time.Hour)
		for index := range restartCount {
			s.RunAfter(time.Duration(1+3*index)*time.Second, func() {
				for _, h := range s.validators {
					h.restartProcess(time.Millisecond)
				}
			})
		}
		s.rollBackAfter(10 * time.Second)
		s.startEmptyGateway()
		s.cutOffHost(s.gateways[0], disasterPeriod)
		s.injectIsolation(5 * time.Second)
		s.RunFor(10 * time.Second)
		height := s.validators[0].getHeight()
		s.RunFor(5 * time.Second)
		assert.Equal(t, height, s.validators[0].getHeight())
		if restartCount > 0 {
			s.requireMissingBlocks(t)
		} else {
			assert.Equal(t, []health.Code{health.CodeFork}, s.validators[0].listConditionCodes())
		}
	}
}

func TestShardResumesAfterLosingEveryDataDirectory(t *testing.T) {
	skipIfShort(t)
	for seed := range uint64(4) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, seed, []time.Duration{2 * time.Second, 24 * time.Hour}[seed%2])
			for trial := range 25 {
				s.RunFor(drawDuration(s.random, 200*time.Millisecond, time.Second))
				s.cutOffHost(s.gateways[0], 200*time.Millisecond) // The gateway lacks the last blocks.
				s.RunFor(drawDuration(s.random, time.Millisecond, 200*time.Millisecond))
				for _, h := range s.validators {
					h.restartProcess(100 * time.Millisecond)
					h.loseDisk(diskEmptyData)
				}
				height := uint64(len(s.history)) + 2 // Above any block that was notarized before.
				hasResumed := s.RunUntil(100*time.Millisecond+certificationLimit, func() bool { return s.gateways[0].getHeight() > height })
				require.Nil(t, s.violation)
				require.True(t, hasResumed, "trial %d", trial)
			}
		})
	}
}

// moveMirrorIntoVoteLog stores the newest blocks of a stopped validator as format version 2 did.
func (h *host) moveMirrorIntoVoteLog(t *testing.T) {
	voteLog, _, err := store.OpenLog(h.disk.memory, voteLogDirectory)
	require.NoError(t, err)
	source, err := store.ListSegments(h.disk.memory, "/absent", 1)
	require.NoError(t, err)
	_, err = store.OpenMirror(source, mirrorDirectory, 1, func(record []byte) {
		if codec.Decode(record, new(protocol.Block)) == nil {
			require.NoError(t, voteLog.Append(record))
		}
	})
	require.NoError(t, errors.Join(err, voteLog.Close(), h.disk.memory.RemoveAll(mirrorDirectory)))
}

func TestBlocksInVoteLogsOfVersion2OutliveEveryDataDirectory(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.cutOffHost(s.gateways[0], 500*time.Millisecond)
	s.RunFor(500 * time.Millisecond)
	require.Less(t, s.gateways[0].getHeight()+1, uint64(len(s.history)))
	for _, h := range s.validators {
		h.restartProcess(100 * time.Millisecond)
		h.moveMirrorIntoVoteLog(t)
		h.loseDisk(diskEmptyData)
	}
	height := uint64(len(s.history)) + 2
	require.True(t, s.RunUntil(100*time.Millisecond+certificationLimit, func() bool { return s.gateways[0].getHeight() > height }))
	require.Nil(t, s.violation)
}

func TestShardKeepsSettlingAfterItsClocksWereAhead(t *testing.T) {
	const offset = 30 * time.Minute // The simulated transfers are valid for an hour.
	s := startQuietWorld(t, 5, 2*time.Second)
	s.plan.maxClockSkew = offset
	for _, clockOffset := range []time.Duration{offset, 0} {
		for _, h := range s.validators[:3] {
			h.restartProcess(time.Millisecond)
			h.clockOffset = clockOffset
		}
		s.RunFor(5 * time.Second)
	}
	s.plan.maxClockSkew = 0
	require.Greater(t, s.getFinalizedVersion().Header.Time.Time().Sub(s.gateways[0].getTime()), offset-time.Minute)
	for range 100 {
		s.RunFor(checkInterval)
		s.checkLiveness()
		s.checkTransferWaits()
		s.shards[1].checkTransferWaits()
	}
	require.Nil(t, s.violation)
	assert.Less(t, s.Now()-s.progress.committedAt, time.Second)
}
