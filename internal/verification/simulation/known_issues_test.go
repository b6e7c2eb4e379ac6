//go:build external

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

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

func TestKnownIssueCeremonyMissesUnknownNode(t *testing.T) {
	s := startQuietWorld(t, 15, 24*time.Hour)
	holder := s.gateways[0]
	s.injectIsolation(3 * time.Second)
	s.RunFor(500 * time.Millisecond)
	backUpHosts(s.validators...)
	s.RunFor(2 * time.Second)
	holder.killProcess()
	s.gateways[0] = s.createHost(s.generateKey(), nil) // The restored configurations list only this one.
	s.gateways[0].installSigner(true)
	s.gateways[0].startProcess()
	restoreDisks(s.validators...)
	s.RunFor(4 * time.Second)
	require.Empty(t, s.proposeRestart().LostNodes)
	s.startCeremony()
	s.RunFor(4 * time.Second)
	assert.Nil(knownissue.ExpectFailure(t), s.violation)
}
