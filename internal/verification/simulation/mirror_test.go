package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// loseDataAndVoteLogs restarts every validator with only its keys and its mirror.
func (s *shard) loseDataAndVoteLogs(t *testing.T) {
	t.Helper()
	for _, h := range s.validators {
		h.cutPower(100 * time.Millisecond)
		h.loseDisk(diskEmptyData)
		require.NoError(t, h.disk.memory.RemoveAll(voteLogDirectory))
	}
}

func TestCeremonyKeepsFinalBlocksThatOnlyMirrorsHold(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, seed, []time.Duration{2 * time.Second, 24 * time.Hour}[seed%2])
			s.cutOffHost(s.gateways[0], 4*time.Second)
			s.injectIsolation(4 * time.Second)
			s.RunFor(2 * time.Second)
			height := len(s.history)
			require.True(t, s.RunUntil(2*time.Second, func() bool { return len(s.history) > height }))
			s.loseDataAndVoteLogs(t)
			s.requireNoVotes(t, 5*time.Second)
			height = len(s.history)
			s.attemptCeremony(t)
			assert.Greater(t, len(s.history), height)
		})
	}
}

func TestShardResumesFromMirrorsAcrossEpochs(t *testing.T) {
	s := startQuietWorld(t, 1, time.Second)
	gateway := s.gateways[0]
	s.cutOffHost(gateway, 3*time.Second)
	s.injectIsolation(disasterPeriod) // The other shard would supply the closing certificates.
	s.RunFor(3 * time.Second)
	require.GreaterOrEqual(t, s.getCommittee().Document.Epoch, s.history[gateway.getHeight()].Block.Header.Epoch+2)
	for _, h := range s.validators {
		h.restartProcess(100 * time.Millisecond)
		h.loseDisk(diskEmptyData)
	}
	height := uint64(len(s.history)) + 2
	require.True(t, s.RunUntil(100*time.Millisecond+certificationLimit, func() bool { return gateway.getHeight() > height }))
	require.Nil(t, s.violation)
}

func TestValidatorsReportTheBlocksBetweenAGatewayAndTheirMirrors(t *testing.T) {
	for _, epochDuration := range []time.Duration{2 * time.Second, 24 * time.Hour} {
		for _, keepsVoteLogs := range []bool{true, false} {
			t.Run(fmt.Sprint(epochDuration, keepsVoteLogs), func(t *testing.T) {
				t.Parallel()
				s := startQuietWorld(t, 1, epochDuration)
				s.cutOffHost(s.gateways[0], 6*time.Second)
				s.injectIsolation(6 * time.Second)
				s.RunFor(6 * time.Second)
				lost := s.history[s.gateways[0].getHeight()].Block
				for _, h := range s.validators {
					h.restartProcess(100 * time.Millisecond)
					h.loseDisk(diskEmptyData)
					h.damageMirroredBlock(lost)
					if !keepsVoteLogs {
						require.NoError(t, h.disk.memory.RemoveAll(voteLogDirectory))
					}
				}
				height := len(s.history)
				s.RunFor(12 * time.Second)
				for _, h := range s.validators {
					assert.Contains(t, h.listConditionCodes(), health.CodeBlocksMissing)
				}
				s.attemptCeremony(t)
				assert.Len(t, s.history, height)
			})
		}
	}
}

func TestMirroredCertificatesOfALaterEpochPreventACeremony(t *testing.T) {
	s := startQuietWorld(t, 1, 5*time.Second)
	s.cutOffHost(s.gateways[0], 6*time.Second)
	s.injectIsolation(6 * time.Second)
	s.RunFor(4 * time.Second)
	require.Positive(t, s.getCommittee().Document.Epoch)
	for _, h := range s.validators { // The mirrors begin again within the new epoch.
		require.NoError(t, h.disk.memory.RemoveAll(mirrorDirectory))
	}
	s.RunFor(2 * time.Second)
	s.loseDataAndVoteLogs(t)
	height := len(s.history)
	s.RunFor(5 * time.Second)
	s.attemptCeremony(t)
	assert.Len(t, s.history, height)
	assert.Contains(t, s.validators[0].describeConditions(), "the signer directory holds a certificate")
}

// attemptCeremony restarts every validator with an approved order, and expects no violation.
func (s *shard) attemptCeremony(t *testing.T) {
	t.Helper()
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	require.Nil(t, s.violation)
}

// damageMirroredBlock flips a bit in each of the mirror's copies of block.
func (h *host) damageMirroredBlock(block *protocol.Block) {
	encoded := codec.Encode(block)
	for _, path := range listFiles(h.disk.memory, mirrorDirectory) {
		for bytes.Contains(readFile(h.disk.memory, path), encoded) {
			h.flipBit(path, bytes.Index(readFile(h.disk.memory, path), encoded))
		}
	}
}
