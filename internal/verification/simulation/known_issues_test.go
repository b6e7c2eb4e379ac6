//go:build external

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueRollbackWithSlowWitnesses(t *testing.T) {
	const witnessOutage = 4 * time.Second
	s := startQuietWorld(t, 3, 24*time.Hour)
	s.rollBackAfter(1500 * time.Millisecond)
	s.cutOffHost(s.gateways[0], witnessOutage)
	s.injectIsolation(witnessOutage)
	s.RunFor(3 * witnessOutage)
	assert.NotContains(knownissue.ExpectFailure(t), s.validators[0].listConditionCodes(), health.CodeFork)
}

func TestKnownIssueClonedValidatorSignsTwice(t *testing.T) {
	s := startQuietWorld(t, 6, 24*time.Hour)
	original, _ := s.findLeader()
	clone := s.createHost(original.nodeKey, original.consensusKey)
	original.killProcess()
	clone.disk.memory = cloneDisk(original.disk.memory, false)
	// These fields determine the instance ID, which a clone of a virtual machine's memory shares.
	cloneIndex := clone.index
	clone.index, clone.startCount = original.index, original.startCount
	clone.startProcess()
	clone.index = cloneIndex
	original.startProcess()
	for range 2 * len(s.validators) {
		s.RunFor(2 * time.Second)
		if leader, _ := s.findLeader(); leader.id != original.id {
			s.cutOffHost(leader, time.Second)
		}
	}
	assert.Nil(knownissue.ExpectFailure(t), s.violation)
}

// The round trip is eight times the longest for which 3 s are promised.
func TestKnownIssueSlowMemberBesideFaultyOnes(t *testing.T) {
	s := startShardWithSlowMembers(behaviorTestSeed, "partial_blocks", 1, 1, 400*time.Millisecond, 0)
	assert.Less(knownissue.ExpectFailure(t), s.measureLongestWait(t), certificationLimit)
}
